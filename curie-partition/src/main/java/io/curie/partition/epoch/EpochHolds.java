package io.curie.partition.epoch;

import io.curie.control.api.Epoch;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the current epoch open for the batches of a home partition's leader. A hold starts only
 * under the epoch's grant, and lasts until the home has prepared or refused the attempt. Its
 * manifest then withholds the release, also under later leaders, until all partitions have applied
 * the batch or it is aborted.
 */
public final class EpochHolds {
  private record Waiter(long deadlineNanos, Consumer<@Nullable Epoch> callback) {}

  private final EpochGrant grant;
  private final BatchTable table;
  private final Runnable onChanged;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** The attempts that all partitions have applied, until the log has forgotten them. */
  private final Set<WriteId> finishedAttempts = new HashSet<>();

  private int holdCount;

  public EpochHolds(EpochGrant grant, BatchTable table, Runnable onChanged) {
    this.grant = grant;
    this.table = table;
    this.onChanged = onChanged;
  }

  /**
   * Calls back with an epoch that stays current until {@link #releaseHold}, or with null if the
   * deadline passes or the leadership ends first.
   */
  public void acquireHold(long deadlineNanos, Consumer<@Nullable Epoch> callback) {
    waiters.add(new Waiter(deadlineNanos, callback));
    startHolds();
    if (hasWaiters()) {
      onChanged.run();
    }
  }

  public void releaseHold() {
    holdCount--;
    onChanged.run();
  }

  /** Called after the grant has learned an epoch. */
  public void startHolds() {
    Epoch granted = grant.findGrantedEpoch();
    while (granted != null && hasWaiters()) {
      holdCount++;
      waiters.remove().callback().accept(granted);
    }
  }

  public void expireWaiters(long nowNanos) {
    List<Waiter> expired =
        waiters.stream().filter(waiter -> waiter.deadlineNanos() <= nowNanos).toList();
    waiters.removeIf(waiter -> waiter.deadlineNanos() <= nowNanos);
    expired.forEach(waiter -> waiter.callback().accept(null));
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  public void markFinished(WriteId attempt) {
    finishedAttempts.add(attempt);
    onChanged.run();
  }

  public void forgetAttempt(WriteId attempt) {
    finishedAttempts.remove(attempt);
  }

  public boolean isFinished(WriteId attempt) {
    return finishedAttempts.contains(attempt);
  }

  /** Returns whether the leader must not report the release of its latest epoch. */
  public boolean isWithholdingRelease() {
    return holdCount > 0
        || (!table.getManifests().isEmpty()
            && !table.getManifests().stream().allMatch(each -> isFinished(each.attempt())));
  }
}
