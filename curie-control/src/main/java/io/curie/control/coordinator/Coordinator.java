package io.curie.control.coordinator;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.EndedActors;
import io.curie.control.api.Epoch;
import io.curie.control.api.FullSyncStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.SiteHealth;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.ControlCommand.MarkRolledBack;
import io.curie.control.coordinator.ControlCommand.StartEpoch;
import io.curie.control.coordinator.ControlReplica.Services;
import io.curie.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.control.coordinator.CoordinatorMessage.LagReport;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.control.layout.LayoutEditor;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.multiraft.Group;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The epoch coordinator of one leadership term. It proposes one epoch at a time, publishes it,
 * announces it to every shard, and keeps the other sites informed.
 */
public final class Coordinator {
  private static final long ALL_TERMS_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** Shares its wake-ups with Raft's tick, so an idle coordinator adds none. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** The next tick rounds this up to 1 s. */
  private static final long MAX_EPOCH_NANOS = Duration.ofMillis(975).toNanos();

  private static final int TICKS_PER_REBALANCE = 10;

  private final Services services;
  private final Environment environment;
  private final Group<Boolean> group;
  private final ControlState state;
  private final LeadershipTerm term = new LeadershipTerm();
  private final List<SiteLink> links = new ArrayList<>();
  private final InSyncSites inSyncSites;
  private final ProgressTable progress;
  private final EpochPace pace;
  private final StallDetector stalls;
  private final LagTracker lags;
  private final NodeTracker nodes;
  private final WeightController weights;
  private final OutageDetector outages;
  private final ClockSamples clocks;
  private final ReturnTracker returnTracker;
  private final HistoryExchange exchange;
  private final CatchUpPlanner catchUpPlanner;
  private final CatchUpLogger catchUpLogger;
  private final CatchUpMonitor catchUpMonitor;
  private final BackupOperations backups;
  private final AsOfPlanner asOfPlanner;
  private final EpochPlanner planner;
  private final FirstSync firstSync = new FirstSync(links);
  private final LayoutManager layoutManager;
  private final VersionNegotiator versions;
  private final Retirements retirements;
  private final AdminHandler adminHandler;
  private final PeerUpdateSender peerUpdateSender;
  private final Runnable peerUpdateTrigger;

  /** Whether this term has committed its layout, and the site has an epoch. */
  private boolean isEstablished;

  private boolean isEpochInFlight;
  private boolean isAnnouncementDue;
  private SiteHealth health = SiteHealth.of(SiteAvailability.NO_COORDINATOR);
  private long nextIdleEpochNanos = Long.MIN_VALUE;
  private long allTermsDueNanos = Long.MIN_VALUE;
  private long announcementNanos;
  private long weightRound;
  private long tickCount;

  Coordinator(Services services, Group<Boolean> group, ControlState state) {
    this.services = services;
    this.group = group;
    this.state = state;
    environment = services.environment();
    for (int site = 0; site < environment.cluster().sites().size(); site++) {
      if (site != environment.address().site()) {
        links.add(new SiteLink(environment, site));
      }
    }
    inSyncSites = new InSyncSites(environment.clock(), links);
    var received = new ReceivedHistory();
    progress = new ProgressTable(environment.clock(), environment.cluster().partitionCount());
    pace = new EpochPace(environment.clock());
    stalls = new StallDetector(environment.clock(), progress, links, inSyncSites);
    lags = new LagTracker(environment.clock(), state, received, progress, links);
    nodes = new NodeTracker(environment, services.directory());
    outages = new OutageDetector(environment, nodes, progress);
    clocks = new ClockSamples(environment.clock());
    returnTracker = new ReturnTracker(environment, links);
    weights =
        new WeightController(
            environment.cluster(),
            environment.address().site(),
            services.directory().listReducedWeights());
    exchange = new HistoryExchange(environment, state, progress, received, links);
    backups = new BackupOperations(environment, state, progress);
    var snapshots = new SnapshotLeases(environment.clock(), state.findEpoch());
    catchUpPlanner =
        new CatchUpPlanner(
            environment, state, progress, exchange, backups, links, inSyncSites, stalls, nodes);

    SiteLayout layout =
        Objects.requireNonNullElse(state.findLayout(), services.directory().getLayout());
    layoutManager = new LayoutManager(group, state, nodes, services.registerClient(), layout);
    versions = new VersionNegotiator(environment, state, layoutManager, nodes, term, links);
    retirements =
        new Retirements(environment.cluster(), state, layoutManager, received, progress, links);
    asOfPlanner = new AsOfPlanner(environment, state, links);
    planner =
        new EpochPlanner(
            environment,
            state,
            progress,
            received,
            exchange,
            catchUpPlanner,
            backups,
            snapshots,
            retirements,
            links,
            inSyncSites,
            asOfPlanner);
    adminHandler =
        new AdminHandler(
            environment,
            group,
            term,
            state,
            layoutManager,
            nodes,
            weights,
            backups,
            snapshots,
            retirements,
            links,
            this::createStatusReport);
    peerUpdateSender =
        new PeerUpdateSender(
            environment,
            services.directory(),
            state,
            links,
            exchange,
            catchUpPlanner,
            retirements,
            nodes,
            asOfPlanner,
            group.getTerm());
    peerUpdateTrigger = environment.scheduler().createTrigger(this::sendPeerUpdates);
    catchUpLogger = new CatchUpLogger(environment.clock());
    catchUpMonitor = new CatchUpMonitor(environment, progress, nodes, weights);
  }

