package io.curie.partition.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.FullSyncStatus;
import io.curie.control.api.Pin;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.PinnedState;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.state.ChangePlanner.MergePlan;
import io.curie.partition.state.ChangePlanner.WritePlan;
import io.curie.partition.state.PendingAdvance.Stage;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaLogView;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.StreamEntry;
import io.curie.protocol.Encoded;
import io.curie.records.MergeResult;
import io.curie.records.PlannedChange;
import io.curie.records.RecordBatch;
import io.curie.records.RecordStore;
import io.curie.records.TermHistory;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import io.curie.storage.StoreReader;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a partition, and the meaning of each {@link Command}. Every decision that
 * clients can see is made here, in log order, so all replicas make the same one. Only its replica
 * holds it; all other code gets a {@link PartitionView}.
 */
public final class PartitionState implements PartitionView {
  /** The stored fields of this class. Those of its parts are the other {@link SavedParts}. */
  @Encoded
  record Saved(
      @Nullable Epoch epoch,
      boolean isVersion1Admission,
      @Nullable PendingAdvance pendingAdvance) {}

  private final int partition;
  private final int partitionCount;
  private final ReplicaListener listener;
  private final PurgeTrigger purges;
  private final Store store;
  private final RecordStore records;
  private final DeltaLog deltas;
  private final ChangeIndex changes;
  private final StagedRows rows;
  private final IdempotencyTable idempotency;
  private final CommandLoader loader;
  private final ChangePlanner planner;
  private final LocalWrites writes;
  private final BatchTable batches;
  private final ChangeFeed feed;
  private final HistoryLog history;
  private final TermHistory termHistory;
  private final AppliedBranches branches;
  private final AdmittedDeltas admittedDeltas;

  /**
   * The epoch of the current log position. It lags behind the site's while nothing happens here.
   */
  private @Nullable Epoch epoch;

  private boolean isVersion1Admission;
  private boolean isAwaitingPlan;

  private @Nullable PendingAdvance pendingAdvance;

  /** Opens the state that {@code store} holds, which is empty if nothing was ever saved. */
  public PartitionState(
      RecordStore records,
      int partition,
      int partitionCount,
      Tuning tuning,
      ReplicaListener listener) {
    this.records = records;
    this.partition = partition;
    this.partitionCount = partitionCount;
    this.listener = listener;
    purges = new PurgeTrigger(records, partition, listener);
    store = records.getStore();
    SavedParts parts = SavedParts.read(store, partition);
    deltas = new DeltaLog(store, partition, tuning.chunkBytes(), parts.find(SavedParts.DELTAS));
    changes = new ChangeIndex(store, partition, tuning, deltas, parts.find(SavedParts.CHANGES));
    var feedMarks = new FeedMarks(store, partition, parts.find(SavedParts.FEED_MARKS));
    feed = new ChangeFeed(store, partition, tuning, feedMarks, parts.find(SavedParts.FEED));
    history = HistoryEffects.openLog(records, partition, feed, listener, parts);
    rows =
        new StagedRows(
            records,
            partition,
            tuning,
            deltas,
            changes,
            new RowEffects(feed, history, listener),
            parts.find(SavedParts.CATCH_UP));
    long maxBytes = tuning.getMemory().getAdmittedDeltaBytes();
    var listing = new AdmissionListing(deltas, history, feed, rows, tuning);
    admittedDeltas =
        new AdmittedDeltas(deltas, listing, maxBytes, partitionCount, new AdmissionEffects());
    idempotency = new IdempotencyTable(store, partition, parts.find(SavedParts.IDEMPOTENCY));
    loader = new CommandLoader(records, partition, deltas, idempotency);
    planner = new ChangePlanner(records, partition, this::hasOutcome);
    branches = new AppliedBranches(partition, partitionCount, this::getRecord);
    Saved saved = parts.find(SavedParts.EPOCH);
    if (saved != null) {
      isVersion1Admission = saved.isVersion1Admission();
      pendingAdvance = saved.pendingAdvance();
      if (saved.epoch() != null) {
        setEpoch(saved.epoch());
      }
    }
    var guard = new EvaluationGuard(records, listener);
    writes =
        new LocalWrites(this, deltas, admittedDeltas, rows, idempotency, branches, guard, purges);
    writes.load(parts.find(SavedParts.WRITES));
    batches = new BatchTable(this, writes, idempotency, purges, parts.find(SavedParts.BATCHES));
    long cacheBytes = tuning.getMemory().getTermHistoryCacheBytes() / partitionCount;
    var bounds = new TermHistory.Bounds(tuning.getTermHistoryBytes(partitionCount), cacheBytes);
    BooleanSupplier isMerging = () -> !admittedDeltas.isEmpty();
    termHistory = records.getIndexes().openHistory(partition, bounds, feed::getPosition, isMerging);
    admittedDeltas.load(parts);
  }

