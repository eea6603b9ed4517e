package io.curie.multiraft;

import io.curie.raft.Leader;
import io.curie.raft.Raft;
import io.curie.runtime.Clock;
import java.util.List;

/** Adapts the leaders of a shard to its condition, which their {@link Raft}s do not know. */
final class Leaderships {
  /** Two damaged replicas that both cannot lead pass the leadership on at this interval. */
  private static final int DAMAGED_HANDOVER_TICKS = 40;

  private final Clock clock;
  private final Peers peers;
  private final int localNode;
  private long lastTickNanos;

  Leaderships(Clock clock, Peers peers, int localNode) {
    this.localNode = localNode;
    this.clock = clock;
    this.peers = peers;
  }

  /** A busy shard skips ticks, but its followers' election timeouts may count all of them. */
  void sendOverdueHeartbeats(List<GroupReplica<?>> replicas) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastTickNanos >= 2 * Raft.TICK.toNanos()) {
      for (GroupReplica<?> replica : replicas) {
        Leader leader = replica.raft.getLeader();
        if (leader != null) {
          leader.requestHeartbeats();
        }
      }
    }
    lastTickNanos = nowNanos;
  }

  /**
   * Hands on a leadership that this shard is too slow to start. The balancer moves only those that
   * have started, which takes as long as the replica needs for its unapplied entries.
   */
  void handOverUnstartedLeadership(GroupReplica<?> replica) {
    Leader leader = replica.raft.getLeader();
    if (leader != null
        && !replica.isLeader()
        && replica.applier.getApplicableCount() > 0
        && peers.isUnloaded(localNode)) {
      leader.listSuccessors().stream()
          .filter(node -> !peers.isUnloaded(node))
          .forEach(leader::transferLeadership);
    }
  }

  /**
   * Returns whether {@code replica} of a damaged shard leads, but a voter without a damaged store
   * will take over. If the replica itself has a bad block, any other voter is offered the
   * leadership.
   */
  boolean handOverIfPossible(GroupReplica<?> replica, long tickCount) {
    Leader leader = replica.raft.getLeader();
    if (leader == null) {
      return false;
    }
    List<Integer> successors =
        leader.listSuccessors().stream().filter(node -> !peers.isDamaged(node)).toList();
    successors.forEach(leader::transferLeadership);
    if ((replica.isSuspended() || tickCount < replica.nextSnapshotTick)
        && tickCount % DAMAGED_HANDOVER_TICKS == 0) {
      leader.listSuccessors().forEach(leader::transferLeadership);
    }
    replica.updateLeadership();
    return !successors.isEmpty();
  }
}
