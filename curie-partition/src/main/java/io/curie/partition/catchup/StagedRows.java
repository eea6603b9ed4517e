package io.curie.partition.catchup;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.DeferredJoins.StagedJoin;
import io.curie.partition.migration.Version1Rows;
import io.curie.partition.stream.DeltaLog;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.records.HistoryRows;
import io.curie.records.JoinBatch;
import io.curie.records.JoinPlans;
import io.curie.records.KeyedJoin;
import io.curie.records.MergeResult;
import io.curie.records.PlannedChange;
import io.curie.records.PreparedRecords;
import io.curie.records.RecordJoin;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The catch-up that a partition receives. Part of the replicated state.
 *
 * <p>Staging joins each row into a hidden, {@linkplain PreparedRecords prepared} version of its
 * record. These versions behave as a second replica whose causal context also covers the pins: a
 * delta that the partition applies meanwhile reaches them unless a pin has it already. So the
 * admission only makes them visible.
 *
 * <p>A replica may {@linkplain DeferredJoins defer} a join whose plan proves that it changes the
 * record, and any step of the write-back but the last. No command's result depends on which work it
 * defers, or on when it runs that.
 */
public final class StagedRows implements StagedRowsView {
  /** The phases, in order. */
  public enum Phase {
    /** The prepared versions of an aborted catch-up are being removed. */
    DISCARDING,
    IDLE,
    TRANSFERRING,
    /** See {@link FullSyncSweep}. */
    SWEEPING,
    STAGED,
    /** The rows are visible, and are being written back. */
    APPLYING
  }

  /** Receives the effects of a catch-up on anything but the records and the change index. */
  public interface Listener {
    /** The visible record of {@code key} has changed. */
    void onChanged(RecordKey key);

    /** The admission may change the record of {@code key}. */
    void onPrepared(RecordKey key);

    /** The source has changes of {@code key} that have no effect here. A full sync omits these. */
    void onUnchangedRow(RecordKey key);

    /** A row has erased the record of {@code key}, or has brought data of that erased record. */
    void onErasedRecord(RecordKey key);
  }

  /** The stored fields. */
  @Encoded
  public record Saved(
      @Fixed long catchUpId,
      @Fixed long appliedCatchUpId,
      Transfer.Saved transfer,
      boolean isAdmitted,
      long appliedKeyCount,
      long joinBatchCount,
      Version1Rows.@Nullable Saved version1Rows,
      FullSyncSweep.Saved sweep,
      List<KeyedJoin> remainingJoins,
      int remainingKeyCount,
      List<DeferredJoins.Saved> deferredJoins,
      int deferredKeyCount,
      @Nullable List<RecordKey> erasedKeys) {}

  private static final byte[] EMPTY_DIFF = RecordDiff.EMPTY.toBytes();

  /** A part of a step ends once it has written this many chunks to the store. */
  private static final int PART_CHUNK_COUNT = 16;

  private static final int INITIAL_STEP_KEY_LIMIT = 2;
  private static final int STEP_GROWTH_FACTOR = 4;
  private static final int MAX_DEFERRED_KEY_COUNT = 256;

  /** Writing back this many ordinary records takes less than a slice. */
  private static final int PART_KEY_COUNT = 32;

  /** The shard's partitions divide this number of {@link #erasedKeys}. */
  private static final int MAX_ERASED_KEY_COUNT = 1 << 16;

  private final Store store;
  private final RecordStore records;
  private final int partition;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final Listener listener;
  private final FullSyncSweep sweep;
  private final long partBytes;
  private final long heapBytes;
  private final DeferredJoins deferredJoins;
  private long catchUpId;
  private long appliedCatchUpId;
  private Transfer transfer = new Transfer();
  private boolean isAdmitted;
  private long appliedKeyCount;
  private long joinBatchCount;
  private @Nullable Version1Rows version1Rows;
  private RecentChanges recentChanges;

