package io.curie.testing;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Makes the calling thread a store's thread. */
public final class TaskQueue implements Executor {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Runs one task if one is queued. */
  public void runNextTask() {
    Runnable task = tasks.poll();
    if (task != null) {
      task.run();
    }
  }

  /** Starts {@code operation} and runs tasks until it has called its callback. */
  public void awaitCallback(Consumer<Runnable> operation) {
    var isDone = new AtomicBoolean();
    operation.accept(() -> isDone.set(true));
    try {
      while (!isDone.get()) {
        requireNonNull(tasks.poll(2, TimeUnit.MINUTES), "timeout waiting for a callback").run();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
