package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.FullSyncStatus;
import io.curie.control.api.HostStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ScrubStatus;
import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteHealth;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.TransferSize;
import io.curie.control.coordinator.LagTracker.SiteLag;
import io.curie.control.coordinator.LagTracker.StageLag;
import io.curie.control.coordinator.StallDetector.Stall;
import io.curie.control.layout.Placement;
import io.curie.crdt.Actor;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a site's status document. What only the coordinator knows is null or {@code "unknown"} in
 * the document of a shard that cannot reach it.
 */
final class StatusReport {
  /**
   * The coordinator's knowledge.
   *
   * @param catchUpEstimate that of the listed catch-up
   */
  record CoordinatorView(
      NodeTracker nodes,
      List<ShardWeight> reducedWeights,
      List<PartitionProgress> progress,
      List<SiteLink> links,
      Map<Integer, Stall> stallsBySite,
      Map<Integer, SiteLag> lagsBySite,
      long outboundLagMillis,
      SiteHealth health,
      ReturnTracker returnTracker,
      AsOfPlanner asOfPlanner,
      long lastBackupMillis,
      boolean isRolledBack,
      CatchUpForecast.Estimate catchUpEstimate) {}

  private final Environment environment;
  private final @Nullable SiteLayout layout;
  private final @Nullable Epoch epoch;
  private final Set<Integer> fullNodeIds;
  private final Set<Integer> recoveringNodeIds;
  private final List<Integer> divergedNodeIds;
  private final @Nullable CoordinatorView view;
  private final boolean isSalvaged;

  StatusReport(
      Environment environment,
      @Nullable SiteLayout layout,
      @Nullable Epoch epoch,
      Set<Integer> fullNodeIds,
      Set<Integer> recoveringNodeIds,
      List<Integer> divergedNodeIds,
      boolean isSalvaged,
      @Nullable CoordinatorView view) {
    this.environment = environment;
    this.layout = layout;
    this.epoch = epoch;
    this.fullNodeIds = fullNodeIds;
    this.recoveringNodeIds = recoveringNodeIds;
    this.divergedNodeIds = divergedNodeIds;
    this.isSalvaged = isSalvaged;
    this.view = view;
  }

  Value toValue() {
    Map<String, @Nullable Object> status = new LinkedHashMap<>();
    status.put("site", getSiteName(environment.address().site()));
    status.put("site_index", environment.address().site());
    status.put("cluster", environment.cluster().getFingerprint());
    status.put("state", getSiteState());
    status.put(
        "availability",
        (view == null ? SiteAvailability.NO_COORDINATOR : view.health().availability())
            .getWireName());
    status.put("outage", view == null ? null : describeOutage(view.health()));
    status.put("catching_up", describeReturn());
    status.put("warnings", listWarnings());
    status.put("format_version", findFormatVersion(environment.address().site()));
    status.put("awaiting_first_sync", layout == null ? null : !layout.isOpen());
    status.put("incarnation", layout == null ? null : Integer.toHexString(layout.actor()));
    status.put(
        "former_incarnation_sites", epoch == null ? null : listFormerIncarnationSites(epoch));
    status.put("epoch", epoch == null ? null : epoch.number());
    status.put("outbound_lag_ms", view == null ? null : view.outboundLagMillis());
    status.put("coordinator", view == null ? null : environment.address().node());
    status.put("last_backup_ms", view == null ? null : view.lastBackupMillis());
    status.put("nodes", describeNodes());
    status.put("partitions", describePartitions());
    status.put(
        "scrub",
        view == null || layout == null ? null : describeScrub(view.nodes().getScrubStatus(layout)));
    status.put(
        "peers",
        IntStream.range(0, environment.cluster().sites().size())
            .filter(site -> site != environment.address().site())
            .mapToObj(this::describePeer)
            .toList());
    return Value.from(status);
  }

  private static @Nullable Map<String, Object> describeOutage(SiteHealth health) {
    return health.unavailablePartitions().isEmpty()
        ? null
        : Map.of(
            "partitions",
            health.unavailablePartitions(),
            "nodes_to_start",
            health.nodeIdsToStart());
  }

