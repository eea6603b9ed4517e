package io.curie.raft;

/** The volatile state and behavior of a replica in one role and term. {@link Raft} switches it. */
sealed interface Role permits Follower, Candidate, Leader {
  /** Advances the role's timers, and returns whether it has timed out. */
  boolean tick();

  /** Sends the messages that the events since the last call made due. */
  void flush();

  ReadRound requestRead();

  /** See {@link Raft#getConfirmedTerm}. */
  default boolean confirmsTerm(int node) {
    return false;
  }

  /** See {@link Raft#onMemberStatus}. */
  default boolean onMemberStatus() {
    return false;
  }

  /** See {@link Raft#findReadIndex}. */
  default long findReadIndex(long round) {
    return -1;
  }

  /** See {@link Raft#getReadTag}. */
  default long getReadTag() {
    return 0;
  }

  /** Ends the role. */
  void close();
}
