package io.curie.control.layout;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteDirectory;
import io.curie.control.layout.LayoutMessage.LeadershipRequest;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Moves leadership to the preferred replicas, as far as their {@link ShardWeight} allows, and away
 * from a shard that is about to stop. The preferred replica asks for it, so one that is stopping or
 * cut off is never given leadership.
 */
public final class LeaderBalancer {
  /** A transfer pauses a partition's writes, so few of them run at once. */
  private static final int MAX_REQUESTS_PER_ROUND = 4;

  /** Hundreds of simultaneous transfers would stall the shards that take over. */
  private static final int MAX_SHED_COUNT = 32;

  /** The first reduction of a slightly slow shard stays above this, and moves only partitions. */
  private static final int MIN_COORDINATOR_WEIGHT_PERCENT = 10;

  private static final Duration HANDOFF_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_HANDOFF_ATTEMPTS = 100;

  /** How long a busy partition avoids a replica that was slow as its leader. */
  private static final long SLOW_LEADER_NANOS = Duration.ofMinutes(5).toNanos();

  private final Environment environment;
  private final GroupHost host;
  private final SiteDirectory directory;
  private final int localNode;
  private final BusyPartitions busyPartitions = new BusyPartitions();

  /** Like {@link #busyPartitions}, among all replicas of this shard. */
  private final BusyPartitions busyReplicas = new BusyPartitions();

  /**
   * By busy partition and node, when that node was last seen to lead it slowly. Such a partition
   * may slow each leader in turn, and every move pauses its writes.
   */
  private final Table<Integer, Integer, Long> slowLeaderNanos = HashBasedTable.create();

  /** By group and target node, the term in which this shard started a handoff. */
  private final Table<Integer, Integer, Long> handoffTerms = HashBasedTable.create();

  private boolean isStopping;

  public LeaderBalancer(Environment environment, GroupHost host, SiteDirectory directory) {
    this.environment = environment;
    this.host = host;
    this.directory = directory;
    localNode = environment.address().node();
  }

  /** Samples the growth of the logs. It must be called at a fixed period. */
  public void measureLoad() {
    busyPartitions.recordCommitIndexes(getCommitIndexes(listPreferredGroups()));
    busyReplicas.recordCommitIndexes(getCommitIndexes(host.getGroups()));
    long nowNanos = environment.clock().getMonotonicNanos();
    slowLeaderNanos.values().removeIf(nanos -> nowNanos - nanos > SLOW_LEADER_NANOS);
    recordSlowLeaders();
  }

  private static Map<Integer, Long> getCommitIndexes(Collection<? extends Group<?>> groups) {
    return groups.stream()
        .filter(group -> group.getId() != GroupHost.CONTROL_GROUP)
        .collect(Collectors.toMap(Group::getId, Group::getCommitIndex));
  }

  private void recordSlowLeaders() {
    for (ShardWeight weight : directory.listReducedWeights()) {
      if (weight.isSlow() && weight.shard() == environment.address().shard()) {
        for (Group<?> group : host.getGroups()) {
          if (group.getLeaderNode() == weight.node() && busyReplicas.isBusy(group.getId())) {
            slowLeaderNanos.put(
                group.getId(), weight.node(), environment.clock().getMonotonicNanos());
          }
        }
      }
    }
  }

  private boolean hasLedSlowly(Group<?> group, int nodeId) {
    return busyReplicas.isBusy(group.getId()) && slowLeaderNanos.contains(group.getId(), nodeId);
  }

  /** Asks for the leadership of some partitions that this shard should lead. */
  public void requestLeaderships() {
    // A new leader serves nothing until it has applied its log.
    if (isStopping || host.isDamaged() || host.hasApplyBacklog()) {
      return;
    }
    int requestCount = 0;
    for (Group<?> group : listAssignedGroups()) {
      int leaderNode = group.getLeaderNode();
      if (leaderNode >= 0
          && leaderNode != localNode
          && !group.isRecovering()
          && !hasLedSlowly(group, localNode)
          && group.getMembership().isVoter(localNode)
          && requestCount++ < MAX_REQUESTS_PER_ROUND) {
        environment
            .network()
            .send(environment.address().withNode(leaderNode), new LeadershipRequest(group.getId()));
      }
    }
  }

  /** Transfers {@code partition} to {@code nodeId} if that is its preferred, caught-up replica. */
  public void grantLeadership(int partition, int nodeId) {
    Group<?> group = host.getGroup(partition);
    // A new leader would start a state transfer again. While a voter has yet to leave, the election
    // would need its vote or another's, and those may be the slow nodes that the move replaces.
    if (group != null
        && group.isLeader()
        && group.getMembership().voters().size() <= Placement.REPLICA_COUNT
        && getPreferredNode(partition) == nodeId
        && !host.isSendingTransfer(partition)) {
      group.transferLeadership(nodeId);
    }
  }

