package io.curie.records;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the tagged postings of ended revisions in the background, by merging each leaf that has
 * any. All partitions of a shard share its leaves, so this is local work, outside their logs.
 */
public final class TagSweep {
  /** Paces the sweep. */
  public interface Pacer {
    /** Runs {@code step} on the store's thread, and never during this call. */
    void submitStep(Runnable step);

    /** Like {@link io.curie.storage.Store#scanInBackground}, for the running step. */
    <T> void runOffThread(Supplier<T> task, Consumer<T> onResult);
  }

  private final IndexStore indexes;
  private final Queue<Runnable> waitingCallbacks = new ArrayDeque<>();
  private final Queue<PostingTree> remainingTrees = new ArrayDeque<>();
  private @Nullable Pacer pacer;
  private boolean isRunning;

  /** Whether a revision has ended since the last pass began. */
  private boolean needsPass;

  TagSweep(IndexStore indexes) {
    this.indexes = indexes;
  }

  /** Runs all sweeps through {@code sweepPacer}, and resumes an interrupted one. */
  public void enable(Pacer sweepPacer) {
    pacer = sweepPacer;
    if (indexes.hasEndedTags()) {
      start();
    }
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Starts a sweep, or extends the running one. */
  void start() {
    needsPass = true;
    if (!isRunning && pacer != null) {
      isRunning = true;
      submitStep(pacer, new byte[0]);
    }
  }

  /** Runs {@code callback} once no sweep is running, possibly during this call. */
  void awaitEnd(Runnable callback) {
    waitingCallbacks.add(callback);
    if (!isRunning) {
      finish();
    }
  }

  private void submitStep(Pacer stepPacer, byte[] position) {
    stepPacer.submitStep(() -> runStep(stepPacer, position));
  }

  private void runStep(Pacer stepPacer, byte[] position) {
    // Without writes, nothing else would merge the leaves that queries read.
    indexes.getWriters().forEach(writer -> writer.getTree().startBatchIfDue(/* isUrgent= */ false));
    if (remainingTrees.isEmpty() && needsPass) {
      needsPass = false;
      indexes.getWriters().forEach(writer -> remainingTrees.add(writer.getTree()));
    }
    if (remainingTrees.isEmpty()) {
      finish();
      return;
    }
    remainingTrees
        .element()
        .mergeTaggedLeaves(
            position,
            stepPacer,
            nextPosition -> {
              if (nextPosition.length == 0) {
                remainingTrees.remove();
              }
              submitStep(stepPacer, nextPosition);
            });
  }

  private void finish() {
    isRunning = false;
    while (!waitingCallbacks.isEmpty()) {
      waitingCallbacks.remove().run();
    }
  }
}
