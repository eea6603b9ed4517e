package io.curie.partition.leader;

import io.curie.control.api.Epoch;
import io.curie.control.api.StageFrontier;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.CatchUpSource;
import io.curie.partition.epoch.EpochGrant;
import io.curie.partition.epoch.EpochHolds;
import io.curie.partition.epoch.Sealer;
import io.curie.partition.heal.CatchUpLeader;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.propose.BatchLeader;
import io.curie.partition.propose.CommandProposer;
import io.curie.partition.propose.DelayedCommands;
import io.curie.partition.propose.LockWaiters;
import io.curie.partition.propose.PendingWrite;
import io.curie.partition.propose.ProposalQueue;
import io.curie.partition.propose.RestartDetector;
import io.curie.partition.propose.WriteHolds;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.EarlyPlanner;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.FloorArchive;
import io.curie.partition.state.PartitionView;
import io.curie.partition.stream.BatchPart;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.StreamExchange;
import io.curie.partition.stream.StreamMessage;
import io.curie.partition.stream.TimedAcknowledgment;
import io.curie.runtime.Address;
import io.curie.runtime.PartitionMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One period of a replica's leadership: it decides what enters the partition's log, and speaks for
 * the partition to the coordinator and to other sites. Once closed, it proposes nothing.
 */
public final class PartitionLeader {
  private final LeaderServices services;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionView state;
  private final CommandProposer proposer;
  private final CatchUpLeader catchUp;
  private final ProgressReporter reporter;
  private final StreamExchange streams;
  private final BranchMatcher branchMatcher;
  private final Sealer sealer;
  private final EpochGrant grant;
  private final FloorPruner floorPruner;
  private final HistoryLeader history;
  private final DroppedHistoryRemover droppedHistory;
  private final Runnable update;
  private final WriteHolds writeHolds;
  private final ProposalQueue proposals;
  private final DelayedCommands delayedCommands;
  private final EpochHolds epochHolds;
  private final BatchLeader batches;
  private Epoch latestEpoch;
  private long proposedEpoch;
  private List<VersionVector> lastPruning = List.of();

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
    this.latestEpoch = latestEpoch;
    proposer = new CommandProposer(group);
    proposedEpoch = state.getEpochNumber();
    update = services.environment().scheduler().createTrigger(this::update);
    writeHolds = new WriteHolds(services.environment().scheduler());
    grant = new EpochGrant(services.epochs(), latestEpoch, update);
    proposals =
        new ProposalQueue(
            services.environment(),
            services.epochs(),
            group,
            state,
            planner,
            grant,
            restartDetector,
            this::proposeAdvance);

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
    floorPruner = new FloorPruner(services, group, state, createFloorArchive());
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
    droppedHistory = new DroppedHistoryRemover(services, group, state);
    catchUp =
        new CatchUpLeader(
            services.environment(),
            services.work(),
            services.records(),
            group,
            state,
            catchUpSource,
            streams,
            proposer);
    reporter =
        new ProgressReporter(
            services.epochs(),
            services.admissionBudget(),
            group,
            state,
            grant,
            epochHolds,
            sealer,
            proposals,
            delayedCommands,
            streams,
            branchMatcher,
            catchUp);
    services.statusPacer().addLeader(group.getId(), streams);
  }

  private FloorArchive createFloorArchive() {
    return new FloorArchive(
        services.environment(),
        group.getId(),
        (command, callback) ->
            write(
                new PendingWrite(
                    EncodedWrite.of(command), Long.MAX_VALUE, Long.MAX_VALUE, callback)));
  }

  public void close() {
    proposer.close();
    services.statusPacer().removeLeader(group.getId(), streams);
    catchUp.close();
    streams.close();
    batches.close();
    history.close();
    droppedHistory.close();
    proposals.close();
    writeHolds.releaseAll();
  }

  public void write(PendingWrite write) {
    if (!group.hasDiskSpace()) {
      write.complete(ApplyResult.reject(PendingWrite.DISK_FULL));
    } else if (!writeHolds.isEmpty() && write.command() instanceof EncodedWrite encoded) {
      writeHolds.runAfterHolds(encoded.readKey(), () -> proposals.addWrite(write));
    } else {
      proposals.addWrite(write);
    }
  }

  public DroppedHistoryRemover getDroppedHistory() {
    return droppedHistory;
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

  /** See {@link CatchUpLeader#stageRestoredChunk}. */
  public void stageRestoredChunk(RowChunk chunk, Consumer<Boolean> callback) {
    catchUp.stageRestoredChunk(latestEpoch, chunk, callback);
  }

  public void propose(Command command) {
    proposer.propose(command);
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

  /** Returns how far each remote actor's epochs have come in this partition. */
  public List<StageFrontier> listFrontiers() {
    return reporter.listFrontiers();
  }

  /** Returns whether the rows of a catch-up wait for this shard. */
  public boolean hasStagingBacklog() {
    return catchUp.hasStagingBacklog();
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
      case TimedAcknowledgment acknowledgment ->
          needsUpdate = streams.receiveAcknowledgment(sender, acknowledgment);
      case StreamMessage.Status status -> streams.receiveStatus(status);
      case StreamMessage.Unavailable unavailable -> streams.receiveUnavailable(sender, unavailable);
      case HistoryMessage pull -> history.receive(sender, pull);
      default -> catchUp.receive(sender, message);
    }
    if (needsUpdate) {
      update.run();
    }
  }

  /** Called after each command is applied. */
  public void recordApplied(Command command) {
    proposals.releaseWrites();
    floorPruner.sampleKeys(command);
    boolean isReportDue = isReleased() && !reporter.hasReportedWork();
    boolean isWrite = command instanceof Command.Write || command instanceof Command.Batch;
    if (!isWrite || reporter.isReleaseWithheld() || isReportDue || sealer.isWaitingForLog()) {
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
    catchUp.sendHeartbeats();
    if (isTurn
        || state.getDeltas().getByteCount() > services.environment().tuning().backlogBytes()) {
      proposePruning();
    }
    if (isReleased()) {
      delayedCommands.proposeAll(); // The next epoch may not come.
    }
    floorPruner.poll(latestEpoch.actor(), streams);
    history.poll();
    reporter.forgetReport();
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

  private void updateIfReleased() {
    if (isReleased()) {
      update.run();
    }
  }

  /** Acts on whatever changed in the current batch of events. */
  private void update() {
    if (proposer.isClosed()) {
      return;
    }
    Epoch sealed = sealer.poll(latestEpoch);
    if (sealed != null) {
      streams.seal(sealed);
    }
    if (reporter.hasSupersededPredecessors()) {
      streams.markSealsComplete();
    }
    catchUp.update(latestEpoch);
    streams.flush();
    reporter.recordMerges(latestEpoch);
    // No epoch can start before the release, but a divergence must stop the merging at once.
    if (isReleased() || !branchMatcher.listDivergedActors().isEmpty()) {
      reporter.reportProgress(latestEpoch);
    }
  }

  /** Returns whether the shard has released the latest epoch. */
  private boolean isReleased() {
    return services.epochs().getReleasedEpoch() >= latestEpoch.number();
  }
}
