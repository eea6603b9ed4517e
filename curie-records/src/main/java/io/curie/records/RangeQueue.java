package io.curie.records;

import io.curie.crdt.TermRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/** The ranges that a task has yet to read. Only the parts of the first one are in memory. */
final class RangeQueue {
  private final List<TermRange> ranges;
  private final Deque<TermRange> interrupted = new ArrayDeque<>(1);
  private int nextIndex;
  private boolean hasOverflowRange;

  /** {@link IndexReader#OVERFLOW_RANGE} follows {@code ranges} if {@code includesOverflow}. */
  RangeQueue(List<TermRange> ranges, boolean includesOverflow) {
    this.ranges = ranges;
    hasOverflowRange = includesOverflow;
  }

  boolean isEmpty() {
    return interrupted.isEmpty() && nextIndex == ranges.size() && !hasOverflowRange;
  }

  TermRange removeFirst(StepBudget budget) {
    TermRange first;
    if (!interrupted.isEmpty()) {
      first = interrupted.removeFirst();
    } else if (nextIndex < ranges.size()) {
      first = ranges.get(nextIndex++);
    } else {
      first = IndexReader.OVERFLOW_RANGE;
      hasOverflowRange = false;
    }
    budget.chargeSeek(first.from().length + first.toExclusive().length);
    return first;
  }

  /** Puts back an unread part of the range that was removed last, before its other parts. */
  void addFirst(TermRange rest) {
    interrupted.addFirst(rest);
  }

  /**
   * Drops the unread ranges that are {@code isSkipped}, which must precede the others. The overflow
   * range stays.
   */
  void skipRanges(Predicate<TermRange> isSkipped) {
    int endIndex = ranges.size();
    while (nextIndex < endIndex) {
      int middleIndex = (nextIndex + endIndex) >>> 1;
      if (isSkipped.test(ranges.get(middleIndex))) {
        nextIndex = middleIndex + 1;
      } else {
        endIndex = middleIndex;
      }
    }
  }
}
