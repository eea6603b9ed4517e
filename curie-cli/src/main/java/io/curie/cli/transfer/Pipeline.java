package io.curie.cli.transfer;

import io.curie.support.Parallel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a bounded number of tasks at once; the calling thread handles their results in order. */
final class Pipeline<T> implements AutoCloseable {
  interface Handler<T> {
    void handle(T result) throws IOException;
  }

  private final int maxTaskCount;
  private final Handler<T> handler;
  private final ExecutorService executor;
  private final Queue<Future<T>> tasks = new ArrayDeque<>();

  Pipeline(int maxTaskCount, Handler<T> handler) {
    this.maxTaskCount = maxTaskCount;
    this.handler = handler;
    executor = Executors.newFixedThreadPool(maxTaskCount);
  }

  void submit(Callable<T> task) throws IOException {
    while (tasks.size() == maxTaskCount || (!tasks.isEmpty() && tasks.element().isDone())) {
      finishOldest();
    }
    tasks.add(executor.submit(task));
  }

  void finishOldest() throws IOException {
    handler.handle(Parallel.getResult(tasks.remove()));
  }

  void finishAll() throws IOException {
    while (!tasks.isEmpty()) {
      finishOldest();
    }
  }

  /** Waits for running tasks, and drops their results. */
  @Override
  public void close() {
    executor.close();
  }
}
