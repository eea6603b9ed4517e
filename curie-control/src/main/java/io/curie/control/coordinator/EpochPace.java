package io.curie.control.coordinator;

import java.time.Duration;

/** The intervals of epochs and of the shards' reports. */
final class EpochPace {
  /** A remote write waits for the end of one epoch at its origin, and of one at its receiver. */
  static final Duration GRANT_DURATION = Duration.ofMillis(100);

  private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(10);

  /** Limits the coordinator to 2,000 reports a second, up to one per shard and epoch. */
  private static final long REPORT_NANOS_PER_SHARD = 500_000;

  private EpochPace() {}

  static Duration getReportInterval(int nodeCount, int shardsPerNode) {
    return Duration.ofNanos(
        Math.clamp(
            REPORT_NANOS_PER_SHARD * nodeCount * shardsPerNode,
            MIN_REPORT_INTERVAL.toNanos(),
            GRANT_DURATION.toNanos()));
  }
}
