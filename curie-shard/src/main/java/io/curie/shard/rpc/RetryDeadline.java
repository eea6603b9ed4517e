package io.curie.shard.rpc;

import io.curie.partition.state.ApplyResult;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import java.time.Duration;

/** The end of an operation's retries, and the error that it then reports. */
final class RetryDeadline {
  /** Exceeds the time for which a replica holds an attempt before it refuses. */
  private static final Duration EVIDENCE_LIFETIME = Duration.ofMillis(1500);

  private final SiteClient siteClient;
  private final long deadlineNanos;
  private long majorityLiveUntilNanos;

  RetryDeadline(SiteClient siteClient) {
    this.siteClient = siteClient;
    deadlineNanos = siteClient.getDeadlineNanos(SiteClient.RETRY_TIMEOUT);
  }

  boolean hasPassed() {
    return siteClient.hasPassed(deadlineNanos);
  }

  void recordReply(ReplicaReply reply) {
    if (reply instanceof ReplicaReply.TimedOut
        || (reply instanceof ReplicaReply.Failed(Failure failure)
            && failure.equals(ApplyResult.EPOCH_REFUSED))) {
      majorityLiveUntilNanos = siteClient.getDeadlineNanos(EVIDENCE_LIFETIME);
    }
  }

  Failure createFailure(int partition) {
    return siteClient.hasPassed(majorityLiveUntilNanos)
        ? Scatter.createNoQuorumFailure(partition)
        : new Failure(ErrorCode.OVERLOADED, "partition " + partition + " did not answer in time");
  }
}