  void start() {
    if (term.hasEnded()) {
      return;
    }
    LOG.info("This node is the epoch coordinator in term {}", group.getTerm());

    layoutManager.commitEdit(
        editor -> editor.addConfiguredSites(environment.cluster()),
        term.createListener(this::resumeEpochs));
    isEpochInFlight = true;
    environment.scheduler().scheduleAligned(TICK_INTERVAL, this::tick);
  }

  /** The last committed epoch may be unpublished, and its releases are unknown in this term. */
  private void resumeEpochs() {
    Epoch last = state.findEpoch();
    if (last == null) {
      proposeEpoch();
    } else {
      distributeEpoch(last);
    }
  }

  void close() {
    term.end();
  }

  /** Handles a message for the coordinator. Until the term is established it is dropped. */
  public void receive(Address source, ControlMessage message) {
    if (!isEstablished) {
      return;
    }
    if (message instanceof ShardReport report) {
      receiveReport(source, report);
    } else if (message instanceof LagReport report) {
      lags.recordFrontiers(source, report.frontiers());
    } else if (message instanceof PeerUpdate update) {
      links.stream()
          .filter(link -> link.getSite() == update.getSite())
          .forEach(link -> receivePeerUpdate(link, update));
    } else if (message instanceof CoordinatorMessage.StagingBacklog) {
      catchUpMonitor.recordBacklog(source);
    } else if (message instanceof CoordinatorMessage.SiteVersion version) {
      versions.receive(version);
    } else if (message instanceof AdminRequest request) {
      adminHandler.receive(source, request);
      if (request.operation() == AdminOperation.SNAPSHOT_PIN) {
        proposeEpochIfDue();
      }
    }
  }

  private void tick() {
    if (term.hasEnded()) {
      return;
    }
    environment.scheduler().scheduleAligned(TICK_INTERVAL, this::tick);
    if (!isEstablished) {
      return;
    }
    tickCount++;
    versions.tick();
    outages.tick(state.getLayout());
    updateHealth();
    updateWeightsIfDue();
    inSyncSites.updateLags(state.getEpoch());
    if (catchUpPlanner.updateRequest() || peerUpdateSender.isDue()) {
      peerUpdateTrigger.run();
    }
    if (tickCount % TICKS_PER_REBALANCE == 0) {
      layoutManager.rebalance(weights, environment.siteClock().getWallMillis());
      sendLayoutToDownShards();
      stalls.updateStalls(state.getEpoch());
      lags.sampleLags();
      catchUpLogger.recordFullSyncs(FullSyncStatus.sum(progress.listCurrent()));
    }
    if (state.isRolledBack()) {
      layoutManager.editLayout(LayoutEditor::markRolledBack);
    }
    openSiteIfSynced();
    proposeEpochIfDue();
    // A shard that missed the announcement would never release the epoch.
    boolean isReleaseLate =
        getNowNanos() - announcementNanos >= pace.getReleaseTimeout().toNanos()
            && !progress.isReleased(state.getEpoch().number());
    if (!isEpochInFlight && (isAnnouncementDue || isReleaseLate)) {
      announceEpoch(services.registerClient().getLatestEpoch());
    }
  }