  /** The records that the admission will erase, or null if they are unknown or too many. */
  private @Nullable Set<RecordKey> erasedKeys;

  // What the last command has left for continueStep.
  private List<KeyedJoin> remainingJoins = List.of();
  private int remainingKeyCount;

  /** The keys of logged write-back steps that this replica has yet to write. */
  private int deferredKeyCount;

  /** It is not saved. */
  private int stepKeyLimit = INITIAL_STEP_KEY_LIMIT;

  /** Opens the state from {@code saved}, or idle if that is null. */
  public StagedRows(
      RecordStore records,
      int partition,
      Tuning tuning,
      DeltaLog deltas,
      ChangeIndex changes,
      Listener listener,
      @Nullable Saved saved) {
    this.records = records;
    this.partition = partition;
    this.deltas = deltas;
    this.changes = changes;
    this.listener = listener;
    store = records.getStore();
    int chunkBytes = tuning.chunkBytes();
    heapBytes = tuning.heapBytes();
    partBytes = (long) PART_CHUNK_COUNT * chunkBytes;
    if (saved != null) {
      loadFields(saved);
    }
    sweep = new FullSyncSweep(store, partition, chunkBytes, saved == null ? null : saved.sweep());
    deferredJoins =
        new DeferredJoins(
            tuning,
            records.getIndexes()::countOpenPartitions,
            saved == null ? List.of() : saved.deferredJoins());
    recentChanges = new RecentChanges(getLogicalTime() + 1);
  }

  public Saved save() {
    return new Saved(
        catchUpId,
        appliedCatchUpId,
        transfer.save(),
        isAdmitted,
        appliedKeyCount,
        joinBatchCount,
        version1Rows == null ? null : version1Rows.save(),
        sweep.save(),
        remainingJoins,
        remainingKeyCount,
        deferredJoins.save(),
        deferredKeyCount,
        listErasedKeys());
  }

  @Override
  public @Nullable List<RecordKey> listErasedKeys() {
    return erasedKeys == null ? null : List.copyOf(erasedKeys);
  }

  @Override
  public boolean hasDeferredWork() {
    return !deferredJoins.isEmpty() || deferredKeyCount > 0;
  }

  /**
   * Returns a task for the work that is deferred now. A call runs a part, which {@code hasTime} may
   * extend. It returns true once nothing of that work is left.
   */
  public BooleanSupplier createDeferredTask(BooleanSupplier hasTime) {
    return deferredKeyCount > 0 ? this::writeBackDeferredKeys : createJoinTask(hasTime);
  }

  private BooleanSupplier createJoinTask(BooleanSupplier hasTime) {
    long lastBatchNumber = joinBatchCount;
    return () -> {
      BooleanSupplier hasBudget = createPartBudget();
      for (StagedJoin staged; (staged = deferredJoins.pollOldest(lastBatchNumber)) != null; ) {
        runJoin(staged);
        if (!hasTime.getAsBoolean() || !hasBudget.getAsBoolean()) {
          return deferredJoins.isEmpty();
        }
      }
      return true;
    };
  }

  /** Runs a bounded part of the deferred joins, and returns true if none is left. */
  public boolean drainJoins() {
    return createJoinTask(() -> true).getAsBoolean();
  }

  /** Returns a bound on the writes of one part of a command. */
  public BooleanSupplier createPartBudget() {
    return store.createWriteBudget(partBytes);
  }

  /** Returns whether {@link #continueStep} has work. Until it has none, no command may follow. */
  public boolean hasUnfinishedStep() {
    return !remainingJoins.isEmpty() || remainingKeyCount > 0;
  }

  /** Does the next part of the last {@link #stage} or {@link #runStep}. */
  public void continueStep() {
    if (remainingJoins.isEmpty()) {
      runStep(remainingKeyCount);
    } else {
      joinRecords(remainingJoins, JoinPlans.NONE);
    }
  }

  @Override
  public int getStepKeyLimit() {
    return stepKeyLimit;
  }

