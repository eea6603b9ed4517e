package io.curie.partition.leader;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.TransferSize;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.multiraft.ProposalListener;
import io.curie.partition.catchup.CatchUpMessage.PinLost;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpMessage.RowProbe;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.catchup.CatchUpReceiver;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.catchup.ChunkProposer;
import io.curie.partition.catchup.PlannedChunk;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.catchup.StagedRowsView;
import io.curie.partition.catchup.StepProposer;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.EarlyPlanner;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.FloorArchive;
import io.curie.partition.state.PartitionView;
import io.curie.partition.stream.Acknowledgment;
import io.curie.partition.stream.BatchPart;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.StreamExchange;
import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import io.curie.runtime.PartitionMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One period of a replica's leadership: it decides what enters the partition's log, and speaks for
 * the partition to the coordinator and to other sites. Once closed, it proposes nothing.
 */
public final class PartitionLeader implements ChunkProposer.Host {

  static final Failure DISK_FULL =
      new Failure(ErrorCode.DISK_FULL, "no majority of the partition's replicas has disk space");

  private final LeaderServices services;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionView state;
  private final CatchUpSource catchUpSource;
  private final StreamExchange streams;
  private final BranchMatcher branchMatcher;
  private final Sealer sealer;
  private final CatalogChangeTracker catalogChanges;
  private final EpochGrant grant;
  private final FloorPruner floorPruner;
  private final HistoryLeader history;
  private final StepProposer stepProposer;
  private final Runnable update;
  private final WriteHolds writeHolds;
  private final ProposalQueue proposals;
  private final DelayedCommands delayedCommands;
  private final EpochHolds epochHolds;
  private final BatchLeader batches;
  private Epoch latestEpoch;
  private long proposedEpoch;
  private @Nullable CatchUpReceiver catchUp;

  /** The catch-up that the state last held. The latest epoch may already have aborted it. */
  private long lastCatchUpId;

  private @Nullable PartitionProgress reportedProgress;
  private List<VersionVector> lastPruning = List.of();

  /** Whether a batch kept the last report from releasing its epoch. */
  private boolean isReleaseWithheld;

  private boolean isClosed;

  public PartitionLeader(
      LeaderServices services,
      Group<Optional<ApplyResult>> group,
      PartitionView state,
      EarlyPlanner planner,
      CatchUpSource catchUpSource,
      RestartDetector restartDetector,
      BranchIndex branches,
      LockWaiters lockWaiters,
      Epoch latestEpoch) {
    this.services = services;
    this.group = group;
    this.state = state;
    this.catchUpSource = catchUpSource;
    this.latestEpoch = latestEpoch;
    proposedEpoch = state.getEpochNumber();
    lastCatchUpId = state.getRows().getCatchUpId();
    update = services.environment().scheduler().createTrigger(this::update);
    writeHolds = new WriteHolds(services.environment().scheduler());
    grant = new EpochGrant(services.epochs(), latestEpoch, update);
    proposals =
        new ProposalQueue(
            services, group, state, planner, grant, restartDetector, this::proposeAdvance);

    epochHolds = new EpochHolds(grant, state.getBatches(), this::updateIfReleased);
    batches =
        new BatchLeader(
            services.environment().scheduler(),
            group,
            state.getBatches(),
            proposals,
            writeHolds,
            lockWaiters,
            epochHolds);
    sealer = new Sealer(group, state, update);
    delayedCommands =
        new DelayedCommands(
            services.environment().tuning().getSmallRunBytes(), () -> !isReleased(), this::propose);
    catalogChanges = new CatalogChangeTracker(state.getDeltas());

    stepProposer = new StepProposer(state.getRows(), this::proposeStep);
    var floorArchive =
        new FloorArchive(
            services.environment(),
            group.getId(),
            (command, callback) ->
                write(
                    new PendingWrite(
                        EncodedWrite.of(command), Long.MAX_VALUE, Long.MAX_VALUE, callback)));
    floorPruner = new FloorPruner(services, group, state, floorArchive);
    branchMatcher =
        new BranchMatcher(
            services.environment().clock(),
            group,
            latestEpoch.actor(),
            state,
            branches,
            () -> this.latestEpoch.number());
    streams =
        new StreamExchange(
            services.environment(),
            services.directory(),
            services.largeMessages(),
            services.outbox(),
            services.admissionBudget(),
            group.getId(),
            latestEpoch.actor(),
            state.getDeltas(),
            state.getHistory(),
            state::getRestartSequence,
            this::proposeDeltas,
            branchMatcher);
    history = new HistoryLeader(services, group, state, streams, () -> this.latestEpoch);
    services.statusPacer().addLeader(group.getId(), streams);
  }

