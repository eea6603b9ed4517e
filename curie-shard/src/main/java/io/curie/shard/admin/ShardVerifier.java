package io.curie.shard.admin;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ErrorCode;
import io.curie.records.IndexCheck;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.VerificationReport;
import io.curie.shard.rpc.VerificationReport.IndexMismatch;
import io.curie.storage.Store;
import io.curie.storage.StoreSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hashes this shard's replicas and compares its indexes with them, on a snapshot and another
 * thread. One scan of the records serves the hashes and all indexes.
 */
public final class ShardVerifier {
  /** Covers an election, and the replay of the log after a start. */
  private static final Duration READABLE_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Environment environment;
  private final WorkScheduler work;
  private final ReadBatcher readBatcher;
  private final Store store;
  private final IndexStore indexes;
  private final CatalogCache catalogs;
  private @Nullable Verification running;

  /** The result of the last verification, which a slower shard's gateway may still wait for. */
  private @Nullable VerificationReport lastReport;

  private long requestedAtNanos;

  /** The replicas of the request that waits for them to become readable. */
  private int waitingReplicaCount;

  public ShardVerifier(
      Environment environment,
      WorkScheduler work,
      ReadBatcher readBatcher,
      IndexStore indexes,
      CatalogCache catalogs) {
    this.environment = environment;
    this.catalogs = catalogs;
    this.work = work;
    this.readBatcher = readBatcher;
    this.indexes = indexes;
    store = indexes.getStore();
  }

  /** The report omits the replicas that stay unreadable for {@link #READABLE_TIMEOUT}. */
  public void verifyShard(
      ReplicaRequest.VerifyShard request,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    long deadlineNanos = environment.clock().getMonotonicNanos() + READABLE_TIMEOUT.toNanos();
    if (running == null) {
      requestedAtNanos = environment.clock().getMonotonicNanos();
      lastReport = null;
      waitingReplicaCount = request.partitions().cardinality();
    }
    startAttempt(request, deadlineNanos, isCancelled, callback);
  }

  private void startAttempt(
      ReplicaRequest.VerifyShard request,
      long deadlineNanos,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    readBatcher.await(
        request.partitions(),
        refusal -> {
          if (isCancelled.getAsBoolean()) {
            waitingReplicaCount = 0;
            callback.accept(new ReplicaReply.Failed(CallClient.CANCELLED));
            return;
          }
          var partitions = (BitSet) request.partitions().clone();
          if (environment.clock().getMonotonicNanos() >= deadlineNanos) {
            partitions.andNot(((ReplicaReply.Unreadable) refusal).partitions());
          }
          var next =
              new ReplicaRequest.VerifyShard(
                  partitions, request.tables(), request.firstHistoryDay());
          environment
              .scheduler()
              .schedule(
                  RETRY_DELAY, () -> startAttempt(next, deadlineNanos, isCancelled, callback));
        },
        replicas -> {
          waitingReplicaCount = 0;
          if (running == null) {
            running = new Verification(request, replicas);
            running.runTasks(isCancelled, callback);
          } else {
            callback.accept(new ReplicaReply.Failed(ErrorCode.OVERLOADED, "a verify is running"));
          }
        });
  }

  public ReplicaReply.VerificationProgress getProgress() {
    return running == null
        ? new ReplicaReply.VerificationProgress(waitingReplicaCount, 0)
        : running.getProgress();
  }

  public ReplicaReply.VerificationState getState() {
    ReplicaReply.VerificationProgress progress = getProgress();
    return new ReplicaReply.VerificationState(
        progress.replicaCount(),
        progress.indexCount(),
        running == null ? lastReport : running.createReport(),
        Duration.ofNanos(environment.clock().getMonotonicNanos() - requestedAtNanos).toMillis());
  }

  /** The check of one index, and the checksum of the records that have been scanned for it. */
  private static final class CheckedIndex {
    final IndexDefinition definition;
    final IndexCheck check;
    long recordChecksum;

    CheckedIndex(IndexDefinition definition, IndexCheck check) {
      this.definition = definition;
      this.check = check;
    }
  }

  /** Its tasks are the scans, and then the checks. All their snapshots open in one event. */
  private final class Verification {
    final StoreSnapshot snapshot = store.openSnapshot();
    final List<ReplicaScan> scans = new ArrayList<>();
    final List<CheckedIndex> checkedIndexes = new ArrayList<>();
    final List<IndexDefinition> buildingIndexes = new ArrayList<>();
    final ListMultimap<String, CheckedIndex> indexesByTable;
    int finishedTaskCount;

    Verification(ReplicaRequest.VerifyShard request, ReadBatcher.Replicas replicas) {
      for (IndexDefinition index : indexes.getDefinitions()) {
        boolean isReplaced = !index.equals(catalogs.get().findIndex(index.table(), index.name()));
        if (isReplaced
            || (!request.tables().isEmpty() && !request.tables().contains(index.table()))) {
          continue;
        }
        if (indexes.isReady(index)) {
          checkedIndexes.add(
              new CheckedIndex(index, indexes.startCheck(index, request.partitions())));
        } else {
          buildingIndexes.add(index);
        }
      }
      indexesByTable = Multimaps.index(checkedIndexes, index -> index.definition.table());
      for (int partition : request.partitions().stream().toArray()) {
        scans.add(
            new ReplicaScan(
                snapshot,
                partition,
                request,
                replicas.get(partition).getSequences(),
                replicas.get(partition).getChangePosition(),
                (key, record) -> addToChecksums(partition, key, record)));
      }
    }

    void addToChecksums(int partition, RecordKey key, CrdtRecord record) {
      for (CheckedIndex index : indexesByTable.get(key.getTable())) {
        index.recordChecksum += index.check.hashRecord(partition, key, record);
      }
    }

    void runTasks(BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
      boolean isComplete = finishedTaskCount == scans.size() + checkedIndexes.size();
      if (isComplete || isCancelled.getAsBoolean()) {
        scans.forEach(ReplicaScan::close);
        snapshot.close();
        checkedIndexes.forEach(index -> index.check.close());
        running = null;
        lastReport = createReport();
        callback.accept(isComplete ? lastReport : new ReplicaReply.Failed(CallClient.CANCELLED));
        return;
      }
      work.<Boolean>submitOffThread(
          WorkClass.LONG_REQUEST,
          store::scanInBackground,
          this::runStep,
          isFinished -> {
            if (isFinished && ++finishedTaskCount == scans.size()) {
              checkedIndexes.forEach(index -> index.check.setRecordChecksum(index.recordChecksum));
            }
            runTasks(isCancelled, callback);
          });
    }

    boolean runStep() {
      return finishedTaskCount < scans.size()
          ? scans.get(finishedTaskCount).step()
          : checkedIndexes.get(finishedTaskCount - scans.size()).check.step();
    }

    ReplicaReply.VerificationProgress getProgress() {
      int scannedCount = Math.min(finishedTaskCount, scans.size());
      return new ReplicaReply.VerificationProgress(
          scans.size() - scannedCount, checkedIndexes.size() - (finishedTaskCount - scannedCount));
    }

    /** Covers the finished tasks, which no other thread changes. */
    VerificationReport createReport() {
      return new VerificationReport(
          scans.stream().limit(finishedTaskCount).map(ReplicaScan::getDigest).toList(),
          checkedIndexes.stream()
              .limit(Math.max(0, finishedTaskCount - scans.size()))
              .filter(index -> !index.check.isConsistent())
              .map(index -> new IndexMismatch(index.definition, index.check.getMismatchedKeys()))
              .toList(),
          buildingIndexes);
    }
  }
}
