package io.curie.shard.admin;

import io.curie.partition.Maintenance;
import io.curie.partition.catchup.BackupPage;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import java.util.BitSet;
import java.util.function.Consumer;

/** Executes this shard's part of the operations of {@link MaintenanceService}. */
public record MaintenanceExecutor(Maintenance replicas, ReadBatcher readBatcher) {
  public void readBackupPage(
      ReplicaRequest.ReadBackupPage request, Consumer<ReplicaReply> callback) {
    replicas.readBackupPage(
        request.partition(),
        request.pinId(),
        request.knownSequences(),
        request.after(),
        page ->
            callback.accept(
                page == null
                    ? createRefusal(request.partition())
                    : new ReplicaReply.BackedUp(page)));
  }

  public void stageChunk(
      ReplicaRequest.StageRestoredChunk request, Consumer<ReplicaReply> callback) {
    replicas.stageRestoredChunk(
        request.chunk(),
        isStaged -> callback.accept(confirmIf(isStaged, request.chunk().partition())));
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
    callback.accept(confirmIf(replicas.isPurged(key.partition(), key.key()), key.partition()));
  }

  public ReplicaReply stopReplicas() {
    return new ReplicaReply.Stopped(replicas.stopReplicas(), replicas.getVersion());
  }

  public ReplicaReply readSalvagePage(ReplicaRequest.ReadSalvagePage request) {
    BackupPage page = replicas.readSalvagePage(request.partition(), request.after());
    return page == null ? createRefusal(request.partition()) : new ReplicaReply.BackedUp(page);
  }

  private static ReplicaReply confirmIf(boolean isDone, int partition) {
    return isDone ? new ReplicaReply.Confirmed() : createRefusal(partition);
  }

  private static ReplicaReply createRefusal(int partition) {
    var partitions = new BitSet();
    partitions.set(partition);
    return new ReplicaReply.Unreadable(partitions);
  }
}
