package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.GroupMessage.TransferId;
import io.curie.raft.Leader;
import io.curie.raft.RaftLog;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots that a shard is sending: at most one per group, and a few in total. */
final class SnapshotSenders {
  private static final int MAX_TRANSFER_COUNT = 8;

  /** A transfer is urgent once the entries after it take this part of the log's retention bound. */
  private static final int URGENT_LOG_DIVISOR = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSenders.class);

  private final Environment environment;
  private final Map<GroupReplica<?>, SnapshotSender> senders = new LinkedHashMap<>();

  SnapshotSenders(Environment environment) {
    this.environment = environment;
  }

  boolean isSending(GroupReplica<?> replica) {
    return senders.containsKey(replica);
  }

  void onReply(GroupReplica<?> replica, int node, SnapshotReply reply) {
    SnapshotSender sender = senders.get(replica);
    if (sender != null && sender.node == node && sender.id.equals(reply.id())) {
      long retainedBytes =
          replica.raft.getLog().getSizeBytes(sender.getIndex(), replica.getAppliedIndex());
      sender.onReply(
          reply, retainedBytes > environment.tuning().retainedLogBytes() / URGENT_LOG_DIVISOR);
    }
  }

  /** Ends, continues or starts the transfer of {@code replica}'s group. */
  void tick(GroupReplica<?> replica, long tickCount) {
    Leader leader = replica.raft.getLeader();
    SnapshotSender sender = senders.get(replica);
    Integer waitingNode = leader == null ? null : findWaitingNode(replica, leader);
    if (sender != null) {
      // An installed member that is recovering may be unable to catch up without the waiting one.
      if (leader != null
          && sender.belongsTo(leader)
          && !sender.isFinished()
          && !(sender.isInstalled() && waitingNode != null)) {
        sender.tick();
        return;
      }
      cancel(replica);
    }
    if (leader != null && waitingNode != null && senders.size() < MAX_TRANSFER_COUNT) {
      start(replica, leader, waitingNode, tickCount);
    }
  }

  void cancel(GroupReplica<?> replica) {
    SnapshotSender sender = senders.remove(replica);
    if (sender != null) {
      sender.close();
    }
  }

  private static @Nullable Integer findWaitingNode(GroupReplica<?> replica, Leader leader) {
    for (int node : replica.getLatestMembership().getMembers()) {
      if (leader.needsSnapshot(node)) {
        return node;
      }
    }
    return null;
  }

  private void start(GroupReplica<?> replica, Leader leader, int node, long tickCount) {
    Address destination = environment.address().withNode(node);
    LOGGER.debug("Sending a snapshot of group={} to {}", replica.getId(), destination);
    RaftLog log = replica.raft.getLog();
    var offer =
        new SnapshotOffer(
            new TransferId(replica.getId(), replica.getTerm(), tickCount),
            log.getPrefix(replica.getAppliedIndex()),
            log.getPrefix(log.getBaseIndex()));
    senders.put(
        replica,
        new SnapshotSender(
            offer,
            node,
            leader,
            replica.openSnapshot(),
            message -> environment.network().send(destination, message)));
  }
}
