package io.curie.control.coordinator;

import io.curie.runtime.Tuning;
import java.time.Duration;

/** The intervals of epochs and of the shards' reports. */
final class EpochPace {
  /** A remote write waits for the end of one epoch at its origin, and of one at its receiver. */
  static final Duration MIN_GRANT_DURATION = Duration.ofMillis(100);

  /** Keeps remote visibility under 1 s; see journal/stream-cost.md. */
  private static final Duration MAX_GRANT_DURATION = Duration.ofMillis(250);

  /** Limits the coordinator to 1,000 releases a second, in sites of up to 300 shards. */
  private static final long GRANT_NANOS_PER_SHARD = 1_000_000;

  private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(10);

  /** Limits the coordinator to 2,000 reports a second, up to one per shard and epoch. */
  private static final long REPORT_NANOS_PER_SHARD = 500_000;

  private EpochPace() {}

  /**
   * Returns a duration that grows with the fixed cost of an epoch.
   *
   * @param busyPartitionCount the partitions that had writes or remote deltas in the last epoch
   * @param turnoverNanos how much longer than its grant the last epoch lasted. A site that is slow
   *     to change epochs has no visibility to spare.
   */
  static Duration getGrantDuration(
      Tuning tuning, int shardCount, int busyPartitionCount, long turnoverNanos) {
    long minNanos = MIN_GRANT_DURATION.toNanos();
    long economicNanos =
        Math.max(
            minNanos * busyPartitionCount / shardCount / tuning.statusesPerRound(),
            GRANT_NANOS_PER_SHARD * shardCount);
    long maxNanos = MAX_GRANT_DURATION.toNanos() - 2 * Math.max(0, turnoverNanos);
    return Duration.ofNanos(Math.max(minNanos, Math.min(economicNanos, maxNanos)));
  }

  static Duration getReportInterval(int nodeCount, int shardsPerNode) {
    return Duration.ofNanos(
        Math.clamp(
            REPORT_NANOS_PER_SHARD * nodeCount * shardsPerNode,
            MIN_REPORT_INTERVAL.toNanos(),
            MIN_GRANT_DURATION.toNanos()));
  }
}
