package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.protocol.AdminOperation;
import io.curie.runtime.ClusterConfig;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Changes the set of nodes of one site. Every operation is safe to repeat. */
public record Membership(ApiClient site) {
  private static final Duration DRAIN_TIMEOUT = Duration.ofDays(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Registers a node. Replicas move to it once it is running. */
  public void addNode(ClusterConfig.Node node) throws IOException {
    site.send(ApiRequest.administer(AdminOperation.NODE_ADD, describeNode(node)));
  }

  /** Registers {@code node} and drains the node {@code oldId}, in one step. */
  public void replaceNode(int oldId, ClusterConfig.Node node) throws IOException {
    Map<String, Object> arguments = new HashMap<>(describeNode(node));
    arguments.put("old_id", oldId);
    site.send(ApiRequest.administer(AdminOperation.NODE_REPLACE, arguments));
  }

  /** Starts to move all replicas off a node. */
  public void drainNode(int id) throws IOException {
    sendForNode(AdminOperation.NODE_DRAIN, id);
  }

  /** Ends a drain, so that the node is given replicas again. */
  public void cancelDrain(int id) throws IOException {
    for (JsonNode node : site.send(ApiRequest.getStatus()).path("nodes")) {
      if (node.path("id").asInt() == id) {
        addNode(
            new ClusterConfig.Node(
                id,
                node.path("zone").asText(),
                node.path("peer_endpoint").asText(),
                node.path("endpoint").asText()));
        return;
      }
    }
    throw new IllegalArgumentException("the site has no node " + id);
  }

  /** Drains a node, waits until it has no replica, and removes it. */
  public void removeNode(int id) throws IOException {
    drainNode(id);
    Polling.waitUntil("node " + id + " has no replica", DRAIN_TIMEOUT, () -> tryRemoval(id));
  }

  /** Returns {@code ok}, and the {@code blocking_nodes} and {@code moving_replica_count}. */
  public JsonNode checkStop(int id) throws IOException {
    return sendForNode(AdminOperation.NODE_OK_TO_STOP, id);
  }

  private boolean tryRemoval(int id) throws IOException {
    try {
      sendForNode(AdminOperation.NODE_REMOVE, id);
      return true;
    } catch (ApiException e) {
      if (!e.getCode().equals("precondition_failed")) {
        throw e;
      }
      Polling.sleep(POLL_INTERVAL);
      return false;
    }
  }

  private JsonNode sendForNode(AdminOperation operation, int id) throws IOException {
    return site.send(ApiRequest.administer(operation, Map.of("id", id)));
  }

  private static Map<String, Object> describeNode(ClusterConfig.Node node) {
    return Map.of(
        "id", node.id(),
        "zone", node.zone(),
        "peer_endpoint", node.peerEndpoint(),
        "client_endpoint", node.clientEndpoint());
  }
}
