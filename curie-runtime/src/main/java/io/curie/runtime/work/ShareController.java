package io.curie.runtime.work;

import java.time.Duration;
import java.util.function.LongSupplier;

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

  /** Requests that start closer together, such as the keys of one page, are one sample. */
  private static final long SAMPLE_SPACING_NANOS = Duration.ofMillis(1).toNanos();

  /** An interval with fewer samples has too little load to be worth a new measurement. */
  private static final int MIN_PROBE_SAMPLE_COUNT = 20;

  /** This many late requests in an interval are no evidence, however few requests it had. */
  private static final int IGNORED_LATE_COUNT = 2;

  private static final double TOLERATED_DELAY_FACTOR = 1.3;

  /** The part of the time that requests leave, which a catch-up gets however late they are. */
  private static final double CATCH_UP_SPARE_FRACTION = 0.5;

  /**
   * A catch-up also gets up to this share while no queue stands. A shard that is rarely idle still
   * has that time, because its batches grow.
   */
  private static final double MAX_BATCHING_SHARE = 0.3;

  /** A queue stands if half of the requests exceed the normal delay by this factor. */
  private static final double QUEUED_DELAY_FACTOR = 2;

  /** The weight of the last interval in {@link #spareShare}. */
  private static final double SPARE_SMOOTHING_FACTOR = 0.25;

  private final LongSupplier idleClock;
  private final NormalDelay normalDelay = new NormalDelay();
  private final SaturationLimit saturation = new SaturationLimit();
  private double share = 1;

  /** Whether the least share applies until the normal delay is measured, as in BBR's ProbeRTT. */
  private boolean isProbing;

  private long lastSampleStartNanos;
  private long intervalStartNanos;
  private long workNanos;
  private int requestCount;
  private int sampleCount;
  private int lateCount;
  private int queuedCount;
  private double batchingShare = MIN_SHARE;
  private long intervalStartIdleNanos;
  private long catchUpEndNanos;

  /** The fraction of the time in which the shard was idle, or ran background work. */
  private double spareShare;

  /** {@code idleClock} returns the shard's total idle time. */
  ShareController(LongSupplier idleClock) {
    this.idleClock = idleClock;
  }

  /** Returns the share, between {@link #MIN_SHARE} and 1. */
  double getShare(long nowNanos) {
    finishInterval(nowNanos);
    return isProbing ? MIN_SHARE : share;
  }

  /**
   * Like {@link #getShare}, for the work that no request waits for; see {@link SaturationLimit}.
   */
  double getLimitedShare(long nowNanos) {
    return saturation.limitShare(getShare(nowNanos));
  }

  void recordRequest(long nowNanos, long delayNanos) {
    finishInterval(nowNanos);
    requestCount++;
    long startNanos = nowNanos - delayNanos;
    if (Math.abs(startNanos - lastSampleStartNanos) >= SAMPLE_SPACING_NANOS) {
      lastSampleStartNanos = startNanos;
      sampleCount++;
      lateCount += delayNanos > normalDelay.getNanos() * TOLERATED_DELAY_FACTOR ? 1 : 0;
      queuedCount += delayNanos > normalDelay.getNanos() * QUEUED_DELAY_FACTOR ? 1 : 0;
      normalDelay.addSample(delayNanos);
      saturation.addSample(delayNanos);
    }
  }

  void recordWork(WorkClass workClass, long nowNanos, long durationNanos) {
    if (workClass == WorkClass.CATCH_UP_RECEIVE || workClass == WorkClass.CATCH_UP_SEND) {
      catchUpEndNanos = nowNanos + 2 * INTERVAL_NANOS;
    }
    workNanos += durationNanos;
  }

  private void finishInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    double usedShare = Math.min(share, (double) workNanos / elapsedNanos);

    if (!isProbing && usedShare > MIN_SHARE) {
      normalDelay.restartMeasurement(nowNanos);
    } else if (normalDelay.acceptInterval(
        nowNanos, requestCount, isProbing || usedShare > MIN_SHARE / 2)) {
      isProbing = false;
    }
    if (sampleCount >= MIN_PROBE_SAMPLE_COUNT) {
      boolean hasLoadRisen = normalDelay.hasLoadRisen((double) requestCount / elapsedNanos);
      share = hasLoadRisen ? MIN_SHARE : share;
      isProbing |= hasLoadRisen || normalDelay.isExpired(nowNanos);
    }
    long idleNanos = idleClock.getAsLong() - intervalStartIdleNanos;
    intervalStartIdleNanos += idleNanos;
    saturation.finishInterval(elapsedNanos, idleNanos);
    double catchUpShare = updateCatchUpShare(nowNanos, elapsedNanos, idleNanos);
    if (!isProbing) {
      share = Math.clamp(computeNextShare(usedShare), catchUpShare, 1);
    }
    intervalStartNanos = nowNanos;
    workNanos = 0;
    requestCount = 0;
    sampleCount = 0;
    lateCount = 0;
    queuedCount = 0;
  }

  /** Returns the least share of the next interval, which is higher while a catch-up runs. */
  private double updateCatchUpShare(long nowNanos, long elapsedNanos, long idleNanos) {
    double intervalSpareShare = Math.min(1, (double) (idleNanos + workNanos) / elapsedNanos);
    spareShare += SPARE_SMOOTHING_FACTOR * (intervalSpareShare - spareShare);
    if (nowNanos >= catchUpEndNanos) {
      return MIN_SHARE;
    }
    double nextShare =
        2 * queuedCount >= sampleCount
            ? batchingShare * MIN_DECREASE_FACTOR
            : batchingShare + MIN_INCREMENT;
    batchingShare = Math.clamp(nextShare, MIN_SHARE, MAX_BATCHING_SHARE);
    return Math.max(batchingShare, CATCH_UP_SPARE_FRACTION * spareShare);
  }

  private double computeNextShare(double usedShare) {
    if (lateCount > sampleCount * NormalDelay.TAIL_FRACTION + IGNORED_LATE_COUNT) {
      // Proportional, as in DCTCP, because late requests come in bursts even without work.
      return share * Math.max(MIN_DECREASE_FACTOR, 1 - 0.5 * lateCount / sampleCount);
    }
    if (2 * usedShare < share && sampleCount > IGNORED_LATE_COUNT) {
      // An unused share is untested, so it does not accumulate.
      return share * UNUSED_DECAY_FACTOR;
    }
    // Fewer requests permit a larger step, but a stall completes none either.
    return share + Math.clamp(1.0 / (1 + sampleCount), MIN_INCREMENT, share);
  }
}
