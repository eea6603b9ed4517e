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

  /** Doubles the writes in flight with each commit, until the queue is empty or the lag returns. */
  private static final int WRITES_PER_APPLIED_ENTRY = 2;

  private record DeferredWrite(int sizeBytes, Runnable proposal) {}

  private final Clock clock;
  private final Group<?> group;
  private final Queue<DeferredWrite> deferredWrites = new ArrayDeque<>();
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

  /** Runs {@code proposal} after the earlier ones; during this call unless applying has lagged. */
  void submitWrite(int sizeBytes, Runnable proposal) {
    if (deferredWrites.isEmpty() && !isApplyLagging()) {
      proposal.run();
    } else {
      deferredWrites.add(new DeferredWrite(sizeBytes, proposal));
      deferredBytes += sizeBytes;
    }
  }

  /** Called after each applied command, and periodically. */
  void releaseWrites() {
    if (!deferredWrites.isEmpty() && !isApplyLagging()) {
      runProposals(WRITES_PER_APPLIED_ENTRY);
    }
  }

  void releaseAll() {
    runProposals(deferredWrites.size());
  }

  private void runProposals(int maxCount) {
    for (int count = 0; count < maxCount && !deferredWrites.isEmpty(); count++) {
      DeferredWrite write = deferredWrites.remove();
      deferredBytes -= write.sizeBytes();
      write.proposal().run();
    }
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
