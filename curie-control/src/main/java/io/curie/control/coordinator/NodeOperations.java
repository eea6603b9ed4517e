package io.curie.control.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.curie.control.api.AdminArguments;
import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutEditor;
import io.curie.control.layout.Placement;
import io.curie.crdt.Actor;
import io.curie.multiraft.GroupHost;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Validates the {@code node.*} operations against one layout, and turns them into edits. */
final class NodeOperations {
  private static final int MAX_NODE_ID = 0xFFFF;
  private static final Pattern ENDPOINT = Pattern.compile("\\S+:[0-9]{1,5}");

  private final SiteLayout layout;
  private final AdminArguments arguments;

  NodeOperations(SiteLayout layout, Value arguments) {

    this.layout = layout;
    this.arguments = new AdminArguments(arguments);
  }

  /**
   * Returns the edit that carries out {@code operation}.
   *
   * @throws CurieException if the arguments do not fit the layout
   */
  Consumer<LayoutEditor> planEdit(AdminOperation operation) {
    return switch (operation) {
      case NODE_ADD -> planAddition();
      case NODE_DRAIN -> planDrain(getExistingId("id"), -1);
      case NODE_REPLACE -> planAddition().andThen(planDrain(getExistingId("old_id"), getId("id")));
      case NODE_SET_ENDPOINTS -> planEndpointChange();
      case NODE_REMOVE -> planRemoval();
      default -> throw new IllegalArgumentException("another service has operation=" + operation);
    };
  }

  /** Returns whether every group of the node keeps a healthy majority without it. */
  Value checkStop(NodeTracker nodes, List<ShardWeight> reducedWeights) {
    Set<Integer> unhealthyNodeIds = nodes.listUnhealthyNodes(layout);
    // Reads and leaderships avoid a shard without weight, as one that has just restarted.
    reducedWeights.stream()
        .filter(weight -> weight.percent() == 0)
        .forEach(weight -> unhealthyNodeIds.add(weight.node()));
    Map<Integer, List<Address>> relayedPeers =
        Maps.toMap(
            Lists.transform(layout.nodes(), Node::id), id -> nodes.listRelayedPeers(layout, id));
    int site = Actor.getSite(layout.actor());
    int nodeId = getExistingId("id");
    Set<Integer> blockingNodeIds = new TreeSet<>();
    int movingCount = 0;
    for (int group : listGroups(layout, nodeId)) {
      List<Integer> others = new ArrayList<>(layout.getReplicas(group));
      int majoritySize = others.size() / 2 + 1;
      others.remove(Integer.valueOf(nodeId));
      // The node may be the only relay between the others.
      List<Integer> unhealthy =
          others.stream()
              .filter(
                  id ->
                      unhealthyNodeIds.contains(id)
                          || relayedPeers.getOrDefault(id, List.of()).stream()
                              .anyMatch(
                                  peer -> peer.site() == site && others.contains(peer.node())))
              .toList();
      if (others.size() - unhealthy.size() < majoritySize) {
        blockingNodeIds.addAll(unhealthy);
      }
      movingCount += layout.findMove(group) == null ? 0 : 1;
    }
    return Value.from(
        Map.of(
            "ok", blockingNodeIds.isEmpty() && movingCount == 0,
            "blocking_nodes", blockingNodeIds,
            "moving_replica_count", movingCount));
  }

  /** Returns the groups, the control group included, of which {@code nodeId} has a replica. */
  static List<Integer> listGroups(SiteLayout layout, int nodeId) {
    return IntStream.concat(
            IntStream.range(0, layout.replicas().size()), IntStream.of(GroupHost.CONTROL_GROUP))
        .filter(group -> layout.hasReplica(group, nodeId))
        .boxed()
        .toList();
  }

  private Node parseNode() {
    return new Node(
        getId("id"),
        arguments.getString("zone"),
        getEndpoint("peer_endpoint"),
        getEndpoint("client_endpoint"));
  }

  /** Allows an endpoint that another node still has, so that two nodes can exchange theirs. */
  private Consumer<LayoutEditor> planEndpointChange() {
    Node node = parseNode();
    String zone = requireNonNull(layout.findNode(getExistingId("id"))).zone();
    if (!zone.equals(node.zone())) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "node %d has zone=%s, not %s; replace the node to change its zone"
              .formatted(node.id(), zone, node.zone()));
    }
    return editor -> editor.updateNode(node);
  }

  private Consumer<LayoutEditor> planAddition() {
    if (layout.nodes().size() == 1) {
      throw new CurieException(
          ErrorCode.INVALID_REQUEST, "a development site of one node cannot get more nodes");
    }
    Node node = parseNode();
    for (Node existing : layout.nodes()) {
      boolean collides =
          existing.id() == node.id() || existing.peerEndpoint().equals(node.peerEndpoint());
      if (collides && !existing.equals(node)) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "node " + existing.id() + " has the same id or peer_endpoint");
      }
    }
    return editor -> editor.putNode(node);
  }

  private Consumer<LayoutEditor> planDrain(int nodeId, int addedNodeId) {
    checkRemainingNodes("draining", nodeId, addedNodeId);
    return editor -> editor.drainNode(nodeId);
  }

  private void checkRemainingNodes(String action, int nodeId, int addedNodeId) {
    Set<Integer> remaining = new TreeSet<>();
    layout.nodes().forEach(node -> remaining.add(node.id()));
    remaining.removeAll(layout.drainedNodeIds());
    if (addedNodeId >= 0) {
      remaining.add(addedNodeId);
    }
    remaining.remove(nodeId);
    if (remaining.size() < Placement.REPLICA_COUNT) {
      String alternative =
          layout.evacuations().stream()
              .filter(evacuation -> !evacuation.isCanceled() && evacuation.nodeId() != nodeId)
              .map(evacuation -> ", or cancel the drain of the slow node " + evacuation.nodeId())
              .findFirst()
              .orElse("");
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "%s node %d would leave %d nodes, fewer than %d; add a node first%s"
              .formatted(action, nodeId, remaining.size(), Placement.REPLICA_COUNT, alternative));
    }
  }

  private Consumer<LayoutEditor> planRemoval() {
    int nodeId = getId("id");
    int replicaCount = listGroups(layout, nodeId).size();
    if (replicaCount > 0) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "node %d still has %d replicas; drain it and wait until it has none"
              .formatted(nodeId, replicaCount));
    }
    if (layout.findNode(nodeId) != null && !layout.drainedNodeIds().contains(nodeId)) {
      checkRemainingNodes("removing", nodeId, -1);
    }
    return editor -> editor.removeNode(nodeId);
  }

  private int getExistingId(String name) {
    int nodeId = getId(name);
    if (layout.findNode(nodeId) == null) {
      throw new CurieException(ErrorCode.NOT_FOUND, "the site has no node " + nodeId);
    }
    return nodeId;
  }

  private int getId(String name) {
    return (int) arguments.getLong(name, 0, MAX_NODE_ID);
  }

  private String getEndpoint(String name) {
    String endpoint = arguments.getString(name);
    int port =
        ENDPOINT.matcher(endpoint).matches()
            ? Integer.parseInt(endpoint.substring(endpoint.lastIndexOf(':') + 1))
            : 0;
    if (port < 1 || port > 0xFFFF) {
      throw CurieException.invalidRequest(name + " must have the form host:port");
    }
    return endpoint;
  }
}
