package io.curie.records;

import io.curie.crdt.TermRange;
import org.jspecify.annotations.Nullable;

/** Iterates over the postings in one key range of a {@link PostingView}. */
interface PostingCursor {
  /** Opens a cursor that charges its work to {@code budget}, and continues when it is exhausted. */
  static PostingCursor open(PostingView view, TermRange range, boolean reverse, StepBudget budget) {
    return reverse
        ? new DescendingCursor(view, range, budget)
        : new AscendingCursor(view, range, budget);
  }

  /** Consumes and returns the next posting, or returns null at the end of the range. */
  @Nullable Posting next();

  /**
   * Skips the postings that precede {@code boundary} in the cursor's direction. The boundary lies
   * just below the key that equals it. A cursor never moves backward.
   */
  void skipTo(byte[] boundary);
}
