package io.curie.raft;

import java.util.List;

/** The network and disk of one replica. No method may call back into {@link Raft}. */
public interface RaftHost {
  void send(int node, RaftMessage message);

  /**
   * Starts to persist {@code update} after all earlier ones, and returns an increasing position
   * that the host later passes to {@link Raft#onDurable}.
   */
  long persist(LogUpdate update);

  /**
   * Returns the number of the read round that has not started yet. All of a host's groups share the
   * rounds. The number rises before any message leaves, and no earlier process has used it.
   */
  long getNextRound();

  /** Returns a view of {@code node}'s status, and reports this replica's to it from now on. */
  MemberStatus getMemberStatus(int node);

  /** Returns the factor for the election timeout of a follower of {@code leaderNode}. */
  default int getElectionBackoff(int leaderNode) {
    return 1;
  }

  /**
   * Returns, for each term in ascending order, the first few entries after a gap that may continue
   * a log which ends at {@code lastIndex} of {@code lastTerm}.
   */
  default List<RaftMessage.LogOffer> readDetachedUpdates(long lastIndex, long lastTerm) {
    return List.of();
  }

  /** Returns whether the disk can take more commands. */
  boolean canStoreCommands();

  /** Returns whether the disk can at least take the commands that cannot commit without it. */
  default boolean hasDiskReserve() {
    return canStoreCommands();
  }

  /**
   * Returns the nonnegative {@link ReadRound#getTag} of the reads that this leader confirms now.
   */
  default long getReadTag() {
    return 0;
  }
}
