package io.curie.support;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Blocking waits that report an interruption as an {@link InterruptedIOException}. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** A condition that may need I/O to evaluate. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  /**
   * Polls {@code condition} until it is met.
   *
   * @param description completes "timed out waiting until ..."
   */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws IOException {
    if (!pollUntil(timeout, condition)) {
      throw new IOException(
          "timed out after %d s waiting until %s".formatted(timeout.toSeconds(), description));
    }
  }

  /** Returns whether {@code condition}, evaluated at least once, was met within the timeout. */
  public static boolean pollUntil(Duration timeout, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (!condition.isMet()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          return false;
        }
        Thread.sleep(INTERVAL);
      }
      return true;
    } catch (InterruptedException e) {
      throw convertInterruption();
    }
  }

  public static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw convertInterruption();
    }
  }

  /** Restores the thread's interrupt status and returns the exception to throw. */
  public static InterruptedIOException convertInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }
}
