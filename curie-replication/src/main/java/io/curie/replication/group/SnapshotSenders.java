package io.curie.replication.group;

import io.curie.raft.Leader;
import io.curie.raft.RaftLog;
import io.curie.replication.group.GroupMessage.SnapshotOffer;
import io.curie.replication.group.GroupMessage.SnapshotReply;
import io.curie.replication.group.GroupMessage.TransferId;
import io.curie.replication.runtime.Address;
import io.curie.replication.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots that a shard is sending: at most one per group, and a few in total. */
final class SnapshotSenders {
  private static final int MAX_TRANSFER_COUNT = 8;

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
      sender.onReply(reply);
    }
  }

  /** Ends, continues or starts the transfer of {@code replica}'s group. */
  void tick(GroupReplica<?> replica, long tickCount) {
    Leader leader = replica.raft.getLeader();
    SnapshotSender sender = senders.get(replica);
    if (sender == null) {
      if (leader != null && senders.size() < MAX_TRANSFER_COUNT) {
        replica.getLatestMembership().getMembers().stream()
            .filter(leader::needsSnapshot)
            .findFirst()
            .ifPresent(node -> start(replica, leader, node, tickCount));
      }
    } else if (leader == null || !sender.belongsTo(leader) || sender.isFinished()) {
      cancel(replica);
    } else {
      sender.tick();
    }
  }

  void cancel(GroupReplica<?> replica) {
    SnapshotSender sender = senders.remove(replica);
    if (sender != null) {
      sender.close();
    }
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
