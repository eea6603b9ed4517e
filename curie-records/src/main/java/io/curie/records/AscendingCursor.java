package io.curie.records;

import io.curie.crdt.TermRange;
import io.curie.storage.StoreKeys;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the visible postings in key order, without their tags. It reads a leaf's block only
 * when it needs one of its postings.
 */
final class AscendingCursor implements PostingCursor {
  private final PostingView view;
  private final LeafList leaves;
  private final StepBudget budget;
  private final byte[] end;

  /** No remaining posting is below this key. */
  private byte[] start;

  private int leafIndex;
  private boolean borrowsBlocks;

  /** The remaining postings of the leaf at {@link #leafIndex}, once it has been read. */
  private @Nullable BlockMerger postings;

  AscendingCursor(PostingView view, TermRange range, StepBudget budget) {
    this.view = view;
    this.budget = budget;
    leaves = view.leaves();
    start = range.from();
    end = range.toExclusive();
    leafIndex = leaves.find(start);
  }

  /** Spares the copies of cached blocks. Only one such cursor may be in use at a time. */
  AscendingCursor borrowBlocks() {
    borrowsBlocks = true;
    return this;
  }

  @Override
  public @Nullable Posting next() {
    BlockReader reader = findNext();
    if (reader == null) {
      return null;
    }
    Posting posting = reader.toPosting();
    reader.advance();
    budget.chargePosting();
    return posting.hasTag() ? posting.withTag(0) : posting;
  }

  @Override
  public void skipTo(byte[] boundary) {
    if (!StoreKeys.isBelow(start, boundary)) {
      return;
    }
    start = boundary;
    if (hasNextLeafBelow(boundary)) {
      leafIndex = leaves.find(boundary);
      postings = null;
    } else if (postings != null) {
      postings.skipTo(boundary);
    }
  }

  /**
   * Consumes the postings below {@code bound}, up to the first one with any of {@code stopFlags},
   * and returns how many are in {@code partitions}. Whole leaves are counted by their summaries.
   *
   * @param bound not above the end of the range
   */
  long countBelow(byte[] bound, int stopFlags, BitSet partitions) {
    long postingCount = 0;
    boolean selectsAll = leaves.isCoveredBy(partitions);
    while (true) {
      BlockMerger leafPostings = readLeaf();
      if (!leaves.get(leafIndex).mayHaveFlags(stopFlags | Posting.TAGS)) {
        postingCount += leafPostings.countBelow(bound, selectsAll ? null : partitions);
      }
      for (BlockReader posting = leafPostings.peek();
          posting != null;
          posting = leafPostings.peek()) {
        if ((posting.getFlags() & stopFlags) != 0 || !posting.isBelow(bound)) {
          return postingCount;
        }
        postingCount += partitions.get(posting.getPartition()) && !posting.hasTag() ? 1 : 0;
        posting.advance();
      }
      if (!hasNextLeafBelow(bound)) {
        return postingCount;
      }
      LeafList.Span inner =
          leaves.countPostings(
              leafIndex + 1,
              leaves.find(bound),
              stopFlags,
              partitions,
              view.tagStates().publishedPartitions());
      postingCount += inner.postingCount();
      leafIndex = inner.endIndex();
      postings = null;
    }
  }

  /** Returns the reader that is at the next posting, or null. Advancing it consumes that one. */
  @Nullable BlockReader findNext() {
    BlockReader posting = findNextInLeaf();
    while (posting == null && hasNextLeafBelow(end)) {
      leafIndex++;
      postings = null;
      posting = findNextInLeaf();
    }
    return posting != null && posting.isBelow(end) ? posting : null;
  }

  private @Nullable BlockReader findNextInLeaf() {
    if (postings == null && view.hasOnlyHiddenPostings(leafIndex)) {
      return null;
    }
    BlockReader posting = readLeaf().peek();
    while (posting != null && posting.hasTag()) {
      posting.advance();
      posting = readLeaf().peek();
    }
    return posting;
  }

  private BlockMerger readLeaf() {
    if (postings == null) {
      budget.chargeRow(leaves.get(leafIndex).getBlockBytes());
      postings = borrowsBlocks ? view.borrowLeaf(leafIndex) : view.readLeaf(leafIndex);
      postings.skipTo(start);
    }
    return postings;
  }

  private boolean hasNextLeafBelow(byte[] key) {
    return leaves.startsBelow(leafIndex + 1, key);
  }
}