  public void close() {
    isClosed = true;
    services.statusPacer().removeLeader(group.getId(), streams);
    catchUpSource.closeSenders();
    streams.close();
    batches.close();
    history.close();
    proposals.close();
    writeHolds.releaseAll();
  }

  public void write(PendingWrite write) {
    if (!group.hasDiskSpace()) {
      write.complete(ApplyResult.reject(DISK_FULL));
    } else if (!writeHolds.isEmpty() && write.command() instanceof EncodedWrite encoded) {
      writeHolds.runAfterHolds(encoded.readKey(), () -> proposals.addWrite(write));
    } else {
      proposals.addWrite(write);
    }
  }

  public BatchLeader getBatches() {
    return batches;
  }

  public boolean isAbsorbingBurst() {
    return proposals.isAbsorbingBurst();
  }

  public WriteHolds getWriteHolds() {
    return writeHolds;
  }

  /** See {@link Maintenance#stageRestoredChunk}. */
  public void stageRestoredChunk(RowChunk chunk, Consumer<Boolean> callback) {
    CatchUp listed = latestEpoch.catchUp();
    Runnable reply = () -> callback.accept(state.getRows().hasStaged(chunk));
    if (listed != null
        && listed.isRestore()
        && listed.id() == chunk.catchUpId()
        && group.hasDiskSpace()
        && !claimsUnwrittenDeltas(chunk)) {
      propose(
          new Command.StageRows(PlannedChunk.withoutPlans(chunk)).toBytes(),
          _ -> reply.run(),
          reply);
    } else {
      reply.run();
    }
  }

  private boolean claimsUnwrittenDeltas(RowChunk chunk) {
    int actor = latestEpoch.actor();
    return chunk.pinSequences() != null
        && chunk.pinSequences().get(actor) > state.getDeltas().getAppliedSequences().get(actor);
  }

  public void learnEpoch(Epoch epoch) {
    latestEpoch = epoch;
    delayedCommands.proposeAll();
    if (state.needsAdvance(epoch)) {
      proposeAdvance();
    }
    grant.learnEpoch(epoch);
    proposals.checkGrantedWrites();
    epochHolds.startHolds();
    group.publishReadTag();
    update.run();
  }

  /** Returns the epoch whose grant this leader holds, or 0. */
  public long getGrantedEpoch() {
    return grant.isHeld() ? latestEpoch.number() : 0;
  }

  /** Called when the shard has released an epoch, or an admission is completely merged. */
  public void scheduleUpdate() {
    update.run();
  }

  /** Called in the middle of each grant. */
  public void proposeDelayedCommands() {
    delayedCommands.proposeAll();
  }

  public void receive(Address sender, PartitionMessage message) {
    boolean needsUpdate = true;
    switch (message) {
      // Once there is space, the next batch reveals the gap.
      case BatchPart _ when !group.hasDiskSpace() -> {}
      case BatchPart part -> needsUpdate = streams.receivePart(sender, part) || isReleased();
      case Acknowledgment acknowledgment ->
          needsUpdate = streams.receiveAcknowledgment(sender, acknowledgment);
      case StreamMessage.Status status -> streams.receiveStatus(status);
      case StreamMessage.Unavailable unavailable -> streams.receiveUnavailable(sender, unavailable);
      case HistoryMessage pull -> history.receive(sender, pull);
      case RowRequest request -> catchUpSource.receive(sender, request);
      case RowChunk chunk when catchUp != null && group.hasDiskSpace() -> catchUp.receive(chunk);
      case RowProbe probe when catchUp != null && group.hasDiskSpace() -> catchUp.receive(probe);
      case PinLost lost when catchUp != null -> catchUp.receive(lost);
      default -> {}
    }
    if (needsUpdate) {
      update.run();
    }
  }

