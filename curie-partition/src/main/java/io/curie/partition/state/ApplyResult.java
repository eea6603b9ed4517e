package io.curie.partition.state;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;

/** The outcome of {@link Partition#write}. */
public sealed interface ApplyResult {
  static ApplyResult reject(ErrorCode code, String message) {
    return new Rejected(new CurieException(code, message));
  }

  /** The write is durable on a majority. */
  record Applied() implements ApplyResult {}

  /** This attempt changed nothing. */
  record Rejected(CurieException error) implements ApplyResult {}

  /** This attempt changed nothing, because the replica is not the leader. */
  record NotLeader() implements ApplyResult {}

  /** This attempt changed nothing, because no majority of the control group answered. */
  record NoQuorum() implements ApplyResult {}

  /** Leadership ended after the write entered the log, so it may still be applied. */
  record Unknown() implements ApplyResult {}
}
