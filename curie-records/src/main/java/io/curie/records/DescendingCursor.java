package io.curie.records;

import io.curie.crdt.TermRange;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor in reverse key order. Blocks decode only forward, so it decodes a leaf at a time. No
 * other cursor may {@link AscendingCursor#borrowBlocks} while it is in use.
 */
final class DescendingCursor implements PostingCursor {
  private final PostingView view;
  private final StepBudget budget;
  private final byte[] start;

  /** The remaining postings from {@link #end} on, in ascending order. */
  private final List<Posting> decoded = new ArrayList<>();

  private byte[] end;

  DescendingCursor(PostingView view, TermRange range, StepBudget budget) {
    this.view = view;
    this.budget = budget;
    start = range.from();
    end = range.toExclusive();
  }

  @Override
  public @Nullable Posting next() {
    while (decoded.isEmpty() && StoreKeys.isBelow(start, end)) {
      decodePreviousLeaf();
    }
    return decoded.isEmpty() ? null : decoded.removeLast();
  }

  @Override
  public void skipTo(byte[] boundary) {
    while (!decoded.isEmpty() && !StoreKeys.isBelow(decoded.getLast().key(), boundary)) {
      decoded.removeLast();
    }
    end = StoreKeys.getMinimum(end, boundary);
  }

  private void decodePreviousLeaf() {
    LeafList leaves = view.leaves();
    int leafIndex = leaves.find(end);
    byte[] lowerBound =
        leaves.getLowerBound(leaves.startsBelow(leafIndex, end) ? leafIndex : leafIndex - 1);
    byte[] from = StoreKeys.isBelow(start, lowerBound) ? lowerBound : start;
    var cursor = new AscendingCursor(view, new TermRange(from, end), budget).borrowBlocks();
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      decoded.add(posting);
    }
    end = from;
  }
}
