package io.curie.records;

import io.curie.protocol.Encoded;

/**
 * Consecutive {@link ChangeBlock}s of an {@link IndexHistory}, which are deleted together.
 *
 * @param isCatchUp whether it holds what publishing {@link PreparedRecords} changes. All its
 *     entries count as one change at {@code lastPosition}. Each has either additions and removals
 *     of {@linkplain Posting#TAGS tagged} postings, or else all pending changes of the record's
 *     {@link OverflowValues}, which replace the earlier ones.
 * @param endBlockNumber the number of the next block
 * @param lastPosition no change of this or an earlier extent is above it
 */
@Encoded
record ChangeExtent(
    long id, boolean isCatchUp, int endBlockNumber, long sizeBytes, long lastPosition) {
  static final int BLOCK_BYTES = 4 << 10;

  /** A large block takes several numbers, so that a range of numbers has a bounded size. */
  ChangeExtent addBlock(int blockBytes, long position) {
    int end = endBlockNumber + Math.max(1, blockBytes / BLOCK_BYTES);
    return new ChangeExtent(id, isCatchUp, end, sizeBytes + blockBytes, position);
  }

  ChangeExtent withLastPosition(long position) {
    return new ChangeExtent(id, isCatchUp, endBlockNumber, sizeBytes, position);
  }
}
