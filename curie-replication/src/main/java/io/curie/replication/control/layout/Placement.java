package io.curie.replication.control.layout;

import io.curie.crdt.Actor;
import io.curie.replication.control.SiteLayout;
import io.curie.replication.control.SiteLayout.RegisterConfig;
import io.curie.replication.runtime.ClusterConfig;
import io.curie.replication.runtime.ClusterConfig.Node;
import io.curie.replication.runtime.ClusterConfig.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The placement rules and a site's first layout. Nodes form a ring in which zones alternate, and a
 * partition takes three neighbors, so a node replicates with about four others at any site size.
 */
public final class Placement {
  public static final int REPLICA_COUNT = 3;

  private static final int LARGE_CONTROL_GROUP_SIZE = 5;

  private Placement() {}

  /** Returns version 1 of the layout of {@code actor}. The result is the same on every node. */
  public static SiteLayout createLayout(ClusterConfig cluster, int actor) {
    List<Node> nodes = cluster.sites().get(Actor.getSite(actor)).nodes();
    if (nodes.size() < REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "nodeCount=%d is less than the replica count %d".formatted(nodes.size(), REPLICA_COUNT));
    }
    List<Integer> controlMembers =
        addControlMembers(List.of(), nodes, getControlGroupSize(nodes.size()));
    var editor =
        new LayoutEditor(
            new SiteLayout(
                actor,
                0,
                cluster.sites().stream().map(Site::nodes).toList(),
                List.of(),
                controlMembers,
                placeOnRing(cluster, createRing(nodes)),
                List.of(),
                new RegisterConfig(1, controlMembers)));
    // Zones of unequal size leave the ring unbalanced.
    List<List<Integer>> previous = List.of();
    SiteLayout built = editor.build();
    while (!built.replicas().equals(previous)) {
      previous = built.replicas();
      new Rebalancer(editor, Set.of(), Set.of()).planMoves(true);
      built = editor.build();
      built.moves().forEach(move -> editor.finishMove(move.group()));
    }
    return new SiteLayout(
        actor,
        1,
        built.siteNodes(),
        List.of(),
        controlMembers,
        built.replicas(),
        List.of(),
        built.register());
  }

  static int getControlGroupSize(int nodeCount) {
    return nodeCount >= LARGE_CONTROL_GROUP_SIZE ? LARGE_CONTROL_GROUP_SIZE : REPLICA_COUNT;
  }

  /** Extends {@code members} to at most {@code size} ids, each from the least used zone. */
  static List<Integer> addControlMembers(List<Node> members, List<Node> candidates, int size) {
    List<Node> chosen = new ArrayList<>(members.subList(0, Math.min(size, members.size())));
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
    return Math.ceilDiv(REPLICA_COUNT, (int) nodes.stream().map(Node::zone).distinct().count());
  }

  private static long countInZone(List<Node> nodes, Node node) {
    return nodes.stream().filter(other -> other.zone().equals(node.zone())).count();
  }

  /** Orders {@code nodes} so that each zone's nodes are evenly spaced. */
  private static List<Node> createRing(List<Node> nodes) {
    Map<Node, Double> positions = new HashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      positions.put(
          node, (countInZone(nodes.subList(0, index), node) + 0.5) / countInZone(nodes, node));
    }
    List<Node> ring = new ArrayList<>(nodes);
    ring.sort(
        Comparator.<Node>comparingDouble(node -> positions.getOrDefault(node, 0.0))
            .thenComparing(Node::zone));
    return ring;
  }

  /** Walks the ring three nodes at a time, one shard's partitions after another's. */
  private static List<List<Integer>> placeOnRing(ClusterConfig cluster, List<Node> ring) {
    List<List<Integer>> replicas =
        new ArrayList<>(Collections.nCopies(cluster.partitionCount(), List.of()));
    int zoneLimit = getZoneLimit(ring);
    int position = 0;
    for (int shard = 0; shard < cluster.shardCount(); shard++) {
      for (int partition = shard; partition < replicas.size(); partition += cluster.shardCount()) {
        List<Node> chosen = new ArrayList<>();
        for (int index = position; chosen.size() < REPLICA_COUNT; index++) {
          Node node = ring.get(index % ring.size());
          if (!chosen.contains(node) && countInZone(chosen, node) < zoneLimit) {
            chosen.add(node);
          }
        }
        if (ring.size() % REPLICA_COUNT == 0) {
          // Every lap repeats the same triples, so the laps take turns in leading.
          Collections.rotate(chosen, -(position / ring.size()));
        }
        replicas.set(partition, chosen.stream().map(Node::id).toList());
        position += REPLICA_COUNT;
      }
    }
    return List.copyOf(replicas);
  }
}
