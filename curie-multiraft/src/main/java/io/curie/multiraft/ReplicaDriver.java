package io.curie.multiraft;

import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.time.Duration;

/**
 * Runs the replicas that have work, in two stages at the end of each batch of events. The progress
 * stage applies entries and completes barriers. The flush stage follows the tasks that those
 * callbacks deferred, so that one log write and one message per peer carry the whole iteration.
 *
 * <p>The rest of a command that delays no later entry, such as the merges of an admission, is a
 * continuation. It runs in slices of its own, after the iteration has sent its output.
 */
final class ReplicaDriver {
  /**
   * A slice grows up to this length, so that applying keeps half of a shard with long iterations.
   */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  private static final int MAX_SLICE_STEP_COUNT = 1024;

  /** Continuations reach their half of the shard after this time, well before the next epoch. */
  private static final long CONTINUATION_RAMP_NANOS = Duration.ofMillis(50).toNanos();

  private static final int OVERDUE_DIVISOR = 10;
  private static final long MAX_OVERDUE_EXTENSION_NANOS = Duration.ofMillis(10).toNanos();

  /** This gives them 80% of the shard. Longer slices would add little, and delay each request. */
  private static final int MAX_EXTENSION_TO_OTHER_RATIO = 3;

  private final Clock clock;
  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final ShardLog log;
  private final SharedRounds sharedRounds;
  private final Runnable afterFlush;
  private final ReplicaQueue progressQueue = new ReplicaQueue(0);
  private final ReplicaQueue applyQueue = new ReplicaQueue(1);
  private final ReplicaQueue continuationQueue = new ReplicaQueue(2);
  private final ReplicaQueue flushQueue = new ReplicaQueue(3);
  private final ReplicaQueue syncQueue = new ReplicaQueue(4);
  private final Runnable progressTrigger;
  private final Runnable flushTrigger;
  private long sliceEndNanos;
  private int sliceStepCount;

  /** The time since the last slice ended with entries left, or 0 if it left none. */
  private long waitedNanos;

  private boolean isNextSliceScheduled;
  private boolean isContinuationScheduled;

  ReplicaDriver(
      Environment environment,
      WorkScheduler work,
      ShardLog log,
      SharedRounds sharedRounds,
      Runnable afterFlush) {
    clock = environment.clock();
    scheduler = environment.scheduler();
    this.work = work;
    this.log = log;
    this.sharedRounds = sharedRounds;
    this.afterFlush = afterFlush;
    progressTrigger = scheduler.createTrigger(this::runProgressStage);
    flushTrigger = scheduler.createTrigger(this::runFlushStage);
    log.commitPacer.setFlushRequester(progressTrigger);
  }

  /** Makes both stages run in this iteration. */
  void requestRun() {
    progressTrigger.run();
  }

  /**
   * Makes both stages run {@code replica} in this iteration. Every change of its term, role,
   * membership or commit index needs this call, or peers would read by its former status.
   */
  void schedule(GroupReplica<?> replica) {
    progressQueue.add(replica);
    flushQueue.add(replica);
    requestRun();
  }

  void onDurable() {
    for (int count = syncQueue.size(); count > 0; count--) {
      GroupReplica<?> replica = syncQueue.remove();
      if (!replica.isDestroyed()) {
        replica.raft.onDurable(log.getDurablePosition());
        schedule(replica);
      }
    }
    requestRun();
  }

  private void runProgressStage() {
    sharedRounds.notifyListeners();
    updateReplicas();
    // A congested store is retried at the next tick, or when its checkpoint ends.
    if (!(applyQueue.isEmpty() && continuationQueue.isEmpty()) && log.isStoreCongested()) {
      log.recordStoreStall();
    }
    if (!isNextSliceScheduled && hasApplicableReplica(applyQueue)) {
      runApplySlice();
      updateReplicas();
    }
    if (!isContinuationScheduled && hasApplicableReplica(continuationQueue)) {
      scheduleContinuations(clock.getMonotonicNanos());
    }
    flushTrigger.run();
  }

  private void updateReplicas() {
    for (int count = progressQueue.size(); count > 0; count--) {
      GroupReplica<?> replica = progressQueue.remove();
      SnapshotReceiver receiver = replica.snapshotReceiver;
      if (receiver != null && receiver.hasWork()) {
        queueSnapshotStep(replica, receiver);
      }
      queueApply(replica);
      replica.updateLeadership();
      replica.completeBarriers();
    }
  }

