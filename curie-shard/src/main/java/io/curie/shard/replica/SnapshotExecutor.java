package io.curie.shard.replica;

import io.curie.partition.Partition;
import io.curie.partition.snapshot.ShardSnapshots;
import io.curie.partition.snapshot.SnapshotReplica;
import io.curie.records.FrozenRecords;
import io.curie.records.IndexDefinition;
import io.curie.runtime.Scheduler;
import io.curie.shard.rpc.PageSource;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplyLimits;
import io.curie.shard.rpc.SnapshotRef;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Executes this shard's part of the reads on snapshots. A snapshot does not change, but each read
 * still passes a barrier, so that it knows every acknowledged erasure.
 */
public record SnapshotExecutor(
    ShardSnapshots snapshots,
    Scheduler scheduler,
    ReadBatcher readBatcher,
    IndexTaskRunner indexTasks,
    RecordExecutor records,
    ReplyLimits limits,
    RandomGenerator random) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final int MAX_POLL_COUNT = 200;

  public void execute(
      ReplicaRequest.AtSnapshot request, RecordRenderer renderer, ReplicaCall call) {
    if (request.request() instanceof ReplicaRequest.Restricted(var restriction, var inner)) {
      execute(
          new ReplicaRequest.AtSnapshot(request.id(), inner),
          renderer.withRestriction(restriction),
          call);
      return;
    }
    BitSet partitions = getPartitions(request.request());
    readBatcher.await(
        partitions,
        // An index read asks whether any record is erased, so all admissions must be merged.
        findIndex(request.request()) == null ? Partition.CURRENT_RECORDS : Partition.CURRENT_EPOCH,
        call,
        _ -> awaitFrames(request, renderer, partitions, MAX_POLL_COUNT, call));
  }

  private void awaitFrames(
      ReplicaRequest.AtSnapshot request,
      RecordRenderer renderer,
      BitSet partitions,
      int remainingPollCount,
      ReplicaCall call) {
    Map<Integer, SnapshotReplica> replicas = new TreeMap<>();
    var pending = new BitSet();
    var missing = new BitSet();
    IndexDefinition index = findIndex(request.request());
    for (int partition : partitions.stream().toArray()) {
      SnapshotReplica replica = snapshots.findReplica(request.id(), partition);
      FrozenRecords frame = replica == null ? null : replica.findFrame();
      if (replica == null) {
        (snapshots.isBeforePin(request.id(), partition) ? pending : missing).set(partition);
      } else if (frame == null || !replica.isReadable()) {
        pending.set(partition);
      } else if (index != null && !frame.hasIndex(index)) {
        missing.set(partition);
      } else {
        replicas.put(partition, replica);
      }
    }
    if (snapshots.hasEnded(request.id())) {
      call.accept(new ReplicaReply.Failed(SnapshotRef.EXPIRED));
    } else if (!missing.isEmpty()) {
      call.accept(new ReplicaReply.SnapshotMissing(missing));
    } else if (pending.isEmpty()) {
      startRead(request.request(), renderer, replicas, call);
    } else if (remainingPollCount == 0 || call.isCancelled()) {
      call.accept(new ReplicaReply.Unreadable(pending));
    } else {
      scheduler.schedule(
          POLL_INTERVAL,
          () -> awaitFrames(request, renderer, partitions, remainingPollCount - 1, call));
    }
  }

  private void startRead(
      ReplicaRequest request,
      RecordRenderer renderer,
      Map<Integer, SnapshotReplica> replicas,
      ReplicaCall call) {
    if (request instanceof ReplicaRequest.CheckSnapshot) {
      call.accept(new ReplicaReply.Confirmed());
      return;
    }
    FrozenRecords frame = Objects.requireNonNull(replicas.values().iterator().next().findFrame());
    var inOtherFrames = new BitSet();
    replicas.forEach(
        (partition, replica) -> inOtherFrames.set(partition, !frame.equals(replica.findFrame())));
    if (inOtherFrames.isEmpty()) {
      new SnapshotRead(this, renderer, frame, replicas, call).start(request);
    } else {
      // The gateway asks other replicas about these, or this shard in a call of their own.
      call.accept(new ReplicaReply.Unreadable(inOtherFrames));
    }
  }

  private static BitSet getPartitions(ReplicaRequest request) {
    return switch (request) {
      case ReplicaRequest.CheckSnapshot check -> check.partitions();
      case ReplicaRequest.ReadCatalog _ -> CatalogExecutor.getSystemPartitions();
      case ReplicaRequest.GetRecord get -> RecordExecutor.getPartitions(List.of(get.key()));
      case ReplicaRequest.ReadRecords read -> RecordExecutor.getPartitions(read.keys());
      case ReplicaRequest.ReadPage read -> read.partitions();
      case ReplicaRequest.CountMatches count -> count.partitions();
      default -> throw new IllegalArgumentException("no snapshot serves " + request.getClass());
    };
  }

  private static @Nullable IndexDefinition findIndex(ReplicaRequest request) {
    return switch (request) {
      case ReplicaRequest.ReadPage read when read.source() instanceof PageSource.Matches source ->
          source.index();
      case ReplicaRequest.CountMatches count -> count.query().index();
      default -> null;
    };
  }
}
