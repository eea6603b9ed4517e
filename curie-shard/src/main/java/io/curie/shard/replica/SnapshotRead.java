package io.curie.shard.replica;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Projection;
import io.curie.crdt.RecordKey;
import io.curie.crdt.TermQuery;
import io.curie.crdt.VersionVector;
import io.curie.partition.snapshot.SnapshotReplica;
import io.curie.partition.state.RecordSource;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.protocol.Where;
import io.curie.records.FrozenRecords;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexHit;
import io.curie.records.IndexPage;
import io.curie.records.IndexQuery;
import io.curie.records.IndexTask;
import io.curie.records.KeyedRecord;
import io.curie.records.RecordBatch;
import io.curie.records.RecordStore;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.SystemTableReader;
import io.curie.shard.rpc.CountQuery;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.RecordStamp;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One read of the replicas that share a frame of a snapshot. Other threads read the files. */
final class SnapshotRead {
  /** The postings of an erased record would disclose it, and counts without them would disagree. */
  private static final ReplicaReply TABLE_HAS_ERASURE =
      new ReplicaReply.Failed(
          ErrorCode.SNAPSHOT_EXPIRED,
          "a record of the table has been erased since the snapshot, which ends its queries and counts; open a new one");

  private static final int STEP_RECORD_COUNT = 128;

  private final SnapshotExecutor executor;
  private final RecordRenderer renderer;
  private final FrozenRecords frame;
  private final Map<Integer, SnapshotReplica> replicas;
  private final ReplicaCall call;
  private final StoreSnapshot reader;

  SnapshotRead(
      SnapshotExecutor executor,
      RecordRenderer renderer,
      FrozenRecords frame,
      Map<Integer, SnapshotReplica> replicas,
      ReplicaCall call) {
    this.executor = executor;
    this.frame = frame;
    this.replicas = replicas;
    this.call = call;
    this.renderer = renderer;
    reader = frame.openReader();
    call.addCleanup(reader::close);
  }

  void start(ReplicaRequest request) {
    switch (request) {
      case ReplicaRequest.GetRecord get -> call.awaitMemory(() -> getRecord(get));
      case ReplicaRequest.ReadRecords read -> call.awaitMemory(new KeyRead(read)::readStep);
      case ReplicaRequest.ReadCatalog read -> call.awaitMemory(() -> readCatalog(read));
      case ReplicaRequest.CountMatches count -> countMatches(count);
      case ReadPage read when read.source() instanceof PageSource.Matches source ->
          readMatches(read, source);
      case ReadPage read when read.source() instanceof PageSource.AllRecords(String table) ->
          new ScanSlice(
                  read, renderer, executor.limits(), new Scan(table), CrdtRecord::isPresent, call)
              .start();
      default -> throw new IllegalArgumentException("no snapshot serves " + request.getClass());
    }
  }

  private void respond(ReplicaReply reply) {
    ReplicaReply refusal = findClosedReplicas();
    call.accept(refusal == null ? reply : refusal);
  }

  private @Nullable ReplicaReply findClosedReplicas() {
    var closed = new BitSet();
    replicas.forEach((partition, replica) -> closed.set(partition, !replica.isReadable()));
    return closed.isEmpty() ? null : new ReplicaReply.SnapshotMissing(closed);
  }

  private SnapshotReplica getReplica(int partition) {
    return Objects.requireNonNull(replicas.get(partition));
  }

  private CrdtRecord hideErasure(int partition, KeyedRecord keyed) {
    return getReplica(partition).isErased(keyed.key()) ? CrdtRecord.EMPTY : keyed.record();
  }

  /** {@code onRead} does not run if a replica has closed meanwhile. */
  private <T> void readOffThread(Supplier<T> read, Consumer<T> onRead) {
    call.readOffThread(
        read,
        result -> {
          ReplicaReply refusal = findClosedReplicas();
          if (refusal == null) {
            onRead.accept(result);
          } else {
            call.accept(refusal);
          }
        });
  }

