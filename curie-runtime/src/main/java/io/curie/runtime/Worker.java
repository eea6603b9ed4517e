package io.curie.runtime;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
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

  /** New requests wait for at most this many computations of accepted writes. */
  private static final int MAX_OVERTAKING_COUNT = 8;

  /** A client may retry a request elsewhere, so it must not start arbitrarily late. */
  private static final long MAX_DECODING_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final long largeInputBytes;
  private final Consumer<Runnable> taskExecutor;
  private final Consumer<Runnable> shardExecutor;
  private final Queue<Runnable> computations = new ArrayDeque<>();
  private final Queue<Runnable> requestTasks = new ArrayDeque<>();
  private @Nullable Runnable continuation;
  private int overtakingCount;
  private boolean isRunning;

  public Worker(
      Clock clock,
      long largeInputBytes,
      Consumer<Runnable> taskExecutor,
      Consumer<Runnable> shardExecutor) {
    this.largeInputBytes = largeInputBytes;
    this.clock = clock;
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

  /**
   * Like {@link #computeResult}, with a lower priority. {@code callback} gets a supplier that
   * returns or throws what {@code decoder} did, or throws {@code overloaded} after a long wait.
   */
  public <T> void decodeRequest(
      long inputBytes, Supplier<T> decoder, Consumer<Supplier<T>> callback) {
    if (isLarge(inputBytes)) {
      long deadlineNanos = clock.getMonotonicNanos() + MAX_DECODING_DELAY_NANOS;
      requestTasks.add(() -> startDecoding(deadlineNanos, decoder, callback));
      startNextTask();
    } else {
      callback.accept(decoder);
    }
  }

  private <T> void startDecoding(
      long deadlineNanos, Supplier<T> decoder, Consumer<Supplier<T>> callback) {
    boolean isLate = clock.getMonotonicNanos() >= deadlineNanos;
    startTask(
        () -> {
          if (isLate) {
            throw new CurieException(ErrorCode.OVERLOADED, "the node has too many large requests");
          }
          return decoder.get();
        },
        callback);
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
    taskExecutor.accept(
        () -> {
          Supplier<T> result = runTask(task);
          shardExecutor.accept(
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
