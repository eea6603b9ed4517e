package io.curie.control.coordinator;

import com.google.common.collect.Maps;
import io.curie.control.api.HostStatus;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ScrubStatus;
import io.curie.control.api.SiteLayout;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.control.layout.LocalDirectory;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig.Node;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Which nodes of the local site respond, and which one leads each partition. */
final class NodeTracker {
  /** A shard reports at least twice in this time. */
  static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration DOWN_TIMEOUT = Duration.ofSeconds(2);

  /** Long enough for a reboot, which is far cheaper than rebuilding the node's replicas. */
  static final Duration DEAD_TIMEOUT = Duration.ofMinutes(5);

  private final Environment environment;
  private final Map<Address, Long> lastReportNanos = new HashMap<>();
  private final Map<Address, ShardReport> lastReports = new HashMap<>();
  private final int[] leaderNodes;

  /** The previous coordinator's last announcement, which keeps {@link #DEAD_TIMEOUT} running. */
  private final Map<Integer, Long> inheritedDownMillisByNode;

  NodeTracker(Environment environment, LocalDirectory directory) {
    this.environment = environment;
    inheritedDownMillisByNode = directory.getDownMillisByNode();
    leaderNodes = new int[directory.getLayout().replicas().size()];
    for (int partition = 0; partition < leaderNodes.length; partition++) {
      leaderNodes[partition] = directory.getLeaderNode(partition);
    }
  }

  /** Records {@code report}; returns whether it shows a new leader. */
  boolean recordReport(Address source, ShardReport report) {
    lastReportNanos.put(source, environment.clock().getMonotonicNanos());
    lastReports.put(source, report);
    boolean hasNewLeader = false;
    for (PartitionProgress progress : report.progress()) {
      hasNewLeader |= leaderNodes[progress.partition()] != source.node();
      leaderNodes[progress.partition()] = source.node();
    }
    return hasNewLeader;
  }

  ScrubStatus getScrubStatus(SiteLayout layout) {
    return listShards(layout).stream()
        .map(lastReports::get)
        .filter(Objects::nonNull)
        .map(ShardReport::scrub)
        .reduce(ScrubStatus.EMPTY, ScrubStatus::add);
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

  /** Returns the nodes whose last report says that they accept no writes for lack of space. */
  Set<Integer> listFullNodes(SiteLayout layout) {
    return listNodes(layout, ShardReport::isDiskFull);
  }

  /** Returns the nodes from which a shard that is up has diverged. */
  List<Integer> listDivergedNodes(SiteLayout layout) {
    return listReportedNodes(layout, ShardReport::divergedNodeIds);
  }

  /**
   * Returns the nodes that are or will be refilled, or are too far behind to follow their leaders'
   * logs.
   */
  Set<Integer> listRecoveringNodes(SiteLayout layout) {
    Set<Integer> nodeIds = listNodes(layout, report -> report.isRecovering() || report.isDamaged());
    nodeIds.addAll(listReportedNodes(layout, ShardReport::beyondLogNodeIds));
    return nodeIds;
  }

  boolean isAnyPurgeWaiting(SiteLayout layout) {
    return !listNodes(layout, ShardReport::isPurgeWaiting).isEmpty();
  }

  private List<Integer> listReportedNodes(
      SiteLayout layout, Function<ShardReport, List<Integer>> nodeIds) {
    List<Address> shards = listShards(layout);
    shards.removeAll(listDownShards(layout));
    return shards.stream()
        .map(lastReports::get)
        .filter(Objects::nonNull)
        .flatMap(report -> nodeIds.apply(report).stream())
        .toList();
  }

  /**
   * Returns the last epoch whose indexes are built on every shard that is neither down nor full.
   */
  long getIndexedEpoch(SiteLayout layout) {
    List<Address> downShards = listDownShards(layout);
    return listShards(layout).stream()
        .filter(shard -> !downShards.contains(shard))
        .map(lastReports::get)
        .filter(report -> report == null || !report.isDiskFull())
        .mapToLong(report -> report == null ? 0 : report.indexedEpoch())
        .min()
        .orElse(0);
  }

  private Set<Integer> listNodes(SiteLayout layout, Predicate<ShardReport> condition) {
    Set<Integer> nodeIds = new TreeSet<>();
    for (Address shard : listShards(layout)) {
      ShardReport report = lastReports.get(shard);
      if (report != null && condition.test(report)) {
        nodeIds.add(shard.node());
      }
    }
    return nodeIds;
  }

  Set<Integer> listRelayedNodes(SiteLayout layout) {
    return listNodes(layout, report -> !report.relayedPeers().isEmpty());
  }

  /** Returns shard 0 of each node that {@code nodeId} reaches only through a relay. */
  List<Address> listRelayedPeers(SiteLayout layout, int nodeId) {
    List<Address> downShards = listDownShards(layout);
    return listShards(layout).stream()
        .filter(shard -> shard.node() == nodeId && !downShards.contains(shard))
        .map(lastReports::get)
        .filter(Objects::nonNull)
        .flatMap(report -> report.relayedPeers().stream())
        .map(peer -> new Address(peer.site(), peer.node(), 0))
        .distinct()
        .sorted(Comparator.comparingInt(Address::site).thenComparingInt(Address::node))
        .toList();
  }

  Set<Integer> listDownNodes(SiteLayout layout) {
    return listSilentNodes(layout, DOWN_TIMEOUT);
  }

  Set<Integer> listDeadNodes(SiteLayout layout) {
    return Maps.filterValues(
            getDownMillisByNode(layout), millis -> millis > DEAD_TIMEOUT.toMillis())
        .keySet();
  }

  /** Returns how long each node that is down has been silent, also under earlier coordinators. */
  Map<Integer, Long> getDownMillisByNode(SiteLayout layout) {
    long nowNanos = environment.clock().getMonotonicNanos();
    Map<Integer, Long> downMillisByNode = new TreeMap<>();
    for (Address shard : listShards(layout)) {
      long silentMillis =
          TimeUnit.NANOSECONDS.toMillis(
                  nowNanos - lastReportNanos.computeIfAbsent(shard, _ -> nowNanos))
              + (lastReports.containsKey(shard)
                  ? 0
                  : inheritedDownMillisByNode.getOrDefault(shard.node(), 0L));
      if (silentMillis > DOWN_TIMEOUT.toMillis()) {
        downMillisByNode.merge(shard.node(), silentMillis, Math::max);
      }
    }
    return downMillisByNode;
  }

  /** Returns the status of each node that has reported one, with the stores of all its shards. */
  Map<Integer, HostStatus> getHostStatuses(SiteLayout layout) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (Address shard : listShards(layout)) {
      ShardReport report = lastReports.get(shard);
      if (report != null && report.host().isKnown()) {
        statuses.merge(
            shard.node(),
            report.host(),
            (sum, next) ->
                new HostStatus(
                    next.release(),
                    sum.storeBytes() + next.storeBytes(),
                    next.freeBytes(),
                    sum.incompatibleSites()));
      }
    }
    return statuses;
  }

