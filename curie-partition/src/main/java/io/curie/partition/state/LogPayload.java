package io.curie.partition.state;

/** What a leader turns into a log entry that may create deltas. */
public interface LogPayload {
  /**
   * Returns an encoded {@link Command}.
   *
   * @param timestampMillis the leader's wall time
   * @param latestMillis see {@link io.curie.runtime.SiteClock#getLatestMillis}
   */
  byte[] toLogEntry(long timestampMillis, long latestMillis);
}
