package io.curie.shard;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.raft.LogPrefix;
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
   * @param logEnds where the sender's logs of those groups end
   */
  @Tag(1)
  record Report(
      @Fixed long sendNanos,
      long layoutVersion,
      Map<Integer, String> peerEndpoints,
      List<Integer> requiredGroups,
      Map<Integer, Membership> completeReplicas,
      Map<Integer, LogPrefix> logEnds)
      implements RefillMessage {}
}
