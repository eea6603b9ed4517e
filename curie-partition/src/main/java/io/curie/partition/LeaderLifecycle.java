package io.curie.partition;

import io.curie.control.api.Epoch;
import io.curie.multiraft.Group;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.leader.BranchIndex;
import io.curie.partition.leader.PartitionLeader;
import io.curie.partition.propose.RestartDetector;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.PlanPool;
import io.curie.runtime.Address;
import io.curie.runtime.PartitionMessage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts and stops the {@link PartitionLeader} of a replica, and times its periodic commands. */
final class LeaderLifecycle {
  /** Idempotency records outlive one rotation period. */
  private static final long IDEMPOTENCY_PERIOD_NANOS = Duration.ofSeconds(630).toNanos();

  private final ShardServices services;
  private final PlanPool plans;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionReplica replica;
  private final RestartDetector restartDetector;
  private @Nullable PartitionLeader leader;

  /** No earlier than the commit of the last rotation, on this replica's own monotonic clock. */
  private long lastRotationNanos;

  /** Like {@link #lastRotationNanos}, for the last {@link Command.MarkFeed} or its proposal. */
  private long lastMarkNanos;

  LeaderLifecycle(
      ShardServices services,
      PlanPool plans,
      Group<Optional<ApplyResult>> group,
      PartitionReplica replica) {
    this.services = services;
    this.plans = plans;
    this.group = group;
    this.replica = replica;
    restartDetector = new RestartDetector(group, () -> replica.getState().getLocalSequence());
  }

  /** Returns null if the replica does not lead. */
  @Nullable PartitionLeader findLeader() {
    return leader;
  }

  /** Called when the replica has opened a state, whose commands have unknown times. */
  void resetTimers() {
    lastRotationNanos = getNowNanos();
    lastMarkNanos = lastRotationNanos;
  }

  void recordIdempotencyRotation() {
    lastRotationNanos = getNowNanos();
  }

  void recordFeedMark() {
    lastMarkNanos = getNowNanos();
  }

  void runPeriodicTasks() {
    restartDetector.poll();
    replica.getReadGate().releaseReads();
    if (leader == null) {
      startLeading();
      return;
    }
    leader.sendHeartbeats();
    proposeFeedMark(leader);
    if (replica.getState().hasIdempotencyRecords()
        && getNowNanos() - lastRotationNanos > IDEMPOTENCY_PERIOD_NANOS) {
      lastRotationNanos = getNowNanos();
      leader.propose(new Command.RotateIdempotency());
    }
  }

  void learnEpoch(Epoch epoch) {
    if (leader == null) {
      startLeading();
    } else {
      leader.learnEpoch(epoch);
    }
  }

  void proposeDelayedCommands() {
    if (leader != null) {
      leader.proposeDelayedCommands();
    }
  }

  void updateLeader() {
    if (leader != null) {
      leader.scheduleUpdate();
    }
  }

  /** Returns false if this replica does not lead, and so ignores {@code message}. */
  boolean receive(Address sender, PartitionMessage message) {
    if (leader != null) {
      leader.receive(sender, message);
    }
    return leader != null;
  }

  void stageRestoredChunk(RowChunk chunk, Consumer<Boolean> callback) {
    if (leader == null) {
      callback.accept(replica.getState().getRows().hasStaged(chunk));
    } else {
      leader.stageRestoredChunk(chunk, callback);
    }
  }

  void startLeading() {
    Epoch epoch = services.epochs().getLatestEpoch();
    if (group.isLeader() && epoch != null && services.directory().hasLayout()) {
      int partitionCount = services.environment().cluster().partitionCount();
      var branches =
          new BranchIndex(
              group.getId(),
              partitionCount,
              replica.getState().getDeltas(),
              key -> replica.getState().getRecord(key));
      var started =
          new PartitionLeader(
              services.toLeaderServices(),
              group,
              replica.getState(),
              replica.getState().getApplier().createEarlyPlanner(plans),
              replica.getCatchUpSource(),
              restartDetector,
              branches,
              replica.getReadGate().getLockWaiters(),
              epoch);
      leader = started;

      started.propose(new Command.StartFeedBranch(services.environment().random().nextLong()));
      proposeFeedMark(started);
      started.learnEpoch(epoch);
      started.sendHeartbeats();
    }
  }

  private void proposeFeedMark(PartitionLeader proposer) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(getNowNanos() - lastMarkNanos);
    if (group.hasDiskSpace() && replica.getState().getFeed().needsMark(elapsedMillis)) {
      lastMarkNanos = getNowNanos();
      proposer.propose(new Command.MarkFeed(elapsedMillis));
    }
  }

  void stopLeading() {
    replica.getScrub().cancelStep();
    PartitionLeader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.close();
    }
  }

  private long getNowNanos() {
    return services.environment().clock().getMonotonicNanos();
  }
}
