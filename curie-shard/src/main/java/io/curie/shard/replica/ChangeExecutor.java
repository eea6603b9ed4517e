package io.curie.shard.replica;

import io.curie.crdt.RecordAccess;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Change;
import io.curie.protocol.Response.Failure;
import io.curie.records.RecordStore;
import io.curie.shard.replica.ReadBatcher.Replicas;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.ReadChanges;
import io.curie.shard.rpc.ReplyLimits;
import java.util.ArrayList;
import java.util.BitSet;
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
  private final RecordStore records;
  private final RecordRenderer renderer;
  private final ReplyLimits limits;
  private final RandomGenerator random;

  public ChangeExecutor(
      ReadBatcher readBatcher,
      RecordStore records,
      RecordRenderer renderer,
      ReplyLimits limits,
      RandomGenerator random) {
    this.readBatcher = readBatcher;
    this.records = records;
    this.renderer = renderer;
    this.limits = limits;
    this.random = random;
  }

  private ChangeExecutor(ChangeExecutor shared, RecordAccess access) {
    readBatcher = shared.readBatcher;
    records = shared.records;
    limits = shared.limits;
    random = shared.random;
    renderer = shared.renderer.withAccess(access);
  }

  /** Returns the executor of one request of a restricted token. */
  public ChangeExecutor withAccess(RecordAccess access) {
    return new ChangeExecutor(this, access);
  }

  public void readChanges(ReadChanges request, Consumer<ReplicaReply> callback) {
    readBatcher.await(
        request.partitions(),
        Partition.CURRENT_RECORDS,
        callback,
        replicas -> new Slice(request, replicas, callback).readSteps());
  }

  /** Takes turns among the partitions from a random one, so that none expires for lack of turns. */
  private final class Slice {
    final ReadChanges request;
    final Replicas readable;
    final Consumer<ReplicaReply> callback;
    final List<Integer> partitions;
    final List<Long> positions;
    final long startDigest;
    final List<Change> changes = new ArrayList<>();
    long remainingBytes;
    int stepCount;
    int idleCount;
    int index;

    /** A slice ends here, so that a key in {@link #seenKeys} was rendered after all its changes. */
    final List<Long> endPositions;

    final Set<RecordKey> seenKeys = new HashSet<>();

    Slice(ReadChanges request, Replicas readable, Consumer<ReplicaReply> callback) {
      this.request = request;
      this.readable = readable;
      this.callback = callback;
      partitions = request.partitions().stream().boxed().toList();
      endPositions = partitions.stream().map(id -> readable.get(id).getChangePosition()).toList();
      positions =
          new ArrayList<>(request.positions().isEmpty() ? endPositions : request.positions());
      startDigest = request.positions().isEmpty() ? 0 : sumBranchIds();
      remainingBytes = limits.getMaxSliceBytes(request.partitions());
      index = random.nextInt(Math.max(1, partitions.size()));
    }

    void readSteps() {
      while (idleCount < partitions.size()) {
        index = (index + 1) % partitions.size();
        long remainingCount = endPositions.get(index) - positions.get(index);
        idleCount = remainingCount == 0 ? idleCount + 1 : 0;
        if (remainingCount == 0) {
          continue;
        }
        int limit = Math.min(request.limit() - changes.size(), STEP_CHANGE_COUNT);
        if (remainingCount > 0
            && (limit <= 0 || remainingBytes <= 0 || ++stepCount > MAX_SLICE_STEP_COUNT)) {
          reply(/* hasMore= */ true);
          return;
        }
        List<RecordKey> keys =
            getReplica()
                .readChanges(
                    positions.get(index), (int) Math.min(limit, Math.max(0, remainingCount)));
        if (keys == null || remainingCount < 0) {
          callback.accept(new ReplicaReply.Failed(CURSOR_EXPIRED));
          return;
        }
        int partition = partitions.get(index);
        List<RecordKey> missingKeys =
            keys.stream()
                .filter(key -> isInTable(key) && !records.isInMemory(partition, key))
                .toList();
        if (!missingKeys.isEmpty()) {
          records.load(partition, missingKeys, () -> resumeAfterLoad(keys));
          return;
        }
        addChanges(keys);
      }
      reply(/* hasMore= */ false);
    }

    void resumeAfterLoad(List<RecordKey> keys) {
      BitSet unreadable = readable.findUnreadable(request.partitions());
      if (unreadable.isEmpty()) {
        addChanges(keys);
        readSteps();
      } else {
        callback.accept(new ReplicaReply.Unreadable(unreadable));
      }
    }

    void addChanges(List<RecordKey> keys) {
      Partition replica = getReplica();
      for (Iterator<RecordKey> remaining = keys.iterator();
          remainingBytes > 0 && remaining.hasNext(); ) {
        RecordKey key = remaining.next();
        positions.set(index, positions.get(index) + 1);
        if (isInTable(key) && seenKeys.add(key)) {
          RecordData record =
              renderer.render(
                  replica, key, replica.getRecord(key), null, /* omitsContext= */ false);
          changes.add(new Change(key.getKey(), record));
          remainingBytes -= ReplicaReply.estimateRowBytes(record);
        }
      }
    }

    void reply(boolean hasMore) {
      callback.accept(
          new ReplicaReply.Changes(changes, positions, hasMore, startDigest, sumBranchIds()));
    }

    Partition getReplica() {
      return readable.get(partitions.get(index));
    }

    boolean isInTable(RecordKey key) {
      return key.getTable().equals(request.table());
    }

    long sumBranchIds() {
      return IntStream.range(0, partitions.size())
          .mapToLong(
              each -> readable.get(partitions.get(each)).getFeedBranchId(positions.get(each)))
          .sum();
    }
  }
}
