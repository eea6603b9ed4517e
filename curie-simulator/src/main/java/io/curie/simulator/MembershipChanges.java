package io.curie.simulator;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.ClusterConfig;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Adds and removes nodes as an operator would, repeating each operation until it succeeds. */
final class MembershipChanges {
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  private final SimulatedCluster cluster;
  private final int[] pendingCounts;
  private final Set<SimulatedNode> drainedNodes = new HashSet<>();

  MembershipChanges(SimulatedCluster cluster) {
    this.cluster = cluster;
    pendingCounts = new int[cluster.getSettings().getMaxSiteCount()];
  }

  boolean isPending(int site) {
    return pendingCounts[site] > 0;
  }

  SimulatedNode addNode(int site, Runnable onAdded) {
    SimulatedNode node = cluster.createNode(site);
    node.start();
    repeatOperation(site, "node.add", describeAddition(site, node.getId()), onAdded);
    return node;
  }

  /** Ends the automatic drain of {@code node}, unless the node is being removed. */
  void cancelEvacuation(SimulatedNode node) {
    if (!drainedNodes.contains(node)) {
      repeatOperation(
          node.getSite(), "node.add", describeAddition(node.getSite(), node.getId()), () -> {});
    }
  }

  /** Returns the arguments of {@code node.add}. */
  static Map<String, Object> describeAddition(int site, int nodeId) {
    ClusterConfig.Node description = ClusterSettings.describeNode(site, nodeId);
    return Map.of(
        "id", nodeId,
        "zone", description.zone(),
        "peer_endpoint", description.peerEndpoint(),
        "client_endpoint", description.clientEndpoint());
  }

  /** Drains {@code node}, removes it from its site and decommissions it. */
  void removeNode(SimulatedNode node) {
    drainedNodes.add(node);
    Map<String, Object> arguments = Map.of("id", node.getId());
    Runnable remove =
        () ->
            repeatOperation(
                node.getSite(), "node.remove", arguments, () -> cluster.decommissionNode(node));
    repeatOperation(node.getSite(), "node.drain", arguments, remove);
  }

  private void repeatOperation(
      int site, String operation, Map<String, Object> arguments, Runnable onSuccess) {
    pendingCounts[site]++;
    var request = new Request.Admin(operation, Value.from(arguments));
    submitOperation(site, cluster.getWipeCount(site), request, onSuccess);
  }

  private void submitOperation(int site, int wipeCount, Request.Admin request, Runnable onSuccess) {
    if (cluster.getWipeCount(site) != wipeCount) {
      pendingCounts[site]--;
      return;
    }
    Incarnation incarnation = cluster.getIncarnation(site);
    cluster.submit(
        site,
        request,
        response -> {
          incarnation.recordMembershipChange(cluster.getEvents().getNowNanos());
          cluster.log(() -> "site" + site + " " + request + " -> " + response);
          if (response instanceof Response.Admin && cluster.getWipeCount(site) == wipeCount) {
            pendingCounts[site]--;
            onSuccess.run();
          } else {
            cluster
                .getEvents()
                .schedule(RETRY_DELAY, () -> submitOperation(site, wipeCount, request, onSuccess));
          }
        });
  }
}