  public void save() {
    var parts = new SavedParts();
    parts.put(SavedParts.EPOCH, new Saved(epoch, isVersion1Admission, pendingAdvance));
    parts.put(SavedParts.DELTAS, deltas.save());
    parts.put(SavedParts.CHANGES, changes.save());
    parts.put(SavedParts.CATCH_UP, rows.save());
    admittedDeltas.save(parts);
    parts.put(SavedParts.WRITES, writes.save());
    parts.put(SavedParts.BATCHES, batches.save());
    parts.put(SavedParts.IDEMPOTENCY, idempotency.save());
    parts.put(SavedParts.FEED, feed.save());
    parts.put(SavedParts.FEED_MARKS, feed.getMarks().save());
    parts.put(SavedParts.HISTORY, history.save());
    termHistory.save();
    parts.write(store, partition);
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
    return pendingAdvance != null;
  }

  /** Returns whether {@link #continueCommand} has work, including work that no read can see. */
  public boolean hasRemainingWork() {
    return hasUnfinishedCommand() || rows.hasUnfinishedStep();
  }

  /** Continues the last command, and returns the number of merged deltas. */
  public int continueCommand(BooleanSupplier hasTime) {
    return continueCommand(hasTime, (_, _) -> true);
  }

  /** As above, but stops before a large merge, and then {@link #isAwaitingPlan}. */
  public int continueCommand(BooleanSupplier hasTime, PlanPool pool, Runnable onPlanned) {
    return continueCommand(
        hasTime,
        (key, keyDeltas) -> {
          isAwaitingPlan =
              mayMergeInAnyOrder()
                  && !planner.planMerge(key, keyDeltas, admittedDeltas, pool, onPlanned);
          return !isAwaitingPlan;
        });
  }

  private int continueCommand(
      BooleanSupplier hasTime, BiPredicate<RecordKey, List<Delta>> isReady) {
    isAwaitingPlan = false;
    int deltaCount = 0;
    do {
      if (rows.hasUnfinishedStep()) {
        rows.continueStep();
      } else if (pendingAdvance != null && admittedDeltas.isEmpty()) {
        runStages(pendingAdvance.next(), pendingAdvance.stageIndex());
      } else {
        deltaCount += admittedDeltas.merge(hasTime, isReady);
      }
    } while (hasRemainingWork() && !isAwaitingPlan && hasTime.getAsBoolean());
    return deltaCount;
  }

  /** Returns whether the last {@link #continueCommand} has started to plan a merge. */
  public boolean isAwaitingPlan() {
    return isAwaitingPlan;
  }

  @Override
  public boolean mayMergeInAnyOrder() {
    return !isVersion1Admission && !rows.hasUnjoinedRows();
  }

  /** Returns whether the encoded {@code command} may precede the rest of the running admission. */
  public boolean mayOvertake(byte[] command) {
    return mayMergeInAnyOrder()
        && !isBetweenEpochs()
        && !rows.hasUnfinishedStep()
        && (Command.Write.isEncodedIn(command)
            ? !prioritizeLargeMerge(Command.Write.readKey(command))
            : Command.mayOvertakeAdmission(command, this::needsAdvance));
  }

  @Override
  public boolean prioritizeLargeMerge(RecordKey key) {
    return mayMergeInAnyOrder()
        && admittedDeltas.tryPrioritizeKey(key, keyDeltas -> planner.needsWorker(key, keyDeltas));
  }

  /** Returns the record with all admitted changes, which it merges if necessary. */
  public CrdtRecord getRecord(RecordKey key) {
    mergeBeforeRead(key);
    return rows.read(key);
  }

  /** Like {@link #getRecord}; see {@link RecordStore#borrowForRead}. */
  public CrdtRecord borrowRecord(RecordKey key) {
    mergeBeforeRead(key);
    return rows.read(key, records.borrowForRead(partition, key));
  }

