package io.curie.shard.catalog.cache;

import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Builds and flushes this shard's indexes in steps, between which other events run. */
public final class IndexBuilder {
  private static final Duration STEP_INTERVAL = Duration.ofNanos(200_000);

  /** Bounds how long the postings of deleted records stay stored when few writes follow. */
  private static final Duration FLUSH_INTERVAL = Duration.ofMinutes(5);

  /** A flush reads and rewrites nearly every block of a large index that is being written. */
  private static final Duration FLUSH_STEP_INTERVAL = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final IndexStore indexes;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private List<IndexDefinition> definitions = List.of();
  private boolean isRunning;

  public IndexBuilder(Scheduler scheduler, IndexStore indexes) {
    this.scheduler = scheduler;
    this.indexes = indexes;
    scheduler.schedule(FLUSH_INTERVAL, this::startFlush);
  }

  void setDefinitions(List<IndexDefinition> newDefinitions) {
    definitions = newDefinitions;
    indexes.setDefinitions(newDefinitions);
    startBuilding();
  }

  public void rebuild(IndexDefinition index) {
    indexes.reset(index);
    startBuilding();
  }

  private void startBuilding() {
    if (!isRunning) {
      isRunning = true;
      scheduler.schedule(Duration.ZERO, this::runStep);
    }
  }

  public List<IndexDefinition> listBuildingIndexes() {
    return definitions.stream().filter(index -> !indexes.isReady(index)).toList();
  }

  /** Runs {@code callback} when nothing is left to build, or after {@code timeout}. */
  public void awaitBuild(Duration timeout, Runnable callback) {
    if (!isRunning) {
      callback.run();
      return;
    }
    waiters.add(callback);
    scheduler.schedule(timeout, () -> notifyWaiter(callback));
  }

  private void runStep() {
    if (indexes.buildStep()) {
      isRunning = false;
      List.copyOf(waiters).forEach(this::notifyWaiter);
    } else {
      scheduler.schedule(STEP_INTERVAL, this::runStep);
    }
  }

  private void startFlush() {
    indexes.startFlush();
    runFlushStep();
  }

  private void runFlushStep() {
    if (indexes.flushStep()) {
      scheduler.schedule(FLUSH_INTERVAL, this::startFlush);
    } else {
      scheduler.schedule(FLUSH_STEP_INTERVAL, this::runFlushStep);
    }
  }

  private void notifyWaiter(Runnable waiter) {
    if (waiters.remove(waiter)) {
      waiter.run();
    }
  }
}
