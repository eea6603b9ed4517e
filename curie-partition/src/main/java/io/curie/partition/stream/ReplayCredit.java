package io.curie.partition.stream;

import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Charges the backlogs of a partition's streams to the background share, before their admission.
 */
public final class ReplayCredit {
  private static final int STEP_DELTA_COUNT = 16;

  /** A shard follows two partitions for each that it leads, and all replay the same epochs. */
  private static final int REPLICAS_PER_LEADER = 3;

  private static final int AVERAGED_DELTA_COUNT = 1024;
  private static final long INITIAL_NANOS_PER_DELTA = 20_000;

  private final WorkScheduler work;
  private final AdmissionBudget budget;
  private final Runnable onGranted;
  private final Map<Integer, Long> stagedCountsByActor = new HashMap<>();
  private long mergedDeltaCount = STEP_DELTA_COUNT;
  private long mergeNanos = STEP_DELTA_COUNT * INITIAL_NANOS_PER_DELTA;
  private boolean isClosed;

  public ReplayCredit(WorkScheduler work, AdmissionBudget budget, Runnable onGranted) {
    this.budget = budget;
    this.work = work;
    this.onGranted = onGranted;
  }

  /** Updates the expected cost of a delta. */
  public void recordMerge(long deltaCount, long durationNanos) {
    mergedDeltaCount += deltaCount;
    mergeNanos += durationNanos;
    if (mergedDeltaCount > AVERAGED_DELTA_COUNT) {
      mergedDeltaCount /= 2;
      mergeNanos /= 2;
    }
  }

  /** Drops the pending requests, because a former leader's state may be cleared. */
  public void close() {
    isClosed = true;
    stagedCountsByActor.forEach((actor, count) -> budget.addStagedDeltas(actor, -count));
    stagedCountsByActor.clear();
  }

  /** Records the partition's unadmitted deltas, and returns its {@link AdmissionBudget}. */
  long updateBudget(int actor, long stagedCount) {
    Long previousCount = stagedCountsByActor.put(actor, stagedCount);
    budget.addStagedDeltas(actor, stagedCount - (previousCount == null ? 0 : previousCount));
    return budget.getShare(actor, stagedCount);
  }

  double getShare() {
    return work.getShare();
  }

  /** Offers {@code consumer} a number of deltas in a later step. It returns how many it takes. */
  void request(LongUnaryOperator consumer) {
    work.submit(
        WorkClass.REPLAY,
        () -> {
          if (isClosed) {
            return;
          }
          long deltaCount = REPLICAS_PER_LEADER * consumer.applyAsLong(STEP_DELTA_COUNT);
          work.charge(WorkClass.REPLAY, deltaCount * mergeNanos / mergedDeltaCount);
          onGranted.run();
        });
  }
}
