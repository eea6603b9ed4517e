package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import org.jspecify.annotations.Nullable;

/** The outcome of {@link Partition#write}. */
public sealed interface ApplyResult {
  Failure EPOCH_REFUSED =
      new Failure(ErrorCode.OVERLOADED, "the write was checked with outdated definitions");

  static ApplyResult reject(ErrorCode code, String message) {
    return new Rejected(new CurieException(code, message));
  }

  static ApplyResult reject(Failure failure) {
    return new Rejected(failure.toException());
  }

  /**
   * The write is durable on a majority.
   *
   * @param version that of the first attempt, or null if the outcome does not store it
   */
  record Applied(@Nullable WriteVersion version) implements ApplyResult {}

  /** A step of a batch is durable on a majority. It has no version for the client. */
  record Acknowledged() implements ApplyResult {}

  /** This attempt changed nothing, because a batch has locked {@code key}. */
  record Locked(RecordKey key) implements ApplyResult {}

  /** This attempt changed nothing. */
  record Rejected(CurieException error) implements ApplyResult {}

  /** This attempt changed nothing, because the replica is not the leader. */
  record NotLeader() implements ApplyResult {}

  /** This attempt changed nothing, because no majority of the control group answered. */
  record NoQuorum() implements ApplyResult {}

  /** Leadership ended after the write entered the log, so it may still be applied. */
  record Unknown() implements ApplyResult {}
}