  @Override
  public Phase getPhase() {
    if (isAdmitted) {
      return Phase.APPLYING;
    }
    if (records.getWriteBack().isPending(partition)) {
      return Phase.DISCARDING;
    }
    if (catchUpId == 0) {
      return Phase.IDLE;
    }
    if (sweep.isRunning()) {
      return Phase.SWEEPING;
    }
    return transfer.isComplete() ? Phase.STAGED : Phase.TRANSFERRING;
  }

  @Override
  public long getCatchUpId() {
    return catchUpId;
  }

  @Override
  public long getAppliedCatchUpId() {
    return appliedCatchUpId;
  }

  @Override
  public Transfer getTransfer() {
    return transfer;
  }

  @Override
  public boolean hasUnjoinedRows() {
    return isAdmitted && version1Rows != null;
  }

  @Override
  public double getAppliedFraction() {
    return Math.min(1, appliedKeyCount / (transfer.getRowCount() + 1.0));
  }

  /**
   * Starts to receive {@code pinId} of the catch-up {@code id}, or nothing if they are 0, and
   * aborts any other catch-up. No join of another pin may still be deferred.
   *
   * @param isFallback see {@link io.curie.control.api.CatchUp#toFallback}
   */
  public void startTransfer(long id, long pinId, boolean isFallback) {
    if (id != catchUpId) {
      if (isAdmitted) {
        throw new IllegalStateException("catchUpId=" + catchUpId + " ended before it was applied");
      }
      deltas.abandonGap();
      changes.abandonJoins();
      records.getPrepared().discard(partition);
      reset(id);
    } else if (version1Rows != null && pinId != transfer.getPinId()) {
      reset(id);
    } else if (isFallback) {
      transfer.expectFallback(pinId);
    }
    transfer.expectPin(pinId);
  }

  @Override
  public JoinBatch openBatch(RowChunk chunk, VersionVector pinSequences) {
    boolean isExpected = getPhase() == Phase.TRANSFERRING && chunk.pinId() == transfer.getPinId();
    return records
        .getPrepared()
        .openBatch(partition, isExpected ? listJoins(chunk, pinSequences) : List.of());
  }

  @Override
  public long getLogicalTime() {
    return deltas.getAppliedSequences().getSum() + transfer.getRowCount();
  }

  /**
   * Prepares the rows of {@code planned} if it continues the transfer, and ignores it otherwise.
   */
  public void stage(PlannedChunk planned) {
    RowChunk chunk = planned.chunk();
    if (version1Rows != null) {
      stageVersion1(chunk); // The source has taken the same pin again, by replaying its log.
      return;
    }
    if (!accept(chunk)) {
      return;
    }
    if (chunk.startsFullSync()) {
      sweep.reset();
    }
    List<KeyedJoin> joins = listJoins(chunk, transfer.getSequences());
    Predicate<RecordKey> isChanged = recentChanges.pollChangesSince(planned.planTime());
    prepare(joins, planned.plans().without(index -> isChanged.test(joins.get(index).key())));
    List<RecordKey> keys = joins.stream().map(KeyedJoin::key).toList();
    if (!transfer.isFullSync()) {
      changes.recordChunk(chunk, keys, getSuppliedSequences());
    }
    if (transfer.isFullSyncRound()) {
      keys.forEach(sweep::addReceivedKey);
    }
    if (transfer.isFullSyncRound() && transfer.isComplete()) {
      sweep.start(transfer.getFullSyncSequences());
    }
  }

  /** Like {@link #stage}, for a log entry of format version 1. */
  public void stageVersion1(RowChunk chunk) {
    if (accept(chunk)) {
      version1Rows = new Version1Rows(store, partition, transfer, null);
      Row.forEachEncoded(chunk.rows(), version1Rows::add);
    }
  }

