package io.curie.partition;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.partition.history.HistoryView;
import io.curie.partition.propose.BatchLeader;
import io.curie.partition.propose.LockWaiters;
import io.curie.partition.propose.WriteHolds;
import io.curie.partition.read.Freshness;
import io.curie.partition.read.ReadGate;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.FeedEpochs;
import io.curie.partition.state.RecordSource;
import io.curie.partition.stream.BranchTip;
import io.curie.records.RecordBatch;
import io.curie.storage.StoreReader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A local replica of a partition, as requests see it. Every callback runs exactly once, possibly
 * during the call. The state may be read from the moment that a callback receives true: it only
 * becomes newer, unless {@link #isIntact} turns false.
 */
public interface Partition extends RecordSource {
  /** Makes {@link #awaitEpoch} wait for {@link Freshness#CURRENT}. */
  long CURRENT_EPOCH = ReadGate.CURRENT_EPOCH;

  /**
   * Like {@link #CURRENT_EPOCH}, for a read of records but not of postings or lists. It need not
   * wait for a running admission, because it merges the keys that it reads.
   */
  long CURRENT_RECORDS = ReadGate.CURRENT_RECORDS;

  boolean isLeader();

  /** Returns the leader's node id, or -1 if it is unknown. */
  int getLeaderNode();

  /** Returns false while a snapshot replaces the state, and after the replica is destroyed. */
  boolean isIntact();

  /** Like {@link #isIntact}, for reads of more than single keys. */
  default boolean isScannable() {
    return isIntact();
  }

  /** See {@link io.curie.multiraft.Group#getFollowerLagPercent}. */
  default int getFollowerLagPercent() {
    return 0;
  }

  /** Returns whether this leader's writes wait for a slow store, but none has waited too long. */
  default boolean isAbsorbingBurst() {
    return false;
  }

  /**
   * Replicates and applies {@code command} if this replica is the leader. It refuses a write that a
   * backlog keeps out of the log for {@code maxQueueNanos}.
   *
   * @param catalogEpoch if the site showed a later catalog epoch before this call, the write is
   *     rejected with {@link ApplyResult#EPOCH_REFUSED}
   */
  void write(
      EncodedWrite command, long maxQueueNanos, long catalogEpoch, Consumer<ApplyResult> callback);

  /**
   * Waits until this replica, leader or follower, holds every change to {@code key} that was
   * visible in the site before this call.
   *
   * @param callback receives false if the replica cannot serve now
   */
  void awaitReadable(RecordKey key, Consumer<Boolean> callback);

  /**
   * Waits until all records and postings of this replica reflect the local writes that were visible
   * before {@code round} started, and the admissions up to {@code minEpoch}. It must follow a
   * {@link #pollEpoch} that returned null.
   *
   * @param round a result of {@link io.curie.multiraft.GroupHost#startReadRound}
   * @param minEpoch a published epoch, {@link #CURRENT_EPOCH} or {@link #CURRENT_RECORDS}
   */
  void awaitEpoch(long round, long minEpoch, Consumer<Freshness> callback);

  /**
   * While the leader is late with {@code round}, tries to make this replica {@link
   * Freshness#RECENT} without it. Local writes of the last second may then be pending too. {@code
   * callback} runs at most once, and never during this call.
   */
  void awaitRecentState(long round, long minEpoch, Runnable callback);

  /** Returns the result of {@link #awaitEpoch} if that has nothing to wait for, or else null. */
  @Nullable Freshness pollEpoch(long round, long minEpoch);

  /**
   * Returns false only if no remote change to {@code key} is staged, or admitted but not merged,
   * whose {@link io.curie.crdt.Delta#getFieldMask} overlaps {@code fieldMask}, and {@link
   * #awaitRecentState} has passed over no entry that names it.
   */
  boolean mayHavePendingChange(RecordKey key, long fieldMask);

  /** Returns the holds of the current leadership, or null if this replica does not lead. */
  @Nullable WriteHolds findWriteHolds();

  /** Returns null if this replica does not lead. */
  default @Nullable BatchLeader findBatchLeader() {
    return null;
  }

  /** Returns the retired actors, of which the partition will receive no further delta. */
  default List<Integer> getClosedActors() {
    return List.of();
  }

  /**
   * Returns null unless an atomic batch has locked {@code key}. That batch may be visible in other
   * partitions, so a read of {@code key} must wait for the lock that follows its barrier.
   */
  default @Nullable LockWaiters findLockWaiters(RecordKey key) {
    return null;
  }

  /** Returns the record with all admitted changes, which is empty if nothing is stored. */
  CrdtRecord getRecord(RecordKey key);

  /** Like {@link #getRecord}, but valid only until the shard's next call of this method. */
  default CrdtRecord borrowRecord(RecordKey key) {
    return getRecord(key);
  }

  /**
   * Returns the records of {@code table} that follow {@code after}, in key order. Some may be
   * absent or empty.
   */
  RecordBatch scanRecords(String table, @Nullable RecordKey after, int limit);

  /** Like the other overload, through a {@code reader} of the live store. */
  RecordBatch scanRecords(StoreReader reader, String table, @Nullable RecordKey after, int limit);

  HistoryView getHistory();

  /** Returns the position of the last change, which is the same on all replicas. */
  long getChangePosition();

  /** Returns an id that differs if a rollback has put other changes up to {@code position}. */
  long getFeedBranchId(long position);

  FeedEpochs getFeedEpochs();

  /** Returns whether the deltas up to {@code tip} are applied, and not others with their dots. */
  boolean containsTip(BranchTip tip);

  /**
   * Returns the key of each change that follows {@code position}, of all tables, or null if some
   * have expired.
   */
  @Nullable List<RecordKey> readChanges(long position, int limit);
}
