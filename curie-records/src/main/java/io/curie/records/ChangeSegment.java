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
 * @param lastPosition no change of this or an earlier segment is above it
 */
@Encoded
record ChangeSegment(
    long id, boolean isCatchUp, int endBlockNumber, long sizeBytes, long lastPosition) {
  static final int BLOCK_BYTES = 4 << 10;

  /** A large block takes several numbers, so that a range of numbers has a bounded size. */
  ChangeSegment addBlock(int blockBytes, long position) {
    int end = endBlockNumber + Math.max(1, blockBytes / BLOCK_BYTES);
    return new ChangeSegment(id, isCatchUp, end, sizeBytes + blockBytes, position);
  }

  ChangeSegment withLastPosition(long position) {
    return new ChangeSegment(id, isCatchUp, endBlockNumber, sizeBytes, position);
  }
}
