package io.curie.bench.check;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Threads and waits. */
final class Tasks {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A block that may wait. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** A test that may wait. */
  @FunctionalInterface
  interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private Tasks() {}

  /** Runs {@code tasks} concurrently. The first failure interrupts the others, and is thrown. */
  static void runAll(List<Task> tasks) throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var completions = new ExecutorCompletionService<Boolean>(executor);
      try {
        for (Task task : tasks) {
          var _ =
              completions.submit(
                  () -> {
                    task.run();
                    return true;
                  });
        }
        for (int count = 0; count < tasks.size(); count++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException cause) {
          throw cause;
        }
        throw new IllegalStateException(e.getCause());
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Returns whether {@code condition} held within {@code timeout}. */
  static boolean waitUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
