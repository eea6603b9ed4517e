package io.curie.shard.replica;

import io.curie.crdt.ConflictFilter;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.snapshot.ShardSnapshots;
import io.curie.partition.state.RecordSource;
import io.curie.protocol.Response.Failure;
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
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.CountMatches;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.ReplyLimits;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.StoreReader;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Executes this shard's part of queries, counts, scans and conflict lists, in bounded slices. */
public final class QueryExecutor {
  /** Lists up to {@code limit} records of one partition. */
  private interface KeyLister {
    RecordBatch list(NonBlockingReader reader, int partition, @Nullable RecordKey after, int limit);
  }

  /** A page with more uncertain hits waits for the current epoch instead of reading them. */
  private static final int MAX_VERIFIED_HIT_COUNT = 16;

  private final ReadBatcher readBatcher;

  private final ReplyLimits limits;
  private final IndexTaskRunner indexTasks;
  private final RecordStore records;
  private final RandomGenerator random;

  public QueryExecutor(
      Environment environment,
      WorkScheduler work,
      ReadBatcher readBatcher,
      RecordStore records,
      CatalogCache catalogs,
      ReplyLimits limits) {
    this.readBatcher = readBatcher;

    this.limits = limits;
    indexTasks =
        new IndexTaskRunner(environment.scheduler(), work, readBatcher, records, catalogs, limits);
    this.records = records;
    random = environment.random();
  }

  /** Returns the executor of reads on {@code snapshots}, which shares this one's memory. */
  public SnapshotExecutor createSnapshotExecutor(
      ShardSnapshots snapshots, Scheduler scheduler, RecordExecutor recordExecutor) {
    return new SnapshotExecutor(
        snapshots, scheduler, readBatcher, indexTasks, recordExecutor, limits, random);
  }

  /** Returns a reservation for replies that wait for others. */
  Reservation createReservation() {
    return indexTasks.createReservation();
  }

  public void readPage(ReadPage request, RecordRenderer renderer, ReplicaCall call) {
    BitSet partitions = request.partitions();
    switch (request.source()) {
      case PageSource.Matches source ->
          new MatchSlice(request, renderer, source, call).start(request.minEpoch());
      case PageSource.AllRecords(String table) ->
          readBatcher.await(
              partitions,
              Partition.CURRENT_RECORDS,
              call,
              replicas -> readAllRecords(request, renderer, table, replicas, call));
      case PageSource.Conflicts source ->
          readBatcher.await(
              partitions,
              call,
              replicas -> readConflicts(request, renderer, source, replicas, call));
    }
  }

  public void countMatches(CountMatches request, RecordRenderer renderer, ReplicaCall call) {
    CountQuery query = request.query();
    RecordAccess access = renderer.findRecordLimit();
    indexTasks.runTask(
        new Selection(
            query.index(),
            query.where(),
            request.partitions(),
            request.minEpoch(),
            call.findBundleReplicas()),
        indexQuery ->
            indexQuery.startCount(query.groupings(), query.aggregatedField(), access, random),
        call::isCancelled,
        call,
        result ->
            call.accept(
                ReplicaReply.Counts.of(
                    result.task().getTotal(),
                    result.task().getNumbers(),
                    result.task().getGroupCounts())));
  }

  public void findRecord(ReplicaRequest.FindRecord request, ReplicaCall call) {
    readBatcher.await(
        request.partitions(),
        Partition.CURRENT_EPOCH,
        call,
        replicas ->
            call.awaitMemory(new EmptinessSlice(request, replicas, records, call)::readStep));
  }

  private void readAllRecords(
      ReadPage request,
      RecordRenderer renderer,
      String table,
      Replicas replicas,
      ReplicaCall call) {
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
    startScan(request, renderer, replicas, lister, CrdtRecord::isPresent, call);
  }

  private void readConflicts(
      ReadPage request,
      RecordRenderer renderer,
      PageSource.Conflicts source,
      Replicas replicas,
      ReplicaCall call) {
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
    startScan(request, renderer, replicas, lister, filter, call);
  }

  private void startScan(
      ReadPage request,
      RecordRenderer renderer,
      Replicas replicas,
      KeyLister lister,
      Predicate<CrdtRecord> filter,
      ReplicaCall call) {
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
            return call.tryRead(
                reader, () -> lister.list(reader, partition, after, limit), onLoaded);
          }