  @Override
  public boolean hasStaged(RowChunk chunk) {
    return chunk.catchUpId() == appliedCatchUpId
        || (chunk.catchUpId() == catchUpId
            && (transfer.isComplete()
                || (!chunk.end().isEnd()
                    && transfer.getPosition().rowCount() >= chunk.end().rowCount())));
  }

  /** Makes the staged rows visible. Every earlier admission and deferred join must be done. */
  public void admit(long id) {
    if (getPhase() != Phase.STAGED || id != catchUpId) {
      throw new IllegalStateException(
          "catchUpId=%d is admitted in phase=%s of catchUpId=%d"
              .formatted(id, getPhase(), catchUpId));
    }
    isAdmitted = true;
    erasedKeys = null;
    if (version1Rows != null) {
      version1Rows.admit(deltas.getAppliedSequences());
    }
    records.getPrepared().publish(partition);
    changes.recordAdmission(transfer);
  }

  @Override
  public CrdtRecord read(RecordKey key) {
    return read(key, records.get(partition, key));
  }

  /** As above, if the caller has the result of {@link RecordStore#get}. */
  public CrdtRecord read(RecordKey key, CrdtRecord stored) {
    CrdtRecord joined = isAdmitted && version1Rows != null ? version1Rows.join(key, stored) : null;
    return joined == null ? stored : joined;
  }

  /** Like {@link #readForUpdate(RecordKey)}; see {@link RecordStore#borrowForEvaluation}. */
  public CrdtRecord borrowForEvaluation(RecordKey key) {
    return readForUpdate(key, records.borrowForEvaluation(partition, key));
  }

  /** Like {@link #read}, but makes that the stored record. It must precede each change to it. */
  public CrdtRecord readForUpdate(RecordKey key) {
    return readForUpdate(key, records.getForUpdate(partition, key));
  }

  /** As above, if the caller has the result of {@link RecordStore#getForUpdate}. */
  public CrdtRecord readForUpdate(RecordKey key, CrdtRecord stored) {
    prepareChange(key);
    Version1Rows rows = isAdmitted ? version1Rows : null;
    CrdtRecord joined = rows == null ? null : rows.join(key, stored);
    if (rows == null || joined == null) {
      return stored;
    }
    rows.markJoined(key);
    changes.recordJoin(key, catchUpId, transfer.getSequences());
    if (joined.isErased()) {
      listener.onErasedRecord(key);
    }
    if (!joined.equals(stored)) {
      records.put(partition, key, stored, joined);
      listener.onChanged(key);
    }
    return joined;
  }

  /** Must precede each change to the record of {@code key}. It changes no visible version. */
  public void prepareChange(RecordKey key) {
    StagedJoin staged = deferredJoins.pollJoin(key);
    if (staged != null) {
      runJoin(staged);
    }
    if (catchUpId != 0 && !transfer.isComplete()) {
      recentChanges.recordChange(
          key,
          getLogicalTime(),
          RecentChanges.getMaxChangeCount(heapBytes, records.getIndexes().countOpenPartitions()));
    }
  }

  /** Must precede {@link #applyDeltas}. Unlike that, it needs the same order on all replicas. */
  public void recordDelta(RecordKey key, Dot dot) {
    if (isPrepared(key, dot)) {
      // The key may have no row, if the source has deleted the record since.
      listener.onPrepared(key);
      if (!transfer.isFullSync()) {
        changes.recordJoin(key, catchUpId, getSuppliedSequences());
      }
    }
  }

  /** Applies {@code keyDeltas} as {@link RecordStore#apply} does, but once to each version. */
  public MergeResult applyDeltas(
      RecordKey key, CrdtRecord before, List<Delta> keyDeltas, @Nullable PlannedChange plan) {
    CrdtRecord record = before;
    int start = 0;
    for (int index = 0; index < keyDeltas.size(); index++) {
      if (isPrepared(key, keyDeltas.get(index).getDot())) {
        record = records.apply(partition, key, record, keyDeltas.subList(start, index));
        record = records.getPrepared().applyToCurrent(partition, key, record, keyDeltas.get(index));
        start = index + 1;
      }
    }
    return records.merge(partition, key, record, keyDeltas.subList(start, keyDeltas.size()), plan);
  }

