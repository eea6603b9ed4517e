package io.curie.partition.catchup;

import io.curie.records.IndexStore;
import io.curie.runtime.Clock;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.time.Duration;
import java.util.List;

/**
 * Starts to drain a shard's spooled tags once all its replicas have joined their round. Its leaders
 * report the round only afterward, so that the admission need not wait for the drain.
 */
public final class SpoolDrainer {
  /** A follower that has lost its leader must not hold up the partitions that this shard leads. */
  private static final long MAX_STALL_NANOS = Duration.ofSeconds(3).toNanos();

  private final Clock clock;
  private final IndexStore indexes;
  private final SweepPacer pacer;
  private final Runnable onDrained;
  private long lastRowCount;
  private long lastProgressNanos;

  public SpoolDrainer(Clock clock, WorkScheduler work, IndexStore indexes, Runnable onDrained) {
    this.clock = clock;
    this.indexes = indexes;
    this.onDrained = onDrained;
    pacer = new SweepPacer(work, indexes.getStore(), WorkClass.CATCH_UP_RECEIVE);
  }

  /** To be called several times a second, with the catch-up of each intact replica. */
  public void poll(List<StagedRowsView> replicas) {
    long rowCount = 0;
    boolean isJoining = false;
    for (StagedRowsView rows : replicas) {
      rowCount += rows.getTransfer().getRowCount();
      isJoining |= rows.getPhase() == StagedRows.Phase.TRANSFERRING || rows.hasDeferredWork();
    }
    if (rowCount != lastRowCount) {
      lastRowCount = rowCount;
      lastProgressNanos = clock.getMonotonicNanos();
    }
    if (!isJoining || clock.getMonotonicNanos() - lastProgressNanos > MAX_STALL_NANOS) {
      indexes.startSpoolDrain(pacer, onDrained);
    } else {
      indexes.allowSpooling();
    }
  }
}
