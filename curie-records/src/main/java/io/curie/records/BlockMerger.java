package io.curie.records;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges a block with later changes to it. A posting is added only while it is absent and removed
 * only while it is present, so two equal entries always cancel.
 */
final class BlockMerger {
  private final BlockReader older;
  private final BlockReader newer;

  BlockMerger(byte[] olderBlock, byte[] newerBlock) {
    this(new BlockReader(olderBlock), newerBlock);
  }

  BlockMerger(BlockReader older, byte[] newerBlock) {
    this.older = older;
    newer = new BlockReader(newerBlock);
  }

  /** Returns the reader that {@link #peek} has not returned as {@code lowest}. */
  BlockReader getOther(BlockReader lowest) {
    return lowest.equals(older) ? newer : older;
  }

  /** Returns the reader that is at the lowest posting, or null. Advancing it consumes that one. */
  @Nullable BlockReader peek() {
    while (older.isValid() && newer.isValid()) {
      int order = older.precedes(newer) ? -1 : older.comparePosting(newer);
      if (order != 0) {
        return order < 0 ? older : newer;
      }
      older.advance();
      newer.advance();
    }
    if (older.isValid()) {
      return older;
    }
    return newer.isValid() ? newer : null;
  }

  /** Consumes the postings below {@code bound}, and counts as {@link BlockReader#countBelow}. */
  int countBelow(byte[] bound, @Nullable BitSet partitions) {
    return older.countBelow(bound, partitions) + newer.countBelow(bound, partitions);
  }

  void skipTo(byte[] target) {
    older.skipTo(target);
    newer.skipTo(target);
  }
}
