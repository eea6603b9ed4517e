package io.curie.shard;

import com.google.common.collect.Maps;
import io.curie.control.api.SiteLayout;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.LogRun;
import io.curie.raft.Membership;
import io.curie.raft.Raft;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.shard.RefillMessage.Query;
import io.curie.shard.RefillMessage.ReadableEntries;
import io.curie.shard.RefillMessage.Report;
import java.time.Duration;
import java.util.ArrayList;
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
 * that has not started sends no report, so two such shards never count on each other for that.
 */
public final class RefillCheck {
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);

  private final Address address;
  private final Network network;
  private final Set<Integer> nodeIds = new TreeSet<>();
  private final Map<Integer, Report> reportsByNode = new TreeMap<>();

  private final Map<Integer, ReadableEntries> entriesByWaitingNode = new TreeMap<>();
  private List<LogRun> readableRuns = List.of();

  /**
   * What the peers have answered.
   *
   * @param canRefill whether each group has a majority without this shard
   * @param logRuns the entries that any peer holds
   * @param sourceRuns the logs of the running voters that can lead and send a snapshot
   */
  public record PeerState(boolean canRefill, List<LogRun> logRuns, List<LogRun> sourceRuns) {
    public static final PeerState UNKNOWN = new PeerState(false, List.of(), List.of());
  }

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
        groups.listLogRuns(),
        groups.isDamaged());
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
    } else if (message instanceof ReadableEntries entries) {
      entriesByWaitingNode.put(sender.node(), entries);
    } else if (message instanceof Query query && !query.isRunning() && !readableRuns.isEmpty()) {
      network.send(sender, new ReadableEntries(query.sendNanos(), readableRuns));
    }
  }

  /** Sets the entries that this waiting shard reports to other waiting ones. */
  public void setReadableRuns(List<LogRun> runs) {
    readableRuns = runs;
  }

  void recordReport(int nodeId, Report report) {
    reportsByNode.put(nodeId, report);
  }

  public PeerState getPeerState(long nowNanos) {
    boolean canRefill = canRefill(nowNanos);
    entriesByWaitingNode.values().removeIf(entries -> isExpired(entries.sendNanos(), nowNanos));
    List<LogRun> logRuns = new ArrayList<>();
    List<LogRun> sourceRuns = new ArrayList<>();
    entriesByWaitingNode.values().forEach(entries -> logRuns.addAll(entries.logRuns()));
    reportsByNode.forEach(
        (node, report) -> {
          logRuns.addAll(report.logRuns());
          for (LogRun run : report.logRuns()) {
            Membership membership = report.completeReplicas().get(run.groupId());
            if (!report.isDamaged() && membership != null && membership.isVoter(node)) {
              sourceRuns.add(run);
            }
          }
        });
    return new PeerState(canRefill, logRuns, sourceRuns);
  }

  /** Returns the logs of the peers without a bad block, as of the last {@link #canRefill}. */
  Map<Integer, List<LogRun>> listUndamagedRuns() {
    return Maps.transformValues(
        Maps.filterValues(reportsByNode, report -> !report.isDamaged()), Report::logRuns);
  }

  private static boolean isExpired(long sendNanos, long nowNanos) {
    return nowNanos - sendNanos > REPORT_LIFETIME.toNanos();
  }

  public boolean canRefill(long nowNanos) {
    reportsByNode.values().removeIf(report -> isExpired(report.sendNanos(), nowNanos));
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
