package io.curie.partition.stream;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One actor's unadmitted epochs in all leaders of a shard. It decides how many the next admission
 * may cover, or that the next one is a <em>gap</em>, which a catch-up closes. A lag alone is no
 * gap, because a stream repairs it for less than a catch-up; see journal/replication-lag.md.
 */
final class StagedEpochs {
  /** {@code heapBytes} estimates what the deltas occupy while they are merged. */
  record Size(long deltaCount, long heapBytes) {
    static final Size ZERO = new Size(0, 0);

    Size plus(Size other) {
      return new Size(deltaCount + other.deltaCount, heapBytes + other.heapBytes);
    }

    Size minus(Size other) {
      return new Size(deltaCount - other.deltaCount, heapBytes - other.heapBytes);
    }
  }

  /** The origin has sealed {@code epochCount} epochs in the time between two admissions. */
  private record Interval(double epochCount, long nanos) {}

  /**
   * An admission covers this multiple of the epochs that an interval adds. So a lag drains even on
   * a shard without spare time, and requests lose only a part of what the live stream takes anyway.
   */
  private static final double KEEP_UP_RATIO = 1.5;

  /** An interval counts as at most this multiple of the previous one, because it may hold a cut. */
  private static final int MAX_INTERVAL_GROWTH = 2;

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** An epoch is admitted whole while queries wait, so one that takes longer is a gap. */
  private static final long MAX_EPOCH_NANOS = Duration.ofSeconds(3).toNanos();

  /** No estimate of time makes fewer deltas a gap, because a cold JVM inflates it. */
  private static final int MIN_GAP_DELTA_COUNT = 1024;

  /**
   * More deltas in a stalled epoch are a gap whatever the estimate, which may precede a slowdown.
   * Those of a live epoch come from a bulk load, which would outpace a catch-up too.
   */
  private static final int MAX_STALLED_DELTA_COUNT = 8192;

  /** An epoch counts as stalled if no seal has arrived for so long before its own. */
  private static final long STALL_NANOS = Duration.ofSeconds(3).toNanos();

