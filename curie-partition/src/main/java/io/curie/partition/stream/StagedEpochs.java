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
 * may cover, or that they are a <em>gap</em>, which a catch-up closes.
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

  /** Queries may use an epoch that is about this old, so they rarely wait for such a merge. */
  private static final long MAX_ADMISSION_NANOS = Duration.ofMillis(300).toNanos();

  /** An epoch is admitted whole, so even in a live stream one that takes longer is a gap. */
  private static final long MAX_EPOCH_NANOS = Duration.ofMillis(600).toNanos();

  /** So long without an admission can leave a gap. */
  private static final long MIN_INTERRUPTION_NANOS = Duration.ofSeconds(3).toNanos();

  /** The epochs of a busy origin in that time, for a shard that was down meanwhile. */
  private static final int MIN_INTERRUPTION_EPOCH_COUNT = 30;

  /** A stream that recovers in this time, and in this many admissions, has no gap. */
  private static final long MAX_RECOVERY_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_RECOVERY_ADMISSION_COUNT = 30;

  /** No estimate of time makes fewer deltas a gap, because a cold JVM inflates it. */
  private static final int MIN_GAP_DELTA_COUNT = 1024;

  /** Without a source for so long, the deltas of a gap are admitted if they fit in memory. */
  private static final long CATCH_UP_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  // The estimate may be outdated, so each admission has a bounded multiple of the last one's
  // deltas.
  private static final int GROWTH_FACTOR = 4;
  private static final int INITIAL_DELTA_COUNT = 64;

  /** Bounds the cost of {@link #findLimitEpoch}. */
  private static final int MAX_ADMISSION_EPOCH_COUNT = 128;

  private final Clock clock;
  private final int actor;
  private final AdmissionBudget budget;
  private final NavigableMap<Long, Size> sizesByEpoch = new TreeMap<>();
  private @Nullable CatchUp catchUp;
  private long admittedCatchUpId;
  private long admittedEpoch;
  private long lastAdmittedCount;

  /** The last epoch that a source has sealed. */
  private long newestEpoch;

  private long newestEpochNanos;
  private long newestEpochAtAdmission;
  private long admissionNanos;

  /** The deltas that the leaders have learned of since the last admission, staged or not. */
  private long newDeltaCount;

  private long previousNewDeltaCount;
  private boolean isInterrupted;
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
      recordAdmission(epoch.vector().get(actor));
    }
    if (catchUp != null && catchUp.isAdmitted() && catchUp.id() != admittedCatchUpId) {
      admittedCatchUpId = catchUp.id();
      previousNewDeltaCount = 0;
      if (isTooSlow) {
        budget.resetEstimate();
      }
    }
    return admittedEpoch;
  }

  private void recordAdmission(long epoch) {
    // An offer from before the verdict may still be admitted.
    isInterrupted &= mayAwaitCatchUp();
    admittedEpoch = epoch;
    lastAdmittedCount = 0;
    while (!sizesByEpoch.isEmpty() && sizesByEpoch.firstKey() <= epoch) {
      lastAdmittedCount += sizesByEpoch.pollFirstEntry().getValue().deltaCount();
    }
    newestEpochAtAdmission = Math.max(newestEpoch, epoch);
    admissionNanos = clock.getMonotonicNanos();
    previousNewDeltaCount = newDeltaCount;
    newDeltaCount = 0;
  }

  /** Records that a leader's source has {@code addedCount} further deltas. */
  void recordSource(long sealedEpoch, long addedCount) {
    if (sealedEpoch > newestEpoch) {
      long nowNanos = clock.getMonotonicNanos();
      if (nowNanos - newestEpochNanos >= MIN_INTERRUPTION_NANOS) {
        tooSlowSinceNanos = nowNanos; // No catch-up could start without a source.
      }
      newestEpoch = sealedEpoch;
      newestEpochNanos = nowNanos;
    }
    newDeltaCount += addedCount;
  }

  void addDeltas(long epoch, Size size) {
    sizesByEpoch.merge(epoch, size, Size::plus);
  }

  void removeDeltas(long epoch, Size size) {
    sizesByEpoch.computeIfPresent(epoch, (_, sum) -> sum.equals(size) ? null : sum.minus(size));
  }

  /**
   * Decides whether the stream is too slow. A lag that has grown during admissions does not count:
   * the origin then writes faster than this site merges, and would outpace a catch-up too.
   */
  void updateVerdict() {
    isInterrupted |=
        followsInterruption() && (exceedsRecovery() || exceedsDuration(MAX_ADMISSION_NANOS));
    boolean wasTooSlow = isTooSlow;
    isTooSlow = isInterrupted || exceedsDuration(MAX_EPOCH_NANOS);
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
    int actorCount = budget.countCompetingActors();
    long maxDeltaCount = getMaxDeltaCount(MAX_ADMISSION_NANOS / actorCount);
    long targetDeltaCount = getTargetDeltaCount(MAX_ADMISSION_NANOS / actorCount);
    exceedsOneAdmission = false;
    Size sum = Size.ZERO;
    int epochCount = 0;
    for (Map.Entry<Long, Size> staged : sizesByEpoch.entrySet()) {
      boolean isTargetReached = sum.deltaCount() >= targetDeltaCount;
      sum = sum.plus(staged.getValue());
      exceedsOneAdmission =
          ++epochCount == 1
              ? exceedsMemory(sum)
              : isTargetReached
                  || epochCount > MAX_ADMISSION_EPOCH_COUNT
                  || sum.deltaCount() > maxDeltaCount
                  || sum.heapBytes() > budget.getMaxBytes() / actorCount;
      if (exceedsOneAdmission) {
        return staged.getKey() - 1;
      }
    }
    return Long.MAX_VALUE;
  }

  boolean exceedsOneAdmission() {
    return exceedsOneAdmission;
  }

  private boolean followsInterruption() {
    return newestEpochNanos - admissionNanos >= MIN_INTERRUPTION_NANOS
        || newestEpoch - newestEpochAtAdmission >= MIN_INTERRUPTION_EPOCH_COUNT;
  }

  private boolean exceedsRecovery() {
    return newDeltaCount > MIN_GAP_DELTA_COUNT
        && (newDeltaCount > budget.estimateDeltaCount(MAX_RECOVERY_NANOS)
            || newDeltaCount
                > MAX_RECOVERY_ADMISSION_COUNT
                    * budget.estimateBackgroundDeltaCount(MAX_ADMISSION_NANOS));
  }

  /** Returns whether the merge of the next epoch is expected to take over {@code maxNanos}. */
  private boolean exceedsDuration(long maxNanos) {
    long deltaCount = getFirstSealedSize().deltaCount();
    return deltaCount > MIN_GAP_DELTA_COUNT && deltaCount > budget.estimateDeltaCount(maxNanos);
  }

  /**
   * An admission keeps up with the origin, and reduces a lag by the background share. It ends with
   * the epoch that reaches this count, because that share can be less than one epoch.
   */
  private long getTargetDeltaCount(long maxNanos) {
    return Math.max(newDeltaCount, previousNewDeltaCount)
        + budget.estimateBackgroundDeltaCount(maxNanos);
  }

  private long getMaxDeltaCount(long maxNanos) {
    return Math.min(
        budget.estimateDeltaCount(maxNanos),
        GROWTH_FACTOR * lastAdmittedCount + INITIAL_DELTA_COUNT);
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