  /** Gives some leaderships beyond a reduced weight, the control group's too, to fitter voters. */
  public void shedLeaderships() {
    recordSlowLeaders();
    int weightPercent = getWeightPercent(localNode);
    if (weightPercent < ShardWeight.FULL) {
      Set<Group<?>> assignedGroups = new HashSet<>(listAssignedGroups());
      int shedCount = 0;
      for (Group<?> group : host.getGroups()) {
        boolean isKept =
            group.getId() == GroupHost.CONTROL_GROUP
                ? weightPercent >= MIN_COORDINATOR_WEIGHT_PERCENT
                : shedCount == MAX_SHED_COUNT || assignedGroups.contains(group);
        if (group.isLeader() && !isKept) {
          // A voter that is leaving would hand the leadership back.
          List<Integer> targets = directory.getLayout().getReplicas(group.getId());
          List<Integer> nodeIds =
              listOtherVoters(group, weightPercent + 1).stream()
                  .filter(nodeId -> targets.contains(nodeId) && !hasLedSlowly(group, nodeId))
                  .toList();
          // The other follower may be slow too, and a busy partition would overload it.
          int fastestNode = group.getFastestFollower();
          boolean needsFastest =
              busyReplicas.isBusy(group.getId()) && nodeIds.contains(fastestNode);
          transferToAny(group, needsFastest ? List.of(fastestNode) : nodeIds);
          shedCount += group.isLeader() ? 0 : 1;
        }
      }
    }
  }

  /** Gives up all leaderships, and runs {@code onDone} once others lead, or after two seconds. */
  public void handOffLeaderships(Runnable onDone) {
    isStopping = true;
    List<Integer> ledGroupIds =
        host.getGroups().stream().filter(Group::isLeader).map(Group::getId).toList();
    attemptHandoff(ledGroupIds, MAX_HANDOFF_ATTEMPTS, onDone);
  }

  private void attemptHandoff(List<Integer> ledGroupIds, int remainingAttempts, Runnable onDone) {
    boolean isDone = true;
    for (Group<?> group : host.getGroups()) {
      if (group.isLeader()) {
        handOffGroup(group, ShardWeight.FULL);
        handOffGroup(group, 0);
        isDone = false;
      } else if (group.getLeaderNode() < 0 && ledGroupIds.contains(group.getId())) {
        isDone = false;
      }
    }
    if (isDone || remainingAttempts == 0) {
      onDone.run();
    } else {
      environment
          .scheduler()
          .schedule(
              HANDOFF_INTERVAL, () -> attemptHandoff(ledGroupIds, remainingAttempts - 1, onDone));
    }
  }

  /** Skips a voter from which the leadership has returned, because that one is stopping too. */
  private void handOffGroup(Group<?> group, int minWeightPercent) {
    long term = group.getTerm();
    Map<Integer, Long> termsByTarget = handoffTerms.row(group.getId());
    transferToAny(
            group,
            listOtherVoters(group, minWeightPercent).stream()
                .filter(nodeId -> termsByTarget.getOrDefault(nodeId, term) == term)
                .toList())
        .ifPresent(nodeId -> termsByTarget.put(nodeId, term));
  }

  /** Returns as many of the partitions that prefer this node as its weight allows. */
  private List<Group<?>> listAssignedGroups() {
    List<Group<?>> groups = listPreferredGroups();
    groups.sort(
        Comparator.comparingInt(group -> busyPartitions.getSheddingPriority(group.getId())));
    return groups.subList(0, groups.size() * getWeightPercent(localNode) / ShardWeight.FULL);
  }

  private List<Group<?>> listPreferredGroups() {
    List<Group<?>> groups = new ArrayList<>(host.getGroups());
    groups.removeIf(
        group ->
            group.getId() == GroupHost.CONTROL_GROUP
                || getPreferredNode(group.getId()) != localNode);
    return groups;
  }

  private List<Integer> listOtherVoters(Group<?> group, int minWeightPercent) {
    return group.getMembership().voters().stream()
        .filter(id -> id != localNode && getWeightPercent(id) >= minWeightPercent)
        .toList();
  }

  private int getPreferredNode(int partition) {
    return directory.getLayout().getReplicas(partition).getFirst();
  }

  private int getWeightPercent(int nodeId) {
    return directory.getWeightPercent(environment.address().withNode(nodeId));
  }

  /**
   * Starts a transfer to one of {@code nodeIds}, and returns that node. Different groups try them
   * in different orders.
   */
  static OptionalInt transferToAny(Group<?> group, List<Integer> nodeIds) {
    for (int offset = 0; offset < nodeIds.size(); offset++) {
      int nodeId = nodeIds.get((group.getId() + offset) % nodeIds.size());
      if (group.transferLeadership(nodeId)) {
        return OptionalInt.of(nodeId);
      }
    }
    return OptionalInt.empty();
  }
}
