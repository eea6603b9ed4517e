package io.curie.shard.replica;

import io.curie.control.api.EpochService;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import java.util.BitSet;

/**
 * Tells a timeout under load from a lost majority. A replica forgets its leader within about a
 * second without a majority, and a coordinator needs a control majority.
 */
public final class RefusalClassifier {
  private final Environment environment;
  private final Partitions partitions;
  private final EpochService epochs;

  public RefusalClassifier(Environment environment, Partitions partitions, EpochService epochs) {
    this.environment = environment;
    this.partitions = partitions;
    this.epochs = epochs;
  }

  /** Returns {@code reply}, or {@link ReplicaReply.TimedOut} for a refusal with live majorities. */
  public ReplicaReply classify(ReplicaReply reply) {
    return switch (reply) {
      case ReplicaReply.Unreadable(BitSet refused)
          when epochs.hasCoordinator() && refused.stream().allMatch(this::hasLeader) ->
          new ReplicaReply.TimedOut(refused);
      // A leader names itself when its read of the epoch has failed.
      case ReplicaReply.NotLeader(int leaderNode)
          when leaderNode == environment.address().node() && epochs.hasCoordinator() ->
          new ReplicaReply.TimedOut(new BitSet());
      default -> reply;
    };
  }

  private boolean hasLeader(int partition) {
    Partition replica = partitions.get(partition);
    return replica != null && replica.isIntact() && replica.getLeaderNode() >= 0;
  }
}
