package io.curie.shard.replica;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.protocol.Where;
import io.curie.records.IndexCount;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexHit;
import io.curie.records.IndexPage;
import io.curie.records.IndexQuery;
import io.curie.records.IndexStore;
import io.curie.records.IndexTask;
import io.curie.records.KeyedRecord;
import io.curie.records.RecordBatch;
import io.curie.records.RecordStore;
import io.curie.runtime.Scheduler;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.CountQuery;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Row;
import io.curie.shard.rpc.ReplicaRequest.CountMatches;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyBudget;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.ReplyLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Executes this shard's part of queries, counts, scans and conflict lists, in bounded slices. */
public final class QueryExecutor {
  private static final int MAX_SLICE_KEY_COUNT = 2048;
  private static final int MAX_SLICE_RECORD_COUNT = 256;

  private static final int SCAN_STEP_RECORD_COUNT = 128;

  /** So few hits, as of a lookup by a unique field, are checked regardless of the budget. */
  private static final int MAX_SELECTIVE_HIT_COUNT = 16;

  /**
   * A slice that omits hits, and has fewer than one row for this many, ends its partitions, instead
   * of scanning the whole term.
   */
  private static final int MAX_HITS_PER_ROW = 8;

  private static final int SCAN_GROWTH_FACTOR = 4;

  private static final byte[] NO_TERM = {};

  /** Lists up to {@code limit} records of one partition. */
  private interface KeyLister {
    RecordBatch list(int partition, @Nullable RecordKey after, int limit);
  }

  private final Scheduler scheduler;
  private final ReadBatcher readBatcher;
  private final RecordRenderer renderer;
  private final ReplyLimits limits;
  private final ReplyBudget taskMemory;
  private final RecordStore records;
  private final IndexStore indexes;
  private final CatalogCache catalogs;

  public QueryExecutor(
      Scheduler scheduler,
      ReadBatcher readBatcher,
      RecordRenderer renderer,
      RecordStore records,
      CatalogCache catalogs,
      ReplyLimits limits) {
    this.scheduler = scheduler;
    this.readBatcher = readBatcher;
    this.renderer = renderer;
    this.limits = limits;
    taskMemory = new ReplyBudget(limits);
    this.records = records;
    this.catalogs = catalogs;
    indexes = records.getIndexes();
  }

  public void readPage(ReadPage request, Consumer<ReplicaReply> callback) {
    BitSet partitions = request.partitions();
    switch (request.source()) {
      case PageSource.Matches source ->
          awaitIndex(
              source.index(),
              source.where(),
              partitions,
              callback,
              replicas -> new MatchSlice(request, source, replicas, callback).start());
      case PageSource.AllRecords(String table) ->
          readBatcher.await(
              partitions, callback, replicas -> readAllRecords(request, table, replicas, callback));
      case PageSource.Conflicts(String table) ->
          readBatcher.await(
              partitions, callback, replicas -> readConflicts(request, table, replicas, callback));
    }
  }

  public void countMatches(CountMatches request, Consumer<ReplicaReply> callback) {
    CountQuery query = request.query();
    awaitIndex(
        query.index(),
        query.where(),
        request.partitions(),
        callback,
        replicas -> {
          IndexCount count =
              indexes
                  .createQuery(query.index(), query.where(), request.partitions())
                  .startCount(query.groupFieldIndex());
          boolean isIndexing = replicas.isIndexing(request.partitions());
          runSteps(
              count,
              callback,
              _ ->
                  callback.accept(
                      ReplicaReply.Counts.of(count.getTotal(), count.getGroups(), isIndexing)));
        });
  }

  /**
   * Runs each step of {@code task} as its own scheduler task, then closes it.
   *
   * @param onComplete receives whether other tasks have run since this call
   */
  private void runSteps(
      IndexTask task, Consumer<ReplicaReply> onFailure, Consumer<Boolean> onComplete) {
    runSteps(task, taskMemory.createBoundedReservation(), false, onFailure, onComplete);
  }

  private void runSteps(
      IndexTask task,
      Reservation reservation,
      boolean isDelayed,
      Consumer<ReplicaReply> onFailure,
      Consumer<Boolean> onComplete) {
    Response.Failure failure;
    try {
      boolean isComplete = task.step();
      failure = reservation.tryResize(task.getHeldBytes());
      if (failure == null && !isComplete) {
        scheduler.schedule(
            Duration.ZERO, () -> runSteps(task, reservation, true, onFailure, onComplete));
        return;
      }
    } catch (CurieException e) {
      failure = Response.Failure.of(e);
    }
    task.close();
    reservation.release();
    if (failure == null) {
      onComplete.accept(isDelayed);
    } else {
      onFailure.accept(new ReplicaReply.Failed(failure));
    }
  }

