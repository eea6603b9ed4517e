package io.curie.partition;

import io.curie.control.api.Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.SnapshotSource;
import io.curie.multiraft.StateMachine;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.history.HistoryView;
import io.curie.partition.leader.BatchLeader;
import io.curie.partition.leader.BranchIndex;
import io.curie.partition.leader.LockWaiters;
import io.curie.partition.leader.PartitionLeader;
import io.curie.partition.leader.PendingWrite;
import io.curie.partition.leader.RestartDetector;
import io.curie.partition.leader.WriteHolds;
import io.curie.partition.scrub.ReplicaScrub;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.Command;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.FeedEpochs;
import io.curie.partition.state.PartitionSnapshot;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.PartitionView;
import io.curie.partition.state.PlanPool;
import io.curie.partition.state.SalvagedState;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.ErrorCode;
import io.curie.records.RecordBatch;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.PartitionMessage;
import io.curie.runtime.work.WorkClass;
import io.curie.storage.StoreReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Connects a partition's Raft group to its state, its reads and, while it leads, its leader. */
final class PartitionReplica implements Partition, StateMachine<Optional<ApplyResult>> {
  /** Idempotency records outlive one rotation period. */
  private static final long IDEMPOTENCY_PERIOD_NANOS = Duration.ofSeconds(630).toNanos();

  private final ShardServices services;
  private final PlanPool plans;
  private final Group<Optional<ApplyResult>> group;
  private final int partition;
  private final Runnable releaseReads;
  private final Runnable onChanged;
  private final Consumer<PartitionReplica> onClosed;
  private final ReplicaScrub scrub;
  private final RestartDetector restartDetector;
  private final CatchUpSource catchUpSource;
  private PartitionState state;
  private final SalvagedState salvage;
  private ReadGate readGate;
  private @Nullable PartitionLeader leader;

  private boolean isCleared;

  /** No earlier than the commit of the last rotation, on this replica's own monotonic clock. */
  private long lastRotationNanos;

  /** Like {@link #lastRotationNanos}, for the last {@link Command.MarkFeed} or its proposal. */
  private long lastMarkNanos;

  PartitionReplica(
      ShardServices services,
      PlanPool plans,
      Group<Optional<ApplyResult>> group,
      Runnable onChanged,
      Consumer<PartitionReplica> onClosed) {
    this.services = services;
    this.plans = plans;
    this.group = group;
    this.onClosed = onClosed;
    this.onChanged = onChanged;
    partition = group.getId();
    Environment environment = services.environment();
    scrub =
        new ReplicaScrub(
            environment, services.records().getStore(), services.scrubFindings(), group);
    catchUpSource = new CatchUpSource(environment, services.work(), services.rowWindows());
    restartDetector = new RestartDetector(group, () -> getState().getLocalSequence());
    if (!group.hasState()) {
      PartitionSnapshot.deleteState(services.records().getStore(), partition);
    }
    state = openState();
    salvage =
        new SalvagedState(
            () -> state, services.records(), partition, environment.cluster().partitionCount());
    services.appliedEpoch().accumulate(state.getCatalogEpoch());
    readGate = new ReadGate(services, group, state);
    releaseReads = services.environment().scheduler().createTrigger(() -> readGate.releaseReads());
    lastRotationNanos = getNowNanos();
    lastMarkNanos = lastRotationNanos;
    submitDeferredWork(WorkClass.CATCH_UP_RECEIVE);
  }

  SalvagedState getSalvage() {
    return salvage;
  }

  BackupPage readSalvagePage(@Nullable RecordKey after) {
    return BackupPage.readVisible(
            state.getRows().listKeys(after, BackupPage.MAX_ROW_COUNT),
            state.getRows()::read,
            getSequences())
        .withMissingHistory(
            state.getHistory().listMissingRanges(), state.getHistory().getMissingJobs());
  }

  ReplicaScrub getScrub() {
    return scrub;
  }

  void learnEpoch(Epoch epoch) {
    if (leader == null) {
      startLeading();
    } else {
      leader.learnEpoch(epoch);
    }
  }

  void proposeDelayedCommands() {
    if (leader != null) {
      leader.proposeDelayedCommands();
    }
  }

  void updateLeader() {
    if (leader != null) {
      leader.scheduleUpdate();
    }
  }

  /** Returns false if this replica does not lead, and so ignores {@code message}. */
  boolean receive(Address sender, PartitionMessage message) {
    if (leader != null) {
      leader.receive(sender, message);
    }
    return leader != null;
  }

