package io.curie.partition.propose;

import io.curie.multiraft.Group;
import io.curie.runtime.Clock;
import java.time.Duration;

/**
 * Keeps writes out of the log while the leader applies it too slowly. Reads and seals wait for
 * every committed entry, so a backlog in the log would fail them, whereas one before it delays only
 * writes. See journal/apply-backpressure.md.
 */
final class WriteBackpressure {
  private static final long MAX_APPLY_LAG_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MIN_WINDOW_ENTRY_COUNT = 64;

  /** A burst ends once the store has had no stall for this long. */
  private static final long BURST_END_NANOS = Duration.ofSeconds(4).toNanos();

  private final Clock clock;
  private final Group<?> group;

  /**
   * The bound on unapplied entries. It doubles with each commit while writes wait without a lag.
   */
  private long windowEntryCount = MIN_WINDOW_ENTRY_COUNT;

  /** Whether a write has expired in the present burst. */
  private boolean hasExpiredWrite;

  private long sampledCommitIndex;
  private long sampleNanos;

  WriteBackpressure(Clock clock, Group<?> group) {
    this.clock = clock;
    this.group = group;
  }

  /** Returns whether writes wait for a slow store, but all have been proposed in time. */
  boolean isAbsorbingBurst() {
    return hasRecentStoreStall() && !hasExpiredWrite;
  }

  /** Called after each applied command, and periodically. */
  void updateWindow(boolean hasWaitingWrites) {
    if (hasWaitingWrites) {
      windowEntryCount = isApplyLagging() ? MIN_WINDOW_ENTRY_COUNT : windowEntryCount + 1;
    }
    hasExpiredWrite = hasExpiredWrite && hasRecentStoreStall();
  }

  void recordExpiredWrite() {
    hasExpiredWrite = true;
  }

  private boolean hasRecentStoreStall() {
    return group.getStoreStallNanos() > clock.getMonotonicNanos() - BURST_END_NANOS;
  }

  boolean mayPropose() {
    long unappliedCount = group.getLastIndex() - group.getAppliedIndex();
    return !isApplyLagging() && unappliedCount < windowEntryCount;
  }

  private boolean isApplyLagging() {
    long nowNanos = clock.getMonotonicNanos();
    if (group.getAppliedIndex() >= sampledCommitIndex) {
      sampledCommitIndex = group.getCommitIndex();
      sampleNanos = nowNanos;
    }
    return nowNanos - sampleNanos > MAX_APPLY_LAG_NANOS;
  }
}
