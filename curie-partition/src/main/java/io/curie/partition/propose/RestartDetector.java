package io.curie.partition.propose;

import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import java.util.function.LongSupplier;

/**
 * Tells whether a partition has had a write since this replica was opened. If it has, it was not
 * rolled back after its last write, because a rollback restarts every replica.
 */
public final class RestartDetector implements BarrierListener {
  private final Group<?> group;
  private final LongSupplier localSequence;

  /** Covers every write that was committed before this replica was opened. */
  private long initialSequence = Long.MAX_VALUE;

  private boolean hasRequestedBarrier;

  public RestartDetector(Group<?> group, LongSupplier localSequence) {
    this.group = group;
    this.localSequence = localSequence;
  }

  /** Looks for the partition's current sequence, unless that is known. */
  public void poll() {
    if (!hasRequestedBarrier) {
      hasRequestedBarrier = true;
      group.awaitReadBarrier(this);
    }
  }

  boolean hasSeenWrite() {
    return localSequence.getAsLong() > initialSequence;
  }

  @Override
  public void onReady(long readTag) {
    initialSequence = localSequence.getAsLong();
  }

  @Override
  public void onFailed() {
    hasRequestedBarrier = false;
  }
}