  /** Runs {@code action} once {@code partitions} are readable, if {@code index} is built here. */
  private void awaitIndex(
      IndexDefinition index,
      Where where,
      BitSet partitions,
      Consumer<ReplicaReply> callback,
      Consumer<Replicas> action) {
    indexes.prefetch(index, where);
    Consumer<Replicas> checkedAction =
        replicas -> {
          if (indexes.isReady(index)) {
            action.accept(replicas);
          } else if (isDefined(index)) {
            callback.accept(new ReplicaReply.IndexBuilding());
          } else {
            callback.accept(
                new ReplicaReply.Failed(
                    ErrorCode.UNKNOWN_INDEX, "index " + index.name() + " was dropped or replaced"));
          }
        };
    if (isDefined(index)) {
      readBatcher.await(partitions, callback, checkedAction);
      return;
    }
    catalogs.refresh(
        isCurrent -> {
          if (isCurrent) {
            readBatcher.await(partitions, callback, checkedAction);
          } else {
            callback.accept(new ReplicaReply.Unreadable(partitions));
          }
        });
  }

  private boolean isDefined(IndexDefinition index) {
    return index.equals(catalogs.get().findIndex(index.table(), index.name()));
  }

  private void readAllRecords(
      ReadPage request, String table, Replicas replicas, Consumer<ReplicaReply> callback) {
    KeyLister lister = (id, after, limit) -> replicas.get(id).scanRecords(table, after, limit);
    new ScanSlice(request, replicas, lister, CrdtRecord::isPresent, callback).readStep();
  }

  private void readConflicts(
      ReadPage request, String table, Replicas replicas, Consumer<ReplicaReply> callback) {
    KeyLister lister =
        (id, after, limit) -> {
          List<RecordKey> keys = records.listConflictKeys(id, table, after, limit);
          return RecordBatch.load(keys, keys.size() < limit, limit, replicas.get(id)::getRecord);
        };
    new ScanSlice(request, replicas, lister, CrdtRecord::hasConflicts, callback).readStep();
  }

  /** The rows of one reply. */
  private class Slice {
    final ReadPage request;
    final boolean isIndexing;
    final List<Row> rows = new ArrayList<>();
    long remainingBytes;

    Slice(ReadPage request, boolean isIndexing) {
      this.request = request;
      this.isIndexing = isIndexing;
      remainingBytes = limits.getMaxSliceBytes(request.partitions());
    }

    void add(IndexHit hit, CrdtRecord record, Replicas replicas) {
      RecordData data =
          request.includesRecords()
              ? renderer.render(replicas.get(hit.partition()), hit.key(), record, request.fields())
              : null;
      rows.add(new Row(hit, data));
      remainingBytes -= record.getSizeBytes();
    }

    boolean isFull() {
      return rows.size() == request.limit() || remainingBytes <= 0;
    }

    ReplicaReply finish(@Nullable IndexHit end) {
      return new ReplicaReply.Page(rows, end, isIndexing);
    }
  }

  /** The rows of a scan, which reads the partitions one after another, each in key order. */
  private final class ScanSlice extends Slice {
    final Replicas replicas;
    final KeyLister lister;
    final Predicate<CrdtRecord> filter;
    final Consumer<ReplicaReply> callback;
    int partition;
    @Nullable RecordKey after;
    int examinedCount;

    ScanSlice(
        ReadPage request,
        Replicas replicas,
        KeyLister lister,
        Predicate<CrdtRecord> filter,
        Consumer<ReplicaReply> callback) {
      super(request, replicas.isIndexing(request.partitions()));
      this.replicas = replicas;
      this.lister = lister;
      this.filter = filter;
      this.callback = callback;
      IndexHit start = request.after();
      partition = request.partitions().nextSetBit(start == null ? 0 : start.partition());
      after = start != null && start.partition() == partition ? start.key() : null;
    }

