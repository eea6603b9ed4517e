package io.curie.crdt;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/**
 * The sum of the hashes of a record's keys and values. A rolled-back site reuses dots, so the ids
 * of the entries alone do not identify a state. The sum is not stored: the first read of a large
 * record computes it, and edits then update it from the changed range. Thread-safe: a race only
 * repeats work.
 */
final class ContentDigest {
  private static final long UNKNOWN = 0;

  /** FarmHash's Fingerprint64. Logged contexts hold its results, so they must never change. */
  private static final Hasher64 FARM_HASH = Hashing.farmHashNa();

  private volatile long cachedSum = UNKNOWN;

  /** Like {@link #compute}, but cached. Every call must pass a reader of the same record. */
  long getSum(EntryReader reader) {
    if (cachedSum == UNKNOWN) {
      cachedSum = compute(reader);
    }
    return cachedSum;
  }

  /** Returns the digest after a range changed; both ranges include the unchanged neighbors. */
  ContentDigest replace(List<Entry> before, List<Entry> after) {
    var result = new ContentDigest();
    if (cachedSum != UNKNOWN) {
      result.cachedSum = cachedSum - sumHashes(before) + sumHashes(after);
    }
    return result;
  }

  /** Returns the sum over all entries, orphan floors included. */
  static long compute(EntryReader reader) {
    long sum = 0;
    for (int fragmentIndex = 0; fragmentIndex < reader.getFragmentCount(); fragmentIndex++) {
      for (long hash : reader.getFragment(fragmentIndex).getContentHashes()) {
        sum += hash;
      }
    }
    return sum;
  }

  static long sumHashes(List<Entry> entries) {
    long sum = 0;
    for (Entry entry : entries) {
      sum += hashBytes(entry.bytes(), entry.offset(), entry.getLength());
    }
    return sum;
  }

  static long hashBytes(byte[] bytes, int offset, int length) {
    return FARM_HASH.hashBytesToLong(bytes, offset, length);
  }
}
