package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.protocol.Encoded;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes that the rows of earlier pins hold, which the next pin need not send again.
 *
 * @param ranges what interrupted rounds have staged; the keys ascend and the sequences descend
 * @param sequences those of the last complete round, which hold for the keys after all ranges
 * @param fullSync the full sync that has not reached the last key, or null if there is none
 */
@Encoded
public record Coverage(List<Range> ranges, VersionVector sequences, @Nullable FullSync fullSync) {
  static final Coverage NONE = new Coverage(List.of(), VersionVector.EMPTY, null);

  /** The keys from the previous range to {@code lastKey}, which are staged up to a pin. */
  public record Range(RecordKey lastKey, VersionVector sequences) {}

  /**
   * A full sync, which may span several pins.
   *
   * @param sequences those of its first pin
   * @param lastKey the key up to which earlier pins have sent all records, or null
   */
  public record FullSync(VersionVector sequences, @Nullable RecordKey lastKey) {}

  /** Returns the sequences up to which the changes of {@code key} are staged or applied. */
  VersionVector getSequences(RecordKey key) {
    for (Range range : ranges) {
      if (key.compareTo(range.lastKey()) <= 0) {
        return range.sequences();
      }
    }
    return sequences;
  }

  /** Returns the sequences beyond which the source must list changes after the last range. */
  VersionVector getBaseSequences() {
    return fullSync == null ? sequences : fullSync.sequences();
  }

  Coverage startFullSync(VersionVector pinSequences) {
    return new Coverage(ranges, sequences, new FullSync(pinSequences, null));
  }

  /** Adds the rows up to {@code position} of a pin with {@code pinSequences}. */
  Coverage extend(Position position, VersionVector pinSequences) {
    if (position.isEnd()) {
      return new Coverage(List.of(), pinSequences, null);
    }
    RecordKey lastKey = position.lastKey();
    if (lastKey == null) {
      return this;
    }
    List<Range> extended = new ArrayList<>(ranges);
    extended.removeIf(range -> range.lastKey().compareTo(lastKey) <= 0);
    extended.addFirst(new Range(lastKey, pinSequences));
    FullSync sync = fullSync;
    if (sync != null && (sync.lastKey() == null || sync.lastKey().compareTo(lastKey) < 0)) {
      sync = new FullSync(sync.sequences(), lastKey);
    }
    return new Coverage(List.copyOf(extended), sequences, sync);
  }
}
