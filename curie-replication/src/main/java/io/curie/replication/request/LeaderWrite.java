package io.curie.replication.request;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.replication.runtime.Address;
import java.util.function.Consumer;

/**
 * Delivers one write to its partition's leader, through failovers. The command's idempotency key
 * makes the attempts apply once. The write is reported as not applied only if that is certain.
 */
final class LeaderWrite {
  private final Gateway gateway;
  private final ReplicaRequest.WriteRecord request;
  private final Consumer<? super Response.WriteResult> callback;
  private final long deadlineNanos;
  private int attemptCount;
  private boolean mayBeApplied;

  LeaderWrite(
      Gateway gateway,
      ReplicaRequest.WriteRecord request,
      Consumer<? super Response.WriteResult> callback) {
    this.gateway = gateway;
    this.request = request;
    this.callback = callback;
    deadlineNanos = gateway.getDeadlineNanos(Gateway.RETRY_TIMEOUT);
  }

  /** Returns whether a write that failed with {@code code} may succeed if it is sent again. */
  static boolean isTransient(ErrorCode code) {
    return code == ErrorCode.OVERLOADED || code.getHttpStatus() >= 500;
  }

  void startAttempt() {
    attemptCount++;
    Address leader = gateway.selector().selectLeader(request.partition());
    // A late attempt still gets the time to finish, or its outcome would be needlessly unknown.
    long callDeadlineNanos = deadlineNanos + Gateway.RETRY_TIMEOUT.toNanos() / 2;
    gateway.calls().call(leader, request, callDeadlineNanos, reply -> onReply(leader, reply));
  }

  private void onReply(Address leader, ReplicaReply reply) {
    switch (reply) {
      case ReplicaReply.Written(byte[] version) -> callback.accept(new Response.Written(version));
      case ReplicaReply.Failed(Failure failure) -> fail(failure);
      default -> {
        mayBeApplied |= reply instanceof ReplicaReply.Unknown;
        gateway.selector().reportLeaderMiss(request.partition(), leader, reply);
        if (gateway.hasPassed(deadlineNanos)) {
          fail(Scatter.createNoQuorumFailure(request.partition()));
        } else if (attemptCount == 1) {
          startAttempt();
        } else {
          gateway.scheduleRetry(attemptCount - 1, this::startAttempt);
        }
      }
    }
  }

  /**
   * A partition remembers a permanent rejection under the idempotency key, so it holds for every
   * attempt. A transient one says nothing about earlier attempts.
   */
  private void fail(Failure failure) {
    callback.accept(
        mayBeApplied && isTransient(failure.code())
            ? new Failure(
                ErrorCode.OUTCOME_UNKNOWN,
                "the write may or may not be applied; retry it with the same idempotency key: "
                    + failure.message())
            : failure);
  }
}
