package io.curie.control.layout;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.control.api.EndedActors;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.crdt.Actor;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.ClusterConfig.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The placement rules and a site's first layout. The replica slots form three rows with one column
 * per partition, and the nodes, ordered by zone, each take one contiguous range of slots. A range
 * of at most one row's length never meets a column twice, which separates nodes and zones, and it
 * overlaps few ranges of the other rows, so a node has about four peers at any site size.
 */
public final class Placement {
  public static final int REPLICA_COUNT = 3;

  private static final int LARGE_CONTROL_GROUP_SIZE = 5;

  private Placement() {}

  /**
   * Returns version 1 of the layout of {@code actor}. The result is the same on every node. A
   * development site of one node has one replica of each group.
   */
  public static SiteLayout createLayout(ClusterConfig cluster, int actor) {
    List<Node> nodes = cluster.sites().get(Actor.getSite(actor)).nodes();
    if (nodes.size() != 1 && nodes.size() < REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "nodeCount=%d is less than the replica count %d".formatted(nodes.size(), REPLICA_COUNT));
    }
    // This ignores zones, since nodes derive it again at restarts. The rebalancer corrects it.
    List<Integer> controlMembers =
        addControlMembers(List.of(), nodes, getControlGroupSize(nodes.size()));
    var rotated =
        new SiteLayout(
            actor,
            0,
            cluster.sites().size() == 1,
            cluster.sites().size() == 1
                ? SiteLayout.SyncState.SYNCED
                : SiteLayout.SyncState.UNSYNCED,
            /* isRolledBack= */ false,
            /* isDrained= */ false,
            /* isCatchingUp= */ false,
            cluster.sites().stream().map(Site::nodes).toList(),
            List.of(),
            EndedActors.EMPTY,
            List.of(),
            controlMembers,
            assignSlots(cluster, nodes),
            List.of(),
            new RegisterConfig(1, controlMembers),
            List.of(),
            List.of());
    var editor = new LayoutEditor(rotated);
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = new Rebalancer(editor, Set.of(), Set.of(), Set.of()).balanceLeaders();
    }
    return editor.buildVersion(1);
  }

  /** Returns {@code nodes} in the order in which they take the slots. */
  public static List<Node> sortByZone(List<Node> nodes) {
    return nodes.stream().sorted(Comparator.comparing(Node::zone)).toList();
  }

  /** Returns three instead of five if only that keeps one zone from holding the majority. */
  static int getControlGroupSize(List<Node> nodes) {
    Multiset<String> zones = HashMultiset.create(nodes.stream().map(Node::zone).toList());
    int usableCount =
        zones.entrySet().stream()
            .mapToInt(zone -> Math.min(zone.getCount(), LARGE_CONTROL_GROUP_SIZE / 2))
            .sum();
    return getControlGroupSize(getZoneLimit(nodes) == 1 ? usableCount : nodes.size());
  }

  private static int getControlGroupSize(int nodeCount) {
    return nodeCount >= LARGE_CONTROL_GROUP_SIZE ? LARGE_CONTROL_GROUP_SIZE : REPLICA_COUNT;
  }

  /**
   * Extends or reduces {@code members} to at most {@code size} ids, each from the least used zone.
   */
  static List<Integer> addControlMembers(List<Node> members, List<Node> candidates, int size) {
    if (members.size() > size) {
      return addControlMembers(List.of(), members, size);
    }
    List<Node> chosen = new ArrayList<>(members);
    List<Node> remaining = new ArrayList<>(candidates);
    remaining.removeAll(chosen);
    while (chosen.size() < size && !remaining.isEmpty()) {
      Node node =
          Collections.min(remaining, Comparator.comparingLong(other -> countInZone(chosen, other)));
      remaining.remove(node);
      chosen.add(node);
    }
    return chosen.stream().map(Node::id).toList();
  }

  /** Returns how many replicas of one partition a zone may hold. */
  static int getZoneLimit(List<Node> nodes) {
    // An earlier release could store a layout in which every node is drained.
    long zoneCount = Math.max(1, nodes.stream().map(Node::zone).distinct().count());
    return Math.ceilDiv(REPLICA_COUNT, (int) zoneCount);
  }

  private static long countInZone(List<Node> nodes, Node node) {
    return nodes.stream().filter(other -> other.zone().equals(node.zone())).count();
  }

  /** Returns each partition's nodes, rotated so that the rows take turns in leading each shard. */
  private static List<List<Integer>> assignSlots(ClusterConfig cluster, List<Node> nodes) {
    int partitionCount = cluster.partitionCount();
    if (nodes.size() == 1) {
      return Collections.nCopies(partitionCount, List.of(nodes.getFirst().id()));
    }
    int[] slotCounts = countSlots(nodes, partitionCount);
    List<Integer> slots = new ArrayList<>();
    for (Node node : sortByZone(nodes)) {
      slots.addAll(Collections.nCopies(slotCounts[nodes.indexOf(node)], node.id()));
    }
    List<List<Integer>> replicas = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      List<Integer> column = new ArrayList<>();
      for (int row = 0; row < REPLICA_COUNT; row++) {
        column.add(slots.get(row * partitionCount + partition));
      }
      Collections.rotate(
          column, -(partition / cluster.shardCount() + cluster.getShardIndex(partition)));
      replicas.add(List.copyOf(column));
    }
    return replicas;
  }

  /**
   * Estimates the moves that are running or still to come, by the replicas that exceed their node's
   * share, which is none for {@code deadNodeIds}. Returns 0 exactly if none is running.
   */
  public static int estimateRemainingMoves(SiteLayout layout, Set<Integer> deadNodeIds) {
    if (layout.moves().isEmpty()) {
      return 0;
    }
    Multiset<Integer> surplus = HashMultiset.create();
    layout.replicas().forEach(surplus::addAll);
    List<Node> nodes =
        new LayoutEditor(layout)
            .getActiveNodes().stream().filter(node -> !deadNodeIds.contains(node.id())).toList();
    int[] slotCounts = countSlots(nodes, layout.replicas().size());
    for (int index = 0; index < nodes.size(); index++) {
      surplus.remove(nodes.get(index).id(), slotCounts[index]);
    }
    return layout.moves().size() + surplus.size();
  }

  /** Deals the slots to the nodes in turn, skipping the nodes of zones that are full. */
  private static int[] countSlots(List<Node> nodes, int partitionCount) {
    int zoneCapacity = getZoneLimit(nodes) * partitionCount;
    int[] slotCounts = new int[nodes.size()];
    Map<String, Integer> zoneSlotCounts = new HashMap<>();
    int remainingCount = nodes.isEmpty() ? 0 : REPLICA_COUNT * partitionCount;
    for (int index = 0; remainingCount > 0; index = (index + 1) % nodes.size()) {
      if (zoneSlotCounts.merge(nodes.get(index).zone(), 1, Integer::sum) <= zoneCapacity) {
        slotCounts[index]++;
        remainingCount--;
      }
    }
    return slotCounts;
  }
}
