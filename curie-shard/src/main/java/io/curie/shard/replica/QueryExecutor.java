package io.curie.shard.replica;

import io.curie.crdt.ConflictFilter;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.snapshot.ShardSnapshots;
import io.curie.partition.state.RecordSource;
import io.curie.records.IndexHit;
import io.curie.records.IndexPage;
import io.curie.records.IndexQuery;
import io.curie.records.RecordBatch;
import io.curie.records.RecordStore;
import io.curie.records.TermSavepoint;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.replica.IndexTaskRunner.Selection;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.CountQuery;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Row;
import io.curie.shard.rpc.ReplicaRequest.CountMatches;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyLimits;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.StoreReader;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Executes this shard's part of queries, counts, scans and conflict lists, in bounded slices. */
public final class QueryExecutor {
  /** Lists up to {@code limit} records of one partition. */
  private interface KeyLister {
    RecordBatch list(NonBlockingReader reader, int partition, @Nullable RecordKey after, int limit);
  }

  private final WorkScheduler work;
  private final ReadBatcher readBatcher;
  private final RecordRenderer renderer;
  private final ReplyLimits limits;
  private final IndexTaskRunner indexTasks;
  private final RecordStore records;
  private final RandomGenerator random;

  public QueryExecutor(
      Environment environment,
      WorkScheduler work,
      ReadBatcher readBatcher,
      RecordRenderer renderer,
      RecordStore records,
      CatalogCache catalogs,
      ReplyLimits limits) {
    this.work = work;
    this.readBatcher = readBatcher;
    this.renderer = renderer;
    this.limits = limits;
    indexTasks =
        new IndexTaskRunner(environment.scheduler(), work, readBatcher, records, catalogs, limits);
    this.records = records;
    random = environment.random();
  }

  private QueryExecutor(QueryExecutor shared, RecordAccess access) {
    work = shared.work;
    readBatcher = shared.readBatcher;
    limits = shared.limits;
    indexTasks = shared.indexTasks;
    records = shared.records;
    random = shared.random;
    renderer = shared.renderer.withAccess(access);
  }

  /** Returns the executor of one request of a restricted token. */
  public QueryExecutor withAccess(RecordAccess access) {
    return new QueryExecutor(this, access);
  }

  /** Returns the executor of reads on {@code snapshots}, which shares this one's memory. */
  public SnapshotExecutor createSnapshotExecutor(
      ShardSnapshots snapshots, Scheduler scheduler, RecordExecutor recordExecutor) {
    return new SnapshotExecutor(
        snapshots,
        scheduler,
        work,
        readBatcher,
        records.getStore(),
        indexTasks,
        recordExecutor,
        renderer,
        limits,
        random);
  }

  public void readPage(
      ReadPage request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    BitSet partitions = request.partitions();
    switch (request.source()) {
      case PageSource.Matches source ->
          new MatchSlice(request, source, isCancelled, callback).start(request.minEpoch());
      case PageSource.AllRecords(String table) ->
          readBatcher.await(
              partitions,
              Partition.CURRENT_RECORDS,
              callback,
              replicas -> readAllRecords(request, table, replicas, callback));
      case PageSource.Conflicts source ->
          readBatcher.await(
              partitions, callback, replicas -> readConflicts(request, source, replicas, callback));
    }
  }

  public void countMatches(
      CountMatches request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    CountQuery query = request.query();
    RecordAccess access = renderer.findRecordLimit();
    indexTasks.runTask(
        new Selection(query.index(), query.where(), request.partitions(), request.minEpoch()),
        indexQuery ->
            indexQuery.startCount(query.groupings(), query.aggregatedField(), access, random),
        isCancelled,
        callback,
        result ->
            callback.accept(
                ReplicaReply.Counts.of(
                    result.task().getTotal(),
                    result.task().getNumbers(),
                    result.task().getGroupCounts())));
  }

  private void readAllRecords(
      ReadPage request, String table, Replicas replicas, Consumer<ReplicaReply> callback) {
    KeyLister lister =
        new KeyLister() {
          // Once a partition has fit in one batch, a hand-off would cost more than the next.
          private boolean isTableSmall;

          @Override
          public RecordBatch list(
              NonBlockingReader reader, int partition, @Nullable RecordKey after, int limit) {
            StoreReader source = isTableSmall ? records.getStore() : reader;
            RecordBatch batch = replicas.get(partition).scanRecords(source, table, after, limit);
            isTableSmall = after == null && batch.isLast();
            return batch;
          }
        };
    startScan(request, replicas, lister, CrdtRecord::isPresent, callback);
  }

  private void readConflicts(
      ReadPage request,
      PageSource.Conflicts source,
      Replicas replicas,
      Consumer<ReplicaReply> callback) {
    KeyLister lister =
        (reader, id, after, limit) -> {
          List<RecordKey> keys = records.listConflictKeys(reader, id, source.table(), after, limit);
          records.requireLoaded(reader, id, keys);
          return RecordBatch.load(keys, keys.size() < limit, limit, replicas.get(id)::getRecord);
        };
    RecordAccess access = renderer.access();
    Predicate<CrdtRecord> hasConflicts =
        access == null ? CrdtRecord::hasConflicts : access::hasVisibleConflicts;
    Predicate<CrdtRecord> filter =
        source.field() == null ? hasConflicts : new ConflictFilter(source.field());
    startScan(request, replicas, lister, filter, callback);
  }