  CatchUpSource getCatchUpSource() {
    return catchUpSource;
  }

  void trimBacklog(VersionVector sequences) {
    state.trimBacklog(sequences);
  }

  PartitionView getState() {
    return state;
  }

  void stageRestoredChunk(RowChunk chunk, Consumer<Boolean> callback) {
    if (leader == null) {
      callback.accept(state.getRows().hasStaged(chunk));
    } else {
      leader.stageRestoredChunk(chunk, callback);
    }
  }

  void runPeriodicTasks() {
    restartDetector.poll();
    readGate.releaseReads();
    if (leader == null) {
      startLeading();
      return;
    }
    leader.sendHeartbeats();
    proposeFeedMark(leader);
    if (state.hasIdempotencyRecords()
        && getNowNanos() - lastRotationNanos > IDEMPOTENCY_PERIOD_NANOS) {
      lastRotationNanos = getNowNanos();
      leader.propose(new Command.RotateIdempotency());
    }
  }

  @Override
  public void load(byte[] command, Runnable onLoaded) {
    if (isIntact()) {
      state.load(command, onLoaded);
    } else {
      onLoaded.run();
    }
  }

  @Override
  public boolean prepareCommand(byte[] command, Runnable onPrepared) {
    boolean isReady =
        switch (Command.getWorkClass(command)) {
          case CATCH_UP_RECEIVE -> services.records().getPrepared().resolveEarlierTags(partition);
          case SCRUB -> drainDeferredWork();
          default -> true;
        };
    if (!isReady) {
      services.environment().scheduler().schedule(Duration.ZERO, onPrepared);
      return false;
    }
    return state.planCommand(command, plans, onPrepared);
  }

  @Override
  public Optional<ApplyResult> apply(byte[] bytes) {
    onChanged.run();
    if (!group.hasState()) {
      state.cancelPlans();
    }
    Command command = state.decodeCommand(bytes);
    if (!group.hasState() && salvage.tryApply(command)) {
      return Optional.empty();
    }
    ApplyResult result = null;
    switch (command) {
      case Command.Advance(Epoch epoch, _) -> {
        services.appliedEpoch().accumulate(epoch.catalogEpoch());
        if (leader != null) {
          // Reads on the followers wait in ReadGate until this entry is applied there.
          group.announceCommitIndex();
        }
        readGate.prepareAdvance();
        state.apply(command);
        releaseReads.run();
      }
      case Command.RotateIdempotency _ -> {
        lastRotationNanos = getNowNanos();
        state.apply(command);
      }
      case Command.MarkFeed _ -> {
        lastMarkNanos = getNowNanos();
        state.apply(command);
      }
      case Command.Batch(BatchCommand.Commit _), Command.Batch(BatchCommand.Abort _) -> {
        if (leader != null) {
          group.announceCommitIndex(); // Reads on the followers may wait for the locks.
        }
        result = state.apply(command);
        releaseReads.run();
      }
      case Command.StageRows _, Command.ApplyRows _ -> {
        state.apply(command);
        submitDeferredWork(Command.getWorkClass(bytes));
      }
      case Command.Scrub step -> {
        while (!drainDeferredWork()) {
          // The end of the compared range also depends on rows that have only a hidden version.
        }
        scrub.applyStep(step);
      }
      case Command.Discard discard -> scrub.applyDiscard(discard);
      default -> result = state.apply(command);
    }
    if (leader != null) {
      leader.recordApplied(command);
    }
    return Optional.ofNullable(result);
  }

  @Override
  public void onEntriesLost(long entryCount) {
    salvage.getDetachedWrites().addGap(entryCount);
  }

  @Override
  public void onCommandDetached(byte[] bytes) {
    salvage.getDetachedWrites().addCommand(state, Command.fromBytes(bytes));
  }

  @Override
  public WorkClass getWorkClass(byte[] command) {
    return Command.getWorkClass(command);
  }

  @Override
  public boolean hasUnfinishedCommand() {
    return !isCleared && state.hasRemainingWork();
  }

  @Override
  public boolean mayOvertake(byte[] command) {
    return state.mayOvertake(command);
  }

  @Override
  public void continueCommand(BooleanSupplier hasTime) {
    runPart(() -> state.continueCommand(hasTime));
  }

  @Override
  public boolean continueCommand(BooleanSupplier hasTime, Runnable onPrepared) {
    runPart(() -> state.continueCommand(hasTime, plans, onPrepared));
    return !state.isAwaitingPlan();
  }

