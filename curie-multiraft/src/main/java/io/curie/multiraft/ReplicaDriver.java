package io.curie.multiraft;

import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs the replicas that have work, in two stages at the end of each batch of events. The progress
 * stage applies entries and completes barriers. The flush stage follows the tasks that those
 * callbacks deferred, so that one log write and one message per peer carry the whole iteration.
 */
final class ReplicaDriver {
  /** Bounds the time between two polls of the network. */
  static final int MAX_SLICE_BYTES = 256 << 10;

  /** The nominal cost of one step of an urgent snapshot installation. */
  private static final int SNAPSHOT_STEP_BYTES = MAX_SLICE_BYTES / 4;

  private final Scheduler scheduler;
  private final Consumer<Runnable> background;
  private final ShardLog log;
  private final Runnable afterFlush;
  private final Queue<GroupReplica<?>> progressQueue = new ArrayDeque<>();
  private final Queue<GroupReplica<?>> flushQueue = new ArrayDeque<>();
  private final Queue<GroupReplica<?>> syncQueue = new ArrayDeque<>();
  private final Runnable progressTrigger;
  private final Runnable flushTrigger;
  private long sliceBytes = MAX_SLICE_BYTES;
  private boolean isNextSliceScheduled;

  ReplicaDriver(
      Scheduler scheduler, Consumer<Runnable> background, ShardLog log, Runnable afterFlush) {
    this.background = background;
    this.scheduler = scheduler;
    this.log = log;
    this.afterFlush = afterFlush;
    progressTrigger = scheduler.createTrigger(this::runProgressStage);
    flushTrigger = scheduler.createTrigger(this::runFlushStage);
  }

  /** Makes both stages run in this iteration. */
  void requestRun() {
    progressTrigger.run();
  }

  /** Makes both stages run {@code replica} in this iteration. */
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
    boolean isWorkLeft = false;
    if (!isNextSliceScheduled) {
      sliceBytes = MAX_SLICE_BYTES;
    }
    for (int count = progressQueue.size(); count > 0; count--) {
      GroupReplica<?> replica = progressQueue.remove();
      replica.isProgressQueued = false;
      // A congested store is retried at the next tick.
      boolean isCongested = log.isStoreCongested();
      if (!isCongested && runSlice(replica, count)) {
        isWorkLeft = true;
        queueProgress(replica);
      }
      replica.completeBarriers();
    }
    if (isWorkLeft && !isNextSliceScheduled) {
      isNextSliceScheduled = true;
      scheduler.schedule(Duration.ZERO, this::startNextSlice);
    }
    flushTrigger.run();
  }

  /** Gives {@code replica} its share of the slice, and returns whether it has work left. */
  private boolean runSlice(GroupReplica<?> replica, int remainingReplicaCount) {
    SnapshotReceiver receiver = replica.snapshotReceiver;
    if (receiver != null && receiver.hasWork()) {
      if (!receiver.isUrgent()) {
        queueSnapshotStep(replica, receiver);
        return false;
      }
      if (sliceBytes > 0) {
        sliceBytes -= SNAPSHOT_STEP_BYTES;
        receiver.runStep();
      }
      return receiver.hasWork();
    }
    // Every replica applies at least one entry, so that no backlog delays another group.
    sliceBytes -= replica.applyEntries(Math.max(1, sliceBytes / remainingReplicaCount));
    return replica.hasUnappliedEntries();
  }

  /**
   * An installation yields to live requests until its leader says that it may not finish in time.
   */
  private void queueSnapshotStep(GroupReplica<?> replica, SnapshotReceiver receiver) {
    if (!receiver.isStepQueued) {
      receiver.isStepQueued = true;
      background.accept(
          () -> {
            receiver.isStepQueued = false;
            if (receiver.equals(replica.snapshotReceiver) && receiver.hasWork()) {
              receiver.runStep();
              schedule(replica);
            }
          });
    }
  }

  private void startNextSlice() {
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

  private void queueFlush(GroupReplica<?> replica) {
    if (!replica.isFlushQueued) {
      replica.isFlushQueued = true;
      flushQueue.add(replica);
    }
  }
}