  private void updateHealth() {
    SiteLayout layout = layoutManager.getProposedLayout();
    boolean isCatchingUp = returnTracker.planCatchingUp(layout, state.getEpoch());
    if (isCatchingUp != layout.isCatchingUp()) {
      layoutManager.editLayout(editor -> editor.setCatchingUp(isCatchingUp));
    }
    SiteHealth assessed = outages.assessHealth(layoutManager.getProposedLayout());
    if (!assessed.equals(health)) {
      health = assessed;
      isAnnouncementDue = true;
      LOG.info(
          "The site has availability={} unavailable_partition_count={} nodes_to_start={}",
          health.availability().getWireName(),
          health.unavailablePartitions().size(),
          health.nodeIdsToStart());
    }
  }

  /** A slow coordinator skips ticks, and must still find itself slow in time. */
  private void updateWeightsIfDue() {
    long round = getNowNanos() / WeightController.ROUND.toNanos();
    if (round != weightRound) {
      weightRound = round;
      catchUpMonitor.recordRound(state.getEpoch().catchUp());
      isAnnouncementDue |= weights.updateWeights(state.getLayout());
    }
  }

  /** No timeout may replace a release: a leader that is not heard may still use its grant. */
  private void proposeEpochIfDue() {
    if (!isEpochInFlight
        && progress.isReleased(state.getEpoch().number())
        && (progress.hasWork()
            || planner.hasLargeAdmission()
            || planner.isCatchUpStepDue()
            || getNowNanos() >= nextIdleEpochNanos)) {
      proposeEpoch();
    }
  }

  /**
   * A shard with an empty or old disk may know the endpoint of no node that is still in the site.
   */
  private void sendLayoutToDownShards() {
    var update = new LayoutReply(0, state.getLayout());
    nodes
        .listDownShards(update.layout())
        .forEach(shard -> environment.network().send(shard, update));
  }

  private void proposeEpoch() {
    Epoch previous = state.findEpoch();
    for (int actor : asOfPlanner.listNewlyCompleteActors()) {
      group.propose(new ControlCommand.MarkComplete(actor).toBytes(), null);
    }
    ControlCommand idleTimes = backups.measureIdleTimes();
    if (!idleTimes.equals(state.getIdleTimes())) {
      group.propose(idleTimes.toBytes(), null);
    }
    StartEpoch command = planner.planEpoch();
    planGrants(command.epoch());
    isEpochInFlight = true;
    nextIdleEpochNanos = getNowNanos() + MAX_EPOCH_NANOS;
    group.propose(
        command.toBytes(),
        term.createListener(
            () -> {
              catchUpLogger.recordStep(
                  previous == null ? null : previous.catchUp(), command.epoch().catchUp());
              distributeEpoch(command.epoch());
            }));
  }

  /** A catch-up takes several epochs per round, so those stay short. */
  private void planGrants(Epoch next) {
    if (!isEstablished || next.catchUp() != null || next.hasTransferPins()) {
      pace.planShortGrants();
    } else {
      pace.planGrants(
          EpochPace.getEconomicGrant(
              environment.tuning().statusesPerRound(),
              state.getLayout().nodes().size() * environment.cluster().shardCount(),
              progress.countPartitionsWithWork()),
          weights.getMedianDelay());
    }
  }

  private void distributeEpoch(Epoch committed) {
    if (!isEstablished) {
      isEstablished = true;
      updateHealth();
    }
    backups.recordCatchUp(committed.catchUp());
    retirements.adopt(new EndedActors(committed.closedActors(), committed.closedActors()));
    peerUpdateTrigger.run();
    publishEpoch(committed);
  }

  private void publishEpoch(Epoch epoch) {
    services
        .registerClient()
        .publishEpoch(
            epoch,
            published -> {
              if (term.hasEnded()) {
                return;
              }
              if (published == null) {
                publishEpoch(epoch);
              } else {
                isEpochInFlight = false;
                openSiteIfSynced();
                announceEpoch(published);
              }
            });
  }

