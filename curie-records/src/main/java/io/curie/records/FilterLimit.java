package io.curie.records;

import io.curie.crdt.TermRange;
import io.curie.protocol.CurieException;

/**
 * Bounds the records that a count with a {@code filter} reads. It sums the leaves' summaries, so a
 * count is refused before it has read any record.
 */
final class FilterLimit {
  private final IndexReader reader;
  private final long maxPostingCount;
  private final RangeQueue remainingRanges;
  private long postingCount;

  FilterLimit(IndexReader reader, long maxPostingCount) {
    this.reader = reader;
    this.maxPostingCount = maxPostingCount;
    remainingRanges = reader.listRanges(false);
  }

  /**
   * Continues until {@code budget} is exhausted; returns true once the count may start.
   *
   * @throws CurieException if more than {@code maxPostingCount} postings match
   */
  boolean step(StepBudget budget) {
    while (!remainingRanges.isEmpty() && !budget.isExhausted()) {
      TermRange range = remainingRanges.removeFirst(budget);
      postingCount +=
          new AscendingCursor(reader.getView(), range, budget)
              .countBelow(range.toExclusive(), 0, reader.getPartitions());
    }
    if (postingCount > maxPostingCount) {
      throw CurieException.tooLarge(
          "a count with a filter tests at most %d matches per shard; narrow where, or index the filter's fields"
              .formatted(maxPostingCount));
    }
    return remainingRanges.isEmpty();
  }
}
