package io.curie.control.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.curie.control.api.HostStatus;
import io.curie.control.api.SiteLayout;
import io.curie.multiraft.GroupHost;
import io.curie.runtime.ClusterConfig.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Finds the single failures that a layout would not survive, or could not repair. */
public final class PlacementRisks {
  /** The disks of {@code targetIds} have no room for their share of {@code nodeId}'s replicas. */
  public record Shortage(int nodeId, List<Integer> targetIds) {}

  private record Target(Node node, int replicaCount) {
    static final Comparator<Target> BY_LOAD =
        Comparator.comparingInt(Target::replicaCount).thenComparingInt(target -> target.node.id());
  }

  /** Covers the space below which a node accepts no writes. */
  private static final long RESERVED_BYTES = 256L << 20;

  private final SiteLayout layout;
  private final Map<Integer, String> zones = new HashMap<>();
  private final Multiset<Integer> replicaCounts = HashMultiset.create();
  private final ListMultimap<Integer, List<Integer>> replicaSetsByNode = ArrayListMultimap.create();

  public PlacementRisks(SiteLayout layout) {
    this.layout = layout;
    layout.nodes().forEach(node -> zones.put(node.id(), node.zone()));
    for (List<Integer> replicas : layout.replicas()) {
      replicaCounts.addAll(replicas);
      replicas.forEach(id -> replicaSetsByNode.put(id, replicas));
    }
  }

  /**
   * Returns, by zone, the number of groups whose majority it holds, the control group included. A
   * site of one zone has no placement that could do better, and gets no entry.
   */
  public Map<String, Integer> countMajoritiesByZone() {
    Map<String, Integer> groupCounts = new TreeMap<>();
    if (zones.values().stream().distinct().count() > 1) {
      IntStream.concat(
              IntStream.range(0, layout.replicas().size()), IntStream.of(GroupHost.CONTROL_GROUP))
          .forEach(
              group -> {
                List<String> usedZones = listZones(layout.getReplicas(group));
                usedZones.stream()
                    .filter(
                        zone ->
                            Collections.frequency(usedZones, zone) >= layout.getMajoritySize(group))
                    .findFirst()
                    .ifPresent(zone -> groupCounts.merge(zone, 1, Integer::sum));
              });
    }
    return groupCounts;
  }

  /** Returns the nodes whose rebuild would not fit, if all replicas have the average size. */
  public List<Shortage> listShortages(Map<Integer, HostStatus> hosts) {
    long replicaBytes =
        hosts.values().stream().mapToLong(HostStatus::storeBytes).sum()
            / Math.max(1, hosts.keySet().stream().mapToInt(replicaCounts::count).sum());
    long minFreeBytes =
        hosts.values().stream().mapToLong(HostStatus::freeBytes).min().orElse(Long.MAX_VALUE);
    List<Shortage> shortages = new ArrayList<>();
    for (Node node : layout.nodes()) {
      if (replicaCounts.count(node.id()) * replicaBytes + RESERVED_BYTES <= minFreeBytes) {
        continue;
      }
      Multiset<Integer> gains = planRebuild(node.id());
      List<Integer> targetIds =
          hosts.entrySet().stream()
              .filter(host -> gains.contains(host.getKey()))
              .filter(
                  host ->
                      gains.count(host.getKey()) * replicaBytes + RESERVED_BYTES
                          > host.getValue().freeBytes())
              .map(Map.Entry::getKey)
              .toList();
      if (!targetIds.isEmpty()) {
        shortages.add(new Shortage(node.id(), targetIds));
      }
    }
    return shortages;
  }

  /** Returns how many of {@code lostId}'s replicas the {@link Rebalancer} would give each node. */
  private Multiset<Integer> planRebuild(int lostId) {
    List<Node> survivors =
        layout.nodes().stream()
            .filter(node -> node.id() != lostId && !layout.drainedNodeIds().contains(node.id()))
            .toList();
    int zoneLimit = Placement.getZoneLimit(survivors);
    // Every status plans the loss of every node, so a replica must not cost a pass over the nodes.
    Multiset<Integer> gains = HashMultiset.create();
    Map<String, NavigableSet<Target>> targetsByZone = new TreeMap<>();
    for (Node node : survivors) {
      targetsByZone
          .computeIfAbsent(node.zone(), _ -> new TreeSet<>(Target.BY_LOAD))
          .add(new Target(node, replicaCounts.count(node.id())));
    }
    for (List<Integer> replicas : replicaSetsByNode.get(lostId)) {
      List<String> usedZones = listZones(replicas.stream().filter(id -> id != lostId).toList());
      targetsByZone.entrySet().stream()
          .filter(zone -> Collections.frequency(usedZones, zone.getKey()) < zoneLimit)
          .flatMap(
              zone ->
                  zone.getValue().stream()
                      .filter(target -> !replicas.contains(target.node().id()))
                      .findFirst()
                      .stream())
          .min(Target.BY_LOAD)
          .ifPresent(
              target -> {
                Set<Target> targets = requireNonNull(targetsByZone.get(target.node().zone()));
                targets.remove(target);
                targets.add(new Target(target.node(), target.replicaCount() + 1));
                gains.add(target.node().id());
              });
    }
    return gains;
  }

  private List<String> listZones(List<Integer> nodeIds) {
    return nodeIds.stream().map(zones::get).toList();
  }
}
