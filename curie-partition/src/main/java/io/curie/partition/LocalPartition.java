package io.curie.partition;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.partition.history.HistoryView;
import io.curie.partition.leader.PartitionLeader;
import io.curie.partition.propose.BatchLeader;
import io.curie.partition.propose.LockWaiters;
import io.curie.partition.propose.PendingWrite;
import io.curie.partition.propose.WriteHolds;
import io.curie.partition.read.Freshness;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.FeedEpochs;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.ErrorCode;
import io.curie.records.RecordBatch;
import io.curie.storage.StoreReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the reads and writes of requests from a {@link PartitionReplica}. */
final class LocalPartition implements Partition {
  private final ShardServices services;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionReplica replica;
  private final LeaderLifecycle leadership;
  private final int partition;

  LocalPartition(
      ShardServices services,
      Group<Optional<ApplyResult>> group,
      PartitionReplica replica,
      LeaderLifecycle leadership) {
    this.services = services;
    this.group = group;
    this.replica = replica;
    this.leadership = leadership;
    partition = group.getId();
  }

  @Override
  public int getId() {
    return partition;
  }

  @Override
  public boolean isLeader() {
    return leadership.findLeader() != null;
  }

  @Override
  public int getLeaderNode() {
    return group.getLeaderNode();
  }

  @Override
  public boolean isIntact() {
    return replica.isIntact();
  }

  @Override
  public boolean isScannable() {
    return isIntact() && !replica.getState().getRows().hasUnjoinedRows();
  }

  @Override
  public void write(
      EncodedWrite command, long maxQueueNanos, long catalogEpoch, Consumer<ApplyResult> callback) {
    long deadlineNanos = getNowNanos() + maxQueueNanos;
    group.awaitElection(() -> writeIfLeader(command, deadlineNanos, catalogEpoch, callback));
  }

  @Override
  public int getFollowerLagPercent() {
    return group.getFollowerLagPercent();
  }

  @Override
  public boolean isAbsorbingBurst() {
    // The last writes of a leader that is handing over say nothing about its successor's queue.
    PartitionLeader leader = leadership.findLeader();
    return leader == null || leader.isAbsorbingBurst();
  }

  private void writeIfLeader(
      EncodedWrite command, long deadlineNanos, long catalogEpoch, Consumer<ApplyResult> callback) {
    PartitionLeader leader = leadership.findLeader();
    if (group.isBlockedByFullDisk()) {
      callback.accept(
          ApplyResult.reject(
              ErrorCode.DISK_FULL,
              "a replica that the partition's majority needs has no disk space"));
    } else if (leader == null) {
      callback.accept(new ApplyResult.NotLeader());
    } else if (command.namedId() != null
        && replica.getState().mayRepeatVersion2Bulk(command.namedId())) {
      // A transient error would be retried until the outcome has expired.
      callback.accept(
          ApplyResult.reject(
              ErrorCode.IDEMPOTENCY_KEY_REUSED,
              "release 0.1.0 may have applied this Idempotency-Key before the upgrade; check the record, and send no key of your own in the 21 minutes after the upgrade"));
    } else {
      leader.write(new PendingWrite(command, deadlineNanos, catalogEpoch, measureDelay(callback)));
    }
  }

  @Override
  public void awaitReadable(RecordKey key, Consumer<Boolean> callback) {
    Consumer<Freshness> onReadable =
        measureDelay(freshness -> callback.accept(freshness == Freshness.CURRENT));
    services
        .records()
        .load(
            partition,
            isIntact() ? List.of(key) : List.of(),
            () -> replica.getReadGate().awaitKey(key, onReadable));
  }

  @Override
  public void awaitEpoch(long round, long minEpoch, Consumer<Freshness> callback) {
    replica.getReadGate().awaitAllKeys(round, minEpoch, callback);
  }

  @Override
  public void awaitRecentState(long round, long minEpoch, Runnable callback) {
    replica.getReadGate().awaitRecentState(round, minEpoch, callback);
  }

  @Override
  public @Nullable Freshness pollEpoch(long round, long minEpoch) {
    return replica.getReadGate().poll(round, minEpoch);
  }

  @Override
  public boolean mayHavePendingChange(RecordKey key, long fieldMask) {
    return replica.getState().mayHavePendingFields(key, fieldMask)
        || replica.getReadGate().mayHaveSuffixChange(key);
  }

  @Override
  public @Nullable WriteHolds findWriteHolds() {
    PartitionLeader leader = leadership.findLeader();
    return leader == null ? null : leader.getWriteHolds();
  }

  @Override
  public @Nullable BatchLeader findBatchLeader() {
    PartitionLeader leader = leadership.findLeader();
    return leader == null ? null : leader.getBatches();
  }

  @Override
  public @Nullable LockWaiters findLockWaiters(RecordKey key) {
    return replica.getState().getBatches().findLock(key) == null
        ? null
        : replica.getReadGate().getLockWaiters();
  }

  @Override
  public CrdtRecord getRecord(RecordKey key) {
    return replica.getState().getRecord(key);
  }

  @Override
  public CrdtRecord borrowRecord(RecordKey key) {
    return replica.getState().getMerger().borrowRecord(key);
  }

  @Override
  public VersionVector getVersion() {
    return replica.getState().getVersion();
  }

  @Override
  public List<Integer> getClosedActors() {
    return replica.getState().getClosedActors();
  }

  @Override
  public VersionVector getSequences() {
    return replica.getState().getDeltas().getAppliedSequences();
  }

  @Override
  public RecordBatch scanRecords(String table, @Nullable RecordKey after, int limit) {
    return scanRecords(services.records().getStore(), table, after, limit);
  }

  @Override
  public RecordBatch scanRecords(
      StoreReader reader, String table, @Nullable RecordKey after, int limit) {
    return replica.getState().getMerger().scanRecords(reader, table, after, limit);
  }

  @Override
  public HistoryView getHistory() {
    return replica.getState().getHistory();
  }

  @Override
  public long getChangePosition() {
    return replica.getState().getChangePosition();
  }

  @Override
  public long getFeedBranchId(long position) {
    return replica.getState().getFeed().getBranchId(position);
  }

  @Override
  public FeedEpochs getFeedEpochs() {
    return replica.getState().getFeed().getMarks();
  }

  @Override
  public long findBranchId(Dot dot) {
    return replica.getState().findBranchId(dot);
  }

  @Override
  public @Nullable BranchTip findLocalTip() {
    return replica.getState().findLocalTip();
  }

  @Override
  public boolean containsTip(BranchTip tip) {
    return replica.getState().containsTip(tip);
  }

  @Override
  public @Nullable List<RecordKey> readChanges(long position, int limit) {
    return replica.getState().readChanges(position, limit);
  }

  private <T> Consumer<T> measureDelay(Consumer<T> callback) {
    long startNanos = getNowNanos();
    return result -> {
      services.work().recordRequestDelay(startNanos);
      callback.accept(result);
    };
  }

  private long getNowNanos() {
    return services.environment().clock().getMonotonicNanos();
  }
}
