package io.curie.multiraft;

import io.curie.protocol.Encoded;
import java.util.Comparator;
import java.util.List;

/**
 * A replica that {@link GroupHost#stop} left with a state, and the last entry in that state.
 *
 * @param endTerm with {@code endIndex}, the last entry of the log, which may follow a gap
 * @param committedSequence {@link StateMachine#getSequence} at the last entry known to be committed
 * @param divergedNodes see {@link GroupHost#listDivergedNodes}
 * @param memberLineages those of the group's members, which show a divergence also between shards
 *     that never met
 * @param hasBadBlock whether a read of its state has failed
 */
@Encoded
public record StoppedReplica(
    int groupId,
    long term,
    long index,
    long endTerm,
    long endIndex,
    long committedSequence,
    boolean hasLostState,
    List<Integer> divergedNodes,
    List<NodeLineage> memberLineages,
    boolean hasBadBlock) {
  /** Orders the replicas of one group as a Raft election does. */
  public static final Comparator<StoppedReplica> BY_LOG_POSITION =
      Comparator.comparingLong(StoppedReplica::term).thenComparingLong(StoppedReplica::index);

  /** Like {@link #BY_LOG_POSITION}, but includes the entries after a gap. */
  public static final Comparator<StoppedReplica> BY_LOG_END =
      Comparator.comparingLong(StoppedReplica::endTerm).thenComparingLong(StoppedReplica::endIndex);

  /**
   * Returns whether this log had entries that are more up to date than the state of {@code other}.
   */
  public boolean endsAfterStateOf(StoppedReplica other) {
    return endTerm == other.term ? endIndex > other.index : endTerm > other.term;
  }

  public StoppedReplica withBadBlock() {
    return new StoppedReplica(
        groupId,
        term,
        index,
        endTerm,
        endIndex,
        committedSequence,
        hasLostState,
        divergedNodes,
        memberLineages,
        true);
  }

  public boolean hasDivergedFrom(int otherNode, StoppedReplica other) {
    return divergedNodes.contains(otherNode)
        || memberLineages.stream()
            .anyMatch(
                own ->
                    other.memberLineages.stream()
                        .anyMatch(
                            lineage -> lineage.node() == own.node() && lineage.hasForkedFrom(own)));
  }
}
