package io.curie.client;

/** Sums the time during which attempts failed. Overlaps count once, and idle time not at all. */
final class OutageTimer {
  private long outageNanos;
  private long countedUntilNanos;

  OutageTimer(long nowNanos) {
    countedUntilNanos = nowNanos;
  }

  long getOutageNanos() {
    return outageNanos;
  }

  void recordFailure(long startNanos, long endNanos) {
    outageNanos += Math.max(0, Math.min(endNanos - startNanos, endNanos - countedUntilNanos));
    countedUntilNanos = endNanos;
  }

  void reset(long nowNanos) {
    outageNanos = 0;
    countedUntilNanos = nowNanos;
  }
}
