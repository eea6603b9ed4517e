package io.curie.simulator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the wall time of each step of a run, because no simulated bound ends a loop inside one
 * event.
 */
final class Watchdog {
  private Watchdog() {}

  /**
   * Runs {@code run} on a daemon thread, and returns what it throws, or null. If {@code progress}
   * stays the same for {@code timeout}, interrupts the thread and returns a violation with the
   * thread's stack.
   */
  static @Nullable Throwable findFailure(Runnable run, LongSupplier progress, Duration timeout) {
    var task = new FutureTask<>(run, true);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (true) {
      long startProgress = progress.getAsLong();
      try {
        Uninterruptibles.getUninterruptibly(task, timeout);
        return null;
      } catch (ExecutionException e) {
        return e.getCause();
      } catch (TimeoutException e) {
        if (progress.getAsLong() == startProgress) {
          String stack = Arrays.toString(thread.getStackTrace());
          thread.interrupt();
          return new Violation(
              "termination", "the run exceeds timeout=" + timeout + " at " + stack, e);
        }
      }
    }
  }
}
