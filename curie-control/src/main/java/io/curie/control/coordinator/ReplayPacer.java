package io.curie.control.coordinator;

import io.curie.control.api.PartitionProgress;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Spreads a backlog evenly over the local epochs, because requests wait while an admission is
 * applied. Each actor is replayed about 1.5 times as fast as it started its epochs.
 */
final class ReplayPacer {
  private static final long NANOS_PER_ORIGIN_MILLI = 700_000;

  /** The bounds of {@link EpochPace}. */
  private static final long MIN_INTERVAL_MILLIS = 20;

  private static final long MAX_INTERVAL_MILLIS = 100;

  /** Epochs this long are those of an idle site, and hold few deltas. */
  private static final long IDLE_INTERVAL_MILLIS = 500;

  private static final int SAMPLED_EPOCH_COUNT = 8;

  /** Unused time counts up to this much, so that a short delay of a stream is made up at once. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(100).toNanos();

  private final Clock clock;
  private final ReceivedHistory received;

  /** Per actor, the time up to which its admissions have used the pace. */
  private final Map<Integer, Long> usedNanosByActor = new TreeMap<>();

  ReplayPacer(Clock clock, ReceivedHistory received) {
    this.clock = clock;
    this.received = received;
  }

  /** Lowers {@code staged} to what may be admitted now. Epochs with few deltas are not delayed. */
  VersionVector limitAdmission(VersionVector admitted, VersionVector staged) {
    VersionVector paced = staged;
    for (int index = 0; index < staged.size(); index++) {
      int actor = staged.getActor(index);
      long stagedEpoch = staged.getCounter(index);
      long creditNanos = clock.getMonotonicNanos() - usedNanosByActor.getOrDefault(actor, 0L);
      long epochCount = creditNanos / getNanosPerEpoch(actor, admitted.get(actor));
      long limit =
          Math.max(
              admitted.get(actor) + epochCount, stagedEpoch - PartitionProgress.WINDOW_EPOCH_COUNT);
      paced = paced.with(actor, Math.min(stagedEpoch, limit));
    }
    return paced;
  }

  void recordAdmission(VersionVector before, VersionVector after) {
    long nowNanos = clock.getMonotonicNanos();
    for (int index = 0; index < after.size(); index++) {
      int actor = after.getActor(index);
      long epochCount = after.getCounter(index) - before.get(actor);
      long usedNanos =
          usedNanosByActor.getOrDefault(actor, 0L)
              + epochCount * getNanosPerEpoch(actor, before.get(actor));
      usedNanosByActor.put(actor, Math.clamp(usedNanos, nowNanos - MAX_CREDIT_NANOS, nowNanos));
    }
  }

  /** The origin's interval depends on its size, so it is taken from the next summaries. */
  private long getNanosPerEpoch(int actor, long admittedEpoch) {
    long lastEpoch =
        Math.min(
            received.getContiguousEnd(actor, admittedEpoch), admittedEpoch + SAMPLED_EPOCH_COUNT);
    long intervalMillis = IDLE_INTERVAL_MILLIS;
    for (long epoch = admittedEpoch + 1; epoch < lastEpoch; epoch++) {
      intervalMillis =
          Math.min(
              intervalMillis,
              received.getSummary(actor, epoch + 1).wallMillis()
                  - received.getSummary(actor, epoch).wallMillis());
    }
    return NANOS_PER_ORIGIN_MILLI
        * (intervalMillis == IDLE_INTERVAL_MILLIS
            ? MIN_INTERVAL_MILLIS
            : Math.clamp(intervalMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
  }
}
