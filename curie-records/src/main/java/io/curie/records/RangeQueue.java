package io.curie.records;

import io.curie.crdt.TermRange;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The ranges that a task has yet to read. Only the first one is in memory. */
final class RangeQueue {
  private final Iterator<TermRange> unread;
  private @Nullable TermRange interrupted;

  RangeQueue(Iterator<TermRange> ranges) {
    unread = ranges;
  }

  boolean isEmpty() {
    return interrupted == null && !unread.hasNext();
  }

  TermRange removeFirst(StepBudget budget) {
    TermRange first = interrupted == null ? unread.next() : interrupted;
    interrupted = null;
    budget.chargeSeek(first.from().length + first.toExclusive().length);
    return first;
  }

  /** Puts back the unread part of the range that was removed last. */
  void addFirst(TermRange rest) {
    interrupted = rest;
  }
}