  private @Nullable Map<String, Object> describeReturn() {
    if (view == null
        || layout == null
        || epoch == null
        || !layout.isCatchingUp()
        || !view.health().availability().isServing()) {
      return null;
    }
    CatchUp catchUp = epoch.catchUp();
    double fraction =
        catchUp == null || catchUp.isAdmitted()
            ? view.returnTracker().getAdmittedFraction(epoch)
            : view.catchUpEstimate().percent() / 100.0;
    return Map.of(
        "sites",
        view.returnTracker().listAwaitedSites().stream().map(this::getSiteName).toList(),
        "percent",
        (int) (100 * fraction));
  }

  /** Returns the sites with several incarnations that are not closed. Tombstones wait for each. */
  private List<String> listFormerIncarnationSites(Epoch latest) {
    List<Integer> sites =
        IntStream.range(0, latest.vector().size())
            .map(latest.vector()::getActor)
            .filter(actor -> !Actor.isSalvageActor(actor) && !latest.closedActors().contains(actor))
            .mapToObj(Actor::getSite)
            .toList();
    return IntStream.range(0, environment.cluster().sites().size())
        .filter(site -> Collections.frequency(sites, site) > 1)
        .mapToObj(this::getSiteName)
        .toList();
  }

  private List<Map<String, String>> listWarnings() {
    List<Map<String, String>> warnings = new ArrayList<>();
    if (view != null && layout != null) {
      warnings.addAll(
          StatusWarnings.listWarnings(
              environment.cluster(), layout, view.nodes().getHostStatuses(layout), view.links()));
      view.lagsBySite()
          .forEach(
              (site, lag) -> {
                if (lag.isPersistent()) {
                  warnings.add(
                      StatusWarnings.createLagWarning(getSiteName(site), lag, view.nodes()));
                }
              });
    }
    boolean lacksMajority = view == null || !view.health().unavailablePartitions().isEmpty();
    if (lacksMajority && !isSalvaged && !recoveringNodeIds.isEmpty()) {
      warnings.add(StatusWarnings.createRecoveryWarning(recoveringNodeIds));
    }
    return warnings;
  }

  private @Nullable Integer findFormatVersion(int site) {
    return layout == null ? null : layout.getFormatVersion(site);
  }

  private String getSiteState() {
    if (isSalvaged) {
      return "salvaged";
    }
    if (view == null) {
      return layout == null ? "waiting_for_nodes" : "no_coordinator";
    }
    if (view.isRolledBack()) {
      return "rolled_back";
    }
    boolean isHealthy =
        layout != null
            && view.stallsBySite().isEmpty()
            && view.lagsBySite().values().stream().noneMatch(SiteLag::isPersistent)
            && view.health().unavailablePartitions().isEmpty()
            && view.links().stream().noneMatch(StatusReport::hasOutage)
            && divergedNodeIds.isEmpty()
            && view.progress().size() == environment.cluster().partitionCount()
            && areEmptied(layout, view.nodes().listUnconfirmedNodes(layout))
            && areEmptied(layout, recoveringNodeIds)
            && areEmptied(layout, fullNodeIds)
            && areEmptied(layout, view.nodes().listRelayedNodes(layout));
    if (describeReturn() != null) {
      return "catching_up";
    }
    return isHealthy ? "healthy" : "degraded";
  }

  private static boolean hasOutage(SiteLink link) {
    PeerUpdate update = link.findLiveUpdate();
    return update != null && !update.summary().health().unavailablePartitions().isEmpty();
  }

  private static boolean areEmptied(SiteLayout layout, Set<Integer> nodeIds) {
    return nodeIds.stream()
        .allMatch(
            id ->
                layout.drainedNodeIds().contains(id)
                    && NodeOperations.listGroups(layout, id).isEmpty());
  }