  /** Runs {@code part}, which returns the number of deltas that it has merged. */
  private void runPart(IntSupplier part) {
    onChanged.run();
    long startNanos = getNowNanos();
    int deltaCount = part.getAsInt();
    if (deltaCount > 0) {
      services.admissionBudget().recordMerge(deltaCount, getNowNanos() - startNanos);
    }
    if (!state.hasRemainingWork()) {
      releaseReads.run();
      updateLeader();
    }
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {
    stopLeading();
    startLeading();
  }

  @Override
  public void saveState() {
    state.save();
  }

  /** Returns the epoch whose grant this replica holds, or 0. */
  @Override
  public long getReadTag() {
    return leader == null ? 0 : leader.getGrantedEpoch();
  }

  @Override
  public long getSequence() {
    return state.getLocalSequence();
  }

  @Override
  public SnapshotSource openSnapshot() {
    return new PartitionSnapshot(
        services.records().getStore(), partition, services.environment().tuning().chunkBytes());
  }

  @Override
  public void onCommandTruncated(byte[] command) {
    if (isCleared || command.length == 0) {
      requestPurge();
    } else {
      state.discardCommand(Command.fromBytes(command));
    }
  }

  @Override
  public boolean clearStep() {
    closeState();
    return PartitionSnapshot.clearStep(services.records(), partition);
  }

  @Override
  public void reclaimSpace(Runnable onDone) {
    services.records().getStore().reclaimRecordSpace(partition, onDone);
  }

  @Override
  public byte @Nullable [] installChunk(byte[] chunk) {
    return PartitionSnapshot.installChunk(
        services.records(),
        partition,
        chunk,
        key -> {
          requestPurge();
          services.snapshots().recordInstalledErasure(partition, key);
        });
  }

  @Override
  public void finishInstall() {
    services.purges().forgetFormerValues(partition);
    onChanged.run();
    state = openState();
    services.appliedEpoch().accumulate(state.getCatalogEpoch());
    readGate = new ReadGate(services, group, state);
    lastRotationNanos = getNowNanos();
    lastMarkNanos = lastRotationNanos;
    isCleared = false;
    submitDeferredWork(WorkClass.CATCH_UP_RECEIVE);
  }

  @Override
  public void close() {
    closeState();
    services.snapshots().removeReplica(partition);
    // This shard will not learn of later erasures, so its files must lose the cleared data now.
    requestPurge();
    onClosed.accept(this);
  }

  @Override
  public int getId() {
    return partition;
  }

  @Override
  public boolean isLeader() {
    return leader != null;
  }

  @Override
  public int getLeaderNode() {
    return group.getLeaderNode();
  }

  @Override
  public boolean isIntact() {
    return !isCleared && group.hasState();
  }

  @Override
  public boolean isScannable() {
    return isIntact() && !state.getRows().hasUnjoinedRows();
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
    return leader == null || leader.isAbsorbingBurst();
  }

  private void writeIfLeader(
      EncodedWrite command, long deadlineNanos, long catalogEpoch, Consumer<ApplyResult> callback) {
    if (group.isBlockedByFullDisk()) {
      callback.accept(
          ApplyResult.reject(
              ErrorCode.DISK_FULL,
              "a replica that the partition's majority needs has no disk space"));
    } else if (leader == null) {
      callback.accept(new ApplyResult.NotLeader());
    } else if (command.namedId() != null && state.mayRepeatVersion2Bulk(command.namedId())) {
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
            () -> readGate.awaitKey(key, onReadable));
  }

  @Override
  public void awaitEpoch(long round, long minEpoch, Consumer<Freshness> callback) {
    readGate.awaitAllKeys(round, minEpoch, callback);
  }

  @Override
  public @Nullable Freshness pollEpoch(long round, long minEpoch) {
    return readGate.poll(round, minEpoch);
  }

  @Override
  public boolean mayHavePendingChange(RecordKey key) {
    return state.mayHavePendingChange(key);
  }

  @Override
  public @Nullable WriteHolds findWriteHolds() {
    return leader == null ? null : leader.getWriteHolds();
  }

  @Override
  public @Nullable BatchLeader findBatchLeader() {
    return leader == null ? null : leader.getBatches();
  }

  @Override
  public @Nullable LockWaiters findLockWaiters(RecordKey key) {
    return state.getBatches().findLock(key) == null ? null : readGate.getLockWaiters();
  }

  @Override
  public CrdtRecord getRecord(RecordKey key) {
    return state.getRecord(key);
  }

  @Override
  public CrdtRecord borrowRecord(RecordKey key) {
    return state.borrowRecord(key);
  }

  @Override
  public VersionVector getVersion() {
    return state.getVersion();
  }

  @Override
  public List<Integer> getClosedActors() {
    return state.getClosedActors();
  }

  @Override
  public VersionVector getSequences() {
    return state.getDeltas().getAppliedSequences();
  }

  @Override
  public RecordBatch scanRecords(String table, @Nullable RecordKey after, int limit) {
    return scanRecords(services.records().getStore(), table, after, limit);
  }

  @Override
  public RecordBatch scanRecords(
      StoreReader reader, String table, @Nullable RecordKey after, int limit) {
    return state.scanRecords(reader, table, after, limit);
  }

  @Override
  public HistoryView getHistory() {
    return state.getHistory();
  }

  @Override
  public long getChangePosition() {
    return state.getChangePosition();
  }

  @Override
  public long getFeedBranchId(long position) {
    return state.getFeed().getBranchId(position);
  }

  @Override
  public FeedEpochs getFeedEpochs() {
    return state.getFeed().getMarks();
  }

  BackupChanges listBackupChanges(BackupChanges.Position start, long endPosition) {
    return state.getFeed().listBackupChanges(start, endPosition);
  }

  @Override
  public long findBranchId(Dot dot) {
    return state.findBranchId(dot);
  }

  @Override
  public @Nullable BranchTip findLocalTip() {
    return state.findLocalTip();
  }

  @Override
  public boolean containsTip(BranchTip tip) {
    return state.containsTip(tip);
  }

  @Override
  public @Nullable List<RecordKey> readChanges(long position, int limit) {
    return state.readChanges(position, limit);
  }

  private <T> Consumer<T> measureDelay(Consumer<T> callback) {
    long startNanos = getNowNanos();
    return result -> {
      services.work().recordRequestDelay(startNanos);
      callback.accept(result);
    };
  }

  /** The step that grants the entry's credit follows this one, which bounds the deferred work. */
  private void submitDeferredWork(WorkClass workClass) {
    if (state.getRows().hasDeferredWork()) {
      PartitionState owner = state;
      BooleanSupplier task = state.createDeferredTask(services.work()::hasTime);
      services
          .work()
          .submitInOrder(
              workClass,
              () -> !isIntact() || !owner.equals(state) || task.getAsBoolean(),
              this::updateLeader);
    }
  }

  /** Runs a bounded part of the deferred work, and returns true if none is left. */
  private boolean drainDeferredWork() {
    return state.createDeferredTask(() -> true).getAsBoolean();
  }

  private void requestPurge() {
    services.purges().add(partition);
  }

  private PartitionState openState() {
    Environment environment = services.environment();
    var opened =
        new PartitionState(
            services.records(),
            partition,
            environment.cluster().partitionCount(),
            environment.tuning(),
            new LocalEffects(services, partition, catchUpSource, group));
    services.snapshots().addReplica(partition, opened);
    return opened;
  }

  private void closeState() {
    onChanged.run();
    if (!isCleared) {
      if (group.isDamaged()) {
        services.snapshots().removeReplica(partition);
      } else {
        services.snapshots().startRefill(partition);
      }
      isCleared = true;
      state.cancelPlans();
      stopLeading();
      catchUpSource.setPins(List.of());
      readGate.close();
    }
  }

  private void startLeading() {
    Epoch epoch = services.epochs().getLatestEpoch();
    if (group.isLeader() && epoch != null && services.directory().hasLayout()) {
      int partitionCount = services.environment().cluster().partitionCount();
      var branches = new BranchIndex(partition, partitionCount, state.getDeltas(), this::getRecord);
      var started =
          new PartitionLeader(
              services.toLeaderServices(),
              group,
              state,
              state.createEarlyPlanner(plans),
              catchUpSource,
              restartDetector,
              branches,
              readGate.getLockWaiters(),
              epoch);
      leader = started;

      started.propose(new Command.StartFeedBranch(services.environment().random().nextLong()));
      proposeFeedMark(started);
      started.learnEpoch(epoch);
      started.sendHeartbeats();
    }
  }

  private void proposeFeedMark(PartitionLeader proposer) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(getNowNanos() - lastMarkNanos);
    if (group.hasDiskSpace() && state.getFeed().needsMark(elapsedMillis)) {
      lastMarkNanos = getNowNanos();
      proposer.propose(new Command.MarkFeed(elapsedMillis));
    }
  }

  private void stopLeading() {
    scrub.cancelStep();
    PartitionLeader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.close();
    }
  }

  private long getNowNanos() {
    return services.environment().clock().getMonotonicNanos();
  }
}
