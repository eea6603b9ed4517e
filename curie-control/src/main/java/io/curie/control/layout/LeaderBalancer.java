package io.curie.control.layout;

import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutMessage.LeadershipRequest;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.List;

/**
 * Moves leadership to the preferred replicas, and away from a shard that is about to stop. The
 * preferred replica asks for it, so one that is stopping or cut off is never given leadership.
 */
public final class LeaderBalancer {
  /** A transfer pauses a partition's writes, so few of them run at once. */
  private static final int MAX_REQUESTS_PER_ROUND = 4;

  private static final Duration HANDOFF_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_HANDOFF_ATTEMPTS = 100;

  private final Environment environment;
  private final GroupHost host;
  private boolean isStopping;

  public LeaderBalancer(Environment environment, GroupHost host) {
    this.environment = environment;
    this.host = host;
  }

  /** Asks for the leadership of some partitions that prefer this node. */
  public void requestLeaderships(SiteLayout layout) {
    // A new leader serves nothing until it has applied its log.
    if (isStopping || host.hasApplyBacklog()) {
      return;
    }
    int localNode = environment.address().node();
    int requestCount = 0;
    for (Group<?> group : host.getGroups()) {
      int leaderNode = group.getLeaderNode();
      if (group.getId() != GroupHost.CONTROL_GROUP
          && layout.getReplicas(group.getId()).getFirst() == localNode
          && leaderNode >= 0
          && leaderNode != localNode
          && !group.isRecovering()
          && group.getMembership().isVoter(localNode)
          && requestCount++ < MAX_REQUESTS_PER_ROUND) {
        environment
            .network()
            .send(environment.address().withNode(leaderNode), new LeadershipRequest(group.getId()));
      }
    }
  }

  /** Transfers {@code partition} to {@code nodeId} if that is its preferred, caught-up replica. */
  public void grantLeadership(SiteLayout layout, int partition, int nodeId) {
    Group<?> group = host.getGroup(partition);
    if (group != null && group.isLeader() && layout.getReplicas(partition).getFirst() == nodeId) {
      group.transferLeadership(nodeId);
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
        transferToAny(
            group,
            group.getMembership().voters().stream()
                .filter(id -> id != environment.address().node())
                .toList());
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

  /** Starts a transfer to one of {@code nodeIds}; different groups try them in different orders. */
  static void transferToAny(Group<?> group, List<Integer> nodeIds) {
    for (int offset = 0; offset < nodeIds.size(); offset++) {
      if (group.transferLeadership(nodeIds.get((group.getId() + offset) % nodeIds.size()))) {
        return;
      }
    }
  }
}