  /** Reads the records of the first of {@code keys}, as many as fit in a batch. */
  private void readRecords(List<PartitionKey> keys, int limit, Consumer<List<CrdtRecord>> onRead) {
    Map<RecordKey, Integer> partitionsByKey = new HashMap<>();
    List<PartitionKey> first = keys.subList(0, Math.min(keys.size(), limit));
    first.forEach(key -> partitionsByKey.put(key.key(), key.partition()));
    readOffThread(
        () ->
            RecordBatch.load(
                first.stream().map(PartitionKey::key).toList(),
                /* isLast= */ false,
                limit,
                key ->
                    RecordStore.read(
                        reader, Objects.requireNonNull(partitionsByKey.get(key)), key)),
        batch ->
            onRead.accept(
                IntStream.range(0, batch.records().size())
                    .mapToObj(
                        index ->
                            hideErasure(first.get(index).partition(), batch.records().get(index)))
                    .toList()));
  }

  private @Nullable RecordData renderRecord(
      PartitionKey key, CrdtRecord record, @Nullable List<FieldPath> fields, boolean omitsContext) {
    return renderer.render(
        getReplica(key.partition()), key.key(), record, Projection.of(fields), omitsContext);
  }

  private void getRecord(ReplicaRequest.GetRecord request) {
    readRecords(
        List.of(request.key()),
        1,
        found -> {
          RecordData data =
              renderRecord(
                  request.key(), found.getFirst(), request.fields(), request.omitsContext());
          respond(
              data == null
                  ? new ReplicaReply.Failed(RecordExecutor.NOT_FOUND)
                  : new ReplicaReply.Found(data));
        });
  }

  private void readCatalog(ReplicaRequest.ReadCatalog request) {
    readOffThread(
        () ->
            new SystemTableReader(
                    (after, limit) ->
                        RecordStore.scan(
                            reader,
                            Partitioner.SYSTEM_PARTITION,
                            Limits.SYSTEM_TABLE,
                            after,
                            limit),
                    renderer.readCache().getSiteNames())
                .readSharedDefinitions(),
        definitions ->
            respond(
                new ReplicaReply.Definitions(
                    /* version= */ 0,
                    Catalog.computeDigest(definitions) == request.knownDigest()
                        ? null
                        : definitions,
                    /* catalogEpoch= */ 0)));
  }

  private void countMatches(ReplicaRequest.CountMatches request) {
    CountQuery query = request.query();
    runIndexTask(
        query.index(),
        query.where(),
        request.partitions(),
        indexQuery ->
            indexQuery.startCount(
                query.groupings(),
                query.aggregatedField(),
                renderer.findRecordLimit(),
                executor.random()),
        (_, count) ->
            respond(
                ReplicaReply.Counts.of(
                    count.getTotal(), count.getNumbers(), count.getGroupCounts())));
  }

  private void readMatches(ReadPage request, PageSource.Matches source) {
    boolean hasFilter = source.hasFilter() || renderer.findRecordLimit() != null;
    boolean readsRecords = hasFilter || request.includesRecords();
    int maxLimit = readsRecords ? PageSlice.MAX_SLICE_RECORD_COUNT : PageSlice.MAX_SLICE_KEY_COUNT;
    var slice = new PageSlice(request, renderer, executor.limits());
    runIndexTask(
        source.index(),
        source.where(),
        request.partitions(),
        query ->
            query.startPage(
                source.order(),
                request.after(),
                hasFilter ? maxLimit : Math.min(request.limit(), maxLimit)),
        (query, page) -> {
          if (readsRecords) {
            awaitHits(slice, query.getTermQuery(), page);
          } else {
            page.getHits().forEach(hit -> slice.rows.add(new ReplicaReply.Row(hit, null)));
            respond(slice.finish(page.getEnd()));
          }
        });
  }

  /** The hits stay charged to the index reads while they wait for the memory of their records. */
  private void awaitHits(PageSlice slice, TermQuery query, IndexPage page) {
    Reservation reservation = executor.indexTasks().createReservation();
    Response.Failure refusal = reservation.tryAdd(page.getHeldBytes());
    if (refusal == null) {
      call.addCleanup(reservation::release);
      call.awaitMemory(() -> addHits(slice, query, page, 0));
    } else {
      respond(new ReplicaReply.Failed(refusal));
    }
  }

