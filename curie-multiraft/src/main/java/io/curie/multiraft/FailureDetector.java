package io.curie.multiraft;

import io.curie.raft.Raft;
import java.util.function.BooleanSupplier;

/**
 * Decides when one silent peer counts as failed. The elections for a stalled peer's groups add load
 * to the others, which may then stall too. So the timeout backs off for a peer that has repeatedly
 * come near it.
 */
final class FailureDetector {
  private static final int MAX_BACKOFF = 4;

  /**
   * Over two heartbeat periods. Near misses count, so that the backoff can precede the first
   * election.
   */
  private static final int MIN_STALL_TICKS = 5;

  /** No backoff would have covered a longer silence, so it counts as an outage. */
  private static final int MAX_STALL_TICKS = MAX_BACKOFF * Raft.MIN_ELECTION_TICKS;

  /** The backoff ends after 15 s without a stall. */
  private static final int RESET_TICKS = 300;

  private long silentTickCount;
  private long ticksSinceStall;
  private int stallCount;
  private boolean hasMissedHeartbeats;

  /** Returns the factor for the election timeout. A single stall leaves it at 1. */
  int getBackoff() {
    return Math.max(1, stallCount);
  }

  /**
   * Returns whether the silence has just reached the timeout.
   *
   * @param isLeader whether the peer leads a group of this shard, and so owes it heartbeats
   */
  boolean tick(BooleanSupplier isLeader) {
    ticksSinceStall++;
    if (++silentTickCount == MIN_STALL_TICKS) {
      hasMissedHeartbeats = isLeader.getAsBoolean();
    }
    return silentTickCount == (long) getBackoff() * Raft.MIN_ELECTION_TICKS;
  }

  void recordMessage() {
    if (hasMissedHeartbeats && silentTickCount <= MAX_STALL_TICKS) {
      stallCount = Math.min(stallCount + 1, MAX_BACKOFF);
      ticksSinceStall = 0;
    } else if (ticksSinceStall > RESET_TICKS) {
      stallCount = 0;
    }
    hasMissedHeartbeats = false;
    silentTickCount = 0;
  }
}
