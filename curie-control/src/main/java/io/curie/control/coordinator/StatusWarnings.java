package io.curie.control.coordinator;

import io.curie.control.api.HostStatus;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.LagTracker.SiteLag;
import io.curie.control.coordinator.LagTracker.StageLag;
import io.curie.control.layout.PlacementRisks;
import io.curie.control.layout.PlacementRisks.Shortage;
import io.curie.runtime.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The status document's {@code warnings}: conditions that fail no request yet. */
final class StatusWarnings {
  private StatusWarnings() {}

  static List<Map<String, String>> listWarnings(
      ClusterConfig cluster,
      SiteLayout layout,
      Map<Integer, HostStatus> hosts,
      List<SiteLink> links) {
    List<Map<String, String>> warnings = new ArrayList<>();
    var risks = new PlacementRisks(layout);
    risks
        .countMajoritiesByZone()
        .forEach(
            (zone, groupCount) ->
                warnings.add(
                    createWarning(
                        "zone_loss",
                        "Zone %s holds the majority of %d Raft groups, so its loss would stop the site. Spread the nodes over three zones."
                            .formatted(zone, groupCount))));
    List<Shortage> shortages = risks.listShortages(hosts);
    if (!shortages.isEmpty()) {
      warnings.add(
          createWarning(
              "rebuild_space",
              "If one of the nodes %s is lost, its replicas will not fit on the disks of the nodes %s. Add disk space or nodes."
                  .formatted(
                      shortages.stream().map(Shortage::nodeId).toList(),
                      shortages.stream()
                          .flatMap(shortage -> shortage.targetIds().stream())
                          .distinct()
                          .sorted()
                          .toList())));
    }
    List<Integer> evacuatedIds =
        layout.drainedNodeIds().stream().filter(layout::isEvacuated).toList();
    if (!evacuatedIds.isEmpty()) {
      warnings.add(
          createWarning(
              "slow_node",
              "The nodes %s have stayed slow, so they are drained, and stay empty for 30 minutes. Repair or replace them; `curie node drain ID --cancel` stops this."
                  .formatted(evacuatedIds)));
    }
    Set<String> releases = new TreeSet<>();
    hosts.values().forEach(host -> releases.add(host.release()));
    for (SiteLink link : links) {
      PeerUpdate update = link.findLastUpdate();
      if (update != null && link.isInboundLinkUp()) {
        releases.addAll(update.summary().releases());
      }
    }
    if (releases.size() > 1) {
      warnings.add(
          createWarning(
              "release_mismatch",
              "The cluster's nodes run the releases %s. Finish the upgrade.".formatted(releases)));
    }
    List<String> incompatibleSites =
        IntStream.range(0, cluster.sites().size())
            .filter(
                site ->
                    hosts.values().stream()
                        .anyMatch(host -> host.incompatibleSites().contains(site)))
            .mapToObj(site -> cluster.sites().get(site).name())
            .toList();
    if (!incompatibleSites.isEmpty()) {
      warnings.add(
          createWarning(
              "incompatible_release",
              "Nodes of the sites %s run a release with another wire version, and exchange nothing with this one. Finish the upgrade."
                  .formatted(incompatibleSites)));
    }
    return warnings;
  }

  static Map<String, String> createRecoveryWarning(Set<Integer> nodeIds) {
    return createWarning(
        "recovery_waits",
        "The nodes %s wait for their peers, and a majority is missing. Start the nodes that are down. If that is impossible, and a waiting node was only rebooted and never restored from an image or cloned, create the file disk-not-restored in its data directory."
            .formatted(nodeIds));
  }

  static Map<String, String> createLagWarning(String siteName, SiteLag lag, NodeTracker nodes) {
    StageLag slowest = lag.findSlowestStage();
    return createWarning(
        "replication_lag",
        "The changes of %s are %d s behind, and the lag is not falling. They wait longest to be %s, %s."
            .formatted(
                siteName,
                TimeUnit.MILLISECONDS.toSeconds(lag.getVisibleMillis()),
                slowest.stage().getWireName(),
                slowest.partition() == null
                    ? "so check the status of " + siteName
                    : "in partition %d, which node %d leads"
                        .formatted(slowest.partition(), nodes.getLeaderNode(slowest.partition()))));
  }

  private static Map<String, String> createWarning(String code, String message) {
    return Map.of("code", code, "message", message);
  }
}
