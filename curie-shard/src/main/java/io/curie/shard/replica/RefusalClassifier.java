package io.curie.shard.replica;

import io.curie.control.api.EpochService;
import io.curie.partition.Partition;
import io.curie.partition.Partitions;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import java.time.Duration;
import java.util.BitSet;

/**
 * Tells a timeout under load from a lost majority. A replica forgets its leader within about a
 * second without a majority, and only a control majority can start epochs.
 */
public final class RefusalClassifier {
  private static final long MAX_EPOCH_INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();

  private final Environment environment;
  private final Partitions partitions;
  private long epochDeadlineNanos;

  public RefusalClassifier(Environment environment, Partitions partitions, EpochService epochs) {
    this.environment = environment;
    this.partitions = partitions;
    epochs.addListener(
        _ ->
            epochDeadlineNanos =
                environment.clock().getMonotonicNanos() + MAX_EPOCH_INTERVAL_NANOS);
  }

  /** Returns {@code reply}, or {@link ReplicaReply.TimedOut} for a refusal with live majorities. */
  public ReplicaReply classify(ReplicaReply reply) {
    return switch (reply) {
      case ReplicaReply.Unreadable(BitSet refused)
          when hasRecentEpoch() && refused.stream().allMatch(this::hasLeader) ->
          new ReplicaReply.TimedOut(refused);
      // A leader names itself when its read of the epoch has failed.
      case ReplicaReply.NotLeader(int leaderNode)
          when leaderNode == environment.address().node() && hasRecentEpoch() ->
          new ReplicaReply.TimedOut(new BitSet());
      default -> reply;
    };
  }

  private boolean hasRecentEpoch() {
    return environment.clock().getMonotonicNanos() < epochDeadlineNanos;
  }

  private boolean hasLeader(int partition) {
    Partition replica = partitions.get(partition);
    return replica != null && replica.isIntact() && replica.getLeaderNode() >= 0;
  }
}
