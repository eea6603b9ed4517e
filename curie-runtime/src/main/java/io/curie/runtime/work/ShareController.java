package io.curie.runtime.work;

import java.time.Duration;

/**
 * Chooses the fraction of a shard's time that background work may take, by additive increase and
 * multiplicative decrease on the tail of the request delay. That delay includes what the work
 * causes outside the shard's thread, such as compaction and garbage collection. See
 * journal/work-scheduler.md.
 */
final class ShareController {
  static final double MIN_SHARE = 0.1;

  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final double MIN_INCREMENT = 0.02;
  private static final double MIN_DECREASE_FACTOR = 0.7;
  private static final double UNUSED_DECAY_FACTOR = 0.95;

  /** The fraction of the requests that exceed the normal delay, which is thus a 95th percentile. */
  private static final double TAIL_FRACTION = 0.05;

  /** This many late requests in an interval are no evidence, however few requests it had. */
  private static final int IGNORED_LATE_COUNT = 2;

  private static final double TOLERATED_DELAY_FACTOR = 1.3;
  private static final double MIN_NORMAL_DELAY_NANOS = 2e6;

  /** Bounds the change of the normal delay per interval, so that a pause hardly affects it. */
  private static final double LEARNING_RATE = 0.02;

  private double share = 1;
  private double normalDelayNanos = MIN_NORMAL_DELAY_NANOS;
  private long intervalStartNanos;
  private long workNanos;
  private int requestCount;
  private int tailCount;
  private int lateCount;

  /** Returns the share, between {@link #MIN_SHARE} and 1. */
  double getShare(long nowNanos) {
    finishInterval(nowNanos);
    return share;
  }

  void recordRequest(long nowNanos, long delayNanos) {
    finishInterval(nowNanos);
    requestCount++;
    tailCount += delayNanos > normalDelayNanos ? 1 : 0;
    lateCount += delayNanos > normalDelayNanos * TOLERATED_DELAY_FACTOR ? 1 : 0;
  }

  void recordWork(long durationNanos) {
    workNanos += durationNanos;
  }

  private void finishInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    double usedShare = Math.min(share, (double) workNanos / elapsedNanos);
    double expectedTailCount = requestCount * TAIL_FRACTION;
    // No lower share exists, so the delay at the least share is normal for the present load.
    if (usedShare <= MIN_SHARE && requestCount > 0) {
      double error = Math.min(1, (tailCount - expectedTailCount) / Math.max(1, expectedTailCount));
      normalDelayNanos =
          Math.max((double) MIN_NORMAL_DELAY_NANOS, normalDelayNanos * (1 + LEARNING_RATE * error));
    }
    double nextShare;
    if (lateCount > expectedTailCount + IGNORED_LATE_COUNT) {
      // In proportion to the late requests, as in DCTCP, because they come in bursts even without
      // work.
      nextShare = share * Math.max(MIN_DECREASE_FACTOR, 1 - 0.5 * lateCount / requestCount);
    } else if (2 * usedShare < share && requestCount > IGNORED_LATE_COUNT) {
      // An unused share is untested, so it does not accumulate.
      nextShare = share * UNUSED_DECAY_FACTOR;
    } else {
      // Fewer requests permit a larger step, but a stall completes none either.
      nextShare = share + Math.clamp(1.0 / (1 + requestCount), MIN_INCREMENT, share);
    }
    share = Math.clamp(nextShare, MIN_SHARE, 1);
    intervalStartNanos = nowNanos;
    workNanos = 0;
    requestCount = 0;
    tailCount = 0;
    lateCount = 0;
  }
}
