package io.curie.runtime.work;

import java.time.Duration;
import java.util.Arrays;

/** Measures the tail of the request delay, over each second with at most the least share in use. */
final class NormalDelay {
  /** The fraction of the requests that exceed the normal delay, which is thus a 95th percentile. */
  static final double TAIL_FRACTION = 0.05;

  private static final long MIN_DELAY_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MEASUREMENT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final double MAX_RATE_FACTOR = 3;

  /** A rise is trusted slowly, because one disturbed second must not excuse the work. */
  private static final double MAX_RISE_FACTOR = 1.1;

  /** A delay during work includes the compactions that the work has caused earlier. */
  private static final double MAX_RISE_FACTOR_DURING_WORK = 1.005;

  private final long[] samples = new long[2048];
  private int sampleCount;
  private long requestCount;
  private long startNanos;
  private boolean hadWork;
  private long delayNanos = MIN_DELAY_NANOS;
  private double requestsPerNano;
  private long measuredNanos;

  long getNanos() {
    return delayNanos;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - measuredNanos > MAX_AGE_NANOS;
  }

  /** A lower rate does not count, because the work itself slows the clients of a closed loop. */
  boolean hasLoadRisen(double presentRequestsPerNano) {
    return presentRequestsPerNano > requestsPerNano * MAX_RATE_FACTOR;
  }

  void addSample(long sampleNanos) {
    samples[sampleCount++ % samples.length] = sampleNanos;
  }

  /** Accepts the samples so far, and returns whether that has completed a measurement. */
  boolean acceptInterval(long nowNanos, int intervalRequestCount, boolean hasWork) {
    hadWork |= hasWork;
    requestCount += intervalRequestCount;
    if (nowNanos - startNanos < MEASUREMENT_NANOS) {
      return false;
    }
    int count = Math.min(sampleCount, samples.length);
    if (count > 0) {
      Arrays.sort(samples, 0, count);
      double maxFactor = hadWork ? MAX_RISE_FACTOR_DURING_WORK : MAX_RISE_FACTOR;
      long tailNanos = samples[(int) (count * (1 - TAIL_FRACTION))];
      delayNanos = Math.clamp(tailNanos, MIN_DELAY_NANOS, (long) (delayNanos * maxFactor));
    }
    requestsPerNano = (double) requestCount / (nowNanos - startNanos);
    measuredNanos = nowNanos;
    restartMeasurement(nowNanos);
    return true;
  }

  void restartMeasurement(long nowNanos) {
    startNanos = nowNanos;
    sampleCount = 0;
    requestCount = 0;
    hadWork = false;
  }
}
