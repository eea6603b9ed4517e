package io.curie.shard.admin;

import io.curie.crdt.Dot;
import io.curie.crdt.VersionVector;
import io.curie.partition.Maintenance;
import io.curie.partition.Partition;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.purge.FormerValues;
import io.curie.partition.recovery.AttemptStatus;
import io.curie.partition.recovery.SalvagedState;
import io.curie.partition.stream.BranchTip;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes this shard's part of the operations of {@link MaintenanceService}. */
public record MaintenanceExecutor(
    Maintenance replicas, ReadBatcher readBatcher, ChunkUploads uploads) {
  public void readBackupPage(
      ReplicaRequest.ReadBackupPage request, Consumer<ReplicaReply> callback) {
    replicas.readBackupPage(
        request.partition(),
        request.pinId(),
        request.selection(),
        page ->
            callback.accept(
                page == null
                    ? createRefusal(request.partition())
                    : new ReplicaReply.BackedUp(page)));
  }

  public void listBackupChanges(
      ReplicaRequest.ListBackupChanges request, Consumer<ReplicaReply> callback) {
    replicas.listBackupChanges(
        request.partition(),
        request.pinId(),
        new BackupChanges.Position(request.sequence(), request.branchId()),
        changes ->
            callback.accept(
                changes == null
                    ? createRefusal(request.partition())
                    : new ReplicaReply.ChangedKeys(changes)));
  }

  public void stageChunk(
      ReplicaRequest.StageRestoredChunk request, Consumer<ReplicaReply> callback) {
    replicas.stageRestoredChunk(
        request.chunk(),
        isStaged -> callback.accept(confirmIf(isStaged, request.chunk().partition())));
  }

  public void readTips(ReplicaRequest.ReadTips request, Consumer<ReplicaReply> callback) {
    var partitions = new BitSet();
    partitions.set(request.partition());
    readBatcher.read(
        partitions,
        callback,
        readable -> {
          Partition replica = readable.get(request.partition());
          VersionVector shared = replica.getSequences().min(request.sequences());
          List<BranchTip> tips = new ArrayList<>();
          for (int index = 0; index < shared.size(); index++) {
            var dot = new Dot(shared.getActor(index), shared.getCounter(index));
            tips.add(new BranchTip(dot.actor(), dot.sequence(), replica.findBranchId(dot)));
          }
          return new ReplicaReply.Tips(tips);
        });
  }

  public void findErasedKeys(
      ReplicaRequest.FindErasedKeys request, Consumer<ReplicaReply> callback) {
    readBatcher.read(
        RecordExecutor.getPartitions(request.keys()),
        callback,
        readable ->
            new ReplicaReply.ErasedKeys(
                request.keys().stream()
                    .filter(key -> readable.get(key.partition()).getRecord(key.key()).isErased())
                    .map(PartitionKey::key)
                    .toList()));
  }

  public void checkPurge(ReplicaRequest.CheckPurge request, Consumer<ReplicaReply> callback) {
    PartitionKey key = request.key();
    checkAfterBarrier(
        key,
        () -> confirmIf(replicas.isPurged(key.partition(), key.key()), key.partition()),
        callback);
  }

  public void purgeFormerValues(
      ReplicaRequest.PurgeFormerValues request, Consumer<ReplicaReply> callback) {
    PartitionKey key = request.key();
    var values = new FormerValues(key.partition(), key.key(), request.formerWrites());
    checkAfterBarrier(
        key,
        () ->
            switch (replicas.pollPurge(values)) {
              case HELD -> new ReplicaReply.ValuesHeld();
              case PURGING -> createRefusal(key.partition());
              case PURGED -> new ReplicaReply.Confirmed();
            },
        callback);
  }

  private void checkAfterBarrier(
      PartitionKey key, Supplier<ReplicaReply> check, Consumer<ReplicaReply> callback) {
    if (replicas.hasReplica(key.partition())) {
      // The barrier ends after the truncation of a deposed leader's entries, which queues a purge.
      readBatcher.read(RecordExecutor.getPartitions(List.of(key)), callback, _ -> check.get());
    } else {
      callback.accept(check.get());
    }
  }

  public ReplicaReply removeDroppedHistory(ReplicaRequest.RemoveDroppedHistory request) {
    var finished = new BitSet();
    request
        .sequencesByPartition()
        .forEach(
            (partition, sequences) ->
                finished.set(
                    partition, replicas.pollHistoryRemoval(partition, request.table(), sequences)));
    return new ReplicaReply.HistoryRemoved(finished);
  }

  public ReplicaReply stopReplicas() {
    return new ReplicaReply.Stopped(replicas.stopReplicas(), replicas.getVersion());
  }

  public ReplicaReply resolveStoppedBatches(ReplicaRequest.ResolveStoppedBatches request) {
    List<AttemptStatus> statuses = new ArrayList<>();
    for (int partition : request.partitions()) {
      SalvagedState state = replicas.findSalvagedState(partition);
      if (state == null) {
        return createRefusal(partition);
      }
      state.commitIntents(request.commits());
      statuses.addAll(state.listBatchStatuses(request.attempts()));
    }
    return new ReplicaReply.BatchStatuses(statuses);
  }

  public ReplicaReply readSalvagePage(ReplicaRequest.ReadSalvagePage request) {
    BackupPage page =
        replicas.readSalvagePage(request.partition(), request.isDetached(), request.after());
    return page == null ? createRefusal(request.partition()) : new ReplicaReply.BackedUp(page);
  }

  private static ReplicaReply confirmIf(boolean isDone, int partition) {
    return isDone ? new ReplicaReply.Confirmed() : createRefusal(partition);
  }

  static ReplicaReply createRefusal(int partition) {
    var partitions = new BitSet();
    partitions.set(partition);
    return new ReplicaReply.Unreadable(partitions);
  }
}
