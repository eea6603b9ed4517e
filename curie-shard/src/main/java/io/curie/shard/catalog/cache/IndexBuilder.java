package io.curie.shard.catalog.cache;

import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.records.StoredTables;
import io.curie.runtime.Scheduler;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.catalog.Catalog;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Builds and flushes this shard's indexes as background work. */
public final class IndexBuilder {

  /** Bounds how long the postings of deleted records stay stored when few writes follow. */
  private static final Duration FLUSH_INTERVAL = Duration.ofMinutes(5);

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final IndexStore indexes;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private List<IndexDefinition> definitions = List.of();
  private boolean isRunning;

  public IndexBuilder(Scheduler scheduler, WorkScheduler work, IndexStore indexes) {
    this.scheduler = scheduler;
    this.work = work;
    this.indexes = indexes;
    scheduler.schedule(FLUSH_INTERVAL, this::startFlush);
  }

  /**
   * Each index takes a share of the posting buffer and of each write, so those of a dropped table
   * are built again if it returns. They stay only while this shard has rows of it.
   */
  void setDefinitions(Catalog catalog) {
    Set<String> dropped = Set.copyOf(catalog.getDroppedTables());
    Set<IndexDefinition> retained = new HashSet<>(indexes.getDefinitions());
    retained.removeIf(index -> !dropped.contains(index.table()));
    if (!retained.isEmpty()) {
      Set<String> stored = StoredTables.listTables(indexes.getStore(), new byte[0]);
      retained.removeIf(index -> !stored.contains(index.table()));
    }
    definitions =
        catalog.getIndexes().stream()
            .filter(index -> !dropped.contains(index.table()) || retained.contains(index))
            .toList();
    indexes.setDefinitions(definitions);
    startBuilding();
  }

  public void rebuild(IndexDefinition index) {
    indexes.reset(index);
    startBuilding();
  }

  private void startBuilding() {
    if (!isRunning) {
      isRunning = true;
      work.submitUntilDone(WorkClass.INDEX_BUILD, indexes::buildStep, this::finishBuilding);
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

  private void finishBuilding() {
    isRunning = false;
    List.copyOf(waiters).forEach(this::notifyWaiter);
  }

  private void startFlush() {
    indexes.runFlush(
        step -> work.submit(WorkClass.CLEANUP, step),
        () -> scheduler.schedule(FLUSH_INTERVAL, this::startFlush));
  }

  private void notifyWaiter(Runnable waiter) {
    if (waiters.remove(waiter)) {
      waiter.run();
    }
  }
}
