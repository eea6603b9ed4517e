package io.curie.shard.batch;

import io.curie.partition.propose.BatchLeader;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchManifest;
import io.curie.partition.state.WriteId;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.rpc.LeaderWrite;
import java.util.function.Consumer;

/**
 * One two-phase commit of a batch. It starts with a hold of the epoch, and prepares all partitions
 * at once. Their intents together are the decision, so a successor commits the attempt if it finds
 * them all. An abort must therefore be in the home's log, unless some partition has never prepared.
 */
final class BatchAttempt {
  static final Failure VOTE_TIMEOUT =
      new Failure(ErrorCode.OVERLOADED, "a partition of the batch did not answer in time");

  private enum Phase {
    VOTING,
    ABORTED,
    /** The attempt is committing, waits for its abort, or is left to the recovery. */
    CLOSED
  }

  private final BatchCoordinator coordinator;
  private final BatchRun run;
  private final BatchLeader leader;
  private final long timestampMillis;
  private final WriteId id;
  private final BatchManifest manifest;
  private Phase phase = Phase.VOTING;
  private int voteCount;
  private boolean hasHold = true;

  BatchAttempt(
      BatchCoordinator coordinator, BatchRun run, BatchLeader leader, long timestampMillis) {
    this.coordinator = coordinator;
    this.run = run;
    this.leader = leader;
    this.timestampMillis = timestampMillis;
    id = coordinator.createAttemptId();
    manifest = run.createManifest(id);
  }

  void start() {
    coordinator.addAttempt(id, this);
    run.runInHome(leader, createPrepare(run.getHome()), this::onHomeVote);
    for (int partition : manifest.partitions()) {
      if (partition != run.getHome() && phase == Phase.VOTING) {
        coordinator.sendCommand(
            partition, createPrepare(partition), vote -> onVote(partition, vote));
      }
    }
  }

  /** Aborts the attempt if it still waits for a vote. */
  void expire() {
    if (phase == Phase.VOTING) {
      logAbort(VOTE_TIMEOUT);
    }
  }

  private BatchCommand createPrepare(int partition) {
    return new BatchCommand.Prepare(run.createIntent(partition, manifest, timestampMillis));
  }

  private void onHomeVote(ApplyResult vote) {
    releaseHold();
    if (phase != Phase.VOTING) {
      return;
    }
    if (vote instanceof ApplyResult.Acknowledged) {
      countVote();
    } else if (vote instanceof ApplyResult.Unknown) {
      abandonAttempt();
    } else if (vote instanceof ApplyResult.Rejected(CurieException error)
        && Failure.of(error).equals(BatchLeader.HELD)) {
      logAbort(BatchLeader.HELD);
    } else {
      abortOtherPartitions();
      run.completeOrRetry(vote);
    }
  }

  private void onVote(int partition, Response.WriteResult vote) {
    if (phase == Phase.ABORTED && !isNeverPrepared(vote)) {
      sendAbort(partition); // The first abort may have preceded the intent.
    }
    if (phase != Phase.VOTING) {
      return;
    }
    if (vote instanceof Failure failure && isNeverPrepared(failure)) {
      abortOtherPartitions();
      abortInHome(_ -> {});
      run.handleRefusal(leader, failure);
    } else if (vote instanceof Failure failure) {
      logAbort(failure);
    } else {
      countVote();
    }
  }

  /**
   * {@link LeaderWrite} returns a transient failure only if none of its calls can be applied. Such
   * an abort is final without the home's log, so it also survives a change of the home's leader.
   */
  private static boolean isNeverPrepared(Response.WriteResult vote) {
    return vote instanceof Failure failure
        && LeaderWrite.isTransient(failure.code())
        && failure.code() != ErrorCode.OUTCOME_UNKNOWN
        && !failure.equals(BatchLeader.HELD);
  }

  private void countVote() {
    if (++voteCount == manifest.partitions().size()) {
      phase = Phase.CLOSED;
      coordinator.commitAttempt(
          run.getHome(),
          leader,
          manifest,
          /* isDecided= */ false,
          written -> {
            coordinator.removeAttempt(id);
            run.complete(written);
          });
    }
  }

  private void logAbort(Failure cause) {
    phase = Phase.CLOSED;
    abortInHome(
        isLogged -> {
          if (isLogged) {
            abortOtherPartitions();
            run.handleRefusal(leader, cause);
          } else {
            abandonAttempt();
          }
        });
  }

  private void abortInHome(Consumer<Boolean> callback) {
    leader.cancelPrepare(id);
    run.runInHome(
        leader,
        new BatchCommand.Abort(id),
        result -> {
          boolean isLogged = result instanceof ApplyResult.Acknowledged;
          if (isLogged) {
            releaseHold();
          }
          callback.accept(isLogged);
        });
  }

  private void abortOtherPartitions() {
    phase = Phase.ABORTED;
    coordinator.removeAttempt(id);
    manifest.partitions().stream().filter(each -> each != run.getHome()).forEach(this::sendAbort);
  }

  /** Leaves the attempt to the recovery, which may commit it. */
  private void abandonAttempt() {
    phase = Phase.CLOSED;
    coordinator.removeAttempt(id);
    run.completeOrRetry(new ApplyResult.Unknown());
  }

  /** The hold lasts while the home may still prepare the attempt. */
  private void releaseHold() {
    if (hasHold) {
      hasHold = false;
      leader.getEpochHolds().releaseHold();
    }
  }

  /** If it is lost, the partition probes the home. */
  private void sendAbort(int partition) {
    coordinator.sendCommand(partition, new BatchCommand.Abort(id), _ -> {});
  }
}
