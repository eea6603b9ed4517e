package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One site's choice among the concurrent values of a field, and the value of a resolution entry. It
 * keeps every entry of the field that it observed and does not discard.
 *
 * <pre>
 * resolution = vector(observed) list(dot kind) list(bytes(segment of floors))
 * </pre>
 *
 * @param floors for each observed counter run, the floor that discarding it subtracts; sorted
 */
record Resolution(VersionVector observed, Set<Source> discarded, List<Entry> floors) {
  /**
   * The entries of one kind that a write, or a counter run, gave a field. All belong to one value.
   *
   * @param kind ELEMENT, COUNTER, or REGISTER for registers and markers
   */
  record Source(Dot dot, int kind) {
    static Source of(Entry entry) {
      return entry.getKind() == EntryKey.COUNTER
          ? new Source(Counters.getRun(entry), EntryKey.COUNTER)
          : new Source(entry.getDot(), Field.canHide(entry) ? EntryKey.REGISTER : entry.getKind());
    }

    void encode(ByteWriter writer) {
      DotCodec.encode(dot, writer);
      writer.writeByte(kind);
    }

    static Source decode(ByteReader reader) {
      return new Source(DotCodec.decode(reader), reader.readByte());
    }
  }

  static Resolution of(Entry entry) {
    ByteReader reader = entry.readValue();
    VersionVector observed = VersionVector.decode(reader);
    Set<Source> discarded = new LinkedHashSet<>(reader.readList(Source::decode));
    return new Resolution(observed, discarded, Segments.decodeList(reader, observed));
  }

  byte[] toBytes() {
    var writer = new ByteWriter();
    observed.encode(writer);
    writer.writeList(List.copyOf(discarded), Source::encode);
    Segments.encodeList(floors, observed, writer);
    return writer.toByteArray();
  }

  /** For a total, returns whether any increment above {@code floorSequence} was observed. */
  boolean observes(Entry entry, long floorSequence) {
    if (!entry.isTotal()) {
      return entry.getDot().isCoveredBy(observed);
    }
    Entry floor = findFloor(entry);
    return floor != null && Counters.getLastSequence(floor) > floorSequence;
  }

  boolean discards(Entry entry) {
    return discarded.contains(Source.of(entry));
  }

  /** Returns the values among {@code entries} that this resolution discards. */
  List<Entry> selectDiscarded(List<Entry> entries) {
    return Entries.filter(
        entries, entry -> !entry.isFloor() && !entry.isResolution() && discards(entry));
  }

  @Nullable Entry findFloor(Entry total) {
    int index = Collections.binarySearch(floors, Counters.createFloor(total), Entry::compareKey);
    return index < 0 ? null : floors.get(index);
  }
}
