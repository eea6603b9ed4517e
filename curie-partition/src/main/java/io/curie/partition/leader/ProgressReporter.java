package io.curie.partition.leader;

import io.curie.control.api.BranchProgress;
import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.LagStage;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.StageFrontier;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.Group;
import io.curie.partition.epoch.CatalogChangeTracker;
import io.curie.partition.epoch.EpochGrant;
import io.curie.partition.epoch.EpochHolds;
import io.curie.partition.epoch.Sealer;
import io.curie.partition.heal.CatchUpLeader;
import io.curie.partition.propose.DelayedCommands;
import io.curie.partition.propose.ProposalQueue;
import io.curie.partition.state.PartitionView;
import io.curie.partition.stream.AdmissionBudget;
import io.curie.partition.stream.StreamExchange;
import io.curie.protocol.Partitioner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the coordinator which epoch a leader has released, and which remote epochs it offers. */
final class ProgressReporter {
  private final EpochService epochs;
  private final AdmissionBudget budget;
  private final Group<?> group;
  private final PartitionView state;
  private final EpochGrant grant;
  private final EpochHolds epochHolds;
  private final Sealer sealer;
  private final ProposalQueue proposals;
  private final DelayedCommands delayedCommands;
  private final StreamExchange streams;
  private final BranchMatcher branchMatcher;
  private final CatchUpLeader catchUp;
  private final CatalogChangeTracker catalogChanges;
  private @Nullable PartitionProgress reportedProgress;
  private boolean isReleaseWithheld;

  /** The vector of the last epoch whose admission was seen to be completely merged. */
  private VersionVector mergedEpochs = VersionVector.EMPTY;

  /** The applied sequences at a time when no admission was being merged. */
  private VersionVector mergedSequences = VersionVector.EMPTY;

  ProgressReporter(
      EpochService epochs,
      AdmissionBudget budget,
      Group<?> group,
      PartitionView state,
      EpochGrant grant,
      EpochHolds epochHolds,
      Sealer sealer,
      ProposalQueue proposals,
      DelayedCommands delayedCommands,
      StreamExchange streams,
      BranchMatcher branchMatcher,
      CatchUpLeader catchUp) {
    this.epochs = epochs;
    this.budget = budget;
    this.group = group;
    this.state = state;
    this.grant = grant;
    this.epochHolds = epochHolds;
    this.sealer = sealer;
    this.proposals = proposals;
    this.delayedCommands = delayedCommands;
    this.streams = streams;
    this.branchMatcher = branchMatcher;
    this.catchUp = catchUp;
    catalogChanges = new CatalogChangeTracker(state.getDeltas());
  }

  /** Makes the next {@link #reportProgress} send its report, because the last may be lost. */
  void forgetReport() {
    reportedProgress = null;
  }

  boolean hasReportedWork() {
    return reportedProgress != null && reportedProgress.hasWork();
  }

  /** Returns whether a batch kept the last report from releasing its epoch. */
  boolean isReleaseWithheld() {
    return isReleaseWithheld;
  }

  /** Sends a report, unless it equals the last one. */
  void reportProgress(Epoch latestEpoch) {
    PartitionProgress progress = getProgress(latestEpoch);
    if (!progress.equals(reportedProgress)) {
      reportedProgress = progress;
      epochs.reportProgress(progress);
    }
    isReleaseWithheld = epochHolds.isWithholdingRelease();
  }

  /** Must be called whenever an admission may have ended. */
  void recordMerges(Epoch latestEpoch) {
    if (!state.hasUnfinishedCommand()) {
      mergedSequences = state.getDeltas().getAppliedSequences();
    }
    if (!isMerging(latestEpoch)) {
      mergedEpochs = latestEpoch.vector();
    }
  }

  /** Returns how far each remote actor's epochs have come in this partition. */
  List<StageFrontier> listFrontiers() {
    List<StageFrontier> frontiers = streams.listFrontiers();
    for (int index = 0; index < mergedEpochs.size(); index++) {
      int actor = mergedEpochs.getActor(index);
      frontiers.add(
          new StageFrontier(LagStage.MERGED, actor, mergedEpochs.get(actor), group.getId()));
    }
    return frontiers;
  }

  /** Returns whether this leader has sealed every epoch that its predecessors' reports affected. */
  boolean hasSupersededPredecessors() {
    return grant.followsOwnRelease(sealer.getConfirmedEpoch());
  }

  private boolean isMerging(Epoch latestEpoch) {
    return state.hasUnfinishedCommand() || state.isChangedBy(latestEpoch);
  }

  /** The next admission, and the writes behind it, then wait only briefly for the running one. */
  private boolean mayPipelineOffer(Epoch latestEpoch) {
    if (latestEpoch.catchUp() != null || state.isBetweenEpochs()) {
      return false;
    }
    int actor = latestEpoch.actor();
    VersionVector admitted = state.getDeltas().findSequences(latestEpoch.vector());
    return budget.mayPipelineOffer(
        admitted.with(actor, 0).getSum() - mergedSequences.with(actor, 0).getSum());
  }

  private PartitionProgress getProgress(Epoch latestEpoch) {
    VersionVector windowEpochs = streams.pollAdmissibleEpochs(latestEpoch);
    // A further admission would make every later entry wait for the rest of the running one.
    // A new leader would also combine it with one that is not in the log yet.
    VersionVector admissibleEpochs =
        proposals.pollAdmissionDelay() || (isMerging(latestEpoch) && !mayPipelineOffer(latestEpoch))
            ? VersionVector.EMPTY
            : windowEpochs;
    boolean hasWork =
        state.getLastWriteEpoch() >= latestEpoch.number()
            || streams.isAwaitingAdmission()
            || delayedCommands.hasDeltas()
            || epochHolds.hasWaiters()
            || !hasSupersededPredecessors();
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
        catchUp.getProgress(),
        new BranchProgress(
            branchMatcher.listDivergedActors(),
            branchMatcher.listMatchedActors(),
            streams.listUnfenceableActors(),
            streams.listEpochlessActors(latestEpoch),
            streams.listPeerMatches(latestEpoch.vector())),
        group.getId() == Partitioner.SYSTEM_PARTITION
            ? catalogChanges.listChanges(latestEpoch.vector(), admissibleEpochs)
            : List.of());
  }
}
