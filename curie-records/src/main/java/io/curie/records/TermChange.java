package io.curie.records;

import java.util.List;

/**
 * A change of one record's postings in one index.
 *
 * @param position that of the change feed
 * @param postings the removals and additions, also of the entries of {@link OverflowValues}
 */
record TermChange(long indexFingerprint, byte[] storeKey, long position, List<Posting> postings) {
  private static final long OVERHEAD_BYTES = 112;
  private static final int POSTING_OVERHEAD_BYTES = 48;

  long getHeapBytes() {
    long heapBytes = OVERHEAD_BYTES + storeKey.length;
    for (Posting posting : postings) {
      heapBytes += POSTING_OVERHEAD_BYTES + posting.key().length;
    }
    return heapBytes;
  }
}