  @Override
  public boolean hasSteps() {
    return isAdmitted || sweep.isRunning() || records.getWriteBack().isPending(partition);
  }

  @Override
  public void prefetchSteps(int keyCount, Runnable onLoaded) {
    if (sweep.isRunning()) {
      sweep.prefetch(keyCount, onLoaded);
    } else {
      records.getWriteBack().prefetch(partition, deferredKeyCount + keyCount, onLoaded);
    }
  }

  /** Sweeps, writes back or discards the next {@code keyCount} keys. */
  public void runStep(int keyCount) {
    remainingKeyCount = 0;
    if (!drainJoins()) {
      // A sweep counts the stored keys, which must be the same on all replicas.
      remainingKeyCount = keyCount;
    } else if (sweep.isRunning()) {
      prepare(
          sweep.listNextAbsentKeys(keyCount).stream()
              .map(key -> createJoin(key, EMPTY_DIFF, sweep.getSequences()))
              .toList(),
          JoinPlans.NONE);
    } else {
      deferredKeyCount += keyCount;
      if (!mayDeferWriteBack()) {
        remainingKeyCount = writeBackKeys(deferredKeyCount);
        deferredKeyCount = 0;
      }
    }
  }

  /** The last step changes the phase, which must happen at the same entry on all replicas. */
  private boolean mayDeferWriteBack() {
    return deferredKeyCount <= MAX_DEFERRED_KEY_COUNT
        && !hasUnjoinedRows()
        && records.getWriteBack().staysPending(partition, deferredKeyCount);
  }

  private boolean writeBackDeferredKeys() {
    if (deferredKeyCount > 0) {
      int keyCount = Math.min(deferredKeyCount, PART_KEY_COUNT);
      deferredKeyCount -= keyCount - writeBackKeys(keyCount);
    }
    return deferredKeyCount == 0;
  }

  /** Returns the part of {@code keyCount} that the budget has left for another call. */
  private int writeBackKeys(int keyCount) {
    BooleanSupplier hasBudget = createPartBudget();
    boolean isComplete;
    int unwrittenCount;
    if (isAdmitted && version1Rows != null) {
      int remainingCount = version1Rows.joinNext(keyCount, this::readForUpdate, hasBudget);
      unwrittenCount = Math.max(0, remainingCount);
      isComplete = remainingCount == Version1Rows.END;
    } else {
      unwrittenCount = records.getWriteBack().writeNext(partition, keyCount, hasBudget);
      isComplete = !records.getWriteBack().isPending(partition);
    }
    int passedCount = keyCount - unwrittenCount;
    stepKeyLimit = hasBudget.getAsBoolean() ? STEP_GROWTH_FACTOR * keyCount : passedCount;
    if (isAdmitted) {
      appliedKeyCount += passedCount;
      if (isComplete) {
        appliedCatchUpId = catchUpId;
        reset(0);
      }
    }
    return unwrittenCount;
  }

  @Override
  public List<RecordKey> listKeys(@Nullable RecordKey after, int limit) {
    if (version1Rows != null) {
      return version1Rows.listAllKeys(after, limit);
    }
    try (KeyCursor cursor = KeyCursor.openStored(store, partition, after)) {
      return cursor.listNext(limit);
    }
  }

  /**
   * Returns whether the prepared version of {@code key} already includes {@code dot}. {@link
   * Version1Rows} have no prepared versions.
   */
  private boolean isPrepared(RecordKey key, Dot dot) {
    return !isAdmitted
        && version1Rows == null
        && dot.isCoveredBy(transfer.getReceivedSequences(key));
  }

  private boolean accept(RowChunk chunk) {
    boolean isFirst = transfer.getByteCount() == 0;
    if (getPhase() != Phase.TRANSFERRING || !transfer.accept(chunk)) {
      return false;
    }
    if (isFirst) {
      deltas.openGap(transfer.getSequences());
    }
    return true;
  }

