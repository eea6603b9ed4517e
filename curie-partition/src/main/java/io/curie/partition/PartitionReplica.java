package io.curie.partition;

import io.curie.control.api.Epoch;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.SnapshotSource;
import io.curie.multiraft.StateMachine;
import io.curie.partition.catchup.BackupChanges;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.leader.PartitionLeader;
import io.curie.partition.read.ReadGate;
import io.curie.partition.read.SuffixChanges;
import io.curie.partition.recovery.SalvagedState;
import io.curie.partition.scrub.ReplicaScrub;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionSnapshot;
import io.curie.partition.state.PartitionState;
import io.curie.partition.state.PlanPool;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The Raft state machine of a partition: it applies the log to the state, and replaces that state.
 */
final class PartitionReplica implements StateMachine<Optional<ApplyResult>> {
  private final ShardServices services;
  private final PlanPool plans;
  private final Group<Optional<ApplyResult>> group;
  private final int partition;
  private final Runnable releaseReads;
  private final Runnable onChanged;
  private final Consumer<PartitionReplica> onClosed;
  private final ReplicaScrub scrub;
  private final LeaderLifecycle leadership;
  private final LocalPartition requests;
  private final CatchUpSource catchUpSource;
  private PartitionState state;
  private final SalvagedState salvage;
  private final SuffixChanges suffixChanges = new SuffixChanges();
  private ReadGate readGate;
  private boolean isCleared;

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
    leadership = new LeaderLifecycle(services, plans, group, this);
    requests = new LocalPartition(services, group, this, leadership);
    if (!group.hasState()) {
      PartitionSnapshot.deleteState(services.records().getStore(), partition);
    }
    state = openState();
    salvage =
        new SalvagedState(
            () -> state, services.records(), partition, environment.cluster().partitionCount());
    services.appliedEpoch().accumulate(state.getCatalogEpoch());
    readGate = new ReadGate(services.environment(), services.epochs(), group, state, suffixChanges);
    releaseReads = services.environment().scheduler().createTrigger(() -> readGate.releaseReads());
    leadership.resetTimers();
    submitDeferredWork(WorkClass.CATCH_UP_RECEIVE);
  }

  Partition getPartition() {
    return requests;
  }

  LeaderLifecycle getLeadership() {
    return leadership;
  }

  ReadGate getReadGate() {
    return readGate;
  }

  /** See {@link Partition#isIntact}. */
  boolean isIntact() {
    return !isCleared && group.hasState();
  }

  BackupChanges listBackupChanges(BackupChanges.Position start, long endPosition) {
    return state.getFeed().listBackupChanges(start, endPosition);
  }

  SalvagedState getSalvage() {
    return salvage;
  }

  ReplicaScrub getScrub() {
    return scrub;
  }

  CatchUpSource getCatchUpSource() {
    return catchUpSource;
  }

  void trimBacklog(VersionVector sequences) {
    state.trimBacklog(sequences);
  }

  PartitionState getState() {
    return state;
  }

  @Override
  public void load(byte[] command, Runnable onLoaded) {
    if (isIntact()) {
      state.getApplier().load(command, onLoaded);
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
    return state.getApplier().planCommand(command, plans, onPrepared);
  }

  @Override
  public Optional<ApplyResult> apply(byte[] bytes) {
    onChanged.run();
    if (!group.hasState()) {
      state.getApplier().cancelPlans();
    }
    Command command = state.getApplier().decodeCommand(bytes);
    if (!group.hasState() && salvage.tryApply(command)) {
      return Optional.empty();
    }
    ApplyResult result = null;
    switch (command) {
      case Command.Advance(Epoch epoch, _) -> {
        services.appliedEpoch().accumulate(epoch.catalogEpoch());
        if (leadership.findLeader() != null) {
          // Reads on the followers wait in ReadGate until this entry is applied there.
          group.announceCommitIndex();
        }
        readGate.prepareAdvance();
        state.getApplier().apply(command);
        releaseReads.run();
      }
      case Command.RotateIdempotency _ -> {
        leadership.recordIdempotencyRotation();
        state.getApplier().apply(command);
      }
      case Command.MarkFeed _ -> {
        leadership.recordFeedMark();
        state.getApplier().apply(command);
      }
      case Command.Batch(BatchCommand.Commit _), Command.Batch(BatchCommand.Abort _) -> {
        if (leadership.findLeader() != null) {
          group.announceCommitIndex(); // Reads on the followers may wait for the locks.
        }
        result = state.getApplier().apply(command);
        releaseReads.run();
      }
      case Command.StageRows _, Command.ApplyRows _ -> {
        state.getApplier().apply(command);
        submitDeferredWork(Command.getWorkClass(bytes));
      }
      case Command.Scrub step -> {
        while (!drainDeferredWork()) {
          // The end of the compared range also depends on rows that have only a hidden version.
        }
        scrub.applyStep(step);
      }
      case Command.Discard discard -> scrub.applyDiscard(discard);
      default -> result = state.getApplier().apply(command);
    }
    PartitionLeader leader = leadership.findLeader();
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
    return !isCleared && state.getApplier().hasRemainingWork();
  }

  @Override
  public boolean mayOvertake(byte[] command) {
    return state.getApplier().mayOvertake(command);
  }

  @Override
  public void continueCommand(BooleanSupplier hasTime) {
    runPart(() -> state.getApplier().continueCommand(hasTime));
  }

  @Override
  public boolean continueCommand(BooleanSupplier hasTime, Runnable onPrepared) {
    runPart(() -> state.getApplier().continueCommand(hasTime, plans, onPrepared));
    return !state.getApplier().isAwaitingPlan();
  }

  /** Runs {@code part}, which returns the number of deltas that it has merged. */
  private void runPart(IntSupplier part) {
    onChanged.run();
    long startNanos = getNowNanos();
    int deltaCount = part.getAsInt();
    if (deltaCount > 0) {
      services.admissionBudget().recordMerge(deltaCount, getNowNanos() - startNanos);
    }
    if (!state.getApplier().hasRemainingWork()) {
      releaseReads.run();
      leadership.updateLeader();
    }
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {
    leadership.stopLeading();
    leadership.startLeading();
  }

  @Override
  public void saveState() {
    state.save();
  }

  /** Returns the epoch whose grant this replica holds, or 0. */
  @Override
  public long getReadTag() {
    PartitionLeader leader = leadership.findLeader();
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
      state.getApplier().discardCommand(Command.fromBytes(command));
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
    readGate = new ReadGate(services.environment(), services.epochs(), group, state, suffixChanges);
    leadership.resetTimers();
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
              leadership::updateLeader);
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
      state.getApplier().cancelPlans();
      leadership.stopLeading();
      catchUpSource.setPins(List.of());
      readGate.close();
    }
  }

  private long getNowNanos() {
    return services.environment().clock().getMonotonicNanos();
  }
}