  private void mergeBeforeRead(RecordKey key) {
    if (admittedDeltas.contains(key) && !mayMergeInAnyOrder()) {
      admittedDeltas.mergeAll();
    }
    admittedDeltas.mergeKey(key);
  }

  /** Returns the record that the catch-up's admission would put in the place of {@code current}. */
  CrdtRecord readPrepared(RecordKey key, CrdtRecord current) {
    rows.prepareChange(key);
    return records.getPrepared().readPrepared(partition, key, current);
  }

  /** Like {@link RecordStore#scan}, but merges the admitted changes in the scanned range. */
  public RecordBatch scanRecords(
      StoreReader reader, String table, @Nullable RecordKey after, int limit) {
    if (!mayMergeInAnyOrder()) {
      admittedDeltas.mergeAll();
    }
    RecordKey start = after == null ? RecordKey.of(table, "") : after;
    while (true) {
      RecordBatch batch = RecordStore.scan(reader, partition, table, after, limit);
      RecordKey last = batch.isLast() ? null : batch.records().getLast().key();
      if (!admittedDeltas.mergeKeys(start, last, limit)) {
        return batch;
      }
    }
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
    return history;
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
  int getLocalActor() {
    return epoch == null ? 0 : epoch.actor();
  }

  Epoch getEpoch() {
    return Objects.requireNonNull(epoch, "a write precedes the partition's first epoch");
  }

  RecordKey findInternalKey(InternalRecords<?> table, String prefix) {
    return table.findKey(prefix, partition, partitionCount);
  }

  boolean hasOutcome(WriteId id) {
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
  public long getEpochNumber() {
    return epoch == null ? 0 : epoch.number();
  }

  /** Returns {@link Epoch#catalogEpoch} of the last epoch that the state has started to apply. */
  public long getCatalogEpoch() {
    Epoch started = pendingAdvance == null ? epoch : pendingAdvance.next();
    return started == null ? 0 : started.catalogEpoch();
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
    return epoch == null ? 0 : deltas.getAppliedSequences().get(epoch.actor());
  }

  @Override
  public List<Integer> getClosedActors() {
    return epoch == null ? List.of() : epoch.closedActors();
  }

  @Override
  public long getLastWriteEpoch() {
    return writes.getLastWriteEpoch();
  }

  @Override
  public VersionVector getVersion() {
    if (pendingAdvance != null) {
      return pendingAdvance.vector();
    }
    return epoch == null ? VersionVector.EMPTY : epoch.vector();
  }

  @Override
  public boolean mayHaveStagedChange(@Nullable RecordKey key) {
    return rows.getPhase() == StagedRows.Phase.STAGED
        || (key == null ? deltas.hasUnapplied() : deltas.mayHaveStaged(key));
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

  @Override
  public boolean isChangedBy(Epoch next) {
    return next.number() > getEpochNumber()
        && (deltas.hasStagedWithin(next.vector()) || rows.mayBeAdmittedBy(next));
  }

  @Override
  public boolean needsAdvance(Epoch next) {
    return isChangedBy(next)
        || !next.closedActors().equals(getClosedActors())
        || !next.pins().equals(getPins())
        || !Objects.equals(next.catchUp(), epoch == null ? null : epoch.catchUp());
  }

  /** See {@link CommandLoader#load}. */
  public void load(byte[] command, Runnable onLoaded) {
    loader.load(command, onLoaded);
  }

  /**
   * Returns whether the encoded {@code command}, which must be the next, is ready for {@link
   * #decodeCommand}. Otherwise {@code onPlanned} runs later.
   */
  public boolean planCommand(byte[] command, PlanPool pool, Runnable onPlanned) {
    if (!Command.Write.isEncodedIn(command) || epoch == null || rows.hasUnjoinedRows()) {
      return true;
    }
    if (!admittedDeltas.isEmpty()) {
      admittedDeltas.mergeKey(Command.Write.readKey(command));
    }
    return planner.planWrite(command, writes.createEvaluator(), pool, onPlanned);
  }

  public EarlyPlanner createEarlyPlanner(PlanPool pool) {
    return new EarlyPlanner(this, writes, planner, pool);
  }

  /** Decodes the command that is applied next, and retains its plan for that. */
  public Command decodeCommand(byte[] command) {
    WritePlan writePlan = planner.takeWritePlan(command);
    writes.setPlan(writePlan);
    return writePlan == null ? Command.fromBytes(command) : writePlan.command();
  }

  /** Must precede any change of the partition's records that no command makes. */
  public void cancelPlans() {
    planner.cancelPlans();
  }

  /** Applies {@code command}, and returns its result if it is a write. */
  public @Nullable ApplyResult apply(Command command) {
    switch (command) {
      case Command.Write(WriteCommand write, long timestampMillis) -> {
        return batches.applyWrite(write, timestampMillis);
      }
      case Command.Batch batch -> {
        return batches.apply(batch.command());
      }
      case Command.Advance(Epoch next, boolean isVersion1) -> {
        isVersion1Admission = isVersion1;
        advance(next);
      }
      case Command.StartFeedBranch(long id) -> feed.startBranch(id);
      case Command.MarkFeed(long elapsedMillis) ->
          feed.addMark(elapsedMillis, getVersion(), getLocalActor(), rows.getCatchUpId() != 0);
      case Command.StartBranch start -> writes.startBranch(start, partition, partitionCount);
      case Command.StageDeltas(DeltaRun run, long branchId) -> {
        long receivedSequence = deltas.getReceivedSequence(run.actor());
        if (!getClosedActors().contains(run.actor())) {
          deltas.stage(run, branchId);
        }
        purges.discardDeltasOutside(run, receivedSequence, deltas.getReceivedSequence(run.actor()));
      }
      case Command.StageRows(PlannedChunk planned) -> {
        HistoryEffects.addRestoredRows(history, epoch, planned.chunk(), deltas);
        rows.stage(planned);
      }
      case Command.AddHistory add -> history.addItems(add.items(), add.filledGap());
      case Command.EndHistoryPull end -> end.applyTo(history);
      case Command.ExpireHistory(int day) -> history.removeExpired(day);
      case Command.RemoveHiddenHistory removal -> removal.applyTo(history, epoch, deltas);
      case Command.StageVersion1Rows stage -> rows.stageVersion1(stage.chunk());
      case Command.ApplyRows step -> rows.runStep(step.keyCount());
      case Command.PruneBacklog prune -> pruneBacklog(prune);
      case Command.PruneFloors prune -> pruneFloors(prune);
      case Command.RotateIdempotency _ -> idempotency.rotate();
      case Command.Scrub _, Command.Discard _ -> {}
    }
    return null;
  }

  private void pruneBacklog(Command.PruneBacklog prune) {
    changes.prune(prune.acknowledged(), prune.delivered());
    writes.pruneRestarts(epoch == null ? 0 : prune.acknowledged().get(epoch.actor()));
  }

  /**
   * Skipped epochs only admit deltas, and a union of closed admissions is closed, so they merge.
   * Pins and catch-ups name the exact vectors at which they happen.
   */
  private void advance(Epoch next) {
    if (next.number() > getEpochNumber()) {
      runStages(next, 0);
    }
  }

  private void runStages(Epoch next, int firstIndex) {
    List<Stage> stages = PendingAdvance.listStages(next, getPins(), getEpochNumber());
    BooleanSupplier hasBudget = rows.createPartBudget();
    VersionVector vector = getVersion();
    if (!history.removeAbortedRows(next.catchUp(), deltas.getAppliedSequences())) {
      pendingAdvance = new PendingAdvance(next, firstIndex, vector);
      return;
    }
    for (int index = firstIndex; index < stages.size(); index++) {
      Stage stage = stages.get(index);
      // An advance that admits nothing may overtake the running admission, and must not wait.
      boolean isAdmitting = stage.vector().size() > 0;
      boolean isListing = isAdmitting && !admittedDeltas.admitDeltas(stage.vector());
      if (isAdmitting && !isListing) {
        vector = vector.max(stage.vector());
        admittedDeltas.merge(hasBudget);
      }
      if ((isAdmitting && (isListing || !admittedDeltas.isEmpty()))
          || (stage.endsRound(next, rows) && !rows.drainJoins())
          || (stage.needsChangeIndex() && !changes.indexBacklogPart())
          || (stage.publishesRows() && !records.getPrepared().drainSpooledTags(partition))) {
        pendingAdvance = new PendingAdvance(next, index, vector);
        return;
      }
      switch (stage) {
        case Stage.TakePin(Pin pin) -> takePin(pin);
        case Stage.AdmitCatchUp(CatchUp catchUp) -> admitCatchUp(catchUp);
        case Stage.StartTransfer _ -> startTransfer(next.catchUp());
      }
    }
    pendingAdvance = null;
    if (!admittedDeltas.admitDeltas(next.vector())) {
      pendingAdvance = new PendingAdvance(next, stages.size(), vector);
      return;
    }
    if (!next.closedActors().equals(getClosedActors())) {
      dropUnapplied(next.closedActors());
    }
    setEpoch(next);
  }

  private void admitCatchUp(CatchUp admitted) {
    listener.onCatchUpAdmitting();
    VersionVector before = deltas.getAppliedSequences();
    rows.admit(admitted.id());
    history.recordCatchUp(admitted.id(), before, deltas.getAppliedSequences(), getClosedActors());
    // A pin has every delta of its epochs, so any others are of a rolled-back site's other branch.
    dropUnapplied(deltas.listActorsStagedWithin(admitted.vectorAfter()));
    feed.publish();
    feed.getMarks()
        .recordCatchUp(
            admitted.vectorAfter(), admitted.isRestore() || rows.getTransfer().isFullSync());
    termHistory.publishPrepared();
  }

  private void startTransfer(@Nullable CatchUp listed) {
    long id = listed == null ? 0 : listed.id();
    if (id != rows.getCatchUpId() && rows.getTransfer().getByteCount() > 0) {
      feed.discardPrepared();
      listener.onErasedData(); // Rows of version 1 are never joined, and may name an erased key.
    }
    rows.startTransfer(
        id, listed == null ? 0 : listed.pinId(), listed != null && listed.isFallback());
  }

  private void dropUnapplied(List<Integer> actors) {
    if (deltas.dropUnapplied(actors)) {
      listener.onErasedData(); // The dropped deltas may name an erased key.
    }
  }

  private void takePin(Pin pin) {
    if (rows.hasUnjoinedRows()) {
      return;
    }
    if (pin.isSnapshot()) {
      listener.onSnapshotReached(pin);
    } else {
      var pinned = new PinnedState(store, partition, deltas, changes, feed.getPosition(), history);
      listener.onPinReached(pin.catchUpId(), pinned);
    }
  }

  private List<Pin> getPins() {
    return epoch == null ? List.of() : epoch.pins();
  }

  private void setEpoch(Epoch next) {
    epoch = next;
    listener.onPinsChanged(next.pins());
  }

  private void applyAdmittedDeltas(RecordKey key, List<Delta> keyDeltas) {
    MergePlan plan = planner.takeMergePlan(key, keyDeltas);
    if (plan != null) {
      applyDeltas(key, rows.readForUpdate(key, plan.before()), plan.deltas(), plan.change());
      return;
    }
    for (List<Delta> part :
        isVersion1Admission ? Lists.partition(keyDeltas, 1) : List.of(keyDeltas)) {
      CrdtRecord before = rows.readForUpdate(key, records.borrowForUpdate(partition, key));
      if (applyDeltas(key, before, part, null) && isVersion1Admission) {
        feed.append(key);
      }
    }
  }

  private void pruneFloors(Command.PruneFloors prune) {
    for (RecordKey key : Iterables.filter(prune.keys(), each -> batches.findLock(each) == null)) {
      rows.readForUpdate(key);
      records.transform(partition, key, prune::prune);
    }
  }

  /** Handles a {@code command} that was logged, but is never applied. */
  public void discardCommand(Command command) {
    purges.discardCommand(command);
  }

  /** Returns whether {@code keyDeltas} have changed the record. */
  boolean applyDeltas(
      RecordKey key, CrdtRecord before, List<Delta> keyDeltas, @Nullable PlannedChange plan) {
    MergeResult result = rows.applyDeltas(key, before, keyDeltas, plan);
    purges.purgeIfErased(key, result);
    if (result.isErased()) {
      history.removeRecord(key);
    }
    return result.isChanged();
  }

  private final class AdmissionEffects implements AdmittedDeltas.Listener {
    @Override
    public void onAdmitted(StreamEntry.Header header) {
      deltas.releaseKey(header);
      branches.recordAdmitted(header.key(), header.dot());
    }

    @Override
    public boolean isVersion1() {
      return isVersion1Admission;
    }

    @Override
    public void onLoaded() {
      if (!isVersion1Admission) {
        termHistory.startAdmission();
      }
    }

    @Override
    public void mergeDeltas(RecordKey key, List<Delta> keyDeltas) {
      if (isVersion1Admission) {
        applyAdmittedDeltas(key, keyDeltas);
      } else {
        termHistory.runMerge(() -> applyAdmittedDeltas(key, keyDeltas));
      }
    }
  }
}
