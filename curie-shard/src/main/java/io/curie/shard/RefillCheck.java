package io.curie.shard;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import io.curie.control.api.SiteLayout;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.raft.LogPrefix;
import io.curie.raft.Membership;
import io.curie.raft.Raft;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.shard.RefillMessage.Query;
import io.curie.shard.RefillMessage.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a shard with damaged files whether each of its groups has a majority without it. A shard
 * that has not started answers no query, so two such shards never count on each other.
 */
public final class RefillCheck {
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);

  private final Address address;
  private final Network network;
  private final Set<Integer> nodeIds = new TreeSet<>();
  private final Map<Integer, Report> reportsByNode = new TreeMap<>();

  public RefillCheck(Address address, List<Integer> founderIds, Network network) {
    this.address = address;
    this.network = network;
    nodeIds.addAll(founderIds);
  }

  /** Returns the answer to the {@code query} of the shard {@code sender}. */
  static Report createReport(
      Address sender, Query query, ClusterConfig cluster, SiteLayout layout, GroupHost groups) {
    Map<Integer, String> peerEndpoints = new TreeMap<>();
    layout.nodes().forEach(node -> peerEndpoints.put(node.id(), node.peerEndpoint()));
    List<Integer> requiredGroups =
        IntStream.concat(
                IntStream.range(0, cluster.partitionCount())
                    .filter(partition -> cluster.getShardIndex(partition) == sender.shard()),
                sender.shard() == 0 ? IntStream.of(GroupHost.CONTROL_GROUP) : IntStream.empty())
            .filter(group -> layout.hasReplica(group, sender.node()))
            .boxed()
            .toList();
    return new Report(
        query.sendNanos(),
        layout.version(),
        peerEndpoints,
        requiredGroups,
        Maps.filterKeys(
            groups.listCompleteReplicas(),
            group -> !query.isRunning() || canCommitWithout(groups.getGroup(group), sender.node())),
        groups.listLogEnds());
  }

  /**
   * Returns whether the group of {@code replica} can go on committing without {@code absentNode}.
   * Only its leader knows who keeps up, so any other replica only requires that there is one.
   */
  static boolean canCommitWithout(@Nullable Group<?> replica, int absentNode) {
    if (replica == null || !replica.isLeader()) {
      return replica != null && replica.getLeaderNode() != Raft.NO_NODE;
    }
    Membership membership = replica.getLatestMembership();
    return membership.voters().stream()
            .filter(node -> node != absentNode && replica.isCaughtUp(node))
            .count()
        >= membership.getQuorumSize();
  }

  /**
   * Asks the site's founders, and every node that has sent a message or that a report has named.
   */
  public void sendQueries(long nowNanos) {
    sendQueries(nodeIds, new Query(nowNanos, /* isRunning= */ false));
  }

  void sendQueries(Collection<Integer> peerIds, Query query) {
    for (int nodeId : peerIds) {
      if (nodeId != address.node()) {
        network.send(new Address(address.site(), nodeId, address.shard()), query);
      }
    }
  }

  /** Records a report. Any message reveals its sender, since the founders may all be removed. */
  public void receive(Address sender, Message message) {
    if (sender.site() != address.site()) {
      return;
    }
    nodeIds.add(sender.node());
    if (message instanceof Report report) {
      recordReport(sender.node(), report);
      Map<Integer, String> endpoints = findNewestReport().orElseThrow().peerEndpoints();
      endpoints.forEach((id, endpoint) -> network.setEndpoint(address.site(), id, endpoint));
      nodeIds.addAll(endpoints.keySet());
    }
  }

  void recordReport(int nodeId, Report report) {
    reportsByNode.put(nodeId, report);
  }

  /**
   * Returns the ends of the peers' complete logs, by group id, as of the last {@link #canRefill}.
   */
  public Multimap<Integer, LogPrefix> listLogEnds() {
    Multimap<Integer, LogPrefix> logEnds = ArrayListMultimap.create();
    reportsByNode.values().forEach(report -> report.logEnds().forEach(logEnds::put));
    return logEnds;
  }

  public boolean canRefill(long nowNanos) {
    reportsByNode
        .values()
        .removeIf(report -> nowNanos - report.sendNanos() > REPORT_LIFETIME.toNanos());
    return findNewestReport()
        .filter(report -> report.requiredGroups().stream().allMatch(this::hasMajority))
        .isPresent();
  }

  private Optional<Report> findNewestReport() {
    return reportsByNode.values().stream().max(Comparator.comparingLong(Report::layoutVersion));
  }

  private boolean hasMajority(int group) {
    Map<Integer, Membership> membershipsByNode = new TreeMap<>();
    reportsByNode.forEach(
        (node, report) ->
            membershipsByNode.compute(node, (_, _) -> report.completeReplicas().get(group)));
    return membershipsByNode.values().stream()
        .max(Comparator.comparingLong(Membership::index))
        .filter(
            latest ->
                membershipsByNode.keySet().stream().filter(latest::isVoter).count()
                    >= latest.getQuorumSize())
        .isPresent();
  }
}
