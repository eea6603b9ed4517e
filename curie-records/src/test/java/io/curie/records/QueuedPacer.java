package io.curie.records;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Holds the work of a {@link TagSweep} until the test runs it. */
final class QueuedPacer implements TagSweep.Pacer {
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  @Override
  public void submitStep(Runnable step) {
    tasks.add(step);
  }

  @Override
  public <T> void runOffThread(Supplier<T> task, Consumer<T> onResult) {
    tasks.add(() -> onResult.accept(task.get()));
  }

  void runNextTask() {
    if (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  void runAllTasks() {
    while (!tasks.isEmpty()) {
      runNextTask();
    }
  }
}