  /**
   * Adds the hits from {@code firstIndex} on that pass the filters, until {@code slice} is full.
   */
  private void addHits(PageSlice slice, TermQuery query, IndexPage page, int firstIndex) {
    List<IndexHit> hits = page.getHits().subList(firstIndex, page.getHits().size());
    if (hits.isEmpty()) {
      respond(slice.finish(page.getEnd()));
      return;
    }
    readRecords(
        hits.stream().map(hit -> new PartitionKey(hit.partition(), hit.key())).toList(),
        STEP_RECORD_COUNT,
        found -> {
          if (hasErasure(hits.getFirst().key().getTable())) {
            respond(TABLE_HAS_ERASURE);
            return;
          }
          for (int index = 0; index < found.size(); index++) {
            IndexHit hit = hits.get(index);
            CrdtRecord record = found.get(index);
            if (slice.isSelected(record, query::matches)) {
              slice.add(hit, record, getReplica(hit.partition()));
            } else {
              slice.skip(record);
            }
            if (slice.isFull()) {
              respond(slice.finish(hit));
              return;
            }
          }
          addHits(slice, query, page, firstIndex + found.size());
        });
  }

  private <T extends IndexTask> void runIndexTask(
      IndexDefinition index,
      Where where,
      BitSet partitions,
      Function<IndexQuery, T> starter,
      BiConsumer<IndexQuery, T> onComplete) {
    StoreSnapshot taskReader = frame.openReader();
    IndexQuery query;
    T task;
    try {
      query = frame.createQuery(index, where, partitions, taskReader);
      task = ReplicaCall.isolateFailure(() -> starter.apply(query));
    } catch (CurieException e) {
      taskReader.close();
      respond(new ReplicaReply.Failed(Response.Failure.of(e)));
      return;
    }
    executor
        .indexTasks()
        .runSteps(
            task,
            call::isCancelled,
            failure -> {
              if (hasErasure(index.table())) {
                respond(TABLE_HAS_ERASURE);
              } else if (failure != null) {
                respond(new ReplicaReply.Failed(failure));
              } else {
                onComplete.accept(query, task);
              }
            });
  }

  private boolean hasErasure(String table) {
    return replicas.values().stream().anyMatch(replica -> replica.hasErasure(table));
  }

  /** A multi-get's part. */
  private final class KeyRead {
    final ReplicaRequest.ReadRecords request;
    final List<ReplicaReply.StampedRecord> results = new ArrayList<>();
    long remainingStoredBytes =
        executor.records().drawStoredLimit(renderer, Limits.MAX_MULTI_GET_STORED_BYTES);
    long remainingBytes = executor.limits().maxResponseBytes();

    KeyRead(ReplicaRequest.ReadRecords request) {
      this.request = request;
    }

    void readStep() {
      if (remainingStoredBytes < 0) {
        respond(RecordExecutor.TOO_MANY_STORED_BYTES);
      } else if (remainingBytes < 0) {
        respond(new ReplicaReply.Failed(executor.limits().createTooLargeFailure()));
      } else if (results.size() == request.keys().size()) {
        respond(new ReplicaReply.Records(results, VersionVector.EMPTY));
      } else {
        readRecords(
            request.keys().subList(results.size(), request.keys().size()),
            STEP_RECORD_COUNT,
            this::addRecords);
      }
    }

    void addRecords(List<CrdtRecord> found) {
      for (CrdtRecord record : found) {
        RecordData data =
            renderRecord(
                request.keys().get(results.size()),
                record,
                request.fields(),
                request.omitsContext());
        results.add(
            new ReplicaReply.StampedRecord(data, new RecordStamp(0, 0, /* wasLocked= */ false)));
        remainingStoredBytes -= record.getSizeBytes();
        remainingBytes -= ReplicaReply.estimateRowBytes(data);
      }
      readStep();
    }
  }

  private final class Scan implements ScanSlice.Source {
    final String table;
    @Nullable RecordBatch loadedBatch;

    Scan(String table) {
      this.table = table;
    }

    @Override
    public @Nullable ReplicaReply findRefusal() {
      return findClosedReplicas();
    }

    @Override
    public @Nullable RecordBatch tryList(
        int partition, @Nullable RecordKey after, int limit, Runnable onLoaded) {
      RecordBatch batch = loadedBatch;
      loadedBatch = null;
      if (batch != null) {
        return new RecordBatch(
            batch.records().stream()
                .map(keyed -> new KeyedRecord(keyed.key(), hideErasure(partition, keyed)))
                .toList(),
            batch.isLast());
      }
      readOffThread(
          () -> RecordStore.scan(reader, partition, table, after, limit),
          loaded -> {
            loadedBatch = loaded;
            onLoaded.run();
          });
      return null;
    }

    @Override
    public RecordSource getState(int partition) {
      return getReplica(partition);
    }
  }
}