  private void runApplySlice() {
    runSlice(applyQueue, waitedNanos);
    waitedNanos = 0;
    if (!applyQueue.isEmpty()) {
      isNextSliceScheduled = true;
      long endNanos = clock.getMonotonicNanos();
      scheduler.schedule(Duration.ZERO, () -> startNextSlice(endNanos));
    }
  }

  /** {@code startNanos} is the time since which continuations have been waiting. */
  private void scheduleContinuations(long startNanos) {
    isContinuationScheduled = true;
    long dueNanos = clock.getMonotonicNanos();
    scheduler.scheduleAfterOutput(dueNanos, () -> runContinuations(startNanos, dueNanos));
  }

  private void runContinuations(long startNanos, long dueNanos) {
    isContinuationScheduled = false;
    if (hasApplicableReplica(continuationQueue)) {
      runSlice(
          continuationQueue,
          getContinuationNanos(dueNanos - startNanos, clock.getMonotonicNanos() - dueNanos));
      requestRun();
    }
    if (hasApplicableReplica(continuationQueue)) {
      scheduleContinuations(startNanos);
    }
  }

  /**
   * Returns the length of a slice of continuations that are {@code ageNanos} old, after the shard
   * has spent {@code otherNanos} on other work. Queries soon wait for old ones, so those get more.
   */
  private static long getContinuationNanos(long ageNanos, long otherNanos) {
    long overdueNanos = ageNanos - CONTINUATION_RAMP_NANOS;
    if (overdueNanos < 0) {
      return (long) ((double) otherNanos * ageNanos / CONTINUATION_RAMP_NANOS);
    }
    long maxExtensionNanos =
        Math.min(MAX_OVERDUE_EXTENSION_NANOS, MAX_EXTENSION_TO_OTHER_RATIO * otherNanos);
    return otherNanos + Math.min(overdueNanos / OVERDUE_DIVISOR, maxExtensionNanos);
  }

  /** The replicas of {@code queue} take turns, so that no backlog stops another group. */
  private void runSlice(ReplicaQueue queue, long durationNanos) {
    sliceEndNanos =
        clock.getMonotonicNanos()
            + Math.clamp(durationNanos, WorkScheduler.SLICE_NANOS, MAX_SLICE_NANOS);
    sliceStepCount = 0;
    do {
      GroupReplica<?> replica = queue.remove();
      if (mayApply(replica)) {
        replica.applier.applyEntries(() -> hasTime() && mayApply(replica));
      }
      progressQueue.add(replica);
      queueApply(replica);
    } while (hasApplicableReplica(queue) && hasTime());
  }

  private boolean hasTime() {
    return ++sliceStepCount < MAX_SLICE_STEP_COUNT && clock.getMonotonicNanos() < sliceEndNanos;
  }

  private boolean hasApplicableReplica(ReplicaQueue queue) {
    return !queue.isEmpty() && (!log.isStoreCongested() || queue.anyMatch(this::mayApply));
  }

  /** A read would otherwise wait for several checkpoints; see journal/apply-backpressure.md. */
  private boolean mayApply(GroupReplica<?> replica) {
    return !log.isStoreCongested() || (replica.isApplyUrgent() && log.hasUrgentReserve());
  }

  private void queueSnapshotStep(GroupReplica<?> replica, SnapshotReceiver receiver) {
    if (!receiver.isStepQueued) {
      receiver.isStepQueued = true;
      work.submit(
          WorkClass.SNAPSHOT_INSTALL,
          () -> {
            receiver.isStepQueued = false;
            if (receiver.equals(replica.snapshotReceiver) && receiver.hasWork()) {
              receiver.runStep();
              schedule(replica);
            }
          });
    }
  }

  private void startNextSlice(long lastEndNanos) {
    waitedNanos = clock.getMonotonicNanos() - lastEndNanos;
    isNextSliceScheduled = false;
    requestRun();
  }

  private void runFlushStage() {
    while (!flushQueue.isEmpty()) {
      GroupReplica<?> replica = flushQueue.remove();
      if (!replica.isDestroyed()) {
        flush(replica);
      }
    }
    afterFlush.run();
  }

  private void flush(GroupReplica<?> replica) {
    replica.raft.flush();
    replica.publishStatus();
    if (replica.raft.hasPendingWrites()) {
      syncQueue.add(replica);
    }
    // A sole voter confirms its reads in the flush itself.
    if (replica.canCompleteBarriers() && progressQueue.add(replica)) {
      requestRun();
    }
  }

  private void queueApply(GroupReplica<?> replica) {
    if (replica.applier.canApplyEntry()) {
      (replica.applier.hasNextEntry() ? applyQueue : continuationQueue).add(replica);
    }
  }
}
