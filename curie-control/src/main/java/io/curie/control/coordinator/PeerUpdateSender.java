package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.control.api.HostStatus;
import io.curie.control.api.Pin;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteHealth;
import io.curie.control.api.SiteLayout;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Tells the coordinators of the other sites the state of this one, in {@link PeerUpdate}s. */
final class PeerUpdateSender {
  /** The coordinator's next tick rounds this up to 250 ms. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(225).toNanos();

  private final Environment environment;
  private final SiteDirectory directory;
  private final ControlState state;
  private final List<SiteLink> links;
  private final HistoryExchange exchange;
  private final CatchUpPlanner catchUpPlanner;
  private final Retirements retirements;
  private final NodeTracker nodes;
  private final AsOfPlanner asOfPlanner;
  private long sentNanos;
  private long sequence;

  PeerUpdateSender(
      Environment environment,
      SiteDirectory directory,
      ControlState state,
      List<SiteLink> links,
      HistoryExchange exchange,
      CatchUpPlanner catchUpPlanner,
      Retirements retirements,
      NodeTracker nodes,
      AsOfPlanner asOfPlanner,
      long term) {
    this.environment = environment;
    this.directory = directory;
    this.state = state;
    this.links = links;
    this.exchange = exchange;
    this.catchUpPlanner = catchUpPlanner;
    this.retirements = retirements;
    this.nodes = nodes;
    this.asOfPlanner = asOfPlanner;
    sequence = term << Integer.SIZE;
  }

  /** Returns whether the periodic update is due. */
  boolean isDue() {
    return environment.clock().getMonotonicNanos() - sentNanos >= INTERVAL_NANOS;
  }

  /** Sends one update to each site. Requires a committed epoch. */
  void sendUpdates(VersionVector admissibleEpochs, SiteHealth health) {
    sentNanos = environment.clock().getMonotonicNanos();
    Epoch epoch = state.getEpoch();
    SiteLayout layout = state.getLayout();
    Map<Integer, VersionVector> requests = exchange.planRequests();

    List<Integer> downNodeIds =
        nodes.listDownNodes(layout).stream()
            .filter(nodeId -> !layout.drainedNodeIds().contains(nodeId))
            .sorted()
            .toList();
    List<String> releases =
        nodes.getHostStatuses(layout).values().stream()
            .map(HostStatus::release)
            .distinct()
            .sorted()
            .toList();
    var summary = new PeerUpdate.Summary(health, downNodeIds, releases);
    for (SiteLink link : links) {
      int site = link.getSite();
      PeerUpdate last = link.isInboundLinkUp() ? link.findLastUpdate() : null;
      // The configuration of a silent site may have outdated endpoints of this one.
      boolean knowsNodes = last != null && last.knownNodesHash() == layout.nodes().hashCode();
      Pin pin = PinPlanner.findPin(epoch, site);
      var update =
          new PeerUpdate(
              epoch.actor(),
              environment.address().node(),
              ++sequence,
              link.isInboundLinkUp(),
              state.isRolledBack(),
              link.seesDivergence(),
              layout.isOpen(),
              layout.syncState(),
              epoch.vector(),
              exchange.createHistory(link, requests.getOrDefault(site, VersionVector.EMPTY)),
              new PeerUpdate.CatchUpState(
                  catchUpPlanner.getPinRequestId(site),
                  catchUpPlanner.getHeldPinId(site),
                  catchUpPlanner.getRoundStatus(),
                  catchUpPlanner.listChainProgress(site),
                  admissibleEpochs,
                  pin,
                  pin == null ? CoordinatorTermHistory.EMPTY : state.getTerms(),
                  catchUpPlanner.listRelayedSites(site)),
              retirements.getAnnounced(),
              epoch.closedActors(),
              retirements.listHeardUpdates().stream().map(PeerUpdate::actor).toList(),
              layout.siteNodes().get(site).hashCode(),
              knowsNodes ? List.of() : layout.nodes(),
              summary,
              Math.max(0, environment.clock().getWallMillis()),
              asOfPlanner.createClaims(link));
      link.send(update, directory.getNodeIds(site));
    }
  }
}
