package io.curie.records;

import java.util.BitSet;
import java.util.List;

/**
 * The sum of the summaries of {@link #LEAF_COUNT} consecutive leaves, so that a count of a large
 * term need not visit each. It is immutable.
 */
final class LeafGroup {
  static final int LEAF_COUNT = 64;

  private final int flags;

  /** See {@link PartitionCounts#addToTotals}. */
  private final long[] totals;

  LeafGroup(List<Leaf> leaves) {
    int allFlags = 0;
    long[] sums = {};
    for (Leaf leaf : leaves) {
      allFlags |= leaf.getFlags();
      sums = leaf.addToTotals(sums);
    }
    flags = allFlags;
    totals = sums;
  }

  boolean mayHaveFlags(int postingFlags) {
    return (flags & postingFlags) != 0;
  }

  long countPostings(BitSet partitions, BitSet publishedPartitions) {
    return PartitionCounts.sumTotals(totals, partitions, publishedPartitions);
  }
}
