package io.curie.control.layout;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.GroupHost;
import io.curie.runtime.ClusterConfig.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans one throttled round of replica moves. In order of priority: off drained and dead nodes, out
 * of zones that hold too many replicas of a partition, and from full nodes to empty ones.
 */
public final class Rebalancer {
  /** Each move sends a snapshot, so this bounds a node's incoming rebalancing traffic. */
  private static final int MAX_MOVES_PER_NODE = 2;

  private final LayoutEditor editor;
  private final Set<Integer> downNodeIds;
  private final Set<Integer> fullNodeIds;
  private final List<Node> activeNodes;

  /** The nodes that may keep replicas. */
  private final List<Node> eligibleNodes;

  private final Set<Integer> eligibleNodeIds = new HashSet<>();
  private final Map<Integer, String> zones = new HashMap<>();
  private final Map<Integer, List<Integer>> partitionsByNode = new HashMap<>();
  private final int zoneLimit;
  private Set<Integer> slowNodeIds = Set.of();

  /**
   * Prepares a round on {@code editor}.
   *
   * @param downNodeIds the nodes that do not respond at present
   * @param deadNodeIds those of them that have been down long enough to be replaced
   * @param fullNodeIds the nodes whose disk has no space for a snapshot
   */
  public Rebalancer(
      LayoutEditor editor,
      Set<Integer> downNodeIds,
      Set<Integer> deadNodeIds,
      Set<Integer> fullNodeIds) {
    this.editor = editor;
    this.downNodeIds = downNodeIds;
    this.fullNodeIds = fullNodeIds;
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

  /** Names the slow nodes. They get no replicas from each other, nor for the sake of balance. */
  public void setSlowNodes(Set<Integer> nodeIds) {
    slowNodeIds = nodeIds;
  }

  /** Edits the layout. Unless {@code mayBalance}, only drained and dead nodes lose replicas. */
  public void planMoves(boolean mayBalance) {
    boolean isStable = mayBalance && Collections.disjoint(eligibleNodeIds, downNodeIds);
    planControlMembers();
    if (isStable && !editor.isMoving(GroupHost.CONTROL_GROUP)) {
      spreadControlMembers();
    }
    // A partition with two slow replicas commits slowly, and one with a dead replica is at risk.
    IntStream.range(0, editor.getPartitionCount())
        .boxed()
        .sorted(Comparator.comparingLong(partition -> -getRepairPriority(partition)))
        .forEach(partition -> repairPartition(partition, isStable));
    if (isStable) {
      for (int targetId : listByReplicaCount()) {
        boolean hasMoved = !slowNodeIds.contains(targetId);
        while (hasMoved && hasCapacity(targetId)) {
          hasMoved = fillNode(targetId);
        }
      }
      balanceLeaders();
    }
  }

  private long getRepairPriority(int partition) {
    if (slowNodeIds.isEmpty()) {
      return 0;
    }
    List<Integer> replicas = editor.getReplicas(partition);
    return Collections.disjoint(replicas, downNodeIds)
        ? replicas.stream().filter(slowNodeIds::contains).count()
        : Placement.REPLICA_COUNT + 1;
  }

  private void planControlMembers() {
    List<Integer> current = editor.getReplicas(GroupHost.CONTROL_GROUP);
    List<Node> kept =
        eligibleNodes.stream()
            .filter(
                node ->
                    current.contains(node.id())
                        && !isMoveBlocked(GroupHost.CONTROL_GROUP, node.id()))
            .sorted(Comparator.comparing(node -> downNodeIds.contains(node.id())))
            .toList();
    List<Node> usable =
        Stream.concat(kept.stream(), listTargetNodes().stream()).distinct().toList();
    int size = Placement.getControlGroupSize(zoneLimit == 1 ? usable : activeNodes);
    List<Integer> members =
        new ArrayList<>(Placement.addControlMembers(kept, listTargetNodes(), size));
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

  /** Moves one control member from the most used zone to one that has at least two fewer. */
  private void spreadControlMembers() {
    List<Integer> members = new ArrayList<>(editor.getReplicas(GroupHost.CONTROL_GROUP));
    List<String> memberZones = members.stream().map(zones::get).toList();
    ToIntFunction<Integer> zoneUsage = id -> Collections.frequency(memberZones, zones.get(id));
    int sourceId = Collections.max(members.reversed(), Comparator.comparingInt(zoneUsage));
    listTargetNodes().stream()
        .map(Node::id)
        .filter(
            id ->
                !members.contains(id)
                    && zoneUsage.applyAsInt(id) + 1 < zoneUsage.applyAsInt(sourceId))
        .min(Comparator.comparingInt(zoneUsage))
        .ifPresent(
            targetId -> {
              members.set(members.indexOf(sourceId), targetId);
              editor.setReplicas(GroupHost.CONTROL_GROUP, members);
            });
  }

  private List<Node> listTargetNodes() {
    return eligibleNodes.stream().filter(node -> canReceiveSnapshot(node.id())).toList();
  }

  private boolean canReceiveSnapshot(int nodeId) {
    return !downNodeIds.contains(nodeId) && !fullNodeIds.contains(nodeId);
  }

  private boolean isMoveBlocked(int group, int nodeId) {
    return fullNodeIds.contains(nodeId) && editor.isJoining(group, nodeId);
  }

  private void repairPartition(int partition, boolean isStable) {
    Set<Integer> liveHolders = editor.listHolders(partition);
    liveHolders.removeAll(downNodeIds);
    if (liveHolders.size()
        <= Placement.REPLICA_COUNT
            / 2) { // Without a majority the move could not finish, and would occupy its target.
      return;
    }
    for (int sourceId : editor.getReplicas(partition)) {
      boolean isMovable = !editor.isMoving(partition) || downNodeIds.contains(sourceId);
      boolean isMisplaced =
          !eligibleNodeIds.contains(sourceId)
              || (isStable && !isWithinZoneLimit(partition, sourceId, sourceId));
      if ((isMovable && isMisplaced) || isMoveBlocked(partition, sourceId)) {
        for (int targetId : listByReplicaCount()) {
          boolean isFutile = slowNodeIds.contains(sourceId) && slowNodeIds.contains(targetId);
          if (!isFutile && canMove(partition, sourceId, targetId) && hasCapacity(targetId)) {
            moveReplica(partition, sourceId, targetId);
            return;
          }
        }
      }
    }
  }

  /**
   * Moves one replica from the fullest possible node to {@code targetId}, preferring a partition
   * that gives it the fewest new peers. Returns whether it did.
   */
  private boolean fillNode(int targetId) {
    Set<Integer> peerIds = new HashSet<>();
    getPartitions(targetId).forEach(partition -> peerIds.addAll(editor.getReplicas(partition)));
    for (int sourceId : listByReplicaCount().reversed()) {
      if (getPartitions(sourceId).size() <= getPartitions(targetId).size() + 1) {
        return false;
      }
      Optional<Integer> chosen =
          getPartitions(sourceId).stream()
              .filter(partition -> !editor.isMoving(partition))
              .filter(partition -> canMove(partition, sourceId, targetId))
              .max(
                  Comparator.comparingLong(
                      partition ->
                          editor.getReplicas(partition).stream()
                              .filter(id -> id == sourceId || peerIds.contains(id))
                              .count()));
      if (chosen.isPresent()) {
        moveReplica(chosen.get(), sourceId, targetId);
        return true;
      }
    }
    return false;
  }

  /** Passes one leadership from each overloaded node, if it can; returns whether any moved. */
  boolean balanceLeaders() {
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    for (int partition = 0; partition < editor.getPartitionCount(); partition++) {
      leaderCounts.merge(getLeader(partition), 1, Integer::sum);
    }
    int minimumCount =
        eligibleNodes.stream()
            .mapToInt(node -> leaderCounts.getOrDefault(node.id(), 0))
            .min()
            .orElse(0);
    boolean hasChanged = false;
    for (Node node : eligibleNodes) {
      if (leaderCounts.getOrDefault(node.id(), 0) > minimumCount + 1) {
        hasChanged |= passLeadership(node.id(), leaderCounts);
      }
    }
    return hasChanged;
  }

  /** Searches breadth first for a node that leads at least two partitions fewer than the source. */
  private boolean passLeadership(int sourceId, Map<Integer, Integer> leaderCounts) {
    Map<Integer, Integer> gainedPartitions = new HashMap<>();
    Queue<Integer> queue = new ArrayDeque<>(List.of(sourceId));
    while (!queue.isEmpty()) {
      int nodeId = queue.remove();
      if (leaderCounts.getOrDefault(nodeId, 0) + 1 < leaderCounts.getOrDefault(sourceId, 0)) {
        leaderCounts.merge(sourceId, -1, Integer::sum);
        leaderCounts.merge(nodeId, 1, Integer::sum);
        while (nodeId != sourceId) {
          nodeId = replaceLeader(requireNonNull(gainedPartitions.get(nodeId)), nodeId);
        }
        return true;
      }
      for (int partition : getPartitions(nodeId)) {
        List<Integer> replicas = editor.getReplicas(partition);
        for (int followerId : replicas) {
          if (replicas.getFirst() == nodeId
              && followerId != sourceId
              && eligibleNodeIds.contains(followerId)
              && gainedPartitions.putIfAbsent(followerId, partition) == null) {
            queue.add(followerId);
          }
        }
      }
    }
    return false;
  }

  /** Makes {@code nodeId} the preferred leader of {@code partition}; returns the previous one. */
  private int replaceLeader(int partition, int nodeId) {
    List<Integer> replicas = new ArrayList<>(editor.getReplicas(partition));
    int previousId = replicas.getFirst();
    Collections.swap(replicas, 0, replicas.indexOf(nodeId));
    editor.setReplicas(partition, replicas);
    return previousId;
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
    return canReceiveSnapshot(targetId) && editor.countMovesTo(targetId) < MAX_MOVES_PER_NODE;
  }

  /** Returns the eligible node ids, by ascending replica count. */
  private List<Integer> listByReplicaCount() {
    return eligibleNodes.stream()
        .map(Node::id)
        .sorted(Comparator.comparingInt(id -> getPartitions(id).size()))
        .toList();
  }

  /** Returns the preferred leader of {@code partition}. */
  private int getLeader(int partition) {
    return editor.getReplicas(partition).getFirst();
  }

  private List<Integer> getPartitions(int nodeId) {
    return requireNonNull(partitionsByNode.get(nodeId));
  }
}
