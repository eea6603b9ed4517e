package io.curie.raft;

/**
 * Timeouts in ticks of {@link Raft#TICK}. They affect only liveness. A process that was paused
 * skips its missed ticks, so it reads its peers' queued messages before it suspects them.
 */
final class Timeouts {
  static final int HEARTBEAT_TICKS = 2;
  static final int MIN_ELECTION_TICKS = 8;
  static final int MAX_ELECTION_TICKS = 10;

  /** Pre-votes are denied this long after a heartbeat. It allows for unaligned ticks. */
  static final int LEADER_CONTACT_TICKS = MIN_ELECTION_TICKS - 2;

  static final int PRE_VOTE_RETRY_TICKS = 2;

  /** For this long, {@link Candidate#precedes} decides between two equal pre-votes. */
  static final int PRECEDENCE_TICKS = MIN_ELECTION_TICKS;

  /** The extra time that the preferred leader of a new group gets to start. */
  static final int PREFERRED_LEADER_TICKS = 20;

  /** A leader gives up after this long without a majority, as do reads and transfers. */
  static final int RESPONSE_TICKS = 20;

  /** A leader waits up to this many times as long for a voter that has repeatedly stalled. */
  static final int MAX_RESPONSE_BACKOFF = 8;

  /** That backoff ends after 15 s without a stall. */
  static final int BACKOFF_RESET_TICKS = 300;

  /** A transfer waits this long for a commit, and a candidate for votes, that slow disks delay. */
  static final int MAX_SLOW_SYNC_TICKS = MAX_RESPONSE_BACKOFF * RESPONSE_TICKS;

  private Timeouts() {}
}
