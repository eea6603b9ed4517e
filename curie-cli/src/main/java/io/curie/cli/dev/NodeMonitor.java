package io.curie.cli.dev;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Observes the nodes of a local cluster. Its waits fail as soon as an awaited node exits. */
record NodeMonitor(DevDirectory directory) {
  /** Limits the wait for a restarted node, which may depend on nodes that are down. */
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(30);

  @FunctionalInterface
  private interface Probe {
    boolean isPassed(ApiClient node) throws IOException;
  }

  ApiClient connectToNode(NodeId id, Duration timeout) throws IOException {
    String url = directory.readState().getPorts().getClientUrl(id);
    return ClusterFile.read(directory.root()).connect(List.of(url), timeout);
  }

  NodeState getNodeState(NodeId id) throws IOException {
    DetachedProcess process = directory.getNodeProcess(id);
    if (!process.isRunning()) {
      return NodeState.STOPPED;
    }
    if (process.isPaused()) {
      return NodeState.PAUSED;
    }
    return connectToNode(id, Duration.ZERO).isReady() ? NodeState.READY : NodeState.UNREADY;
  }

  void waitUntilLive(List<NodeId> nodes) throws IOException {
    waitUntilAll(nodes, "live", ApiClient::isLive);
  }

  void waitUntilReady(List<NodeId> nodes) throws IOException {
    waitUntilAll(nodes, "ready", ApiClient::isReady);
  }

  /** Like {@link #waitUntilReady}, but accepts a node whose first sync a cut may prevent. */
  void waitUntilStarted(List<NodeId> nodes) throws IOException {
    waitUntilAll(nodes, "ready", node -> node.isReady() || isFirstSyncBlocked(node));
  }

  /**
   * Waits until {@code nodes} are live, then for a limited time for those that can become ready.
   */
  void waitUntilRejoined(List<NodeId> nodes) throws IOException {
    waitUntilLive(nodes);
    Polling.pollUntil(REJOIN_TIMEOUT, () -> !isAnyRejoining(nodes));
  }

  private void waitUntilAll(List<NodeId> nodes, String stateName, Probe probe) throws IOException {
    List<DetachedProcess> processes = nodes.stream().map(directory::getNodeProcess).toList();
    for (NodeId id : nodes) {
      ApiClient client = connectToNode(id, Duration.ZERO);
      Polling.waitUntil(
          "%s is %s; see %s".formatted(id, stateName, directory.getNodeProcess(id).getLogFile()),
          Launcher.START_TIMEOUT,
          () -> {
            for (DetachedProcess process : processes) {
              process.checkRunning();
            }
            return probe.isPassed(client);
          });
    }
  }

  /** Returns whether one of {@code nodes} is unready although most of its site is up. */
  private boolean isAnyRejoining(List<NodeId> nodes) throws IOException {
    for (NodeId id : nodes) {
      directory.getNodeProcess(id).checkRunning();
      int downCount = 0;
      for (NodeId peer : directory.readState().listNodes(id.site())) {
        DetachedProcess process = directory.getNodeProcess(peer);
        downCount += process.isRunning() && !process.isPaused() ? 0 : 1;
      }
      if (downCount <= 1
          && getNodeState(id) == NodeState.UNREADY
          && !isFirstSyncBlocked(connectToNode(id, Duration.ZERO))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the site of {@code node} awaits a first sync that a cut may prevent. */
  private boolean isFirstSyncBlocked(ApiClient node) throws IOException {
    if (directory.readState().cuts().isEmpty()) {
      return false;
    }
    try {
      JsonNode status = node.send(ApiRequest.getStatus());
      return status.path("awaiting_first_sync").asBoolean()
          && status.path("state").asText().equals("healthy");
    } catch (ApiException e) {
      if (e.getStatus() != ApiException.UNREACHABLE && !e.isTransient()) {
        throw e;
      }
      return false;
    }
  }
}