  /** Called after each command is applied. */
  public void recordApplied(Command command) {
    proposals.releaseWrites();
    floorPruner.sampleKeys(command);
    boolean isReportDue = isReleased() && (reportedProgress == null || !reportedProgress.hasWork());
    boolean isWrite = command instanceof Command.Write || command instanceof Command.Batch;
    if (!isWrite || isReleaseWithheld || isReportDue || sealer.isWaitingForLog()) {
      update.run();
    }
  }

  /** Repeats what may have been lost, and prunes. */
  public void sendHeartbeats() {
    grant.readFirstEpoch();
    if (epochHolds.hasWaiters()) {
      epochHolds.expireWaiters(services.environment().clock().getMonotonicNanos());
    }
    proposals.releaseWrites();
    boolean isTurn = streams.sendHeartbeats(services.statusPacer());
    catchUpSource.sendProbes(streams::getLink);
    if (catchUp != null) {
      catchUp.sendHeartbeat();
    }
    if (isTurn
        || state.getDeltas().getByteCount() > services.environment().tuning().backlogBytes()) {
      proposePruning();
    }
    if (isReleased()) {
      delayedCommands.proposeAll(); // The next epoch may not come.
    }
    floorPruner.poll(latestEpoch.actor(), streams);
    history.poll();
    reportedProgress = null;
    update.run();
  }

  private void proposePruning() {
    VersionVector acknowledged = streams.getAcknowledgedSequences();
    VersionVector delivered = streams.getDeliveredSequences();
    List<VersionVector> pruning =
        List.of(acknowledged, delivered, state.getDeltas().getAppliedSequences());
    if (!pruning.equals(lastPruning)) {
      lastPruning = pruning;
      delayedCommands.addCommand(
          new Command.PruneBacklog(acknowledged, delivered), /* sizeBytes= */ 0);
    }
  }

  public void propose(Command command) {
    if (!isClosed) {
      group.propose(command.toBytes(), null);
    }
  }

  @Override
  public boolean hasUnmergedDeltas() {
    return state.hasUnfinishedCommand();
  }

  @Override
  public void proposeStage(PlannedChunk chunk, Runnable onApplied) {
    propose(new Command.StageRows(chunk).toBytes(), _ -> onApplied.run(), () -> {});
  }

  private void proposeStep(int keyCount, boolean isUrgent, Runnable onApplied) {
    propose(new Command.ApplyRows(keyCount, isUrgent).toBytes(), _ -> onApplied.run(), () -> {});
  }

  private void proposeDeltas(DeltaRun run, long branchId) {
    delayedCommands.addCommand(new Command.StageDeltas(run, branchId), run.getByteCount());
  }

  private void proposeAdvance() {
    if (latestEpoch.number() > proposedEpoch) {
      proposedEpoch = latestEpoch.number();
      // A run was checked against the epochs that were admitted when it arrived.
      delayedCommands.proposeAll();
      propose(new Command.Advance(latestEpoch, /* isVersion1= */ false));
    }
  }

  private void propose(
      byte[] entry, Consumer<Optional<ApplyResult>> onApplied, Runnable onUnknown) {
    if (isClosed) {
      return;
    }
    group.propose(
        entry,
        new ProposalListener<>() {
          @Override
          public void onApplied(Optional<ApplyResult> result) {
            onApplied.accept(result);
          }

          @Override
          public void onUnknown() {
            onUnknown.run();
          }
        });
  }

  private void updateIfReleased() {
    if (isReleased()) {
      update.run();
    }
  }

  /** Acts on whatever changed in the current batch of events. */
  private void update() {
    if (isClosed) {
      return;
    }
    Epoch sealed = sealer.poll(latestEpoch);
    if (sealed != null) {
      streams.seal(sealed);
    }
    if (hasSupersededPredecessors()) {
      streams.markSealsComplete();
    }
    updateCatchUp();
    streams.flush();
    // No epoch can start before the release, but a divergence must stop the merging at once.
    if (isReleased() || !branchMatcher.listDivergedActors().isEmpty()) {
      reportProgress();
    }
  }

  /** Returns whether the shard has released the latest epoch. */
  private boolean isReleased() {
    return services.epochs().getReleasedEpoch() >= latestEpoch.number();
  }

