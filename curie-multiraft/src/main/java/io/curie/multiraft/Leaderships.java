package io.curie.multiraft;

import io.curie.raft.Leader;
import io.curie.raft.Raft;
import io.curie.runtime.Clock;
import java.util.List;

/** Adapts the leaders of a shard to its condition, which their {@link Raft}s do not know. */
final class Leaderships {
  private final Clock clock;
  private final Peers peers;
  private long lastTickNanos;

  Leaderships(Clock clock, Peers peers) {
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

  /** Returns whether {@code replica} leads, but a voter without a damaged store will take over. */
  boolean handOverToSoundVoter(GroupReplica<?> replica) {
    Leader leader = replica.raft.getLeader();
    if (leader == null) {
      return false;
    }
    List<Integer> successors =
        leader.listSuccessors().stream().filter(node -> !peers.isDamaged(node)).toList();
    successors.forEach(leader::transferLeadership);
    replica.updateLeadership();
    return !successors.isEmpty();
  }
}
