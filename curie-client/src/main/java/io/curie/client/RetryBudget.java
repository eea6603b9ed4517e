package io.curie.client;

/**
 * Limits the retries of requests that a node refused as overloaded. Without it each refused request
 * returns dozens of times, and the node does little else than refuse them.
 */
final class RetryBudget {
  /** Enough for the retries of a busy client during a stall of a few seconds. */
  static final int MAX_RETRY_COUNT = 20_000;

  private static final double RETRIES_PER_SUCCESS = 0.1;

  /** 100 a second, so that a client with few requests can always retry them. */
  private static final double RETRIES_PER_NANO = 100e-9;

  private double retryCount = MAX_RETRY_COUNT;
  private long refilledAtNanos;

  RetryBudget(long nowNanos) {
    refilledAtNanos = nowNanos;
  }

  void recordSuccess() {
    addRetries(RETRIES_PER_SUCCESS);
  }

  boolean tryAcquire(long nowNanos) {
    addRetries((nowNanos - refilledAtNanos) * RETRIES_PER_NANO);
    refilledAtNanos = nowNanos;
    if (retryCount < 1) {
      return false;
    }
    retryCount--;
    return true;
  }

  private void addRetries(double count) {
    retryCount = Math.min(MAX_RETRY_COUNT, retryCount + count);
  }
}