  private void reportProgress() {
    PartitionProgress progress = getProgress();
    if (!progress.equals(reportedProgress)) {
      reportedProgress = progress;
      services.epochs().reportProgress(progress);
    }
    if (isReleaseWithheld && !epochHolds.isWithholdingRelease()) {
      services.epochs().expediteReport();
    }
    isReleaseWithheld = epochHolds.isWithholdingRelease();
  }

  /** Returns whether this leader has sealed every epoch that its predecessors' reports affected. */
  private boolean hasSupersededPredecessors() {
    return grant.followsOwnRelease(sealer.getConfirmedEpoch());
  }

  private void updateCatchUp() {
    StagedRowsView rows = state.getRows();
    long pinId = rows.getTransfer().getPinId();
    if (lastCatchUpId != 0
        && lastCatchUpId != rows.getCatchUpId()
        && lastCatchUpId != rows.getAppliedCatchUpId()) {
      streams.restartStreams();
    }
    lastCatchUpId = rows.getCatchUpId();
    if (catchUp != null && catchUp.getPinId() != pinId) {
      catchUp = null;
    }
    CatchUp listed = latestEpoch.catchUp();
    if (catchUp == null
        && listed != null
        && listed.pinId() == pinId
        && isSourceConfigured(listed)) {
      catchUp =
          new CatchUpReceiver(
              services.environment(),
              services.work(),
              group.getId(),
              state.getDeltas(),
              rows,
              listed.isRestore() ? null : streams.getLink(listed.sourceSite()),
              this);
      catchUp.sendHeartbeat();
    }
    stepProposer.proposeBatch();
  }

  /** While a site is being added, an epoch may name it before this node is restarted. */
  private boolean isSourceConfigured(CatchUp listed) {
    return listed.isRestore()
        || listed.sourceSite() < services.environment().cluster().sites().size();
  }

  private PartitionProgress getProgress() {
    StagedRowsView rows = state.getRows();
    VersionVector windowEpochs = streams.pollAdmissibleEpochs(latestEpoch);
    // A further admission would make every later entry wait for the rest of the running one.
    // A new leader would also combine it with one that is not in the log yet.
    VersionVector admissibleEpochs =
        proposals.pollAdmissionDelay()
                || state.hasUnfinishedCommand()
                || state.isChangedBy(latestEpoch)
            ? VersionVector.EMPTY
            : windowEpochs;
    boolean hasWork =
        state.getLastWriteEpoch() >= latestEpoch.number()
            || streams.isAwaitingAdmission()
            || delayedCommands.hasDeltas()
            || epochHolds.hasWaiters()
            || !hasSupersededPredecessors();
    // The admission or the next round would run the remaining work ahead of all requests.
    boolean isJoined =
        rows.getPhase() == StagedRows.Phase.STAGED
            && !rows.hasDeferredWork()
            && !services.records().getIndexes().hasSpooledTags();
    long releasedEpoch = Math.min(grant.getReleasedEpoch(), sealer.getConfirmedEpoch());
    if (epochHolds.isWithholdingRelease()) {
      releasedEpoch = Math.min(releasedEpoch, latestEpoch.number() - 1);
    }
    return new PartitionProgress(
        group.getId(),
        group.getTerm(),
        latestEpoch.number(),
        releasedEpoch,
        admissibleEpochs,
        hasWork,
        rows.getPhase() == StagedRows.Phase.STAGED ? -1 : streams.findCatchUpSource(),
        rows.getPhase() != StagedRows.Phase.IDLE,
        isJoined ? rows.getTransfer().getPinId() : 0,
        rows.getAppliedCatchUpId(),
        catchUp != null && catchUp.isPinLost() ? catchUp.getPinId() : 0,
        state.getDeltas().getByteCount(),
        catchUp == null ? TransferSize.NONE : catchUp.getSize(),
        catchUp == null ? 0 : catchUp.getCompletedFraction(),
        state.getFullSyncStatus(),
        branchMatcher.listDivergedActors(),
        branchMatcher.listMatchedActors(),
        streams.listUnfenceableActors(),
        streams.listEpochlessActors(latestEpoch),
        streams.listPeerMatches(latestEpoch.vector()),
        group.getId() == Partitioner.SYSTEM_PARTITION
            ? catalogChanges.listChanges(latestEpoch.vector(), admissibleEpochs)
            : List.of());
  }
}