  private void openSiteIfSynced() {
    Epoch published = services.registerClient().getLatestEpoch();
    if (published == null) {
      return;
    }
    SiteLayout layout = layoutManager.getProposedLayout();
    boolean isOpening =
        !layout.isOpen()
            && firstSync.checkReadiness(published, nodes.getIndexedEpoch(state.getLayout()));
    SiteLayout.SyncState syncState = firstSync.planSyncState(published, layout, isOpening);
    if (isOpening) {
      layoutManager.commitEdit(
          editor -> {
            editor.openSite();
            editor.setSyncState(syncState);
          },
          term.createListener(this::announceOpening));
    } else if (syncState != layout.syncState()) {
      layoutManager.commitEdit(
          editor -> editor.setSyncState(syncState),
          term.createListener(() -> LOG.info("The site has sync_state={}", syncState)));
    }
  }

  private void announceOpening() {
    LOG.info("The site has had its first sync, and serves clients");
    updateHealth();
    announceEpoch(services.registerClient().getLatestEpoch());
  }

  private void announceEpoch(@Nullable Epoch published) {
    // A deposed coordinator can learn its successor's epochs, but lacks their terms.
    if (published == null || published.number() > state.getEpoch().number()) {
      return;
    }
    isAnnouncementDue = false;
    announcementNanos = getNowNanos();
    pace.recordAnnouncement(published.number());
    SiteLayout layout = state.getLayout();
    boolean hasAllTerms = announcementNanos >= allTermsDueNanos;
    if (hasAllTerms) {
      allTermsDueNanos = announcementNanos + ALL_TERMS_INTERVAL_NANOS;
    }
    var announcement =
        new Announcement(
            published,
            /* grantMillis= */ 0,
            hasAllTerms ? state.getTerms() : state.getTerms().dropBefore(published.vector()),
            hasAllTerms,
            layout.version(),
            nodes.getLeaderHints(layout),
            nodes.getDownMillisByNode(layout),
            health,
            weights.listReducedWeights(),
            listSites(this::mayStartStreams),
            listSites(SiteLink::hasDiverged),
            catchUpPlanner.selectRelaySites(),
            clocks.findSiteMillis(layout.nodes().size()));
    for (Address shard : nodes.listShards(layout)) {
      environment.network().send(shard, announcement.withGrant(pace.getGrantDuration(shard)));
    }
  }

  private boolean mayStartStreams(SiteLink link) {
    PeerUpdate update = link.findLiveUpdate();
    return update != null && !state.isRolledBack() && progress.isMatched(update.actor());
  }

  private List<Integer> listSites(Predicate<SiteLink> filter) {
    return links.stream().filter(filter).map(SiteLink::getSite).toList();
  }

  private void receiveReport(Address source, ShardReport report) {
    SiteLayout layout = state.getLayout();
    if (report.actor() != layout.actor()) {
      return;
    }
    if (report.layoutVersion() < layout.version()) {
      environment.network().send(source, new LayoutReply(0, layout));
    }
    isAnnouncementDue |= nodes.recordReport(source, report);
    clocks.recordSample(source.node(), report.wallMillis(), report.isClockConfirmed());
    if (outages.recordReport(source, report)
        && !isEpochInFlight
        && !health.unavailablePartitions().isEmpty()) {
      // The node is about to report itself ready, so the refusals must not wait for a tick.
      updateHealth();
      announceEpoch(services.registerClient().getLatestEpoch());
    }
    // A damaged shard counts as silent, because a read that it serves may halt its node.
    if (!report.isDamaged()) {
      weights.recordReport(source, report.delayMicros(), report.laggingNodeIds());
    }
    long epochNumber = state.getEpoch().number();
    boolean wasReleased = progress.isReleased(epochNumber);
    boolean hasWork = false;
    for (PartitionProgress partitionProgress : report.progress()) {
      if (progress.recordProgress(partitionProgress)) {
        pace.recordRelease(source, partitionProgress.releasedEpoch());
      }
      hasWork |= partitionProgress.hasWork();
      if (partitionProgress.branches().divergedActors().contains(layout.actor())) {
        markRolledBack();
      }
    }
    isAnnouncementDue |= progress.updateMatches();
    layoutManager.finishMoves(report);
    if (hasWork || !wasReleased) {
      proposeEpochIfDue();
    }
  }

