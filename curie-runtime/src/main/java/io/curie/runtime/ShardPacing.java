package io.curie.runtime;

import java.time.Duration;

/**
 * Spaces a busy shard's polls and log commits. Each costs about the same whatever it carries, so an
 * unpaced shard spends its spare time on smaller batches. A shard with idle time is not paced, and
 * keeps its latency; see journal/pacing.md.
 */
public final class ShardPacing {
  private static final long SMOOTHING_NANOS = Duration.ofMillis(100).toNanos();

  /** The intervals grow from zero at this utilization, to their maximum at the next one. */
  private static final double MIN_UTILIZATION = 0.55;

  private static final double MAX_UTILIZATION = 0.85;
  private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_COMMIT_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  private double utilization;

  void recordTime(long durationNanos, boolean isBusy) {
    double weight = (double) Math.max(0, durationNanos) / SMOOTHING_NANOS;
    utilization += ((isBusy ? 1 : 0) - utilization) * weight / (1 + weight);
  }

  /** Returns the recent fraction of the time in which the shard did not wait for events. */
  public double getUtilization() {
    return utilization;
  }

  /** Returns the least time between two polls of the shard's sockets. */
  public long getPollIntervalNanos() {
    return scaleInterval(MAX_POLL_INTERVAL_NANOS);
  }

  /** Returns the least time between the starts of two commits of the shard's log. */
  public long getCommitIntervalNanos() {
    return scaleInterval(MAX_COMMIT_INTERVAL_NANOS);
  }

  private long scaleInterval(long maxNanos) {
    double excess = (utilization - MIN_UTILIZATION) / (MAX_UTILIZATION - MIN_UTILIZATION);
    return (long) (maxNanos * Math.clamp(excess, 0, 1));
  }
}
