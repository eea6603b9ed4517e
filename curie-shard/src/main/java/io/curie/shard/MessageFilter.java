package io.curie.shard;

import io.curie.control.coordinator.CoordinatorMessage;
import io.curie.control.coordinator.PeerUpdate;
import io.curie.crdt.Actor;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.stream.StreamMessage;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Message;
import io.curie.runtime.PartitionMessage;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.RequestMessage;
import io.curie.shard.rpc.VerificationReport;

/**
 * Checks a message's sites, shards and partitions before any handler uses them as an index. Peers
 * may have another configuration, as while a site is being added. Every protocol tolerates loss, so
 * a refused message is dropped. Unknown node ids are normal: a node sends before it is a member.
 */
record MessageFilter(ClusterConfig cluster, Address receiver) {
  boolean isAcceptable(Address sender, Message message) {
    if (!isInCluster(sender)) {
      return false;
    }
    boolean isLocal = sender.site() == receiver.site();
    return switch (message) {
      // Any node of the receiver's site may forward the first three.
      case CoordinatorMessage.SiteVersion version -> isOtherSite(Actor.getSite(version.actor()));
      case PeerUpdate update -> isOtherSite(Actor.getSite(update.actor()));
      case Status status ->
          isOwnPartition(status.partition())
              && isInCluster(status.sender())
              && isOtherSite(status.sender().site())
              && Actor.getSite(status.actor()) == status.sender().site();
      case PartitionMessage remote -> !isLocal && isOwnPartition(remote.partition());
      case StreamMessage.Batch batch ->
          !isLocal
              && batch.isAddressedTo(receiver.site())
              && batch.runs().stream().allMatch(run -> isOwnPartition(run.partition()));
      case StreamMessage.Acknowledgments acknowledgments ->
          !isLocal
              && acknowledgments.items().stream()
                  .allMatch(item -> isOwnPartition(item.partition()));
      case StreamMessage.UntimedAcknowledgments untimed -> isAcceptable(sender, untimed.addTimes());
      case StreamMessage.KeepAlive _ -> !isLocal;
      case GroupMessage _ -> isLocal && sender.shard() == receiver.shard();
      case CoordinatorMessage.ShardReport report ->
          isLocal && report.progress().stream().allMatch(item -> isPartition(item.partition()));
      case CoordinatorMessage.LagReport report ->
          isLocal && report.frontiers().stream().allMatch(item -> isPartition(item.partition()));
      case CoordinatorMessage.Announcement announcement ->
          isLocal
              && announcement.health().unavailablePartitions().stream().allMatch(this::isPartition);
      case RequestMessage.Reply(_, _, ReplicaReply reply) -> isLocal && hasValidPartitions(reply);
      default -> isLocal;
    };
  }

  /** A request for an unknown partition needs no check: it is answered like any missing replica. */
  private boolean hasValidPartitions(ReplicaReply reply) {
    return switch (reply) {
      case ReplicaReply.BundleParts bundled ->
          bundled.parts().stream()
              .allMatch(part -> part.partitions().length() <= cluster.partitionCount());
      case ReplicaReply.Schedule planned ->
          planned.schedule().partitions().stream().allMatch(this::isPartition);
      case VerificationReport report ->
          report.digests().stream().allMatch(digest -> isPartition(digest.partition()));
      default -> true;
    };
  }

  private boolean isInCluster(Address address) {
    return address.site() < cluster.sites().size() && address.shard() < cluster.shardCount();
  }

  private boolean isOtherSite(int site) {
    return site < cluster.sites().size() && site != receiver.site();
  }

  private boolean isPartition(int partition) {
    return partition < cluster.partitionCount();
  }

  private boolean isOwnPartition(int partition) {
    return isPartition(partition) && cluster.getShardIndex(partition) == receiver.shard();
  }
}
