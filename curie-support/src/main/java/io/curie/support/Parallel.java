package io.curie.support;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs blocking requests concurrently. */
public final class Parallel {
  /** The work for one index. */
  @FunctionalInterface
  public interface Task {
    void run(int index) throws IOException, InterruptedException;
  }

  /** The work of one thread. */
  @FunctionalInterface
  public interface Action {
    void run() throws IOException, InterruptedException;
  }

  private Parallel() {}

  /** Runs all {@code actions} at once. */
  public static void runAll(List<Action> actions) throws IOException {
    runForEachIndex(actions, index -> actions.get(index).run());
  }

  /** Runs {@code call} on another thread and {@code action} on this one; returns the result. */
  public static <T> T callWhileRunning(Callable<T> call, Runnable action) throws IOException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Future<T> result = executor.submit(call);
        action.run();
        return getResult(result);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Waits for a task, and throws its failure. */
  public static <T> T getResult(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException e) {
      throw Polling.convertInterruption();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  /** Runs {@code task} for every index of {@code items} at once. */
  public static void runForEachIndex(List<?> items, Task task) throws IOException {
    runForRange(items.size(), items.size(), task);
  }

  /**
   * Runs {@code task} for the indexes from 0 to {@code taskCount}, exclusive, on at most {@code
   * threadCount} threads. The first failure interrupts the others and is thrown when they end.
   */
  public static void runForRange(int taskCount, int threadCount, Task task) throws IOException {
    var nextIndex = new AtomicInteger();
    Callable<Boolean> worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < taskCount; ) {
            task.run(index);
          }
          return true;
        };
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var completions = new ExecutorCompletionService<Boolean>(executor);
      for (int thread = 0; thread < threadCount; thread++) {
        var _ = completions.submit(worker);
      }
      try {
        for (int thread = 0; thread < threadCount; thread++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
      } catch (InterruptedException e) {
        throw Polling.convertInterruption();
      } finally {
        nextIndex.set(taskCount);
        executor.shutdownNow();
      }
    }
  }
}
