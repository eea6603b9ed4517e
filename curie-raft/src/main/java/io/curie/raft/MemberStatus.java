package io.curie.raft;

/**
 * What another member of the group has reported. The values held there at some time after the
 * {@linkplain RaftHost#getNextRound round} {@link #getRound} had started here.
 */
public interface MemberStatus {
  /** Returns the last round that the member's host has answered, or 0. */
  long getRound();

  /** Returns the member's {@link Raft#getConfirmedTerm} for this node. */
  long getConfirmedTerm();

  /** Returns the commit index of a member that leads the confirmed term. */
  long getCommitIndex();

  /** Returns the {@link RaftHost#getReadTag} of a member that leads the confirmed term. */
  long getReadTag();

  /** Includes the member in the next round. Its answer causes {@link Raft#onMemberStatus}. */
  void requestRound();
}
