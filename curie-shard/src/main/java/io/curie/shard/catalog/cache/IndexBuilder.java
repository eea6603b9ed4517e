package io.curie.shard.catalog.cache;

import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.records.StoredTables;
import io.curie.records.TermFilters;
import io.curie.runtime.Scheduler;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds and flushes this shard's indexes as background work. */
public final class IndexBuilder {

  /** Bounds how long the postings of deleted records stay stored when few writes follow. */
  private static final Duration FLUSH_INTERVAL = Duration.ofMinutes(5);

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final IndexStore indexes;
  private final ReplacedIndexes replaced;
  private final TermFilters termFilters;
  private final Set<Runnable> waiters = new LinkedHashSet<>();
  private List<IndexDefinition> definitions = List.of();
  private List<IndexDefinition> droppedIndexes = List.of();
  private boolean isRunning;
  private boolean isSuspended;

  public IndexBuilder(SiteClient siteClient, WorkScheduler work, IndexStore indexes) {
    scheduler = siteClient.environment().scheduler();
    replaced = new ReplacedIndexes(siteClient, indexes, this::applyDefinitions);
    termFilters =
        new TermFilters(
            indexes,
            siteClient.environment().tuning().getTermFilterBytes(),
            this::submitFilterStep);
    this.work = work;
    this.indexes = indexes;
    scheduler.schedule(FLUSH_INTERVAL, this::startFlush);
  }

  /**
   * Each index takes a share of the posting buffer and of each write, so those of a dropped table
   * are built again if it returns. They stay only while this shard has rows of it.
   */
  void setDefinitions(Catalog catalog, @Nullable Integer actor, boolean isContinuous) {
    droppedIndexes = new ArrayList<>(indexes.getDefinitions());
    droppedIndexes.removeIf(index -> catalog.findTable(index.table()) != null);
    if (!droppedIndexes.isEmpty()) {
      Set<String> stored = StoredTables.listTables(indexes.getStore(), new byte[0]);
      droppedIndexes.removeIf(index -> !stored.contains(index.table()));
    }
    // A copy that an earlier release has stored includes the dropped tables.
    Set<String> dropped = Set.copyOf(catalog.getDroppedTables());
    definitions =
        catalog.getIndexes().stream().filter(index -> !dropped.contains(index.table())).toList();
    replaced.setDefinitions(definitions, catalog.getServingIndexes(), actor, isContinuous);
    applyDefinitions();
  }

  public ReplacedIndexes getReplacedIndexes() {
    return replaced;
  }

  public TermFilters getTermFilters() {
    return termFilters;
  }

  /** A suspended scan leaves its filter incomplete, and that passes every term. */
  private void submitFilterStep(Runnable step) {
    if (!isSuspended) {
      work.submit(WorkClass.INDEX_BUILD, step);
    }
  }

  private void applyDefinitions() {
    indexes.setDefinitions(
        Stream.of(definitions, replaced.listPredecessors(), droppedIndexes)
            .flatMap(List::stream)
            .distinct()
            .toList());
    startBuilding();
  }

  public void rebuild(IndexDefinition index) {
    indexes.reset(index);
    startBuilding();
  }

  /** Stops the scans of the records until the restart. Queries use other replicas meanwhile. */
  public void suspendBuilds() {
    isSuspended = true;
  }

  private void startBuilding() {
    if (!isRunning) {
      isRunning = true;
      work.submit(WorkClass.INDEX_BUILD, this::loadStep);
    }
  }

  private void loadStep() {
    if (isSuspended) {
      runStep();
      return;
    }
    indexes.loadBuildStep(
        this::readOffThread, () -> work.submit(WorkClass.INDEX_BUILD, this::runStep));
  }

  private <T> void readOffThread(Supplier<T> read, Consumer<T> onRead) {
    work.runOffThread(WorkClass.INDEX_BUILD, indexes.getStore()::scanInBackground, read, onRead);
  }

  private void runStep() {
    isRunning = !isSuspended && !indexes.buildStep();
    replaced.pollSite();
    if (isRunning) {
      loadStep();
    } else if (replaced.listUnusedSuccessors().isEmpty()) {
      List.copyOf(waiters).forEach(this::notifyWaiter);
    }
  }

  /** Like a shard that is down, one whose builds are suspended delays no index. */
  public List<IndexDefinition> listBuildingIndexes() {
    return definitions.stream().filter(index -> !isSuspended && !indexes.isReady(index)).toList();
  }

  /** Runs {@code callback} when all definitions are built and serve, or after {@code timeout}. */
  public void awaitBuild(Duration timeout, Runnable callback) {
    if (!isRunning && replaced.listUnusedSuccessors().isEmpty()) {
      callback.run();
      return;
    }
    waiters.add(callback);
    scheduler.schedule(timeout, () -> notifyWaiter(callback));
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
