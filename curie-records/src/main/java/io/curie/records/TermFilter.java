package io.curie.records;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the first {@code fieldCount} fields of the postings in one tree, hidden ones
 * included. A hash sets five bits of one word, so a probe has one cache miss at most. A scan of the
 * live tree fills it, and it receives all additions from before that scan.
 */
final class TermFilter {
  private static final int MIN_WORD_COUNT = 8;

  /** The least space per term after a scan, at which about 1% of the probes pass in error. */
  private static final int BUILT_BITS_PER_TERM = 12;

  /** About 3% of the probes pass in error at this density. */
  private static final int SATURATED_BITS_PER_TERM = 8;

  private final int fieldCount;

  /** Its length is a power of two, so that it can be {@linkplain #halve halved}. */
  private long[] words;

  /** The postings below this key are scanned; null once all are. */
  private byte @Nullable [] scanPosition = {};

  /** The additions that have set a bit, which estimates the distinct terms. */
  private long termCount;

  private long scannedTermCount;

  /** Creates a filter of about {@code maxBytes} at most, for a scan of {@code postingCount}. */
  TermFilter(int fieldCount, long postingCount, long maxBytes) {
    this.fieldCount = fieldCount;
    long requiredWordCount = Long.highestOneBit(2 * postingCount * BUILT_BITS_PER_TERM / Long.SIZE);
    long maxWordCount = Long.highestOneBit(maxBytes / Long.BYTES);
    words =
        new long
            [Math.toIntExact(Math.max(MIN_WORD_COUNT, Math.min(requiredWordCount, maxWordCount)))];
  }

  int getFieldCount() {
    return fieldCount;
  }

  long getSizeBytes() {
    return (long) words.length * Long.BYTES;
  }

  byte @Nullable [] getScanPosition() {
    return scanPosition;
  }

  /** Returns false only if no posting has a prefix with this {@link IndexPrefix#computeHash}. */
  boolean mayContain(long hash) {
    return scanPosition != null || (~words[getWordIndex(hash)] & getMask(hash)) == 0;
  }

  /** Adds the posting whose key starts {@code key}, unless it is a conflict or overflow posting. */
  void addPosting(byte[] key) {
    if (hasDisplayedTerm(key)) {
      addHash(IndexPrefix.computeHash(key, fieldCount));
    }
  }

  private static boolean hasDisplayedTerm(byte[] key) {
    return Byte.compareUnsigned(key[0], ConflictPostings.PREFIX[0]) < 0;
  }

  private void addHash(long hash) {
    int index = getWordIndex(hash);
    termCount += Long.signum(Long.bitCount(~words[index] & getMask(hash)));
    words[index] |= getMask(hash);
  }

  /**
   * Scans the next leaves of {@code view}, which may have changed in any way since the last step.
   */
  void scanLeaves(PostingView view, byte[] position) {
    LeafList leaves = view.leaves();
    var budget = new StepBudget();
    LongStream.Builder hashes = LongStream.builder();
    int leafIndex = leaves.find(position);
    for (; leafIndex < leaves.size() && !budget.isExhausted(); leafIndex++) {
      BlockMerger postings = view.readLeaf(leafIndex);
      for (BlockReader posting = postings.peek(); posting != null; posting = postings.peek()) {
        if (hasDisplayedTerm(posting.borrowKey())) {
          hashes.add(IndexPrefix.computeHash(posting.borrowKey(), fieldCount));
        }
        posting.advance();
      }
      budget.chargeRow(leaves.get(leafIndex).getBlockBytes());
      budget.chargePostings(leaves.get(leafIndex).getPostingCount());
    }
    // In a loop of their own, the cache misses overlap.
    for (long hash : hashes.build().toArray()) {
      addHash(hash);
    }
    if (leafIndex < leaves.size()) {
      scanPosition = leaves.getLowerBound(leafIndex);
      return;
    }
    scanPosition = null;
    scannedTermCount = termCount;
    while (canHalve() && termCount * BUILT_BITS_PER_TERM <= words.length / 2L * Long.SIZE) {
      halve();
    }
  }

  /** Returns whether a new filter would be larger or drop many removed terms. */
  boolean isSaturated() {
    return scanPosition == null
        && termCount * SATURATED_BITS_PER_TERM > (long) words.length * Long.SIZE
        && termCount > scannedTermCount * BUILT_BITS_PER_TERM / SATURATED_BITS_PER_TERM;
  }

  boolean canHalve() {
    return words.length > MIN_WORD_COUNT;
  }

  /** Merges the upper half of the words into the lower one, which keeps every term. */
  void halve() {
    long[] halved = Arrays.copyOf(words, words.length / 2);
    for (int index = 0; index < halved.length; index++) {
      halved[index] |= words[halved.length + index];
    }
    words = halved;
  }

  private int getWordIndex(long hash) {
    return (int) (hash >>> Integer.SIZE) & (words.length - 1);
  }

  private static long getMask(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }
}
