package io.curie.replication.control.coordinator;

import io.curie.crdt.VersionVector;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import io.curie.replication.control.AdminArguments;
import io.curie.replication.control.CatchUp;
import io.curie.replication.control.ControlMessage;
import io.curie.replication.control.Epoch;
import io.curie.replication.control.PartitionProgress;
import io.curie.replication.control.Pin;
import io.curie.replication.control.SiteLayout;
import io.curie.replication.control.coordinator.ControlCommand.MarkRolledBack;
import io.curie.replication.control.coordinator.ControlCommand.StartEpoch;
import io.curie.replication.control.coordinator.ControlReplica.Services;
import io.curie.replication.control.coordinator.CoordinatorMessage.AdminReply;
import io.curie.replication.control.coordinator.CoordinatorMessage.AdminRequest;
import io.curie.replication.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.replication.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.replication.control.layout.LayoutEditor;
import io.curie.replication.control.layout.LayoutMessage.LayoutReply;
import io.curie.replication.group.Group;
import io.curie.replication.group.ProposalListener;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.ClusterConfig.Node;
import io.curie.replication.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  private static final String STOP_CHECK_OPERATION = "node.ok_to_stop";

  /** Shares its wake-ups with Raft's tick, so an idle coordinator adds none. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  // The next tick rounds these up to 1 s and 250 ms.
  private static final long MAX_EPOCH_NANOS = Duration.ofMillis(975).toNanos();
  private static final long PEER_UPDATE_INTERVAL_NANOS = Duration.ofMillis(225).toNanos();

  private static final int TICKS_PER_CATCH_UP_CHECK = 2;
  private static final int TICKS_PER_REBALANCE = 10;

  private final Services services;
  private final Environment environment;
  private final Group<Boolean> group;
  private final ControlState state;
  private final List<SiteLink> links = new ArrayList<>();
  private final Neighbors neighbors;
  private final ProgressTable progress;
  private final LoadHistory loadHistory;
  private final NodeTracker nodes;
  private final HistoryExchange exchange;
  private final CatchUpPlanner catchUpPlanner;
  private final BackupOperations backups;
  private final EpochPlanner planner;
  private final FirstSync firstSync = new FirstSync(links);
  private final LayoutManager layoutManager;
  private final Retirements retirements;
  private final Runnable peerUpdateTrigger;

  /** Whether this term has committed an epoch, which orders its messages after earlier terms'. */
  private boolean isEstablished;

  private boolean isClosed;
  private boolean isEpochInFlight;
  private boolean isEpochCheckScheduled;
  private boolean hasNewLeaderHints;
  private long epochStartNanos;
  private long peerUpdateNanos;
  private long peerUpdateCount;
  private long catchUpStartNanos;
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
    neighbors = new Neighbors(environment.clock(), links);
    var received = new ReceivedHistory();
    progress = new ProgressTable(environment.clock(), environment.cluster().partitionCount());
    loadHistory = new LoadHistory(environment.clock(), environment.cluster().partitionCount());
    nodes = new NodeTracker(environment, services.directory());
    exchange = new HistoryExchange(environment, state, received, links);
    backups = new BackupOperations(environment, state);
    catchUpPlanner =
        new CatchUpPlanner(environment, state, progress, exchange, backups, links, neighbors);

    SiteLayout layout =
        Objects.requireNonNullElse(state.findLayout(), services.directory().getLayout());
    layoutManager = new LayoutManager(group, state, nodes, services.registerClient(), layout);
    retirements =
        new Retirements(environment.cluster(), state, layoutManager, received, progress, links);
    planner =
        new EpochPlanner(
            environment,
            state,
            progress,
            received,
            exchange,
            catchUpPlanner,
            backups,
            retirements,
            links,
            neighbors);
    peerUpdateTrigger = environment.scheduler().createTrigger(this::sendPeerUpdates);
    catchUpStartNanos = getNowNanos();
  }

  void start() {
    if (isClosed) {
      return;
    }
    LOG.info("This node is the epoch coordinator in term {}", group.getTerm());

    layoutManager.commitEdit(
        editor -> editor.addConfiguredSites(environment.cluster()), onCommit(this::proposeEpoch));
    isEpochInFlight = true;
    environment.scheduler().scheduleAligned(TICK_INTERVAL, this::tick);
  }

  void close() {
    isClosed = true;
  }

  /** Handles a message for the coordinator. Before the term's first epoch it is dropped. */
  public void receive(Address source, ControlMessage message) {
    if (!isEstablished) {
      return;
    }
    if (message instanceof ShardReport report) {
      receiveReport(source, report);
    } else if (message instanceof PeerUpdate update) {
      links.stream()
          .filter(link -> link.getSite() == update.getSite())
          .forEach(link -> receivePeerUpdate(link, update));
    } else if (message instanceof AdminRequest request) {
      if (request.operation().equals(STOP_CHECK_OPERATION)) {
        // Only reports that follow the request show a node that was stopped just before it.
        environment
            .scheduler()
            .schedule(NodeTracker.HEALTH_TIMEOUT, () -> answerAdmin(source, request));
      } else {
        answerAdmin(source, request);
      }
    }
  }

  private void tick() {
    if (isClosed) {
      return;
    }
    environment.scheduler().scheduleAligned(TICK_INTERVAL, this::tick);
    if (!isEstablished) {
      return;
    }
    tickCount++;
    neighbors.updateLags(state.getEpoch());
    if ((tickCount % TICKS_PER_CATCH_UP_CHECK == 0 && catchUpPlanner.updateRequest())
        || getNowNanos() - peerUpdateNanos >= PEER_UPDATE_INTERVAL_NANOS) {
      peerUpdateTrigger.run();
    }
    if (tickCount % TICKS_PER_REBALANCE == 0) {
      layoutManager.rebalance();
      if (loadHistory.recordSample(progress.listCurrent())) {
        layoutManager.balanceLoad(loadHistory.listWindows());
      }
      sendLayoutToDownShards();
    }
    if (!isEpochCheckScheduled) {
      checkEpoch();
    }
  }

  /** Starts an epoch or announces new leaders if that is due, and repeats while there is work. */
  private void checkEpoch() {
    isEpochCheckScheduled = false;
    if (isClosed) {
      return;
    }
    boolean hasWork =
        progress.hasWork() || planner.hasLargeAdmission() || planner.isCatchUpStepDue();
    if (hasWork || hasNewLeaderHints) {
      scheduleEpochCheck();
    }
    if (mayStartEpoch() && (hasWork || getNowNanos() - epochStartNanos >= MAX_EPOCH_NANOS)) {
      proposeEpoch();
    } else if (hasNewLeaderHints && !isEpochInFlight) {
      announceEpoch(services.registerClient().getLatestEpoch());
    }
  }

  private void scheduleEpochCheck() {
    if (!isEpochCheckScheduled) {
      isEpochCheckScheduled = true;
      environment.scheduler().schedule(getEpochInterval(), this::checkEpoch);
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

  private Duration getEpochInterval() {
    return EpochPace.of(state.getLayout().nodes().size(), environment.cluster().shardCount())
        .epochInterval();
  }

  /**
   * Allows less than the interval, so that an epoch started between two checks skips at most one.
   */
  private boolean mayStartEpoch() {
    return !isEpochInFlight
        && getNowNanos() - epochStartNanos >= getEpochInterval().toNanos() * 3 / 4;
  }

  private void proposeEpoch() {
    Epoch previous = state.findEpoch();
    StartEpoch command = planner.planEpoch();
    isEpochInFlight = true;
    epochStartNanos = getNowNanos();
    group.propose(
        command.toBytes(),
        onCommit(
            () -> {
              isEstablished = true;
              recordCatchUpStep(
                  previous == null ? null : previous.catchUp(), command.epoch().catchUp());
              peerUpdateTrigger.run();
              publishEpoch(command.epoch());
            }));
  }

  private void publishEpoch(Epoch epoch) {
    services
        .registerClient()
        .publishEpoch(
            epoch,
            published -> {
              if (isClosed) {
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
    if (!layoutManager.getProposedLayout().isOpen()
        && published != null
        && firstSync.checkCompletion(published)) {
      layoutManager.commitEdit(LayoutEditor::openSite, onCommit(this::announceOpening));
    }
  }

  private void announceOpening() {
    LOG.info("The site has had its first sync, and serves clients");
    announceEpoch(services.registerClient().getLatestEpoch());
  }

  private void announceEpoch(@Nullable Epoch published) {
    if (published == null) {
      return;
    }
    hasNewLeaderHints = false;
    SiteLayout layout = state.getLayout();
    var announcement =
        new Announcement(
            published,
            layout.version(),
            nodes.getLeaderHints(layout),
            List.copyOf(nodes.listDownNodes(layout)),
            listSites(link -> link.findLiveUpdate() != null && !state.isRolledBack()),
            listSites(SiteLink::hasDiverged));
    nodes.listShards(layout).forEach(shard -> environment.network().send(shard, announcement));
  }

  private List<Integer> listSites(Predicate<SiteLink> filter) {
    return links.stream().filter(filter).map(SiteLink::getSite).toList();
  }

  private void recordCatchUpStep(@Nullable CatchUp before, @Nullable CatchUp after) {
    backups.recordCatchUp(after);
    if (before == null && after != null) {
      catchUpStartNanos = getNowNanos();
      LOG.info("Catch-up {} from site {} started", after.id(), after.sourceSite());
    } else if (before != null && after != null && before.isAdmitted() != after.isAdmitted()) {
      catchUpStartNanos = getNowNanos();
      LOG.info("Catch-up {} was admitted", after.id());
    } else if (before != null && after == null) {
      LOG.info("Catch-up {} was {}", before.id(), before.isAdmitted() ? "applied" : "aborted");
    }
  }

  private void receiveReport(Address source, ShardReport report) {
    SiteLayout layout = state.getLayout();
    if (report.actor() != layout.actor()) {
      return;
    }
    if (report.layoutVersion() < layout.version()) {
      environment.network().send(source, new LayoutReply(0, layout));
    }
    hasNewLeaderHints |= nodes.recordReport(source, report);
    boolean hasWork = false;
    for (PartitionProgress partitionProgress : report.progress()) {
      progress.recordProgress(partitionProgress);
      hasWork |= partitionProgress.hasWork();
    }
    layoutManager.finishMoves(report);
    if (hasWork || hasNewLeaderHints) {
      scheduleEpochCheck();
    }
    // After idleness the first write does not wait for the next check.
    if (hasWork
        && mayStartEpoch()
        && getNowNanos() - epochStartNanos >= 2 * getEpochInterval().toNanos()) {
      proposeEpoch();
    }
  }

  private void receivePeerUpdate(SiteLink link, PeerUpdate update) {
    if (layoutManager.getProposedLayout().endedActors().isFenced(update.actor())) {
      return;
    }
    if (!state.isRolledBack() && exchange.provesRollback(update)) {
      // A deposed coordinator also lacks epochs that others have seen, but it cannot commit.
      group.propose(
          new MarkRolledBack().toBytes(),
          onCommit(
              () ->
                  LOG.error(
                      "Site {} has retired this incarnation, or has seen epochs that it lost in a rollback; merging has stopped",
                      link.getSite())));
      return;
    }

    PeerUpdate previous = link.findLiveUpdate();
    boolean wasHeard = link.isHeard();
    boolean hadDiverged = link.hasDiverged();
    if (!link.recordUpdate(update, !exchange.listDivergedActors(update).isEmpty())) {
      return;
    }
    if ((previous == null && link.findLiveUpdate() != null) || hadDiverged != link.hasDiverged()) {
      // The announcement starts or stops the shards' streams with the site.
      hasNewLeaderHints = true;
      scheduleEpochCheck();
    }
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
    boolean hasLongSegment = exchange.receiveSegments(update);
    boolean hasConnected = !wasHeard || (previous == null && link.findLiveUpdate() != null);
    if (hasLongSegment || hasConnected || exchange.hasUnservedRequest(previous, update)) {
      peerUpdateTrigger.run();
    }
  }

  private void sendPeerUpdates() {
    if (isClosed) {
      return;
    }
    peerUpdateNanos = getNowNanos();
    Epoch epoch = state.getEpoch();
    SiteLayout layout = state.getLayout();
    Map<Integer, VersionVector> requests = exchange.planRequests();
    boolean isTransferring = catchUpPlanner.isTransferring();
    List<Node> configuredNodes =
        environment.cluster().sites().get(environment.address().site()).nodes();
    for (SiteLink link : links) {
      int site = link.getSite();
      PeerUpdate last = link.isHeard() ? link.findLastUpdate() : null;
      int knownNodesHash = last == null ? configuredNodes.hashCode() : last.knownNodesHash();
      Pin pin = PinPlanner.findPin(epoch, site);
      var update =
          new PeerUpdate(
              epoch.actor(),
              environment.address().node(),
              ++peerUpdateCount,
              link.isHeard(),
              state.isRolledBack(),
              link.seesDivergence(),
              layout.isOpen(),
              epoch.vector(),
              exchange.createHistory(link, requests.getOrDefault(site, VersionVector.EMPTY)),
              new PeerUpdate.CatchUpState(
                  catchUpPlanner.getPinRequestId(site),
                  catchUpPlanner.getHeldPinId(site),
                  isTransferring,
                  pin,
                  pin == null ? TermHistory.EMPTY : state.getTerms()),
              retirements.getAnnounced(),
              layout.siteNodes().get(site).hashCode(),
              knownNodesHash == layout.nodes().hashCode() ? List.of() : layout.nodes());
      link.send(update, services.directory().getNodeIds(site));
    }
  }

  private void answerAdmin(Address source, AdminRequest request) {
    if (isClosed) {
      return;
    }
    try {
      executeAdmin(source, request);
    } catch (CurieException error) {
      environment.network().send(source, new AdminReply(request.id(), Value.NULL, error));
    }
  }

  private void executeAdmin(Address source, AdminRequest request) {
    SiteLayout layout = layoutManager.getProposedLayout();
    if (request.operation().equals(AdminClient.STATUS_OPERATION)) {
      var view =
          new StatusReport.CoordinatorView(
              nodes,
              progress.listCurrent(),
              links,
              state.isRolledBack(),
              getNowNanos() - catchUpStartNanos);
      Value status =
          new StatusReport(environment, state.getLayout(), state.getEpoch(), view).toValue();
      environment.network().send(source, new AdminReply(request.id(), status, null));
    } else if (BackupOperations.serves(request.operation())) {
      Value result = backups.execute(request.operation(), new AdminArguments(request.arguments()));
      environment.network().send(source, new AdminReply(request.id(), result, null));
    } else if (request.operation().equals("site.describe")
        || request.operation().equals("site.fence")) {
      var arguments = new AdminArguments(request.arguments());
      Value result =
          request.operation().equals("site.fence")
              ? retirements.fence(arguments)
              : retirements.describeSite(arguments);
      environment.network().send(source, new AdminReply(request.id(), result, null));
    } else if (request.operation().equals(STOP_CHECK_OPERATION)) {
      Value result =
          new NodeOperations(layout, request.arguments())
              .checkStop(nodes.listUnhealthyNodes(layout));
      environment.network().send(source, new AdminReply(request.id(), result, null));
    } else {
      layoutManager.commitEdit(
          switch (request.operation()) {
            case "site.open" -> LayoutEditor::openSite;
            case "site.retire" -> retirements.retire(new AdminArguments(request.arguments()));
            default ->
                new NodeOperations(layout, request.arguments()).planEdit(request.operation());
          },
          onCommit(
              () -> {
                Value result = Value.from(Map.of("layout_version", state.getLayout().version()));
                environment.network().send(source, new AdminReply(request.id(), result, null));
              }));
    }
  }

  /** Returns a listener that runs {@code task} if the command commits while this term lasts. */
  private ProposalListener<Boolean> onCommit(Runnable task) {
    return new ProposalListener<>() {
      @Override
      public void onApplied(Boolean result) {
        if (!isClosed) {
          task.run();
        }
      }

      @Override
      public void onUnknown() {
        // Leadership has ended, and the next coordinator starts from the committed state.
      }
    };
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