  private void receivePeerUpdate(SiteLink link, PeerUpdate update) {
    if (layoutManager.getProposedLayout().endedActors().isFenced(update.actor())) {
      return;
    }
    if (!state.isRolledBack()
        && (exchange.provesRollback(update) || progress.hasDiverged(state.getEpoch().actor()))) {
      markRolledBack();
      return;
    }

    PeerUpdate previous = link.findLiveUpdate();
    boolean wasHeard = link.isInboundLinkUp();
    boolean hadDiverged = link.hasDiverged();
    boolean hasOtherBranch =
        !exchange.listDivergedActors(update).isEmpty() || progress.hasDiverged(update.actor());
    if (!link.recordUpdate(update, hasOtherBranch)) {
      return;
    }
    if ((previous == null && link.findLiveUpdate() != null) || hadDiverged != link.hasDiverged()) {
      // The announcement starts or stops the shards' streams with the site.
      isAnnouncementDue = true;
    }
    isAnnouncementDue |=
        previous != null
            && !previous.catchUp().relayedSites().equals(update.catchUp().relayedSites());
    if (link.hasDiverged()) {
      if (!hadDiverged) {
        LOG.error(
            "Site {} holds another branch of a rolled-back site; merging with it has stopped",
            link.getSite());
        peerUpdateTrigger.run();
      }
      return;
    }
    retirements.adopt(update.endedActors());
    if (layoutManager.getProposedLayout().isRetired(link.getSite())) {
      layoutManager.editLayout(editor -> editor.setRetired(link.getSite(), false));
    }
    if (!update.nodes().isEmpty()) {
      layoutManager.editLayout(editor -> editor.setSiteNodes(link.getSite(), update.nodes()));
    }
    openSiteIfSynced();
    if (!update.isRolledBack()) {
      asOfPlanner.recordClaims(update);
    }
    boolean hasLongSpan = exchange.receiveSpans(update);
    boolean hasConnected = !wasHeard || (previous == null && link.findLiveUpdate() != null);
    if (hasLongSpan || hasConnected || exchange.hasUnservedRequest(previous, update)) {
      peerUpdateTrigger.run();
    }
  }

  /**
   * A deposed coordinator also lacks epochs that others have seen, but it cannot commit. The layout
   * suspends the site's tokens, so the shards get it without waiting for their next reports.
   */
  private void markRolledBack() {
    if (layoutManager.getProposedLayout().isRolledBack()) {
      return;
    }
    group.propose(new MarkRolledBack().toBytes(), null);
    layoutManager.commitEdit(
        LayoutEditor::markRolledBack,
        term.createListener(
            () -> {
              LOG.error(
                  "Another site has retired this incarnation, or has seen writes that it lost in a rollback; merging has stopped");
              var update = new LayoutReply(0, state.getLayout());
              nodes
                  .listShards(update.layout())
                  .forEach(shard -> environment.network().send(shard, update));
            }));
  }

  private StatusReport createStatusReport() {
    var view =
        new StatusReport.CoordinatorView(
            nodes,
            weights.listReducedWeights(),
            progress.listCurrent(),
            links,
            stalls.getStalls(),
            lags.measureLags(),
            lags.measureOutboundMillis(),
            health,
            returnTracker,
            asOfPlanner,
            state.getLastBackupMillis(),
            state.isRolledBack(),
            catchUpMonitor.getEstimate());
    return new StatusReport(
        environment,
        state.getLayout(),
        state.getEpoch(),
        nodes.listFullNodes(state.getLayout()),
        nodes.listRecoveringNodes(state.getLayout()),
        nodes.listDivergedNodes(state.getLayout()),
        /* isSalvaged= */ false,
        view);
  }

  private void sendPeerUpdates() {
    if (!term.hasEnded()) {
      peerUpdateSender.sendUpdates(progress.getStagedVector(), health);
    }
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
