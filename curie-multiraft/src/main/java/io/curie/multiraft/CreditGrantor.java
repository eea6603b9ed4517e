package io.curie.multiraft;

import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.util.function.LongConsumer;

/**
 * Charges a replica's applied entries to the shard's scheduler. A background entry is charged by a
 * step of its class, which then grants the {@link BackgroundCredit} for it. So entries of every
 * leader obey the share and the weights of this shard.
 */
final class CreditGrantor {
  private final WorkScheduler work;
  private final LongConsumer grantSender;
  private int queuedGrantCount;

  /** {@code grantSender} passes the index of a charged entry to the leader. */
  CreditGrantor(WorkScheduler work, LongConsumer grantSender) {
    this.work = work;
    this.grantSender = grantSender;
  }

  boolean hasQueuedGrant() {
    return queuedGrantCount > 0;
  }

  void chargeEntry(long index, WorkClass workClass, long durationNanos) {
    // More than a window is a backlog, for which the leader does not wait.
    if (!workClass.isBackground() || queuedGrantCount > BackgroundCredit.SHARD_WINDOW_ENTRY_COUNT) {
      work.recordUnpacedWork(workClass, durationNanos);
      return;
    }
    queuedGrantCount++;
    work.submit(
        workClass,
        () -> {
          queuedGrantCount--;
          work.charge(workClass, durationNanos);
          grantSender.accept(index);
        });
  }
}
