package io.curie.control.coordinator;

import java.time.Duration;

/**
 * The intervals of epochs and of the shards' reports. Each epoch costs the coordinator an
 * announcement and a report per shard, so large sites have longer epochs.
 */
record EpochPace(Duration epochInterval, Duration reportInterval) {
  private static final long MIN_EPOCH_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_EPOCH_NANOS = Duration.ofMillis(100).toNanos();

  /** Limits the coordinator to 2,000 announcements a second, up to 200 shards. */
  private static final long EPOCH_NANOS_PER_SHARD = 500_000;

  /** Reports are this much more frequent than epochs, so that no epoch is without one. */
  private static final Duration REPORT_MARGIN = Duration.ofMillis(10);

  static EpochPace of(int nodeCount, int shardsPerNode) {
    Duration epochInterval =
        Duration.ofNanos(
            Math.clamp(
                EPOCH_NANOS_PER_SHARD * nodeCount * shardsPerNode,
                MIN_EPOCH_NANOS,
                MAX_EPOCH_NANOS));
    return new EpochPace(epochInterval, epochInterval.minus(REPORT_MARGIN));
  }
}
