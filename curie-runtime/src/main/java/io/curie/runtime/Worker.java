package io.curie.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's long computations on another thread. They run one at a time, which bounds their
 * temporary memory, and may use only immutable data. Calls and callbacks are confined to the
 * shard's thread.
 */
public final class Worker {
  /** Such an input takes up to tens of milliseconds. */
  public static final long LARGE_INPUT_BYTES = 256 << 10;

  /** Reads and new requests wait for at most this many computations of accepted writes. */
  private static final int MAX_OVERTAKING_COUNT = 8;

  private final long largeInputBytes;
  private final Executor taskExecutor;
  private final Executor shardExecutor;
  private final Queue<Runnable> computations = new ArrayDeque<>();
  private final Queue<Runnable> requestTasks = new ArrayDeque<>();
  private @Nullable Runnable continuation;
  private int overtakingCount;
  private boolean isRunning;

  public Worker(long largeInputBytes, Executor taskExecutor, Executor shardExecutor) {
    this.largeInputBytes = largeInputBytes;
    this.taskExecutor = taskExecutor;
    this.shardExecutor = shardExecutor;
  }

  /** Returns whether work on {@code inputBytes} could stall the shard. */
  public boolean isLarge(long inputBytes) {
    return inputBytes >= largeInputBytes;
  }

  /** Runs {@code task} and {@code callback}; during this call unless the input {@link #isLarge}. */
  public <T> void computeResult(long inputBytes, Supplier<T> task, Consumer<T> callback) {
    if (isLarge(inputBytes)) {
      submitTask(() -> task, callback);
    } else {
      callback.accept(task.get());
    }
  }

  /**
   * Runs a task, and then {@code callback}, after this call. {@code taskFactory} runs on the
   * shard's thread just before the task, so a task holds no input while it waits.
   */
  public <T> void submitTask(Supplier<Supplier<T>> taskFactory, Consumer<T> callback) {
    computations.add(() -> startTask(taskFactory.get(), result -> callback.accept(result.get())));
    startNextTask();
  }

  /** Runs {@code task} before all waiting ones. Only the callback of a task may call it, once. */
  public <T> void continueTask(Supplier<T> task, Consumer<T> callback) {
    continuation = () -> startTask(task, result -> callback.accept(result.get()));
  }

  /** Like {@link #submitTask}, with a lower priority. */
  public <T> void submitRead(Supplier<Supplier<T>> taskFactory, Consumer<T> callback) {
    requestTasks.add(() -> startTask(taskFactory.get(), result -> callback.accept(result.get())));
    startNextTask();
  }

  /**
   * Like {@link #computeResult}, with a lower priority. {@code callback} gets a supplier that
   * returns or throws what {@code decoder} did.
   */
  public <T> void decodeRequest(
      long inputBytes, Supplier<T> decoder, Consumer<Supplier<T>> callback) {
    if (isLarge(inputBytes)) {
      requestTasks.add(() -> startTask(decoder, callback));
      startNextTask();
    } else {
      callback.accept(decoder);
    }
  }

  private void startNextTask() {
    if (isRunning || (computations.isEmpty() && requestTasks.isEmpty())) {
      return;
    }
    isRunning = true;
    if (requestTasks.isEmpty()) {
      computations.remove().run();
    } else if (!computations.isEmpty() && overtakingCount < MAX_OVERTAKING_COUNT) {
      overtakingCount++;
      computations.remove().run();
    } else {
      overtakingCount = 0;
      requestTasks.remove().run();
    }
  }

  private <T> void startTask(Supplier<T> task, Consumer<Supplier<T>> callback) {
    taskExecutor.execute(
        () -> {
          Supplier<T> result = runTask(task);
          shardExecutor.execute(
              () -> {
                callback.accept(result);
                finishTask();
              });
        });
  }

  private void finishTask() {
    Runnable next = continuation;
    continuation = null;
    if (next == null) {
      isRunning = false;
      startNextTask();
    } else {
      next.run();
    }
  }

  private static <T> Supplier<T> runTask(Supplier<T> task) {
    try {
      T result = task.get();
      return () -> result;
    } catch (RuntimeException | Error e) {
      return () -> {
        throw e;
      };
    }
  }
}
