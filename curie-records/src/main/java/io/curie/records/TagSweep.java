package io.curie.records;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the tagged postings of ended generations in the background, by a flush of the indexes.
 * All partitions of a shard share its leaves, so this is local work, outside their logs.
 */
public final class TagSweep {
  private final IndexStore indexes;
  private final Queue<Runnable> waitingCallbacks = new ArrayDeque<>();
  private @Nullable Consumer<Runnable> executor;
  private boolean isRunning;

  TagSweep(IndexStore indexes) {
    this.indexes = indexes;
  }

  /** Runs the steps of all sweeps on {@code stepExecutor}, and resumes an interrupted one. */
  public void enable(Consumer<Runnable> stepExecutor) {
    executor = stepExecutor;
    if (indexes.hasEndedTags()) {
      start();
    }
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Starts a sweep, or extends the running one. */
  void start() {
    if (isRunning) {
      indexes.startFlush();
    } else if (executor != null) {
      isRunning = true;
      indexes.runFlush(executor, this::finish);
    }
  }

  /** Runs {@code callback} once no sweep is running, possibly during this call. */
  void awaitEnd(Runnable callback) {
    waitingCallbacks.add(callback);
    if (!isRunning) {
      finish();
    }
  }

  private void finish() {
    isRunning = false;
    while (!waitingCallbacks.isEmpty()) {
      waitingCallbacks.remove().run();
    }
  }
}
