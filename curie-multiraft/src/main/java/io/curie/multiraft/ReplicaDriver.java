package io.curie.multiraft;

import io.curie.runtime.Clock;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs the replicas that have work, in two stages at the end of each batch of events. The progress
 * stage applies entries and completes barriers. The flush stage follows the tasks that those
 * callbacks deferred, so that one log write and one message per peer carry the whole iteration.
 */
final class ReplicaDriver {
  /**
   * A slice grows up to this length, so that applying keeps half of a shard with long iterations.
   */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  private static final int MAX_SLICE_STEP_COUNT = 1024;

  private final Clock clock;
  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final ShardLog log;
  private final SharedRounds sharedRounds;
  private final Runnable afterFlush;
  private final Queue<GroupReplica<?>> progressQueue = new ArrayDeque<>();
  private final Queue<GroupReplica<?>> applyQueue = new ArrayDeque<>();
  private final Queue<GroupReplica<?>> flushQueue = new ArrayDeque<>();
  private final Queue<GroupReplica<?>> syncQueue = new ArrayDeque<>();
  private final Runnable progressTrigger;
  private final Runnable flushTrigger;
  private long sliceEndNanos;
  private int sliceStepCount;

  /** The time since the last slice ended with entries left, or 0 if it left none. */
  private long waitedNanos;

  private boolean isNextSliceScheduled;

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
    queueProgress(replica);
    queueFlush(replica);
    requestRun();
  }

  void onDurable() {
    for (int count = syncQueue.size(); count > 0; count--) {
      GroupReplica<?> replica = syncQueue.remove();
      replica.isSyncQueued = false;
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
    if (!applyQueue.isEmpty() && log.isStoreCongested()) {
      log.recordStoreStall();
    }
    if (!isNextSliceScheduled && hasApplicableReplica()) {
      runApplySlice();
      updateReplicas();
    }
    flushTrigger.run();
  }

  private void updateReplicas() {
    for (int count = progressQueue.size(); count > 0; count--) {
      GroupReplica<?> replica = progressQueue.remove();
      replica.isProgressQueued = false;
      SnapshotReceiver receiver = replica.snapshotReceiver;
      if (receiver != null && receiver.hasWork()) {
        queueSnapshotStep(replica, receiver);
      }
      queueApply(replica);
      replica.updateLeadership();
      replica.completeBarriers();
    }
  }

  /** Applies entries for one slice. The replicas take turns, so no backlog stops another group. */
  private void runApplySlice() {
    sliceEndNanos =
        clock.getMonotonicNanos()
            + Math.clamp(waitedNanos, WorkScheduler.SLICE_NANOS, MAX_SLICE_NANOS);
    sliceStepCount = 0;
    waitedNanos = 0;
    do {
      GroupReplica<?> replica = applyQueue.remove();
      replica.isApplyQueued = false;
      if (mayApply(replica)) {
        replica.applier.applyEntries(() -> hasTime() && mayApply(replica));
      }
      queueProgress(replica);
      queueApply(replica);
    } while (hasApplicableReplica() && hasTime());
    if (!applyQueue.isEmpty()) {
      isNextSliceScheduled = true;
      long endNanos = clock.getMonotonicNanos();
      scheduler.schedule(Duration.ZERO, () -> startNextSlice(endNanos));
    }
  }

  private boolean hasTime() {
    return ++sliceStepCount < MAX_SLICE_STEP_COUNT && clock.getMonotonicNanos() < sliceEndNanos;
  }

  private boolean hasApplicableReplica() {
    return !applyQueue.isEmpty()
        && (!log.isStoreCongested() || applyQueue.stream().anyMatch(this::mayApply));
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
    for (GroupReplica<?> replica; (replica = flushQueue.poll()) != null; ) {
      replica.isFlushQueued = false;
      if (!replica.isDestroyed()) {
        flush(replica);
      }
    }
    afterFlush.run();
  }

  private void flush(GroupReplica<?> replica) {
    replica.raft.flush();
    replica.publishStatus();
    if (replica.raft.hasPendingWrites() && !replica.isSyncQueued) {
      replica.isSyncQueued = true;
      syncQueue.add(replica);
    }
    // A sole voter confirms its reads in the flush itself.
    if (replica.canCompleteBarriers() && !replica.isProgressQueued) {
      queueProgress(replica);
      requestRun();
    }
  }

  private void queueProgress(GroupReplica<?> replica) {
    if (!replica.isProgressQueued) {
      replica.isProgressQueued = true;
      progressQueue.add(replica);
    }
  }

  private void queueApply(GroupReplica<?> replica) {
    if (!replica.isApplyQueued && replica.applier.canApplyEntry()) {
      replica.isApplyQueued = true;
      applyQueue.add(replica);
    }
  }

  private void queueFlush(GroupReplica<?> replica) {
    if (!replica.isFlushQueued) {
      replica.isFlushQueued = true;
      flushQueue.add(replica);
    }
  }
}
