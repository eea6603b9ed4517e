package io.curie.runtime.work;

import java.time.Duration;

/**
 * A token bucket for a shard's checks of index hits against the pending rows of a catch-up. A check
 * reads and joins a record, which costs as much as a hundred postings, so pages of pending hits
 * would otherwise overload the shard.
 */
final class CheckBudget {
  /** A check takes about 30 µs, so checks get a quarter as much time as the background work. */
  private static final double CHECKS_PER_NANO = 8000.0 / Duration.ofSeconds(1).toNanos();

  private static final int CAPACITY = 1024;

  private double tokenCount = CAPACITY;
  private long lastNanos;

  /** Takes a token if there is one. The bucket fills in proportion to {@code backgroundShare}. */
  boolean tryAcquire(long nowNanos, double backgroundShare) {
    tokenCount += (nowNanos - lastNanos) * CHECKS_PER_NANO * backgroundShare;
    tokenCount = Math.min(tokenCount, CAPACITY);
    lastNanos = nowNanos;
    boolean hasToken = tokenCount >= 1;
    if (hasToken) {
      tokenCount--;
    }
    return hasToken;
  }
}
