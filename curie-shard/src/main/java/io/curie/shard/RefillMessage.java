package io.curie.shard;

import io.curie.multiraft.LogRun;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.raft.Membership;
import io.curie.runtime.Message;
import java.util.List;
import java.util.Map;

/** The messages of a {@link RefillCheck}. They name no incarnation: the asking shard knows none. */
@Encoded
public sealed interface RefillMessage extends Message {
  /**
   * Sent to the same shard of the site's other nodes.
   *
   * @param isRunning false if the sender has not started, and true if its node wants to restart
   */
  @Tag(0)
  record Query(@Fixed long sendNanos, boolean isRunning) implements RefillMessage {}

  /**
   * The answer to the {@link Query} of {@code sendNanos}.
   *
   * @param peerEndpoints those of the layout's nodes, by id
   * @param requiredGroups the groups that the layout places on the asking shard
   * @param completeReplicas the membership of each group whose data the sender holds
   * @param logRuns the entries that the sender holds
   * @param isDamaged whether the sender runs on a store with a bad block
   */
  @Tag(1)
  record Report(
      @Fixed long sendNanos,
      long layoutVersion,
      Map<Integer, String> peerEndpoints,
      List<Integer> requiredGroups,
      Map<Integer, Membership> completeReplicas,
      List<LogRun> logRuns,
      boolean isDamaged)
      implements RefillMessage {}

  /** The answer of a shard that waits with bad sectors in its log, and can read {@code logRuns}. */
  @Tag(2)
  record ReadableEntries(@Fixed long sendNanos, List<LogRun> logRuns) implements RefillMessage {}
}
