package io.curie.partition.state;

import io.curie.control.api.Epoch;
import io.curie.control.api.FullSyncStatus;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaLogView;
import io.curie.protocol.Encoded;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a partition. Its {@link CommandApplier} changes it. Only its replica
 * holds it; all other code gets a {@link PartitionView}.
 */
public final class PartitionState implements PartitionView {
  /** The stored fields of this class. Those of its parts are the other {@link SavedParts}. */
  @Encoded
  record Saved(
      @Nullable Epoch epoch,
      boolean isVersion1Admission,
      @Nullable PendingAdvance pendingAdvance) {}

  private final StateParts parts;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final StagedRows rows;
  private final ChangeFeed feed;
  private final IdempotencyTable idempotency;
  private final RecordMerger merger;
  private final AdmittedDeltas admittedDeltas;
  private final AppliedBranches branches;
  private final EpochAdvancer epochs;
  private final LocalWrites writes;
  private final BatchTable batches;
  private final CommandApplier applier;

  /** Opens the state that {@code records} holds, which is empty if nothing was ever saved. */
  public PartitionState(
      RecordStore records,
      int partition,
      int partitionCount,
      Tuning tuning,
      ReplicaListener listener) {
    SavedParts savedParts = SavedParts.read(records.getStore(), partition);
    parts = StateParts.open(records, partition, partitionCount, tuning, listener, savedParts);
    deltas = parts.deltas();
    changes = parts.changes();
    rows = parts.rows();
    feed = parts.feed();
    idempotency = parts.idempotency();
    var planner = new ChangePlanner(records, partition, this::hasOutcome);
    merger = new RecordMerger(parts, planner);
    admittedDeltas = merger.getAdmittedDeltas();
    branches = merger.getBranches();
    epochs = new EpochAdvancer(parts, merger);
    Saved saved = savedParts.find(SavedParts.EPOCH);
    if (saved != null) {
      merger.setVersion1Admission(saved.isVersion1Admission());
      epochs.load(saved);
    }
    var guard = new EvaluationGuard(records, listener);
    PurgeTrigger purges = parts.purges();
    writes =
        new LocalWrites(this, deltas, admittedDeltas, rows, idempotency, branches, guard, purges);
    writes.load(savedParts.find(SavedParts.WRITES));
    batches =
        new BatchTable(this, writes, idempotency, purges, savedParts.find(SavedParts.BATCHES));
    applier = new CommandApplier(parts, this, epochs, planner, writes);
    admittedDeltas.load(savedParts);
  }

  public void save() {
    var savedParts = new SavedParts();
    savedParts.put(
        SavedParts.EPOCH,
        new Saved(epochs.findEpoch(), merger.isVersion1Admission(), epochs.findPendingAdvance()));
    parts.save(savedParts);
    admittedDeltas.save(savedParts);
    savedParts.put(SavedParts.WRITES, writes.save());
    savedParts.put(SavedParts.BATCHES, batches.save());
    merger.getTermHistory().save();
    savedParts.write(parts.records().getStore(), parts.partition());
  }

  public CommandApplier getApplier() {
    return applier;
  }

  public RecordMerger getMerger() {
    return merger;
  }

  /** See {@link RecordMerger#getRecord}. */
  public CrdtRecord getRecord(RecordKey key) {
    return merger.getRecord(key);
  }

  @Override
  public boolean mayMergeInAnyOrder() {
    return merger.mayMergeInAnyOrder();
  }

  @Override
  public boolean prioritizeLargeMerge(RecordKey key) {
    return merger.prioritizeLargeMerge(key);
  }

  @Override
  public long getEpochNumber() {
    return epochs.getEpochNumber();
  }

  /** Returns {@link Epoch#catalogEpoch} of the last epoch that the state has started to apply. */
  public long getCatalogEpoch() {
    return epochs.getCatalogEpoch();
  }

  @Override
  public VersionVector getVersion() {
    return epochs.getVersion();
  }

  @Override
  public List<Integer> getClosedActors() {
    return epochs.getClosedActors();
  }

  @Override
  public boolean isChangedBy(Epoch next) {
    return epochs.isChangedBy(next);
  }

  @Override
  public boolean needsAdvance(Epoch next) {
    return epochs.needsAdvance(next);
  }

  /**
   * Drops the backlog that {@code sequences} covers. This happens outside the log, and like a
   * compaction of that log it affects no record and no command's result.
   */
  public void trimBacklog(VersionVector sequences) {
    changes.dropBacklog(sequences);
  }

  /** See {@link StagedRows#createDeferredTask}. */
  public BooleanSupplier createDeferredTask(BooleanSupplier hasTime) {
    return rows.createDeferredTask(hasTime);
  }

