package io.curie.shard.batch;

import io.curie.partition.leader.BatchLeader;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchDecision;
import io.curie.partition.state.BatchIntent;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One two-phase commit of a batch. It starts with a hold of the epoch, and prepares the other
 * partitions. The home's own intent comes last, and is the decision.
 */
final class BatchAttempt {
  static final Failure VOTE_TIMEOUT =
      new Failure(ErrorCode.OVERLOADED, "a partition of the batch did not answer in time");

  private final BatchCoordinator coordinator;
  private final BatchRun run;
  private final BatchLeader leader;
  private final long timestampMillis;
  private final WriteId id;
  private final List<Integer> otherPartitions;
  private final List<Integer> votedPartitions = new ArrayList<>();
  private boolean isAborted;

  BatchAttempt(
      BatchCoordinator coordinator, BatchRun run, BatchLeader leader, long timestampMillis) {
    this.coordinator = coordinator;
    this.run = run;
    this.leader = leader;
    this.timestampMillis = timestampMillis;
    id = coordinator.createAttemptId();
    otherPartitions = run.listOtherPartitions();
  }

  void start() {
    coordinator.addAttempt(id, this);
    for (int partition : otherPartitions) {
      if (!isAborted) {
        coordinator.sendCommand(
            partition,
            new BatchCommand.Prepare(run.createIntent(partition, id, timestampMillis)),
            vote -> onVote(partition, vote));
      }
    }
  }

  /** Aborts the attempt if it still waits for a vote. */
  void expire() {
    if (votedPartitions.size() < otherPartitions.size()) {
      abort();
      run.handleRefusal(leader, VOTE_TIMEOUT);
    }
  }

  private void onVote(int partition, Response.WriteResult vote) {
    if (isAborted) {
      sendAbort(partition);
      return;
    }
    votedPartitions.add(partition);
    if (vote instanceof Failure failure) {
      abort();
      run.handleRefusal(leader, failure);
    } else if (votedPartitions.size() == otherPartitions.size()) {
      BatchIntent intent = run.createIntent(run.getHome(), id, timestampMillis);
      BatchDecision decision = Objects.requireNonNull(intent.decision());
      run.runInHome(
          leader, new BatchCommand.Prepare(intent), result -> onDecision(decision, result));
    }
  }

  private void onDecision(BatchDecision decision, ApplyResult result) {
    if (result instanceof ApplyResult.Acknowledged) {
      leader.getEpochHolds().releaseHold();
      coordinator.commitDecision(
          run.getHome(),
          leader,
          decision,
          written -> {
            coordinator.removeAttempt(id);
            run.complete(written);
          });
      return;
    }
    if (result instanceof ApplyResult.Unknown) {
      end(); // The next leader has the decision, or else aborts the attempt when it is asked.
    } else {
      abort();
    }
    run.completeOrRetry(result);
  }

  private void abort() {
    isAborted = true;
    end();
    votedPartitions.forEach(this::sendAbort);
  }

  private void end() {
    coordinator.removeAttempt(id);
    leader.getEpochHolds().releaseHold();
  }

  /** If it is lost, the partition asks the home. */
  private void sendAbort(int partition) {
    coordinator.sendCommand(partition, new BatchCommand.Abort(id), _ -> {});
  }
}
