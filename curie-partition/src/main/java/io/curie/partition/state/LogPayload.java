package io.curie.partition.state;

/** What a leader turns into a log entry that may create deltas. */
public interface LogPayload {
  /** Returns an encoded {@link Command}. {@code timestampMillis} is the leader's wall time. */
  byte[] toLogEntry(long timestampMillis);
}