  private List<Map<String, @Nullable Object>> describeNodes() {
    List<Node> nodes =
        layout == null
            ? environment.cluster().sites().get(environment.address().site()).nodes()
            : layout.nodes();
    Map<Integer, Long> downMillisByNode =
        view == null || layout == null ? Map.of() : view.nodes().getDownMillisByNode(layout);
    Map<Integer, HostStatus> hosts =
        view == null || layout == null ? Map.of() : view.nodes().getHostStatuses(layout);
    List<Map<String, @Nullable Object>> descriptions = new ArrayList<>();
    for (Node node : nodes) {
      Map<String, @Nullable Object> description = new LinkedHashMap<>();
      boolean isKnown = view != null || node.id() == environment.address().node();
      description.put("id", node.id());
      description.put("zone", node.zone());
      description.put("endpoint", node.clientEndpoint());
      description.put("peer_endpoint", node.peerEndpoint());
      description.put(
          "state", !isKnown ? "unknown" : downMillisByNode.containsKey(node.id()) ? "down" : "up");
      Long downMillis = downMillisByNode.get(node.id());
      description.put(
          "rebuild_in_s",
          downMillis == null || nodes.size() <= Placement.REPLICA_COUNT
              ? null
              : Math.max(0, NodeTracker.DEAD_TIMEOUT.minusMillis(downMillis).toSeconds()));
      HostStatus host = hosts.get(node.id());
      description.put("release", host == null ? null : host.release());
      description.put("disk_full", fullNodeIds.contains(node.id()));
      description.put("recovering", recoveringNodeIds.contains(node.id()));
      description.put("diverged", divergedNodeIds.contains(node.id()));
      description.put("drained", layout != null && layout.drainedNodeIds().contains(node.id()));
      description.put("evacuated", layout != null && layout.isEvacuated(node.id()));
      description.put(
          "control_member", layout != null && layout.controlMembers().contains(node.id()));
      description.put(
          "replica_count",
          layout == null ? 0 : NodeOperations.listGroups(layout, node.id()).size());
      description.put("leader_count", view == null ? null : countLeaders(view, node.id()));
      description.put("weight_percent", view == null ? null : findLeastWeight(view, node.id()));
      description.put(
          "relayed_links",
          view == null || layout == null
              ? null
              : describeLinks(view.nodes().listRelayedPeers(layout, node.id())));
      descriptions.add(description);
    }
    return descriptions;
  }

  /** While a site is being added, only the restarted nodes know its name. */
  private List<Map<String, Object>> describeLinks(List<Address> peers) {
    return peers.stream()
        .filter(peer -> peer.site() < environment.cluster().sites().size())
        .map(peer -> Map.<String, Object>of("site", getSiteName(peer.site()), "node", peer.node()))
        .toList();
  }

  private static int findLeastWeight(CoordinatorView view, int nodeId) {
    return view.reducedWeights().stream()
        .filter(weight -> weight.node() == nodeId)
        .mapToInt(ShardWeight::percent)
        .min()
        .orElse(ShardWeight.FULL);
  }

  private static long countLeaders(CoordinatorView view, int nodeId) {
    return view.progress().stream()
        .filter(report -> view.nodes().getLeaderNode(report.partition()) == nodeId)
        .count();
  }

  private Map<String, @Nullable Object> describePartitions() {
    Map<String, @Nullable Object> description = new LinkedHashMap<>();
    description.put("count", environment.cluster().partitionCount());
    description.put("available_count", view == null ? null : view.progress().size());
    description.put(
        "moving_count",
        layout == null
            ? 0
            : Placement.estimateRemainingMoves(
                layout, view == null ? Set.of() : view.nodes().listDeadNodes(layout)));
    description.put(
        "backlog_bytes",
        view == null
            ? null
            : view.progress().stream().mapToLong(report -> report.catchUp().backlogBytes()).sum());
    FullSyncStatus fullSync = view == null ? null : FullSyncStatus.sum(view.progress());
    description.put("change_index_percent", fullSync == null ? null : fullSync.indexPercent());
    description.put(
        "change_index_dropped_count", fullSync == null ? null : fullSync.droppedCount());
    return description;
  }

  private static Map<String, Integer> describeScrub(ScrubStatus scrub) {
    return Map.of(
        "pending_count", scrub.pendingCount(),
        "replica_mismatch_count", scrub.replicaMismatchCount(),
        "index_mismatch_count", scrub.indexMismatchCount());
  }