          @Override
          public RecordSource getState(int partition) {
            return replicas.get(partition);
          }
        };
    new ScanSlice(request, renderer, limits, source, filter, call).start();
  }

  /** The rows of an index page. */
  private final class MatchSlice extends PageSlice {
    final PageSource.Matches source;
    final boolean limitsRecords;
    final boolean hasFilter;
    final boolean readsRecords;
    final ReplicaCall call;

    MatchSlice(
        ReadPage request, RecordRenderer renderer, PageSource.Matches source, ReplicaCall call) {
      super(request, renderer, limits);
      this.source = source;
      limitsRecords = renderer.findRecordLimit() != null;
      hasFilter = source.hasFilter() || limitsRecords;
      readsRecords = request.includesRecords() || hasFilter;
      this.call = call;
    }

    void start(long minEpoch) {
      int maxLimit = readsRecords ? MAX_SLICE_RECORD_COUNT : MAX_SLICE_KEY_COUNT;

      indexTasks.runTask(
          new Selection(
              source.index(),
              source.where(),
              request.partitions(),
              minEpoch,
              call.findBundleReplicas()),
          query -> {
            IndexPage page =
                query.startPage(
                    source.order(),
                    request.after(),
                    mayRejectHits(query) ? maxLimit : Math.min(request.limit(), maxLimit),
                    request.savepoints());
            loadBundledRecords(query, page);
            return page;
          },
          call::isCancelled,
          reply -> {
            // This replica may not have merged all changes of the savepoints yet.
            if (minEpoch != Partition.CURRENT_EPOCH
                && reply.equals(new ReplicaReply.Failed(IndexQuery.HISTORY_MISSING))) {
              restartAtCurrentEpoch();
            } else {
              call.accept(reply);
            }
          },
          result -> {
            setSavepoints(result.query().getSavepoints(), result.replicas());
            verifyHits(
                result.query(), result.task(), result.replicas(), result.isDelayed(), minEpoch);
          });
    }

    private void restartAtCurrentEpoch() {
      if (call.findBundleReplicas() == null) {
        start(Partition.CURRENT_EPOCH);
      } else {
        call.accept(new ReplicaReply.Deferred());
      }
    }

    /** An item of a bundle loads the records that it will read, which spares it another barrier. */
    private void loadBundledRecords(IndexQuery query, IndexPage page) {
      Replicas replicas = call.findBundleReplicas();
      if (replicas != null && !query.hasSnapshot()) {
        query.requireRecords(
            records,
            readsRecords
                ? page.getHits()
                : page.getHits().stream()
                    .filter(
                        hit ->
                            replicas.isMerging(hit.partition())
                                && isUncertain(hit, query, replicas))
                    .limit(MAX_VERIFIED_HIT_COUNT)
                    .toList());
      }
    }

    private boolean isUncertain(IndexHit hit, IndexQuery query, Replicas replicas) {
      // A filter, a restriction and a returned record depend on fields that the index lacks.
      long fieldMask = readsRecords ? Delta.ALL_FIELDS : query.getFieldMask();
      return replicas.mayBeStale(hit.partition(), hit.key(), fieldMask);
    }

    /** A filter on indexed fields already applies to the postings. */
    private boolean mayRejectHits(IndexQuery query) {
      return hasFilter && (limitsRecords || !query.getTermQuery().isFilterIndexed());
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
        IndexQuery query, IndexPage page, Replicas replicas, boolean isDelayed, long minEpoch) {
      if (isDelayed && !readsRecords && !replicas.areCurrent(request.partitions())) {
        // A change that was pending when its key was listed may have been merged since.
        restartAtCurrentEpoch();
        return;
      }
      List<IndexHit> hits = page.getHits();
      var uncertainHits = new BitSet();
      boolean needsBarrier = false;
      for (int index = 0; index < hits.size(); index++) {
        IndexHit hit = hits.get(index);
        if (isUncertain(hit, query, replicas)) {
          uncertainHits.set(index);
          needsBarrier |= !replicas.isMerging(hit.partition());
        }
      }
      if (!readsRecords
          && minEpoch != Partition.CURRENT_EPOCH
          && uncertainHits.cardinality() > MAX_VERIFIED_HIT_COUNT) {
        restartAtCurrentEpoch();
        return;
      }
      if (readsRecords) {
        uncertainHits.set(0, hits.size());
      }
      if (uncertainHits.isEmpty()) {
        call.accept(collectRows(query, page, uncertainHits, replicas));
        return;
      }
      // After a delay the records may have changed, and the replicas may be gone. A get also waits
      // for the disk without blocking the shard.
      boolean isBundled = call.findBundleReplicas() != null;
      boolean isReadable =
          !needsBarrier && !isDelayed && (isBundled || areInMemory(hits, uncertainHits));
      if (isBundled && !isReadable) {
        call.accept(new ReplicaReply.Deferred());
        return;
      }
      RenderQueue renderQueue = readBatcher.getRenderQueue();
      Reservation reservation = indexTasks.createReservation();
      Failure refusal =
          isReadable && renderQueue.hasBudget() ? null : reservation.tryAdd(page.getHeldBytes());
      if (refusal != null) {
        call.accept(new ReplicaReply.Failed(refusal));
        return;
      }
      var read =
          new RenderQueue.Read(
              source.getClass(),
              uncertainHits.stream()
                  .mapToObj(hits::get)
                  .map(hit -> new PartitionKey(hit.partition(), hit.key()))
                  .toList(),
              call::isCancelled,
              reservation.releaseBefore(call));
      if (isReadable) {
        renderQueue.submitRead(
            read, replicas::get, () -> collectRows(query, page, uncertainHits, replicas));
      } else {
        readBatcher.readKeys(read, current -> collectRows(query, page, uncertainHits, current));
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
        CrdtRecord record =
            readBatcher
                .getRenderQueue()
                .chargeRecord(current.get(hit.partition()).getRecord(hit.key()));
        if (isSelected(record, query.getTermQuery()::matches)) {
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
