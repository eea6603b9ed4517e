package io.curie.records;

import io.curie.crdt.IndexTerms;
import io.curie.storage.InconsistentIndexException;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Read access to a {@link PostingTree}: to the live one within a task, or to a snapshot.
 *
 * @param store has the blocks, and the records that the postings agree with
 * @param cache holds recently read blocks of the live tree, or is null
 */
record PostingView(
    StoreReader store,
    @Nullable BlockCache cache,
    byte[] idPrefix,
    LeafList leaves,
    TagStates tagStates)
    implements AutoCloseable {
  private static final byte[] EMPTY_BLOCK = {};

  /** Returns this view for reads that should neither use the cache nor fill it. */
  PostingView withoutCache() {
    return new PostingView(store, null, idPrefix, leaves, tagStates);
  }

  PostingView withStore(StoreReader reader) {
    return new PostingView(reader, cache, idPrefix, leaves, tagStates);
  }

  /** Returns the postings of a leaf: its block with its changes. */
  BlockMerger readLeaf(int leafIndex) {
    return readPostings(leafIndex, new BlockReader(readBlock(leafIndex)));
  }

  /** Like {@link #readLeaf}, but valid only until the next call on any live view. */
  BlockMerger borrowLeaf(int leafIndex) {
    BlockReader block =
        cache == null || leaves.get(leafIndex).getBlockBytes() == 0
            ? null
            : cache.borrow(encodeBlockKey(leaves.getLowerBound(leafIndex)));
    return block == null ? readLeaf(leafIndex) : readPostings(leafIndex, block);
  }

  private BlockMerger readPostings(int leafIndex, BlockReader block) {
    if (cache != null && hasEndedTags(leafIndex)) {
      leaves.recordResolution(leafIndex);
    }
    return leaves.get(leafIndex).readPostings(block, tagStates);
  }

  boolean hasEndedTags(int leafIndex) {
    return leaves.get(leafIndex).hasEndedTags(tagStates);
  }

  /** Counts the visible postings of {@code partitions} in a leaf, without reading its block. */
  int countPostings(int leafIndex, BitSet partitions) {
    return leaves.get(leafIndex).countPostings(partitions, tagStates.publishedPartitions());
  }

  boolean hasOnlyHiddenPostings(int leafIndex) {
    return leaves.get(leafIndex).mayHaveFlags(Posting.TAGS)
        && countPostings(leafIndex, leaves.getPartitions()) == 0;
  }

  byte[] encodeBlockKey(byte[] lowerBound) {
    return StoreKeys.concatenate(idPrefix, lowerBound);
  }

  /** Returns false only if there is no overflow posting. These sort after all others. */
  boolean mayHaveOverflowPostings() {
    int lastIndex = leaves.size() - 1;
    return leaves.get(lastIndex).mayHaveFlags(Posting.OVERFLOW)
        || !leaves.startsBelow(lastIndex, IndexTerms.OVERFLOW_TERM);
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

  /** Returns the stored block of a leaf, without its changes. */
  byte[] readBlock(int leafIndex) {
    return leaves.get(leafIndex).getBlockBytes() == 0
        ? EMPTY_BLOCK
        : readBlock(encodeBlockKey(leaves.getLowerBound(leafIndex)));
  }

  static byte[] requireBlock(byte @Nullable [] row) {
    if (row == null) {
      throw new InconsistentIndexException("a block of an index is missing");
    }
    return row;
  }

  private byte[] readBlock(byte[] key) {
    byte[] block = cache == null ? null : cache.get(key);
    if (block != null) {
      return block;
    }
    block = requireBlock(store.get(StoreTable.POSTING_BLOCKS, key));
    if (cache != null) {
      cache.put(key, block);
    }
    return block;
  }
}
