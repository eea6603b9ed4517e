package io.curie.partition.propose;

import io.curie.crdt.RecordKey;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteId;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The requests that wait, in one replica, for the end of a batch's lock. */
public final class LockWaiters {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Waiter(WriteId attempt, long deadlineNanos, Consumer<Boolean> callback) {}

  private final Clock clock;
  private final BatchTable table;
  private List<Waiter> waiters = new ArrayList<>();
  private boolean isClosed;

  public LockWaiters(Clock clock, BatchTable table) {
    this.clock = clock;
    this.table = table;
  }

  /**
   * Calls back with true once the present lock of {@code key} has ended, at once if there is none.
   * Another batch may have locked it by then. The result is false after about a second, or if the
   * replica's state is replaced.
   */
  public void awaitUnlock(RecordKey key, Consumer<Boolean> callback) {
    BatchIntent holder = table.findLock(key);
    if (holder == null || isClosed) {
      callback.accept(!isClosed);
    } else {
      waiters.add(
          new Waiter(holder.attempt(), clock.getMonotonicNanos() + TIMEOUT_NANOS, callback));
    }
  }

  /** Completes, in arrival order, the waiters whose lock has ended or whose deadline has passed. */
  public void releaseWaiters() {
    if (waiters.isEmpty()) {
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    List<Waiter> candidates = waiters;
    waiters = new ArrayList<>();
    for (Waiter waiter : candidates) {
      boolean isUnlocked = !isClosed && !table.hasIntent(waiter.attempt());
      if (isUnlocked || isClosed || nowNanos >= waiter.deadlineNanos()) {
        waiter.callback().accept(isUnlocked);
      } else {
        waiters.add(waiter);
      }
    }
  }

  public void close() {
    isClosed = true;
    releaseWaiters();
  }
}
