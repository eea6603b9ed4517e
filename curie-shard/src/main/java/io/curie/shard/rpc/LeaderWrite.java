package io.curie.shard.rpc;

import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.EncodedWrite;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Delivers one write to its partition's leader, through failovers. The command's idempotency key
 * makes the attempts apply once. The write is reported as not applied only if that is certain.
 */
public final class LeaderWrite {
  /** What each attempt sends. */
  public interface Payload {
    ReplicaRequest createRequest(int partition, long maxQueueNanos);

    /**
     * Runs if the leader has refused the request's catalog epoch. It must start another attempt, or
     * fail the write.
     */
    default void handleOutdatedChecks() {
      throw new IllegalStateException("the request has no catalog epoch");
    }

    /** Returns whether it fails at once if the site knows that a write would lack a majority. */
    default boolean failsFast() {
      return true;
    }
  }

  /** A command that follows the definitions of {@code catalogEpoch}. */
  public record CheckedWrite(EncodedWrite encoded, long catalogEpoch, Runnable onOutdated)
      implements Payload {
    @Override
    public ReplicaRequest createRequest(int partition, long maxQueueNanos) {
      return new ReplicaRequest.WriteRecord(partition, encoded, maxQueueNanos, catalogEpoch);
    }

    @Override
    public void handleOutdatedChecks() {
      onOutdated.run();
    }
  }

  /** No replica was asked, so this is no evidence of an outage, which would move clients away. */
  private static final Failure QUEUE_TIMEOUT =
      new Failure(ErrorCode.OVERLOADED, "the write waited too long to be encoded");

  private final SiteClient siteClient;
  private final int partition;
  private final Consumer<? super Response.WriteResult> callback;
  private final RetryDeadline deadline;
  private final long callDeadlineNanos;
  private IntConsumer lagListener = _ -> {};
  private int attemptCount;
  private int delayCount;
  private int lastNamedLeaderNode = -1;
  private boolean mayBeApplied;
  private boolean isPacedByCaller;

  public LeaderWrite(
      SiteClient siteClient, int partition, Consumer<? super Response.WriteResult> callback) {
    this.siteClient = siteClient;
    this.partition = partition;
    this.callback = callback;
    deadline = new RetryDeadline(siteClient);
    // A late attempt still gets the time to finish, or its outcome would be needlessly unknown.
    callDeadlineNanos =
        siteClient.getDeadlineNanos(SiteClient.RETRY_TIMEOUT)
            + SiteClient.RETRY_TIMEOUT.toNanos() / 2;
  }

  /** Returns whether a write that failed with {@code code} may succeed if it is sent again. */
  public static boolean isTransient(ErrorCode code) {
    return code == ErrorCode.OVERLOADED || code.getHttpStatus() >= 500;
  }

  /** {@code listener} gets {@link ReplicaReply.Written#followerLagPercent} before the result. */
  public void setLagListener(IntConsumer listener) {
    lagListener = listener;
  }

  /** A write whose caller adapts its own window to the leaders waits for no {@link CallWindow}. */
  public void setPacedByCaller(boolean isPaced) {
    isPacedByCaller = isPaced;
  }

  /** Sends {@code command}. Its deadlines count from the creation of this object. */
  public void startAttempt(Payload command) {
    if (siteClient.hasPassed(callDeadlineNanos)) {
      fail(attemptCount == 0 ? QUEUE_TIMEOUT : deadline.createFailure(partition));
      return;
    }
    attemptCount++;
    if (siteClient.selector().lacksWriteMajority(partition) && command.failsFast()) {
      fail(Scatter.createNoQuorumFailure(partition));
      return;
    }
    Address leader = siteClient.selector().selectLeader(partition);

    long remainingNanos = callDeadlineNanos - siteClient.getDeadlineNanos(Duration.ZERO);
    // The last third is for the commit. A later proposal would likely get an unknown outcome.
    ReplicaRequest request = command.createRequest(partition, Math.max(0, remainingNanos * 2 / 3));
    Consumer<ReplicaReply> replyCallback = reply -> onReply(command, leader, reply);
    if (isPacedByCaller) {
      siteClient.calls().callWithoutWindow(leader, request, callDeadlineNanos, replyCallback);
    } else {
      siteClient.calls().call(leader, request, callDeadlineNanos, replyCallback);
    }
  }

  private void onReply(Payload command, Address leader, ReplicaReply reply) {
    switch (reply) {
      case ReplicaReply.Written(byte[] version, boolean isInBurst, int lagPercent) -> {
        lagListener.accept(lagPercent);
        if (isInBurst) {
          siteClient.admission().discountSample();
        }
        callback.accept(new Response.Written(version));
      }
      case ReplicaReply.Failed(Failure failure) when failure.equals(ApplyResult.EPOCH_REFUSED) -> {
        deadline.recordReply(reply);
        command.handleOutdatedChecks();
      }
      case ReplicaReply.Failed(Failure failure)
          when mayBeApplied && failure.code() == ErrorCode.OVERLOADED && !deadline.hasPassed() ->
          // Only an attempt that enters the log learns the outcome of the earlier one.
          siteClient.scheduleRetry(++delayCount, () -> startAttempt(command));
      case ReplicaReply.Failed(Failure failure) -> fail(failure);
      default -> {
        mayBeApplied |= reply instanceof ReplicaReply.Unknown;
        siteClient.selector().reportLeaderMiss(partition, leader, reply);
        deadline.recordReply(reply);
        if (deadline.hasPassed()) {
          fail(deadline.createFailure(partition));
        } else if (namesNewLeader(reply) || attemptCount == 1) {
          startAttempt(command);
        } else {
          siteClient.scheduleRetry(++delayCount, () -> startAttempt(command));
        }
      }
    }
  }

  /** Records the leader that {@code reply} names, and returns whether the last one differs. */
  private boolean namesNewLeader(ReplicaReply reply) {
    int previousNode = lastNamedLeaderNode;
    if (reply instanceof ReplicaReply.NotLeader(int leaderNode) && leaderNode >= 0) {
      lastNamedLeaderNode = leaderNode;
    }
    return lastNamedLeaderNode != previousNode;
  }

  /**
   * A partition remembers a permanent rejection under the idempotency key, so it holds for every
   * attempt. A transient one says nothing about earlier attempts.
   */
  public void fail(Failure failure) {
    callback.accept(
        mayBeApplied && isTransient(failure.code())
            ? new Failure(
                ErrorCode.OUTCOME_UNKNOWN,
                "the write may or may not be applied; retry it with the same idempotency key: "
                    + failure.message())
            : failure);
  }
}
