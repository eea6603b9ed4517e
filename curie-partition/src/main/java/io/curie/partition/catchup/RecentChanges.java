package io.curie.partition.catchup;

import io.curie.crdt.RecordKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The keys that one replica has changed lately, which outdates their part of a {@link
 * PlannedChunk}. It may report too many, so it need not be saved or be equal on all replicas. Times
 * are logical: a function of the log position that never decreases.
 */
final class RecentChanges {
  private static final int MIN_CHANGE_COUNT = 16;
  private static final int MAX_CHANGE_COUNT = 4096;

  /** A change takes 28 bytes, so those of all partitions take under 3% of their shard's heap. */
  private static final int HEAP_BYTES_PER_CHANGE = 1024;

  private record Change(int keyHash, long time) {}

  private final Deque<Change> changes = new ArrayDeque<>();

  /** All changes from this time on are listed. */
  private long startTime;

  RecentChanges(long startTime) {
    this.startTime = startTime;
  }

  /** Returns the share of each of {@code partitionCount} partitions in a shard's heap. */
  static int getMaxChangeCount(long heapBytes, int partitionCount) {
    return Math.clamp(
        heapBytes / HEAP_BYTES_PER_CHANGE / Math.max(1, partitionCount),
        MIN_CHANGE_COUNT,
        MAX_CHANGE_COUNT);
  }

  void recordChange(RecordKey key, long time, int maxChangeCount) {
    changes.add(new Change(key.hashCode(), time));
    while (changes.size() > maxChangeCount) {
      startTime = Math.max(startTime, changes.remove().time + 1);
    }
  }

  /**
   * Returns a test for the keys that may have changed from {@code time} on; drops older changes.
   */
  Predicate<RecordKey> pollChangesSince(long time) {
    if (time < startTime) {
      return _ -> true;
    }
    startTime = time;
    while (!changes.isEmpty() && changes.element().time < time) {
      changes.remove();
    }
    Set<Integer> keyHashes = new HashSet<>();
    changes.forEach(change -> keyHashes.add(change.keyHash));
    return key -> keyHashes.contains(key.hashCode());
  }
}