    /** Examines about {@link #SCAN_STEP_RECORD_COUNT} records; other events run between steps. */
    void readStep() {
      BitSet unreadable = replicas.findUnreadable(request.partitions());
      if (!unreadable.isEmpty()) {
        callback.accept(new ReplicaReply.Unreadable(unreadable));
        return;
      }
      int stepEnd = examinedCount + SCAN_STEP_RECORD_COUNT;
      while (partition >= 0 && examinedCount < stepEnd) {
        int limit = Math.min(request.limit() - rows.size(), SCAN_STEP_RECORD_COUNT);
        RecordBatch batch = lister.list(partition, after, limit);
        for (KeyedRecord keyed : batch.records()) {
          after = keyed.key();
          var hit = new IndexHit(NO_TERM, partition, after);
          if (filter.test(keyed.record())) {
            add(hit, keyed.record(), replicas);
          }
          if (isFull() || ++examinedCount == MAX_SLICE_KEY_COUNT) {
            callback.accept(finish(hit));
            return;
          }
        }
        if (batch.isLast()) {
          partition = request.partitions().nextSetBit(partition + 1);
          after = null;
        }
      }
      if (partition < 0) {
        callback.accept(finish(null));
      } else {
        scheduler.schedule(Duration.ZERO, this::readStep);
      }
    }
  }

  /**
   * The rows of an index page. A hit with a pending catch-up row may no longer match, so it is
   * checked against its record or, if the shard has no time for that, omitted; the reply then
   * reports {@code indexing}, which allows missing keys.
   */
  private final class MatchSlice extends Slice {
    final PageSource.Matches source;
    final Replicas replicas;
    final Consumer<ReplicaReply> callback;
    final boolean needsRecords;
    int hitCount;

    MatchSlice(
        ReadPage request,
        PageSource.Matches source,
        Replicas replicas,
        Consumer<ReplicaReply> callback) {
      super(request, replicas.isIndexing(request.partitions()));
      this.source = source;
      this.replicas = replicas;
      this.callback = callback;
      needsRecords = request.includesRecords() || isIndexing;
    }

    void start() {
      int maxLimit = needsRecords ? MAX_SLICE_RECORD_COUNT : MAX_SLICE_KEY_COUNT;
      readHits(request.after(), Math.min(request.limit(), maxLimit));
    }

    private void readHits(@Nullable IndexHit after, int limit) {
      IndexQuery query = indexes.createQuery(source.index(), source.where(), request.partitions());
      IndexPage page = query.startPage(source.order(), after, limit);
      runSteps(
          page,
          callback,
          isDelayed -> {
            List<IndexHit> hits = page.getHits();
            hitCount += hits.size();
            IndexHit end = page.getEnd();
            Predicate<CrdtRecord> filter = query.getTermQuery()::matches;
            if (!needsRecords) {
              hits.forEach(hit -> rows.add(new Row(hit, null)));
              callback.accept(finish(end));
            } else if (isDelayed) {
              // The records may have changed, and the replicas may be gone.
              readBatcher.read(
                  request.partitions(),
                  callback,
                  current -> {
                    addHits(hits, end == null, current, filter, true);
                    return finishAfterHits(end);
                  });
            } else {
              boolean hasOmitted = addHits(hits, end == null, replicas, filter, false);
              if (!hasOmitted || end == null || isFull()) {
                callback.accept(finishAfterHits(end));
              } else if (rows.size() * MAX_HITS_PER_ROW < hitCount) {
                callback.accept(finish(null));
              } else {
                readHits(end, Math.min(SCAN_GROWTH_FACTOR * limit, MAX_SLICE_KEY_COUNT));
              }
            }
          });
    }

    /** Adds the hits that match until this slice is full; returns whether it omitted any. */
    private boolean addHits(
        List<IndexHit> hits,
        boolean isLast,
        Replicas current,
        Predicate<CrdtRecord> filter,
        boolean isDelayed) {
      boolean isSelective = isLast && hits.size() <= MAX_SELECTIVE_HIT_COUNT;
      boolean mayOmit = isIndexing && !isSelective && !request.includesRecords();
      if (request.includesRecords()) {
        hits.forEach(hit -> records.prefetch(hit.partition(), hit.key()));
      }
      boolean hasOmitted = false;
      for (int index = 0; index < hits.size() && !isFull(); index++) {
        IndexHit hit = hits.get(index);
        Partition replica = current.get(hit.partition());
        boolean isPending = replica.mayHaveStalePostings(hit.key());
        if (isPending && mayOmit && !replica.tryAcquireCheck()) {
          hasOmitted = true;
        } else if (isPending || isDelayed || request.includesRecords()) {
          CrdtRecord record = replica.getRecord(hit.key());
          if (filter.test(record)) {
            add(hit, record, current);
          }
        } else {
          rows.add(new Row(hit, null));
        }
      }
      return hasOmitted;
    }

    private ReplicaReply finishAfterHits(@Nullable IndexHit end) {
      return finish(isFull() ? rows.getLast().hit() : end);
    }
  }
}
