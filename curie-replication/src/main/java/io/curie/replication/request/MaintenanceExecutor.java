package io.curie.replication.request;

import io.curie.replication.partition.Maintenance;
import io.curie.replication.request.ReplicaRequest.PartitionKey;
import java.util.BitSet;
import java.util.function.Consumer;

/** Executes this shard's part of the operations of {@link MaintenanceService}. */
record MaintenanceExecutor(Maintenance replicas, ReadBatcher readBatcher) {
  void readBackupPage(ReplicaRequest.ReadBackupPage request, Consumer<ReplicaReply> callback) {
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

  void stageChunk(ReplicaRequest.StageRestoredChunk request, Consumer<ReplicaReply> callback) {
    replicas.stageRestoredChunk(
        request.chunk(),
        isStaged -> callback.accept(confirmIf(isStaged, request.chunk().partition())));
  }

  void findErasedKeys(ReplicaRequest.FindErasedKeys request, Consumer<ReplicaReply> callback) {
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

  void checkPurge(ReplicaRequest.CheckPurge request, Consumer<ReplicaReply> callback) {
    PartitionKey key = request.key();
    callback.accept(confirmIf(replicas.isPurged(key.partition(), key.key()), key.partition()));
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
