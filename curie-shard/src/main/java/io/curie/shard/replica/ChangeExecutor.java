package io.curie.shard.replica;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Change;
import io.curie.protocol.Response.Failure;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.ReadChanges;
import io.curie.shard.rpc.ReplyLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Executes this shard's part of the change feed. */
public final class ChangeExecutor {
  public static final Failure CURSOR_EXPIRED =
      new Failure(ErrorCode.CURSOR_EXPIRED, "cursor has expired; start again without a cursor");

  private static final int STEP_CHANGE_COUNT = 16;
  private static final int MAX_SLICE_STEP_COUNT = 256;

  private final ReadBatcher readBatcher;
  private final RecordRenderer renderer;
  private final ReplyLimits limits;
  private final RandomGenerator random;

  public ChangeExecutor(
      ReadBatcher readBatcher,
      RecordRenderer renderer,
      ReplyLimits limits,
      RandomGenerator random) {
    this.readBatcher = readBatcher;
    this.renderer = renderer;
    this.limits = limits;
    this.random = random;
  }

  public void readChanges(ReadChanges request, Consumer<ReplicaReply> callback) {
    readBatcher.read(request.partitions(), callback, replicas -> readSlice(request, replicas));
  }

  /** Takes turns among the partitions from a random one, so that none expires for lack of turns. */
  private ReplicaReply readSlice(ReadChanges request, Replicas readable) {
    Partition[] replicas =
        request.partitions().stream().mapToObj(readable::get).toArray(Partition[]::new);
    if (request.positions().isEmpty()) {
      List<Long> positions = Arrays.stream(replicas).map(Partition::getChangePosition).toList();
      return new ReplicaReply.Changes(
          List.of(), positions, false, 0, sumBranchIds(replicas, positions));
    }
    long startDigest = sumBranchIds(replicas, request.positions());
    List<Long> positions = new ArrayList<>(request.positions());
    List<Change> changes = new ArrayList<>();
    Set<RecordKey> seenKeys = new HashSet<>();
    long remainingBytes = limits.getMaxSliceBytes(request.partitions());
    int stepCount = 0;
    int idleCount = 0;
    for (int index = random.nextInt(replicas.length);
        idleCount < replicas.length;
        index = (index + 1) % replicas.length) {
      Partition replica = replicas[index];
      if (positions.get(index) > replica.getChangePosition()) {
        return new ReplicaReply.Failed(CURSOR_EXPIRED);
      } else if (positions.get(index) == replica.getChangePosition()) {
        idleCount++;
        continue;
      }
      idleCount = 0;
      int limit = Math.min(request.limit() - changes.size(), STEP_CHANGE_COUNT);
      if (limit <= 0 || remainingBytes <= 0 || ++stepCount > MAX_SLICE_STEP_COUNT) {
        return new ReplicaReply.Changes(
            changes, positions, true, startDigest, sumBranchIds(replicas, positions));
      }
      List<RecordKey> step = replica.readChanges(positions.get(index), limit);
      if (step == null) {
        return new ReplicaReply.Failed(CURSOR_EXPIRED);
      }
      Iterator<RecordKey> keys = step.iterator();
      while (remainingBytes > 0 && keys.hasNext()) {
        RecordKey key = keys.next();
        positions.set(index, positions.get(index) + 1);
        if (key.getTable().equals(request.table()) && seenKeys.add(key)) {
          RecordData record = renderer.render(replica, key, replica.getRecord(key), null);
          changes.add(new Change(key.getKey(), record));
          remainingBytes -= ReplicaReply.estimateRowBytes(record);
        }
      }
    }
    return new ReplicaReply.Changes(
        changes, positions, false, startDigest, sumBranchIds(replicas, positions));
  }

  private static long sumBranchIds(Partition[] replicas, List<Long> positions) {
    return IntStream.range(0, replicas.length)
        .mapToLong(index -> replicas[index].getFeedBranchId(positions.get(index)))
        .sum();
  }
}
