package io.curie.partition.propose;

import com.google.common.collect.Maps;
import io.curie.crdt.RecordKey;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Defers the writes to keys that multi-gets are about to read. A write waits only for the holds
 * that exist when it arrives, and a hold waits only for batches, which never wait for a hold while
 * they have a lock. So there is no starvation and no deadlock.
 */
public final class WriteHolds {
  /** Ends the hold of a reader that has failed. One that is merely slow retries with more time. */
  public static final Duration FIRST_TIMEOUT = Duration.ofMillis(400);

  private record Hold(long priority, Set<RecordKey> keys, List<DeferredWrite> writes) {}

  private static final class DeferredWrite {
    final Runnable action;
    int holdCount;

    DeferredWrite(Runnable action) {
      this.action = action;
    }
  }

  private final Scheduler scheduler;
  private final Map<Long, Hold> holds = new LinkedHashMap<>();
  private Runnable releaseListener = () -> {};

  public WriteHolds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setReleaseListener(Runnable listener) {
    releaseListener = listener;
  }

  /** {@code priority} is the multi-get's in the {@link BatchQueue}. */
  public void addHold(long holdId, long priority, List<RecordKey> keys, Duration timeout) {
    holds.putIfAbsent(holdId, new Hold(priority, Set.copyOf(keys), new ArrayList<>()));
    scheduler.schedule(timeout, () -> releaseHold(holdId));
  }

  public boolean hasHold(long holdId) {
    return holds.containsKey(holdId);
  }

  /** Returns whether the hold had lasted until this call. */
  public boolean releaseHold(long holdId) {
    Hold hold = holds.remove(holdId);
    if (hold == null) {
      return false;
    }
    for (DeferredWrite write : hold.writes()) {
      if (--write.holdCount == 0) {
        write.action.run();
      }
    }
    releaseListener.run();
    return true;
  }

  /** Their multi-gets may wait, in another partition, for the batch with {@code priority}. */
  void releaseYoungerHolds(long priority, List<RecordKey> keys) {
    Map<Long, Hold> younger =
        Maps.filterValues(
            holds, hold -> hold.priority() > priority && !Collections.disjoint(hold.keys(), keys));
    List.copyOf(younger.keySet()).forEach(this::releaseHold);
  }

  public boolean isEmpty() {
    return holds.isEmpty();
  }

  boolean isHeld(RecordKey key) {
    return !holds.isEmpty() && holds.values().stream().anyMatch(hold -> hold.keys().contains(key));
  }

  public void releaseAll() {
    List.copyOf(holds.keySet()).forEach(this::releaseHold);
  }

  /** Runs {@code action} when the present holds on {@code key} have ended, possibly at once. */
  public void runAfterHolds(RecordKey key, Runnable action) {
    var write = new DeferredWrite(action);
    for (Hold hold : holds.values()) {
      if (hold.keys().contains(key)) {
        hold.writes().add(write);
        write.holdCount++;
      }
    }
    if (write.holdCount == 0) {
      action.run();
    }
  }
}
