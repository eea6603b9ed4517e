package io.curie.runtime.work;

import java.time.Duration;

/**
 * Lowers the share of background work below {@link ShareController#MIN_SHARE} while a queue stands
 * on a shard that has no idle time, because the gateways are then about to refuse requests.
 */
final class SaturationLimit {
  /** The work still ends. */
  static final double MIN_LIMIT = 0.02;

  /** A gateway refuses requests once all of them take 100 ms, of which this is only a part. */
  private static final long QUEUED_DELAY_NANOS = Duration.ofMillis(60).toNanos();

  /** A queue that lasts this long is the requests' own, so a lower share would save none. */
  private static final long MAX_QUEUE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final double MAX_IDLE_FRACTION = 0.1;
  private static final double DECREASE_FACTOR = 0.5;
  private static final double INCREMENT = 0.01;
  private static final int MIN_SAMPLE_COUNT = 3;

  private double limit = ShareController.MIN_SHARE;
  private long queueNanos;
  private int sampleCount;
  private int queuedCount;

  double limitShare(double share) {
    return limit < ShareController.MIN_SHARE ? limit : share;
  }

  void addSample(long delayNanos) {
    sampleCount++;
    queuedCount += delayNanos > QUEUED_DELAY_NANOS ? 1 : 0;
  }

  void finishInterval(long elapsedNanos, long idleNanos) {
    boolean hasQueue =
        sampleCount >= MIN_SAMPLE_COUNT
            && 2 * queuedCount > sampleCount
            && idleNanos < MAX_IDLE_FRACTION * elapsedNanos;
    queueNanos = hasQueue ? queueNanos + elapsedNanos : 0;
    double nextLimit =
        hasQueue && queueNanos < MAX_QUEUE_NANOS ? limit * DECREASE_FACTOR : limit + INCREMENT;
    limit = Math.clamp(nextLimit, MIN_LIMIT, ShareController.MIN_SHARE);
    sampleCount = 0;
    queuedCount = 0;
  }
}
