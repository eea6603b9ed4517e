package io.curie.shard.admin;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.partition.scrub.RangeDigest;
import io.curie.partition.scrub.TableDigest;
import io.curie.protocol.ErrorCode;
import io.curie.records.IndexCheck;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.VerificationReport;
import io.curie.shard.rpc.VerificationReport.IndexMismatch;
import io.curie.shard.rpc.VerificationReport.ReplicaDigest;
import io.curie.storage.Store;
import io.curie.storage.StoreSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hashes this shard's replicas and compares its indexes with a full scan, on a snapshot and another
 * thread.
 */
public final class ShardVerifier {
  private static final int STEP_BYTES = 128 << 10;

  private final WorkScheduler work;
  private final ReadBatcher readBatcher;
  private final Store store;
  private final IndexStore indexes;

  /** Each does a bounded amount of work, and returns true when it has finished. */
  private final Queue<BooleanSupplier> tasks = new ArrayDeque<>();

  public ShardVerifier(
      WorkScheduler work, ReadBatcher readBatcher, Store store, IndexStore indexes) {
    this.work = work;
    this.readBatcher = readBatcher;
    this.store = store;
    this.indexes = indexes;
  }

  public void verifyShard(ReplicaRequest.VerifyShard request, Consumer<ReplicaReply> callback) {
    readBatcher.await(
        request.partitions(),
        callback,
        replicas -> {
          if (tasks.isEmpty()) {
            start(request, replicas, callback);
          } else {
            callback.accept(new ReplicaReply.Failed(ErrorCode.OVERLOADED, "a verify is running"));
          }
        });
  }

  private void start(
      ReplicaRequest.VerifyShard request,
      ReadBatcher.Replicas replicas,
      Consumer<ReplicaReply> callback) {
    BitSet partitions = request.partitions();
    var report = new VerificationReport(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    StoreSnapshot snapshot = store.openSnapshot();
    for (int partition : partitions.stream().toArray()) {
      Partition replica = replicas.get(partition);
      tasks.add(
          new DigestTask(
              snapshot,
              partition,
              request.tables(),
              replica.getChangePosition(),
              report.digests()));
    }
    Map<IndexDefinition, IndexCheck> checks = new LinkedHashMap<>();
    for (IndexDefinition index : indexes.getDefinitions()) {
      if (!request.tables().isEmpty() && !request.tables().contains(index.table())) {
        continue;
      }
      if (indexes.isReady(index)) {
        IndexCheck check = indexes.startCheck(index, partitions);
        checks.put(index, check);
        tasks.add(check::step);
      } else {
        report.buildingIndexes().add(index);
      }
    }
    runTasks(
        () -> {
          snapshot.close();
          checks.forEach(
              (index, check) -> {
                if (!check.isConsistent()) {
                  report.mismatches().add(new IndexMismatch(index, check.getMismatchedKeys()));
                }
                check.close();
              });
          callback.accept(report);
        });
  }

  private void runTasks(Runnable onDone) {
    if (tasks.isEmpty()) {
      onDone.run();
      return;
    }
    work.<Boolean>submitOffThread(
        WorkClass.LONG_REQUEST,
        store::readInBackground,
        tasks.element()::getAsBoolean,
        isFinished -> {
          if (isFinished) {
            tasks.remove();
          }
          runTasks(onDone);
        });
  }

  private static final class DigestTask implements BooleanSupplier {
    final StoreSnapshot snapshot;
    final int partition;

    /** The selected tables that remain to be hashed; empty if all are selected. */
    final Queue<String> selectedTables;

    final long changePosition;
    final List<ReplicaDigest> results;
    final Map<String, TableDigest> tables = new TreeMap<>();
    @Nullable RecordKey lastKey;
    long tombstoneCount;

    DigestTask(
        StoreSnapshot snapshot,
        int partition,
        List<String> selectedTables,
        long changePosition,
        List<ReplicaDigest> results) {
      this.snapshot = snapshot;
      this.partition = partition;
      this.selectedTables = new ArrayDeque<>(selectedTables);
      this.changePosition = changePosition;
      this.results = results;
    }

    @Override
    public boolean getAsBoolean() {
      RangeDigest range =
          RangeDigest.compute(snapshot, partition, selectedTables.peek(), lastKey, STEP_BYTES);
      range.tables().forEach(digest -> tables.merge(digest.table(), digest, TableDigest::add));
      tombstoneCount += range.tombstoneCount();
      lastKey = range.lastKey();
      if (lastKey == null) {
        selectedTables.poll();
      }
      if (lastKey != null || !selectedTables.isEmpty()) {
        return false;
      }
      results.add(
          new ReplicaDigest(
              partition, changePosition, List.copyOf(tables.values()), tombstoneCount));
      return true;
    }
  }
}