  private void startScan(
      ReadPage request,
      Replicas replicas,
      KeyLister lister,
      Predicate<CrdtRecord> filter,
      Consumer<ReplicaReply> callback) {
    var reader = new NonBlockingReader(records.getStore());
    var source =
        new ScanSlice.Source() {
          @Override
          public @Nullable ReplicaReply findRefusal() {
            BitSet unreadable = replicas.findUnreadable(request.partitions());
            return unreadable.isEmpty() ? null : new ReplicaReply.Unreadable(unreadable);
          }

          @Override
          public @Nullable RecordBatch tryList(
              int partition, @Nullable RecordKey after, int limit, Runnable onLoaded) {
            return reader.tryRead(() -> lister.list(reader, partition, after, limit), onLoaded);
          }

          @Override
          public RecordSource getState(int partition) {
            return replicas.get(partition);
          }
        };
    new ScanSlice(request, renderer, limits, work, source, filter, callback).readStep();
  }

  /** The rows of an index page. */
  private final class MatchSlice extends PageSlice {
    final PageSource.Matches source;
    final boolean hasFilter;
    final boolean readsRecords;
    final BooleanSupplier isCancelled;
    final Consumer<ReplicaReply> callback;

    MatchSlice(
        ReadPage request,
        PageSource.Matches source,
        BooleanSupplier isCancelled,
        Consumer<ReplicaReply> callback) {
      super(request, renderer, limits);
      this.source = source;
      this.isCancelled = isCancelled;
      hasFilter = source.hasFilter() || renderer.findRecordLimit() != null;
      readsRecords = request.includesRecords() || hasFilter;
      this.callback = callback;
    }

    void start(long minEpoch) {
      int maxLimit = readsRecords ? MAX_SLICE_RECORD_COUNT : MAX_SLICE_KEY_COUNT;

      indexTasks.runTask(
          new Selection(source.index(), source.where(), request.partitions(), minEpoch),
          query ->
              query.startPage(
                  source.order(),
                  request.after(),
                  mayRejectHits(query) ? maxLimit : Math.min(request.limit(), maxLimit),
                  request.savepoints()),
          isCancelled,
          reply -> {
            // This replica may not have merged all changes of the savepoints yet.
            if (minEpoch != Partition.CURRENT_EPOCH
                && reply.equals(new ReplicaReply.Failed(IndexQuery.HISTORY_MISSING))) {
              start(Partition.CURRENT_EPOCH);
            } else {
              callback.accept(reply);
            }
          },
          result -> {
            setSavepoints(result.query().getSavepoints(), result.replicas());
            verifyHits(result.query(), result.task(), result.replicas(), result.isDelayed());
          });
    }

    /** A filter on indexed fields already applies to the postings. */
    private boolean mayRejectHits(IndexQuery query) {
      return hasFilter
          && (renderer.findRecordLimit() != null || !query.getTermQuery().isFilterIndexed());
    }

    private void setSavepoints(List<TermSavepoint> pageSavepoints, Replicas replicas) {
      savepoints = pageSavepoints;
      branchDigest = 0;
      int partition = -1;
      for (TermSavepoint savepoint : savepoints) {
        partition = request.partitions().nextSetBit(partition + 1);
        branchDigest += replicas.get(partition).getFeedBranchId(savepoint.position());
      }
    }

    /** A hit with a pending change is checked against its record, which is read as by a get. */
    private void verifyHits(
        IndexQuery query, IndexPage page, Replicas replicas, boolean isDelayed) {
      if (isDelayed && !readsRecords && !replicas.areCurrent(request.partitions())) {
        // A change that was pending when its key was listed may have been merged since.
        start(Partition.CURRENT_EPOCH);
        return;
      }
      List<IndexHit> hits = page.getHits();
      var uncertainHits = new BitSet();
      boolean needsBarrier = false;
      for (int index = 0; index < hits.size(); index++) {
        IndexHit hit = hits.get(index);
        if (replicas.mayBeStale(hit.partition(), hit.key())) {
          uncertainHits.set(index);
          needsBarrier |= !replicas.isMerging(hit.partition());
        }
      }
      if (readsRecords) {
        uncertainHits.set(0, hits.size());
      }
      // After a delay the records may have changed, and the replicas may be gone. A get also waits
      // for the disk without blocking the shard.
      if (uncertainHits.isEmpty()
          || (!needsBarrier && !isDelayed && areInMemory(hits, uncertainHits))) {
        callback.accept(collectRows(query, page, uncertainHits, replicas));
      } else {
        readBatcher.readKeys(
            uncertainHits.stream()
                .mapToObj(hits::get)
                .map(hit -> new PartitionKey(hit.partition(), hit.key()))
                .toList(),
            callback,
            current -> collectRows(query, page, uncertainHits, current));
      }
    }

    private boolean areInMemory(List<IndexHit> hits, BitSet indexes) {
      return indexes.stream()
          .mapToObj(hits::get)
          .allMatch(hit -> records.isInMemory(hit.partition(), hit.key()));
    }

    /** Adds the hits that still match, until this slice is full. */
    private ReplicaReply collectRows(
        IndexQuery query, IndexPage page, BitSet uncertainHits, Replicas current) {
      for (int index = 0; index < page.getHits().size(); index++) {
        IndexHit hit = page.getHits().get(index);
        if (!uncertainHits.get(index)) {
          rows.add(new Row(hit, null));
          continue;
        }
        CrdtRecord record = current.get(hit.partition()).getRecord(hit.key());
        if (isAccessible(record) && query.getTermQuery().matches(record)) {
          add(hit, record, current.get(hit.partition()));
        } else {
          skip(record);
        }
        if (isFull()) {
          return finish(hit);
        }
      }
      return finish(page.getEnd());
    }
  }
}
