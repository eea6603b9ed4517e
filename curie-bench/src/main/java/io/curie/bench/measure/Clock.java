package io.curie.bench.measure;

import java.util.concurrent.locks.LockSupport;

/** Monotonic time that is always positive, so that instants compare with {@code <}. */
public final class Clock {
  private static final long ORIGIN_NANOS = System.nanoTime() - 1;

  private Clock() {}

  public static long getNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  public static double getSecondsSince(long startNanos) {
    return (getNanos() - startNanos) / 1e9;
  }

  /** Blocks until {@code deadlineNanos}, or until the thread is interrupted. */
  public static void sleepUntil(long deadlineNanos) {
    while (getNanos() < deadlineNanos && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(deadlineNanos - getNanos());
    }
  }
}