  /** Without a source for so long, the deltas of a gap are admitted if they fit in memory. */
  private static final long CATCH_UP_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Bounds the cost of {@link #findLimitEpoch}. */
  private static final int MAX_ADMISSION_EPOCH_COUNT = 128;

  private final Clock clock;
  private final int actor;
  private final AdmissionBudget budget;
  private final NavigableMap<Long, Size> sizesByEpoch = new TreeMap<>();
  private @Nullable CatchUp catchUp;
  private long admittedCatchUpId;
  private long admittedEpoch;
  private long admissionNanos;
  private long newestEpochAtAdmission;
  private Interval previousInterval = new Interval(1, MIN_INTERVAL_NANOS);

  /** The last epoch that a source has sealed. */
  private long newestEpoch;

  private long newestEpochNanos;

  /** This and the earlier epochs may have stalled. */
  private long stalledEpoch;

  private boolean isTooSlow;
  private long tooSlowSinceNanos;
  private boolean exceedsOneAdmission;

  StagedEpochs(Clock clock, int actor, AdmissionBudget budget) {
    this.clock = clock;
    this.actor = actor;
    this.budget = budget;
  }

  /** Drops what {@code epoch} has admitted, and returns the actor's last admitted epoch. */
  long learnEpoch(Epoch epoch) {
    catchUp = epoch.catchUp();
    if (epoch.vector().get(actor) > admittedEpoch) {
      admittedEpoch = epoch.vector().get(actor);
      sizesByEpoch.headMap(admittedEpoch, /* inclusive= */ true).clear();
      previousInterval = measureInterval();
      admissionNanos = clock.getMonotonicNanos();
      newestEpochAtAdmission = Math.max(newestEpoch, admittedEpoch);
    }
    if (catchUp != null && catchUp.isAdmitted() && catchUp.id() != admittedCatchUpId) {
      admittedCatchUpId = catchUp.id();
      if (isTooSlow) {
        budget.resetEstimate();
      }
    }
    return admittedEpoch;
  }

  /** Records that a leader, or its source, has the seal of {@code sealedEpoch}. */
  void recordSeal(long sealedEpoch) {
    if (sealedEpoch > newestEpoch) {
      long nowNanos = clock.getMonotonicNanos();
      if (nowNanos - newestEpochNanos >= STALL_NANOS) {
        stalledEpoch = sealedEpoch;
        tooSlowSinceNanos = nowNanos; // No catch-up could start without a source.
      }
      newestEpoch = sealedEpoch;
      newestEpochNanos = nowNanos;
    }
  }

  void addDeltas(long epoch, Size size) {
    sizesByEpoch.merge(epoch, size, Size::plus);
  }

  void removeDeltas(long epoch, Size size) {
    sizesByEpoch.computeIfPresent(epoch, (_, sum) -> sum.equals(size) ? null : sum.minus(size));
  }

  /** Decides whether the merge of the next epoch would take too long. */
  void updateVerdict() {
    long maxDeltaCount = Math.max(MIN_GAP_DELTA_COUNT, budget.estimateDeltaCount(MAX_EPOCH_NANOS));
    if (!sizesByEpoch.isEmpty() && sizesByEpoch.firstKey() <= stalledEpoch) {
      maxDeltaCount = Math.min(maxDeltaCount, MAX_STALLED_DELTA_COUNT);
    }
    boolean wasTooSlow = isTooSlow;
    isTooSlow = getFirstSealedSize().deltaCount() > maxDeltaCount;
    if (isTooSlow && !wasTooSlow) {
      tooSlowSinceNanos = clock.getMonotonicNanos();
    }
  }

  /** Returns whether the next epoch is left to a catch-up. */
  boolean isGap() {
    return (isTooSlow && mayAwaitCatchUp()) || exceedsMemory(getFirstSealedSize());
  }

  /** Returns the next epoch if it is sealed and exceeds the memory, or else 0. */
  long findOversizedEpoch() {
    return exceedsMemory(getFirstSealedSize()) ? sizesByEpoch.firstKey() : 0;
  }

  boolean canMergeFromDisk() {
    return getFirstSealedSize().deltaCount() <= budget.getMaxUnloadedCount();
  }

  /** Returns the last epoch that fits one admission, or {@code Long.MAX_VALUE} if all do. */
  long findLimitEpoch() {
    Size share = budget.getWindowShare();
    Interval interval = measureInterval();
    double epochsPerInterval = Math.max(interval.epochCount(), previousInterval.epochCount());
    long keepUpEpoch = admittedEpoch + (long) Math.ceil(KEEP_UP_RATIO * epochsPerInterval);
    long spareDeltaCount =
        budget.getSpareDeltaCount(Math.max(interval.nanos(), previousInterval.nanos()));
    exceedsOneAdmission = false;
    Size sum = Size.ZERO;
    int epochCount = 0;
    for (Map.Entry<Long, Size> staged : sizesByEpoch.entrySet()) {
      sum = sum.plus(staged.getValue());
      spareDeltaCount -= staged.getKey() > keepUpEpoch ? staged.getValue().deltaCount() : 0;
      exceedsOneAdmission =
          ++epochCount == 1
              ? exceedsMemory(sum)
              : spareDeltaCount < 0
                  || epochCount > MAX_ADMISSION_EPOCH_COUNT
                  || sum.deltaCount() > share.deltaCount()
                  || sum.heapBytes() > share.heapBytes();
      if (exceedsOneAdmission) {
        return staged.getKey() - 1;
      }
    }
    return Long.MAX_VALUE;
  }

  boolean exceedsOneAdmission() {
    return exceedsOneAdmission;
  }

  /** Returns the interval since the last admission. */
  private Interval measureInterval() {
    long elapsedNanos = Math.max(MIN_INTERVAL_NANOS, clock.getMonotonicNanos() - admissionNanos);
    long nanos = Math.min(elapsedNanos, MAX_INTERVAL_GROWTH * previousInterval.nanos());
    long epochCount = Math.max(0, newestEpoch - newestEpochAtAdmission);
    return new Interval((double) epochCount * nanos / elapsedNanos, nanos);
  }

  /** A site receives one catch-up at a time, and one that brings other epochs can take minutes. */
  private boolean mayAwaitCatchUp() {
    return catchUp == null
        ? clock.getMonotonicNanos() - tooSlowSinceNanos < CATCH_UP_TIMEOUT_NANOS
        : !catchUp.isAdmitted() && catchUp.vectorAfter().get(actor) > admittedEpoch;
  }

  /** An origin whose epochs have stalled grants no pin, so its open epoch is no gap yet. */
  private Size getFirstSealedSize() {
    Map.Entry<Long, Size> first = sizesByEpoch.firstEntry();
    return first == null || first.getKey() > newestEpoch ? Size.ZERO : first.getValue();
  }

  private boolean exceedsMemory(Size size) {
    return size.deltaCount() > 1 && size.heapBytes() > budget.getMaxBytes();
  }
}
