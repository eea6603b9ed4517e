package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.SnapshotChunk;
import io.curie.multiraft.GroupMessage.SnapshotOffer;
import io.curie.multiraft.GroupMessage.SnapshotReply;
import io.curie.multiraft.GroupMessage.TransferId;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes offers and chunks to a replica's {@link SnapshotReceiver}, or rejects their transfer. A
 * null replica stands for a group that the shard does not host.
 */
final class SnapshotReceivers {
  private final Environment environment;
  private final ShardLog log;
  private final ReplicaDriver driver;

  SnapshotReceivers(Environment environment, ShardLog log, ReplicaDriver driver) {
    this.environment = environment;
    this.log = log;
    this.driver = driver;
  }

  void onOffer(@Nullable GroupReplica<?> replica, Address source, SnapshotOffer offer) {
    if (replica != null && replica.isSuspended()) {
      // Clearing the state would read it. The sender would repeat a rejected offer at once.
      return;
    }
    TransferId id = offer.id();
    SnapshotReceiver receiver = replica == null ? null : replica.snapshotReceiver;
    if (receiver != null && receiver.getId().equals(id)) {
      receiver.acknowledge();
    } else if (replica != null
        && SnapshotReceiver.hasSpace(log, offer)
        && (receiver == null || receiver.canBeReplacedBy(id))
        && replica.raft.acceptSnapshot(
            source.node(), id.term(), offer.prefix(), offer.senderBase())) {
      replica.snapshotReceiver =
          new SnapshotReceiver(replica, source.node(), id, offer, log, createChannel(source));
      replica.updateLeadership();
      driver.schedule(replica);
    } else {
      rejectSnapshot(source, id);
    }
  }

  void onSpoolOffer(@Nullable GroupReplica<?> replica, Address source, TransferId id) {
    SnapshotReceiver receiver = replica == null ? null : replica.snapshotReceiver;
    if (receiver != null && receiver.getId().equals(id)) {
      receiver.acknowledge();
    } else if (replica != null
        && replica.hasState()
        && (receiver == null || receiver.canBeReplacedBy(id))
        && id.term() == replica.getTerm()
        && source.node() == replica.raft.getLeaderNode()) {
      replica.snapshotReceiver =
          new SnapshotReceiver(replica, source.node(), id, null, log, createChannel(source));
      replica.snapshotReceiver.startAppending();
    } else {
      rejectSnapshot(source, id);
    }
  }

  void onChunk(@Nullable GroupReplica<?> replica, Address source, SnapshotChunk chunk) {
    dispatchMessage(replica, source, chunk.id(), receiver -> receiver.onChunk(chunk));
  }

  void onProbe(
      @Nullable GroupReplica<?> replica, Address source, GroupMessage.SnapshotProbe probe) {
    dispatchMessage(replica, source, probe.id(), receiver -> receiver.onProbe(probe));
  }

  private void dispatchMessage(
      @Nullable GroupReplica<?> replica,
      Address source,
      TransferId id,
      Consumer<SnapshotReceiver> handler) {
    if (replica != null
        && replica.snapshotReceiver != null
        && replica.snapshotReceiver.getId().equals(id)) {
      handler.accept(replica.snapshotReceiver);
      driver.schedule(replica);
    } else {
      rejectSnapshot(source, id);
    }
  }

  private Consumer<GroupMessage> createChannel(Address leader) {
    return reply -> environment.network().send(leader, reply);
  }

  private void rejectSnapshot(Address source, TransferId id) {
    environment.network().send(source, new SnapshotReply(id, SnapshotReply.REJECTED));
  }
}
