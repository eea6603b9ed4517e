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
  private static final int MAX_CHANGE_COUNT = 4096;

  private record Change(int keyHash, long time) {}

  private final Deque<Change> changes = new ArrayDeque<>();

  /** All changes from this time on are listed. */
  private long startTime;

  RecentChanges(long startTime) {
    this.startTime = startTime;
  }

  void recordChange(RecordKey key, long time) {
    changes.add(new Change(key.hashCode(), time));
    if (changes.size() > MAX_CHANGE_COUNT) {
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