  private Map<String, @Nullable Object> describePeer(int site) {
    SiteLink link =
        view == null
            ? null
            : view.links().stream()
                .filter(other -> other.getSite() == site)
                .findFirst()
                .orElse(null);
    PeerUpdate update = link == null ? null : link.findLastUpdate();
    long asOfMillis =
        epoch == null || site >= epoch.asOfMillis().size() ? 0 : epoch.asOfMillis().get(site);
    asOfMillis =
        Math.max(asOfMillis, view == null ? 0 : view.asOfPlanner().getWithheldMillis(site));
    Map<String, @Nullable Object> description = new LinkedHashMap<>();
    description.put("site", getSiteName(site));
    description.put(
        "link",
        layout != null && layout.isRetired(site)
            ? "retired"
            : link == null ? "unknown" : getLinkState(link));
    description.put(
        "lag_ms",
        asOfMillis == 0 ? null : Math.max(0, environment.clock().getWallMillis() - asOfMillis));
    SiteLag lag = view == null ? null : view.lagsBySite().get(site);
    description.put(
        "lag_stages",
        view == null || lag == null
            ? null
            : lag.stages().stream().map(stage -> describeStage(view, stage)).toList());
    description.put(
        "slowest_stage", lag == null ? null : lag.findSlowestStage().stage().getWireName());
    description.put(
        "backlog_epochs",
        update == null || epoch == null
            ? null
            : Math.max(0, epoch.number() - update.vector().get(epoch.actor())));
    PeerUpdate.Summary summary =
        link != null && link.isInboundLinkUp() && update != null ? update.summary() : null;
    description.put("down_nodes", summary == null ? null : summary.downNodeIds());
    description.put(
        "availability", summary == null ? null : summary.health().availability().getWireName());
    description.put("outage", summary == null ? null : describeOutage(summary.health()));
    description.put("format_version", findFormatVersion(site));
    description.put("releases", summary == null ? null : summary.releases());
    description.put(
        "silent_sites",
        link != null && link.isInboundLinkUp() && update != null ? listSilentSites(update) : null);
    description.put("stall", view == null ? null : describeStall(view, site));
    description.put("sending_catch_up", epoch != null && PinPlanner.findPin(epoch, site) != null);
    CatchUp catchUp = epoch == null ? null : epoch.catchUp();
    description.put(
        "catch_up",
        catchUp == null || catchUp.sourceSite() != site ? null : describeCatchUp(catchUp));
    return description;
  }

  private static Map<String, @Nullable Object> describeStage(CoordinatorView view, StageLag lag) {
    Map<String, @Nullable Object> description = new LinkedHashMap<>();
    description.put("stage", lag.stage().getWireName());
    description.put("lag_ms", lag.millis());
    description.put("partition", lag.partition());
    description.put(
        "node", lag.partition() == null ? null : view.nodes().getLeaderNode(lag.partition()));
    return description;
  }

  /** Returns the third sites from which the sender of {@code update} receives nothing. */
  private List<String> listSilentSites(PeerUpdate update) {
    return IntStream.range(0, environment.cluster().sites().size())
        .filter(site -> site != update.getSite() && site != environment.address().site())
        .filter(site -> layout == null || !layout.isRetired(site))
        .filter(
            site -> update.heardActors().stream().noneMatch(actor -> Actor.getSite(actor) == site))
        .mapToObj(this::getSiteName)
        .toList();
  }

  private static @Nullable Map<String, Object> describeStall(CoordinatorView view, int site) {
    Stall stall = view.stallsBySite().get(site);
    return stall == null
        ? null
        : Map.of(
            "cause", stall.cause().name().toLowerCase(Locale.ROOT),
            "partition_count", stall.partitions().size(),
            "nodes",
                stall.partitions().stream()
                    .map(view.nodes()::getLeaderNode)
                    .distinct()
                    .sorted()
                    .toList());
  }

  private static String getLinkState(SiteLink link) {
    PeerUpdate update = link.findLastUpdate();
    if (update == null || !link.isInboundLinkUp()) {
      return "down";
    }
    if (update.isRolledBack()) {
      return "rolled_back";
    }
    if (link.hasDiverged()) {
      return "diverged";
    }
    return update.isInboundLinkUp() ? "up" : "one_way";
  }

  private Map<String, @Nullable Object> describeCatchUp(CatchUp catchUp) {
    Map<String, @Nullable Object> description = new LinkedHashMap<>();
    description.put("state", catchUp.isAdmitted() ? "applying" : "transferring");
    description.put("round", catchUp.round().number());
    if (view != null) {
      description.put("bytes", TransferSize.sum(view.progress()).byteCount());
      description.put("full_sync_count", FullSyncStatus.sum(view.progress()).receivingCount());
      description.put("percent", view.catchUpEstimate().percent());
      description.put("remaining_s", view.catchUpEstimate().remainingSeconds());
      description.put("slowest_node", view.catchUpEstimate().slowestNode());
    }
    return description;
  }

  private String getSiteName(int site) {
    return environment.cluster().sites().get(site).name();
  }
}
