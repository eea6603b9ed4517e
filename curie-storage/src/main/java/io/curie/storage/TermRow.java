package io.curie.storage;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable value of TERM_COUNTS: what one shard holds under a term, or under a prefix of a
 * term's fields. Its first byte is the tag of the subtype.
 */
sealed interface TermRow permits InlinePostings, PartitionCounts {
  /** Wraps {@code bytes}; an absent row is a row without postings. */
  static TermRow decode(byte @Nullable [] bytes) {
    if (bytes == null) {
      return InlinePostings.EMPTY;
    }
    return bytes[0] == InlinePostings.TAG ? new InlinePostings(bytes) : new PartitionCounts(bytes);
  }

  byte[] bytes();

  boolean isEmpty();

  /** Returns the counts of this row's records. */
  PartitionCounts getCounts();

  /** Returns the number of this row's records in {@code partitions}. */
  long countRecords(BitSet partitions);

  /** Returns whether a record in {@code partitions} is also in another row of the same level. */
  boolean hasMultiValuedRecord(BitSet partitions);
}
