package io.curie.partition.leader;

import io.curie.multiraft.Group;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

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

  private record DeferredWrite(
      int sizeBytes, long deadlineNanos, Runnable proposal, Runnable refusal) {}

  private final Clock clock;
  private final Group<?> group;
  private final Queue<DeferredWrite> deferredWrites = new ArrayDeque<>();

  /**
   * The bound on unapplied entries. It doubles with each commit while writes wait without a lag.
   */
  private long windowEntryCount = MIN_WINDOW_ENTRY_COUNT;

  private boolean isClosed;

  /** Whether a write has expired in the present burst. */
  private boolean hasExpiredWrite;

  private long deferredBytes;
  private long sampledCommitIndex;
  private long sampleNanos;

  WriteBackpressure(Clock clock, Group<?> group) {
    this.clock = clock;
    this.group = group;
  }

  long getDeferredBytes() {
    return deferredBytes;
  }

  /** Returns whether writes wait for a slow store, but all have been proposed in time. */
  boolean isAbsorbingBurst() {
    return hasRecentStoreStall() && !hasExpiredWrite;
  }

  /**
   * Runs {@code proposal} after the earlier ones; during this call if the log has room. At {@code
   * deadlineNanos}, it runs {@code refusal} instead.
   */
  void submitWrite(int sizeBytes, long deadlineNanos, Runnable proposal, Runnable refusal) {
    if (deferredWrites.isEmpty() && mayPropose()) {
      proposal.run();
    } else {
      deferredWrites.add(new DeferredWrite(sizeBytes, deadlineNanos, proposal, refusal));
      deferredBytes += sizeBytes;
    }
  }

  /** Called after each applied command, and periodically. */
  void releaseWrites() {
    if (!deferredWrites.isEmpty()) {
      windowEntryCount = isApplyLagging() ? MIN_WINDOW_ENTRY_COUNT : windowEntryCount + 1;
    }
    hasExpiredWrite = hasExpiredWrite && hasRecentStoreStall();
    while (!deferredWrites.isEmpty()
        && deferredWrites.element().deadlineNanos() <= clock.getMonotonicNanos()) {
      hasExpiredWrite = true;
      removeWrite().refusal().run();
    }
    while (!deferredWrites.isEmpty() && mayPropose()) {
      removeWrite().proposal().run();
    }
  }

  /** Runs all present and later proposals, so that they can fail. */
  void close() {
    isClosed = true;
    releaseWrites();
  }

  private DeferredWrite removeWrite() {
    DeferredWrite write = deferredWrites.remove();
    deferredBytes -= write.sizeBytes();
    return write;
  }

  private boolean hasRecentStoreStall() {
    return group.getStoreStallNanos() > clock.getMonotonicNanos() - BURST_END_NANOS;
  }

  private boolean mayPropose() {
    long unappliedCount = group.getLastIndex() - group.getAppliedIndex();
    return isClosed || (!isApplyLagging() && unappliedCount < windowEntryCount);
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