  @Override
  public boolean hasUnfinishedCommand() {
    return !admittedDeltas.isEmpty() || isBetweenEpochs();
  }

  @Override
  public boolean isBetweenEpochs() {
    return epochs.findPendingAdvance() != null;
  }

  @Override
  public DeltaLogView getDeltas() {
    return deltas;
  }

  @Override
  public StagedRowsView getRows() {
    return rows;
  }

  @Override
  public BatchTable getBatches() {
    return batches;
  }

  @Override
  public HistoryLog getHistory() {
    return parts.history();
  }

  @Override
  public FullSyncStatus getFullSyncStatus() {
    return new FullSyncStatus(
        rows.getTransfer().isFullSync() ? 1 : 0,
        (int) (100 * changes.getFillRatio()),
        changes.isDropped() ? 1 : 0);
  }

  public long getChangePosition() {
    return feed.getPosition();
  }

  /** Returns up to {@code limit} keys after {@code position}, or null if any has expired. */
  public @Nullable List<RecordKey> readChanges(long position, int limit) {
    return feed.read(position, limit);
  }

  public ChangeFeed getFeed() {
    return feed;
  }

  public long findBranchId(Dot dot) {
    return branches.findBranchId(dot);
  }

  public @Nullable BranchTip findLocalTip() {
    long sequence = getLocalSequence();
    Epoch epoch = epochs.findEpoch();
    return epoch == null || sequence == 0
        ? null
        : new BranchTip(epoch.actor(), sequence, findBranchId(new Dot(epoch.actor(), sequence)));
  }

  public boolean containsTip(BranchTip tip) {
    var dot = new Dot(tip.actor(), tip.sequence());
    return dot.isCoveredBy(deltas.getAppliedSequences())
        && !branches.isOtherBranch(dot, tip.branchId());
  }

  /** Returns this incarnation's actor, or 0 before the first epoch. */
  public int getLocalActor() {
    Epoch epoch = epochs.findEpoch();
    return epoch == null ? 0 : epoch.actor();
  }

  Epoch getEpoch() {
    return Objects.requireNonNull(
        epochs.findEpoch(), "a write precedes the partition's first epoch");
  }

  RecordKey findInternalKey(InternalRecords<?> table, String prefix) {
    return table.findKey(prefix, parts.partition(), parts.partitionCount());
  }

  public boolean hasOutcome(WriteId id) {
    return idempotency.hasOutcome(id);
  }

  /** Call it only after all entries of earlier releases are applied. */
  public boolean mayRepeatVersion2Bulk(WriteId id) {
    return idempotency.mayRepeatVersion2Bulk(id);
  }

  public boolean hasIdempotencyRecords() {
    return !idempotency.isEmpty();
  }

  @Override
  public long getRestartSequence() {
    // The floor of a repeated increment tells a rejoin its amount.
    long restartedSequence = batches.getRestartedSequence();
    return Math.max(
        writes.getRestartSequence(), restartedSequence == 0 ? 0 : restartedSequence + 1);
  }

  @Override
  public boolean hasRestartedWithin(long sequence, long lastEpoch) {
    return writes.hasRestartedWithin(sequence, lastEpoch);
  }

  @Override
  public long getLocalSequence() {
    Epoch epoch = epochs.findEpoch();
    return epoch == null ? 0 : deltas.getAppliedSequences().get(epoch.actor());
  }

  @Override
  public long getLastWriteEpoch() {
    return writes.getLastWriteEpoch();
  }

  @Override
  public boolean mayHaveStagedChange(@Nullable RecordKey key) {
    return rows.getPhase() == StagedRows.Phase.STAGED
        || (key == null ? deltas.hasUnapplied() : deltas.mayHaveStaged(key));
  }

  /** Like {@link #mayHavePendingChange}, for the fields in {@code fieldMask}. */
  public boolean mayHavePendingFields(RecordKey key, long fieldMask) {
    return rows.getPhase() == StagedRows.Phase.STAGED
        || deltas.mayHaveStagedFields(key, fieldMask)
        || admittedDeltas.mayChangeFields(key, fieldMask);
  }

  public boolean mayHavePendingChange(RecordKey key) {
    return mayHaveStagedChange(key) || admittedDeltas.contains(key);
  }

  @Override
  public boolean hasNoPendingData(RecordKey key) {
    return rows.getPhase() == StagedRows.Phase.IDLE
        && batches.findLock(key) == null
        && !admittedDeltas.contains(key)
        && !deltas.hasUnappliedChange(key);
  }
}
