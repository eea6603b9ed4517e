package io.curie.shard.replica;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.Projection;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.Partition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Change;
import io.curie.protocol.Response.Failure;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes this shard's part of the change feed. */
public final class ChangeExecutor {
  public static final Failure CURSOR_EXPIRED =
      new Failure(ErrorCode.CURSOR_EXPIRED, "cursor has expired; start again without a cursor");

  private static final int STEP_CHANGE_COUNT = 64;

  /** A slice passes about this many changes that it does not return. */
  private static final int MAX_SKIPPED_CHANGE_COUNT = 4096;

  private final ReadBatcher readBatcher;
  private final RecordStore records;

  private final ReplyLimits limits;
  private final Environment environment;

  public ChangeExecutor(
      ReadBatcher readBatcher, RecordStore records, ReplyLimits limits, Environment environment) {

    this.readBatcher = readBatcher;
    this.records = records;

    this.limits = limits;
    this.environment = environment;
  }

  public void readChanges(ReadChanges request, RecordRenderer renderer, ReplicaCall call) {
    VersionVector sealedEpochs = getSealedEpochs(renderer.epochs());
    readBatcher.await(
        request.partitions(),
        Partition.CURRENT_RECORDS,
        call,
        replicas ->
            call.awaitMemory(() -> startSlice(request, renderer, replicas, sealedEpochs, call)));
  }

  private void startSlice(
      ReadChanges request,
      RecordRenderer renderer,
      Replicas replicas,
      VersionVector sealedEpochs,
      ReplicaCall call) {
    BitSet unreadable = replicas.findUnreadable(request.partitions());
    if (!unreadable.isEmpty()) {
      call.accept(new ReplicaReply.Unreadable(unreadable));
      return;
    }
    List<Long> positions = findStartPositions(request, replicas);
    if (positions == null) {
      call.accept(new ReplicaReply.Failed(CURSOR_EXPIRED));
    } else {
      new Slice(request, renderer, replicas, positions, sealedEpochs, call).readSteps();
    }
  }

  /**
   * Returns epochs whose changes all precede a later barrier. An epoch starts once every partition
   * has released the previous one, and has thus sealed those before that.
   */
  private static VersionVector getSealedEpochs(EpochService epochs) {
    Epoch latest = epochs.getLatestEpoch();
    return latest == null
        ? VersionVector.EMPTY
        : latest.vector().with(latest.actor(), Math.max(0, latest.number() - 2));
  }

  /** Returns null if a consumer from another site would miss a change. */
  private static @Nullable List<Long> findStartPositions(ReadChanges request, Replicas replicas) {
    List<Partition> partitions = request.partitions().stream().mapToObj(replicas::get).toList();
    VersionVector moved = request.movedEpochs();
    if (moved != null
        && !partitions.stream()
            .allMatch(each -> each.getFeedEpochs().listsAllChangesAfter(moved))) {
      return null;
    }
    if (!request.positions().isEmpty()) {
      return request.positions();
    }
    List<Long> positions =
        partitions.stream()
            .map(
                each ->
                    moved == null
                        ? each.getChangePosition()
                        : each.getFeedEpochs().findPosition(moved))
            .toList();
    return positions.contains(-1L) ? null : positions;
  }

  /** Takes turns among the partitions from a random one, so that none expires for lack of turns. */
  private final class Slice {
    final ReadChanges request;
    final RecordRenderer renderer;
    final @Nullable Projection projection;
    final Replicas readable;
    final ReplicaCall call;
    final List<Integer> partitions;
    final List<Long> positions;
    final VersionVector sealedEpochs;
    final long startDigest;
    final VersionVector startEpochs;
    final List<Change> changes = new ArrayList<>();
    long remainingBytes;
    int skippedCount;
    int idleCount;
    int index;

    /** A slice ends here, so that a key in {@link #seenKeys} was rendered after all its changes. */
    final List<Long> endPositions;

    final Set<RecordKey> seenKeys = new HashSet<>();

