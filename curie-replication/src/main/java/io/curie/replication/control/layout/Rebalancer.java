package io.curie.replication.control.layout;

import static java.util.Objects.requireNonNull;

import io.curie.replication.group.GroupHost;
import io.curie.replication.runtime.ClusterConfig.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Plans one throttled round of replica moves. In order of priority: off drained and dead nodes, out
 * of zones that hold too many replicas of a partition, and from full nodes to empty ones.
 */
public final class Rebalancer {
  /** Each move sends a snapshot, so this bounds a node's incoming rebalancing traffic. */
  private static final int MAX_MOVES_PER_NODE = 2;

  private final LayoutEditor editor;
  private final Set<Integer> downNodeIds;
  private final List<Node> activeNodes;

  /** The nodes that may keep replicas. */
  private final List<Node> eligibleNodes;

  private final Set<Integer> eligibleNodeIds = new HashSet<>();
  private final Map<Integer, String> zones = new HashMap<>();
  private final Map<Integer, List<Integer>> partitionsByNode = new HashMap<>();
  private final int zoneLimit;

  /**
   * Prepares a round on {@code editor}.
   *
   * @param downNodeIds the nodes that do not respond at present
   * @param deadNodeIds those of them that have been down long enough to be replaced
   */
  public Rebalancer(LayoutEditor editor, Set<Integer> downNodeIds, Set<Integer> deadNodeIds) {
    this.editor = editor;
    this.downNodeIds = downNodeIds;
    activeNodes = editor.getActiveNodes();
    eligibleNodes = activeNodes.stream().filter(node -> !deadNodeIds.contains(node.id())).toList();
    eligibleNodes.forEach(node -> eligibleNodeIds.add(node.id()));
    zoneLimit = Placement.getZoneLimit(eligibleNodes.isEmpty() ? activeNodes : eligibleNodes);
    for (Node node : editor.getNodes()) {
      zones.put(node.id(), node.zone());
      partitionsByNode.put(node.id(), new ArrayList<>());
    }
    for (int partition = 0; partition < editor.getPartitionCount(); partition++) {
      for (int nodeId : editor.getReplicas(partition)) {
        getPartitions(nodeId).add(partition);
      }
    }
  }

  /** Edits the layout. Unless {@code mayBalance}, only drained and dead nodes lose replicas. */
  public void planMoves(boolean mayBalance) {
    boolean isStable = mayBalance && Collections.disjoint(eligibleNodeIds, downNodeIds);
    planControlMembers();
    for (int partition = 0; partition < editor.getPartitionCount(); partition++) {
      repairPartition(partition, isStable);
    }
    if (isStable) {
      for (int targetId : listByLoad()) {
        fillNode(targetId);
      }
      balanceLeaders();
    }
  }

  private void planControlMembers() {
    List<Integer> current = editor.getReplicas(GroupHost.CONTROL_GROUP);
    int size = Placement.getControlGroupSize(activeNodes.size());
    List<Node> kept = eligibleNodes.stream().filter(node -> current.contains(node.id())).toList();
    List<Node> live =
        eligibleNodes.stream().filter(node -> !downNodeIds.contains(node.id())).toList();
    List<Integer> members = new ArrayList<>(Placement.addControlMembers(kept, live, size));
    // A member without a replacement stays, dead ones before drained ones.
    List<Integer> fallbacks = new ArrayList<>(current);
    fallbacks.removeAll(members);
    fallbacks.sort(
        Comparator.comparing(id -> activeNodes.stream().noneMatch(node -> node.id() == id)));
    members.addAll(fallbacks.subList(0, Math.min(fallbacks.size(), size - members.size())));
    if (!new HashSet<>(members).equals(new HashSet<>(current))) {
      editor.setReplicas(GroupHost.CONTROL_GROUP, members);
    }
  }