  /** Returns the shards that do not respond. */
  List<Address> listDownShards(SiteLayout layout) {
    return listSilentShards(layout, DOWN_TIMEOUT);
  }

  /** Returns the nodes that are down, or have not reported in this term. */
  Set<Integer> listUnconfirmedNodes(SiteLayout layout) {
    Set<Integer> nodeIds = listDownNodes(layout);
    listShards(layout).stream()
        .filter(shard -> !lastReports.containsKey(shard))
        .forEach(shard -> nodeIds.add(shard.node()));
    return nodeIds;
  }

  /**
   * Returns the nodes that have not reported within {@link #HEALTH_TIMEOUT}, have a full disk, or
   * lag in some group.
   */
  Set<Integer> listUnhealthyNodes(SiteLayout layout) {
    Set<Integer> nodeIds = listUnconfirmedNodes(layout);
    nodeIds.addAll(listFullNodes(layout));
    // In a group without a leader, nobody reports them as lagging.
    nodeIds.addAll(listRecoveringNodes(layout));
    List<Address> silentShards = listSilentShards(layout, HEALTH_TIMEOUT);
    silentShards.forEach(shard -> nodeIds.add(shard.node()));
    for (Address shard : listShards(layout)) {
      ShardReport report = lastReports.get(shard);
      if (report != null && !silentShards.contains(shard)) {
        nodeIds.addAll(report.laggingNodeIds());
      }
    }
    return nodeIds;
  }

  List<Address> listShards(SiteLayout layout) {
    List<Address> shards = new ArrayList<>();
    for (Node node : layout.nodes()) {
      for (int shard = 0; shard < environment.cluster().shardCount(); shard++) {
        shards.add(new Address(environment.address().site(), node.id(), shard));
      }
    }
    return shards;
  }

  private Set<Integer> listSilentNodes(SiteLayout layout, Duration timeout) {
    Set<Integer> nodeIds = new TreeSet<>();
    listSilentShards(layout, timeout).forEach(shard -> nodeIds.add(shard.node()));
    return nodeIds;
  }

  /** A shard's silence counts from the first time that this coordinator looked for it. */
  private List<Address> listSilentShards(SiteLayout layout, Duration timeout) {
    long nowNanos = environment.clock().getMonotonicNanos();
    List<Address> shards = listShards(layout);
    shards.removeIf(
        shard ->
            nowNanos - lastReportNanos.computeIfAbsent(shard, _ -> nowNanos) <= timeout.toNanos());
    return shards;
  }
}