    Slice(
        ReadChanges request,
        RecordRenderer renderer,
        Replicas readable,
        List<Long> startPositions,
        VersionVector sealedEpochs,
        ReplicaCall call) {
      this.sealedEpochs = sealedEpochs;
      this.request = request;
      this.renderer = renderer;
      this.readable = readable;
      this.call = call;
      projection = request.options() == null ? null : Projection.of(request.options().fields());
      partitions = request.partitions().stream().boxed().toList();
      endPositions = partitions.stream().map(id -> readable.get(id).getChangePosition()).toList();
      positions = new ArrayList<>(startPositions);
      startDigest = request.positions().isEmpty() ? 0 : sumBranchIds();
      startEpochs = getCompleteEpochs();
      remainingBytes = limits.getMaxSliceBytes(request.partitions());
      index = environment.random().nextInt(Math.max(1, partitions.size()));
    }

    void readSteps() {
      int initialCount = changes.size();
      while (idleCount < partitions.size()) {
        index = (index + 1) % partitions.size();
        long remainingCount = endPositions.get(index) - positions.get(index);
        idleCount = remainingCount == 0 ? idleCount + 1 : 0;
        if (remainingCount == 0) {
          continue;
        }
        if (remainingCount > 0 && (isFull() || skippedCount >= MAX_SKIPPED_CHANGE_COUNT)) {
          reply(/* hasMore= */ true);
          return;
        }
        List<RecordKey> keys =
            getReplica()
                .readChanges(
                    positions.get(index), Math.clamp(remainingCount, 0, STEP_CHANGE_COUNT));
        if (keys == null || remainingCount < 0) {
          call.accept(new ReplicaReply.Failed(CURSOR_EXPIRED));
          return;
        }
        int partition = partitions.get(index);
        List<RecordKey> missingKeys =
            keys.stream()
                .filter(
                    key -> request.options() != null && isInTable(key) && !seenKeys.contains(key))
                .distinct()
                .limit(request.limit() - changes.size())
                .filter(key -> !records.isInMemory(partition, key))
                .toList();
        if (!missingKeys.isEmpty()) {
          records.load(partition, missingKeys, call.createContinuation(() -> resumeStep(keys)));
          return;
        }
        if (changes.size() - initialCount >= STEP_CHANGE_COUNT) {
          // Other requests do not wait until a whole page is rendered.
          call.scheduleStep(() -> resumeStep(keys));
          return;
        }
        addChanges(keys);
      }
      reply(/* hasMore= */ false);
    }

    void resumeStep(List<RecordKey> keys) {
      BitSet unreadable = readable.findUnreadable(request.partitions());
      if (unreadable.isEmpty()) {
        addChanges(keys);
        readSteps();
      } else {
        call.accept(new ReplicaReply.Unreadable(unreadable));
      }
    }

    void addChanges(List<RecordKey> keys) {
      Partition replica = getReplica();
      for (Iterator<RecordKey> remaining = keys.iterator(); !isFull() && remaining.hasNext(); ) {
        RecordKey key = remaining.next();
        positions.set(index, positions.get(index) + 1);
        if (isInTable(key) && seenKeys.add(key)) {
          FeedOptions options = request.options();
          RecordData record =
              options == null
                  ? null
                  : renderer.render(
                      replica, key, replica.getRecord(key), projection, options.omitsContext());
          changes.add(new Change(key.getKey(), record));
          remainingBytes -= ReplicaReply.estimateRowBytes(record);
        } else {
          skippedCount++;
        }
      }
    }

    void reply(boolean hasMore) {
      call.accept(
          new ReplicaReply.Changes(
              changes,
              positions,
              hasMore,
              startDigest,
              sumBranchIds(),
              startEpochs,
              getCompleteEpochs()));
    }

    VersionVector getCompleteEpochs() {
      return IntStream.range(0, request.needsEpochs() ? partitions.size() : 0)
          .mapToObj(
              each ->
                  positions.get(each).equals(endPositions.get(each))
                      ? sealedEpochs
                      : readable
                          .get(partitions.get(each))
                          .getFeedEpochs()
                          .getCompleteEpochs(positions.get(each)))
          .reduce(VersionVector::min)
          .orElse(VersionVector.EMPTY);
    }

    boolean isFull() {
      return changes.size() >= request.limit() || remainingBytes <= 0;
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
