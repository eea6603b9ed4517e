package io.curie.replication.control.coordinator;

import io.curie.replication.control.PartitionProgress;
import io.curie.replication.control.SiteLayout;
import io.curie.replication.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.replication.control.layout.LocalDirectory;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Clock;
import io.curie.replication.runtime.ClusterConfig.Node;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which nodes of the local site respond, and which one leads each partition. */
final class NodeTracker {
  private static final Duration DOWN_TIMEOUT = Duration.ofSeconds(2);

  /** Long enough for a reboot, which is far cheaper than rebuilding the node's replicas. */
  private static final Duration DEAD_TIMEOUT = Duration.ofMinutes(5);

  private final Clock clock;
  private final Map<Integer, Long> lastReportNanos = new HashMap<>();
  private final Set<Integer> reportedNodeIds = new TreeSet<>();
  private final Map<Address, List<Integer>> laggingNodeIds = new HashMap<>();
  private final int[] leaderNodes;

  NodeTracker(Clock clock, LocalDirectory directory) {
    this.clock = clock;
    leaderNodes = new int[directory.getLayout().replicas().size()];
    for (int partition = 0; partition < leaderNodes.length; partition++) {
      leaderNodes[partition] = directory.getLeaderNode(partition);
    }
  }

  /** Records {@code report}; returns whether it shows a new leader. */
  boolean recordReport(Address source, ShardReport report) {
    lastReportNanos.put(source.node(), clock.getMonotonicNanos());
    reportedNodeIds.add(source.node());
    laggingNodeIds.put(source, report.laggingNodeIds());
    boolean hasNewLeader = false;
    for (PartitionProgress progress : report.progress()) {
      hasNewLeader |= leaderNodes[progress.partition()] != source.node();
      leaderNodes[progress.partition()] = source.node();
    }
    return hasNewLeader;
  }

  int getLeaderNode(int partition) {
    return leaderNodes[partition];
  }

  /** Returns the leader of each partition that its preferred replica does not lead. */
  Map<Integer, Integer> getLeaderHints(SiteLayout layout) {
    Map<Integer, Integer> hints = new TreeMap<>();
    for (int partition = 0; partition < leaderNodes.length; partition++) {
      if (leaderNodes[partition] != layout.getReplicas(partition).getFirst()) {
        hints.put(partition, leaderNodes[partition]);
      }
    }
    return Collections.unmodifiableMap(hints);
  }

  Set<Integer> listDownNodes(SiteLayout layout) {
    return listSilentNodes(layout, DOWN_TIMEOUT);
  }

  Set<Integer> listDeadNodes(SiteLayout layout) {
    return listSilentNodes(layout, DEAD_TIMEOUT);
  }

  /** Returns the nodes that are down, have not reported in this term, or lag in some group. */
  Set<Integer> listUnhealthyNodes(SiteLayout layout) {
    Set<Integer> downNodeIds = listDownNodes(layout);
    Set<Integer> nodeIds = new TreeSet<>(downNodeIds);
    layout.nodes().stream()
        .map(Node::id)
        .filter(id -> !reportedNodeIds.contains(id))
        .forEach(nodeIds::add);
    laggingNodeIds.forEach(
        (shard, lagging) -> {
          if (layout.findNode(shard.node()) != null && !downNodeIds.contains(shard.node())) {
            nodeIds.addAll(lagging);
          }
        });
    return nodeIds;
  }

  /** A node's silence counts from the first time that this coordinator looked for it. */
  private Set<Integer> listSilentNodes(SiteLayout layout, Duration timeout) {
    long nowNanos = clock.getMonotonicNanos();
    Set<Integer> nodeIds = new TreeSet<>();
    for (Node node : layout.nodes()) {
      if (nowNanos - lastReportNanos.computeIfAbsent(node.id(), _ -> nowNanos)
          > timeout.toNanos()) {
        nodeIds.add(node.id());
      }
    }
    return nodeIds;
  }
}
