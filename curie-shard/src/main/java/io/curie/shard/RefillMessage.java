package io.curie.shard;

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
  /** Sent by a shard that has not started to the same shard of the site's other nodes. */
  @Tag(0)
  record Query(@Fixed long sendNanos) implements RefillMessage {}

  /**
   * The answer to the {@link Query} of {@code sendNanos}.
   *
   * @param peerEndpoints those of the layout's nodes, by id
   * @param requiredGroups the groups that the layout places on the asking shard
   * @param completeReplicas the membership of each group whose data the sender holds
   */
  @Tag(1)
  record Report(
      @Fixed long sendNanos,
      long layoutVersion,
      Map<Integer, String> peerEndpoints,
      List<Integer> requiredGroups,
      Map<Integer, Membership> completeReplicas)
      implements RefillMessage {}
}