  private List<KeyedJoin> listJoins(RowChunk chunk, VersionVector sourceSequences) {
    List<KeyedJoin> joins = new ArrayList<>();
    Row.forEachEncoded(
        chunk.rows(), (key, diff) -> joins.add(createJoin(key, diff, sourceSequences)));
    joins.removeIf(join -> HistoryRows.isRowKey(join.key())); // A restore adds them directly.
    return joins;
  }

  private KeyedJoin createJoin(RecordKey key, byte[] diff, VersionVector sourceSequences) {
    VersionVector sequences = deltas.getAppliedSequences().max(transfer.getStagedSequences(key));
    return new KeyedJoin(key, new RecordJoin(sequences, diff, sourceSequences));
  }

  private void prepare(List<KeyedJoin> joins, JoinPlans plans) {
    joinBatchCount++;
    joinRecords(joins, plans);
  }

  private void joinRecords(List<KeyedJoin> joins, JoinPlans plans) {
    BooleanSupplier hasBudget = createPartBudget();
    int index = 0;
    for (; index < joins.size() && hasBudget.getAsBoolean(); index++) {
      var staged = new StagedJoin(joins.get(index), joinBatchCount, plans, index);
      boolean isDeferred = plans.provesChange(index) && !deferredJoins.isFull();
      if (isDeferred) {
        deferredJoins.addJoin(staged);
      }
      if (isDeferred || runJoin(staged)) {
        listener.onPrepared(staged.join().key());
      } else if (!transfer.isFullSync()) {
        listener.onUnchangedRow(staged.join().key());
      }
    }
    remainingJoins = List.copyOf(joins.subList(index, joins.size()));
  }

  /** Returns whether {@code staged} has changed the prepared version. */
  private boolean runJoin(StagedJoin staged) {
    PreparedRecords.JoinResult result =
        records
            .getPrepared()
            .join(
                partition, staged.batchNumber(), staged.join(), staged.plans(), staged.planIndex());
    if (result.isErased()) {
      listener.onErasedRecord(staged.join().key());
      recordErasure(staged.join().key());
    }
    return result.isChanged();
  }

  private void recordErasure(RecordKey key) {
    if (erasedKeys != null
        && erasedKeys.add(key)
        && erasedKeys.size() * records.getIndexes().countOpenPartitions() > MAX_ERASED_KEY_COUNT) {
      erasedKeys = null;
    }
  }

  private VersionVector getSuppliedSequences() {
    return transfer.getSuppliedSequences(deltas.getAppliedSequences());
  }

  private void loadFields(Saved saved) {
    catchUpId = saved.catchUpId();
    appliedCatchUpId = saved.appliedCatchUpId();
    transfer = new Transfer(saved.transfer());
    isAdmitted = saved.isAdmitted();
    appliedKeyCount = saved.appliedKeyCount();
    joinBatchCount = saved.joinBatchCount();
    if (saved.version1Rows() != null) {
      version1Rows = new Version1Rows(store, partition, transfer, saved.version1Rows());
    }
    remainingJoins = saved.remainingJoins();
    remainingKeyCount = saved.remainingKeyCount();
    deferredKeyCount = saved.deferredKeyCount();
    erasedKeys = saved.erasedKeys() == null ? null : new LinkedHashSet<>(saved.erasedKeys());
  }

  private void reset(long nextCatchUpId) {
    if (version1Rows != null) {
      version1Rows.deleteRows();
      version1Rows = null;
    }
    sweep.reset();
    catchUpId = nextCatchUpId;
    transfer = new Transfer();
    isAdmitted = false;
    appliedKeyCount = 0;
    stepKeyLimit = INITIAL_STEP_KEY_LIMIT;
    recentChanges = new RecentChanges(0);
    erasedKeys = new LinkedHashSet<>();
  }
}
