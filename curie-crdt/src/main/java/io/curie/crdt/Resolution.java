package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FormatVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One site's choice among the concurrent values of a field, and the value of a resolution entry. It
 * keeps every entry of the field that it observed and neither discards nor {@link #ignores}.
 *
 * <pre>
 * resolution = vector(observed) list(dot kind) list(bytes(fragment of floors))
 *              [long(path hash of a source)* list(string(kept id))]
 * </pre>
 *
 * @param floors for each observed counter run, the floor that discarding it subtracts; sorted
 * @param keptIds the {@link ValueIds#getStableId} of each value that the writer read and kept;
 *     empty before format version 3
 */
record Resolution(
    VersionVector observed, Set<Source> discarded, List<Entry> floors, Set<String> keptIds) {
  /**
   * The entries of one kind that a write, or a counter run, gave a field.
   *
   * @param kind ELEMENT, COUNTER, or REGISTER for registers and markers; plus {@link #IGNORED} if
   *     the resolution neither keeps nor discards them
   * @param pathHash restricts the source to the entries of one path, unless it is {@link #ANY_PATH}
   */
  record Source(Dot dot, int kind, long pathHash) {
    static final long ANY_PATH = 0;
    static final int IGNORED = 0x40;

    /** Tells a counter's base from the run that its write may have started. */
    private static final int BASE = 0x20;

    /** Returns the source of {@code entry} and of its like at any path. */
    static Source of(Entry entry) {
      return entry.getKind() == EntryKey.COUNTER
          ? new Source(
              Counters.getRun(entry),
              EntryKey.COUNTER | (Counters.isBase(entry) ? BASE : 0),
              ANY_PATH)
          : new Source(
              entry.getDot(), Field.canHide(entry) ? EntryKey.REGISTER : entry.getKind(), ANY_PATH);
    }

    static Source ofPath(Entry entry) {
      return of(entry)
          .withPathHash(ContentDigest.hashBytes(entry.bytes(), entry.offset(), entry.pathLength()));
    }

    Source toIgnored() {
      return new Source(dot, kind | IGNORED, pathHash);
    }

    boolean isCounter() {
      return (kind & ~(IGNORED | BASE)) == EntryKey.COUNTER;
    }

    Source withDot(Dot newDot) {
      return new Source(newDot, kind, pathHash);
    }

    private Source withPathHash(long newPathHash) {
      return new Source(dot, kind, newPathHash);
    }

    void encode(ByteWriter writer) {
      DotCodec.encode(dot, writer);
      writer.writeByte(kind);
    }

    static Source decode(ByteReader reader) {
      return new Source(DotCodec.decode(reader), reader.readByte(), ANY_PATH);
    }
  }

  static Resolution of(Entry entry) {
    ByteReader reader = entry.readValue();
    VersionVector observed = VersionVector.decode(reader);
    List<Source> discarded = new ArrayList<>(reader.readList(Source::decode));
    List<Entry> floors = Fragments.decodeList(reader, observed);
    Set<String> keptIds = new LinkedHashSet<>();
    if (reader.hasRemaining()) {
      discarded.replaceAll(source -> source.withPathHash(reader.readLong()));
      keptIds.addAll(reader.readList(ByteReader::readString));
      if (keptIds.equals(TimedBlanks.EDIT_KEPT_IDS)) {
        FormatVersion.checkDecodable(FormatVersion.V6);
      }
    }
    return new Resolution(observed, new LinkedHashSet<>(discarded), floors, keptIds);
  }

  byte[] toBytes() {
    var writer = new ByteWriter();
    observed.encode(writer);
    writer.writeList(List.copyOf(discarded), Source::encode);
    Fragments.encodeList(floors, observed, writer);
    if (!keptIds.isEmpty()
        || discarded.stream().anyMatch(source -> source.pathHash != Source.ANY_PATH)) {
      discarded.forEach(source -> writer.writeLong(source.pathHash));
      writer.writeList(List.copyOf(keptIds), (id, output) -> output.writeString(id));
    }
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
    return discarded.contains(Source.of(entry)) || discarded.contains(Source.ofPath(entry));
  }

  /**
   * Returns whether the writer's site had discarded {@code entry} at an ancestor or a descendant.
   */
  boolean ignores(Entry entry) {
    return (discarded.contains(Source.of(entry).toIgnored())
            || discarded.contains(Source.ofPath(entry).toIgnored()))
        && !discards(entry);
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