  private void repairPartition(int partition, boolean isStable) {
    List<Integer> replicas = editor.getReplicas(partition);
    if (replicas.stream().filter(downNodeIds::contains).count() > 1) {
      return;
    }
    for (int sourceId : replicas) {
      boolean isMovable = !editor.isMoving(partition) || downNodeIds.contains(sourceId);
      boolean isMisplaced =
          !eligibleNodeIds.contains(sourceId)
              || (isStable && !isWithinZoneLimit(partition, sourceId, sourceId));
      if (isMovable && isMisplaced) {
        for (int targetId : listByLoad()) {
          if (canMove(partition, sourceId, targetId) && hasCapacity(targetId)) {
            moveReplica(partition, sourceId, targetId);
            return;
          }
        }
      }
    }
  }

  /** Moves replicas to {@code targetId}, preferring those that give it the fewest new peers. */
  private void fillNode(int targetId) {
    for (int sourceId : listByLoad().reversed()) {
      while (getPartitions(sourceId).size() > getPartitions(targetId).size() + 1
          && hasCapacity(targetId)) {
        Set<Integer> peerIds = new HashSet<>();
        getPartitions(targetId).forEach(partition -> peerIds.addAll(editor.getReplicas(partition)));
        peerIds.add(sourceId);
        List<Integer> candidates =
            getPartitions(sourceId).stream()
                .filter(partition -> !editor.isMoving(partition))
                .filter(partition -> canMove(partition, sourceId, targetId))
                .toList();
        if (candidates.isEmpty()) {
          break;
        }
        Comparator<Integer> byKnownPeers =
            Comparator.comparingLong(
                partition ->
                    editor.getReplicas(partition).stream().filter(peerIds::contains).count());
        moveReplica(Collections.max(candidates, byKnownPeers), sourceId, targetId);
      }
    }
  }

  private void balanceLeaders() {
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    for (int partition = 0; partition < editor.getPartitionCount(); partition++) {
      leaderCounts.merge(editor.getReplicas(partition).getFirst(), 1, Integer::sum);
    }
    for (int partition = 0; partition < editor.getPartitionCount(); partition++) {
      List<Integer> replicas = new ArrayList<>(editor.getReplicas(partition));
      int leaderId = replicas.getFirst();
      int candidateId =
          Collections.min(
              replicas, Comparator.comparingInt(id -> leaderCounts.getOrDefault(id, 0)));
      if (eligibleNodeIds.containsAll(replicas)
          && leaderCounts.getOrDefault(leaderId, 0)
              > leaderCounts.getOrDefault(candidateId, 0) + 1) {
        Collections.swap(replicas, 0, replicas.indexOf(candidateId));
        editor.setReplicas(partition, replicas);
        leaderCounts.merge(leaderId, -1, Integer::sum);
        leaderCounts.merge(candidateId, 1, Integer::sum);
      }
    }
  }

  private void moveReplica(int partition, int sourceId, int targetId) {
    List<Integer> replicas = new ArrayList<>(editor.getReplicas(partition));
    replicas.set(replicas.indexOf(sourceId), targetId);
    editor.setReplicas(partition, replicas);
    getPartitions(sourceId).remove(Integer.valueOf(partition));
    getPartitions(targetId).add(partition);
  }

  private boolean canMove(int partition, int sourceId, int targetId) {
    return !editor.getReplicas(partition).contains(targetId)
        && isWithinZoneLimit(partition, sourceId, targetId);
  }

  /** Returns whether {@code targetId}'s zone has room once {@code sourceId} has left. */
  private boolean isWithinZoneLimit(int partition, int sourceId, int targetId) {
    String zone = requireNonNull(zones.get(targetId));
    long replicaCount =
        editor.getReplicas(partition).stream()
            .filter(id -> id != sourceId && zone.equals(zones.get(id)))
            .count();
    return replicaCount < zoneLimit;
  }

  private boolean hasCapacity(int targetId) {
    return !downNodeIds.contains(targetId) && editor.countMovesTo(targetId) < MAX_MOVES_PER_NODE;
  }

  /** Returns the eligible node ids, by ascending replica count. */
  private List<Integer> listByLoad() {
    return eligibleNodes.stream()
        .map(Node::id)
        .sorted(Comparator.comparingInt(id -> getPartitions(id).size()))
        .toList();
  }

  private List<Integer> getPartitions(int nodeId) {
    return requireNonNull(partitionsByNode.get(nodeId));
  }
}
