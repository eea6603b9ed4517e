package io.curie.storage;

import io.curie.crdt.IndexTerms;
import java.util.Arrays;
import java.util.List;

/**
 * Read access to a {@link PostingTree}: to the live one within a task, or to a snapshot.
 *
 * @param store has the blocks, and the records that the postings agree with
 * @param leaves in ascending order; the first one's lower bound is empty
 */
record PostingView(StoreReader store, byte[] idPrefix, List<Leaf> leaves) implements AutoCloseable {
  private static final byte[] EMPTY_BLOCK = {};

  /** Returns the index of the leaf whose range contains {@code key}. */
  int findLeaf(byte[] key) {
    int low = 0;
    int high = leaves.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(leaves.get(middle).getLowerBound(), key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  BlockMerger readLeaf(int leafIndex, StepBudget budget) {
    budget.chargeRow(leaves.get(leafIndex).getBlockBytes());
    return readLeaf(leafIndex);
  }

  /** Returns the postings of a leaf: its block with its changes. */
  BlockMerger readLeaf(int leafIndex) {
    Leaf leaf = leaves.get(leafIndex);
    byte[] block =
        leaf.getBlockBytes() == 0
            ? EMPTY_BLOCK
            : store.get(StoreTable.POSTING_BLOCKS, encodeBlockKey(leaf));
    if (block == null) {
      throw new StoreCorruptedException("a block of an index is missing", null);
    }
    return new BlockMerger(block, leaf.sortChanges());
  }

  byte[] encodeBlockKey(Leaf leaf) {
    return StoreKeys.concatenate(idPrefix, leaf.getLowerBound());
  }

  /** Returns false only if there is no overflow posting. These sort after all others. */
  boolean mayHaveOverflowPostings() {
    Leaf last = leaves.getLast();
    return last.mayHaveFlags(Posting.OVERFLOW)
        || StoreKeys.isBelow(IndexTerms.OVERFLOW_TERM, last.getLowerBound());
  }

  boolean isSnapshot() {
    return store instanceof StoreSnapshot;
  }

  /** Releases a snapshot; has no effect on the live view. */
  @Override
  public void close() {
    if (store instanceof StoreSnapshot snapshot) {
      snapshot.close();
    }
  }
}
