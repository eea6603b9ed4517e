package io.curie.multiraft;

import io.curie.protocol.Encoded;
import java.util.Comparator;
import java.util.List;

/**
 * A replica that {@link GroupHost#stop} left with a state, and the last entry in that state.
 *
 * @param committedSequence {@link StateMachine#getSequence} at the last entry known to be committed
 * @param divergedNodes see {@link GroupHost#listDivergedNodes}
 */
@Encoded
public record StoppedReplica(
    int groupId,
    long term,
    long index,
    long committedSequence,
    boolean hasLostState,
    List<Integer> divergedNodes) {
  /** Orders the replicas of one group as a Raft election does. */
  public static final Comparator<StoppedReplica> BY_LOG_POSITION =
      Comparator.comparingLong(StoppedReplica::term).thenComparingLong(StoppedReplica::index);
}
