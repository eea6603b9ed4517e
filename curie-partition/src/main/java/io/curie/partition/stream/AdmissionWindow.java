package io.curie.partition.stream;

import io.curie.control.api.PartitionProgress;
import io.curie.runtime.Clock;
import java.time.Duration;

/**
 * Decides how many of one actor's staged deltas the next admission may cover. Requests wait for an
 * admitted delta, so a backlog can yield to them only before its admission. The window moves by as
 * many deltas as the origin writes now, and further only with {@link ReplayCredit}.
 */
final class AdmissionWindow {
  /** Two thirds of the shortest epoch. Epochs that arrive faster come from a backlog. */
  private static final long LIVE_EPOCH_NANOS = Duration.ofMillis(67).toNanos();

  /** This many epochs may arrive together, because the network delays them unevenly. */
  private static final int LIVE_BURST_EPOCH_COUNT = 4;

  /** Up to this many deltas, an admission may have any number of epochs. */
  private static final int SMALL_ADMISSION_DELTA_COUNT = 64;

  /** An admission holds its deltas in memory, so it ends with the epoch that reaches this size. */
  private static final int MAX_ADMISSION_BYTES = 1 << 20;

  private final Clock clock;
  private final int actor;
  private final DeltaLogView deltas;

  /** An admission also ends with the epoch that reaches this count. */
  private long maxDeltaCount;

  /** The last delta in the window. */
  private long endSequence;

  /** The last epoch that is wholly in the window. */
  private long endEpoch;

  private long sealedEpoch;

  /** The last staged delta when {@link #sealedEpoch} last changed. */
  private long sealedSequence;

  /** The time up to which live epochs have been counted. */
  private long liveNanos = Long.MIN_VALUE;

  private boolean isAwaitingCredit;

  AdmissionWindow(Clock clock, int actor, DeltaLogView deltas) {
    this.clock = clock;
    this.actor = actor;
    this.deltas = deltas;
  }

  /** Returns the last epoch that the coordinator may admit, at most {@code newSealedEpoch}. */
  long pollAdmissibleEpoch(long newSealedEpoch, ReplayCredit credit) {
    maxDeltaCount =
        credit.updateBudget(actor, deltas.getStagedSequence(actor) - getAppliedSequence());
    if (newSealedEpoch > sealedEpoch) {
      long liveCount = countLiveDeltas(newSealedEpoch - sealedEpoch);
      sealedEpoch = newSealedEpoch;
      sealedSequence = deltas.getStagedSequence(actor);
      extend(isFull(1) ? 0 : liveCount);
    }
    // Queries wait while an admission is merged, so on a busy shard credit keeps it small.
    if (endEpoch < sealedEpoch && !isAwaitingCredit && !isFull(credit.getShare())) {
      isAwaitingCredit = true;
      credit.request(
          deltaCount -> {
            isAwaitingCredit = false;
            return extend(deltaCount);
          });
    }
    long limitSequence = findLimitSequence();
    return limitSequence > Math.min(endSequence, deltas.getStagedSequence(actor))
        ? endEpoch
        : Math.min(endEpoch, deltas.getEpoch(actor, limitSequence));
  }

  private long findLimitSequence() {
    return Math.min(
        deltas.findUnappliedEnd(actor, MAX_ADMISSION_BYTES), getAppliedSequence() + maxDeltaCount);
  }

  /** Returns how many of the deltas of {@code epochCount} newly sealed epochs are no backlog. */
  private long countLiveDeltas(long epochCount) {
    long nowNanos = clock.getMonotonicNanos();
    liveNanos = Math.max(liveNanos, nowNanos - LIVE_BURST_EPOCH_COUNT * LIVE_EPOCH_NANOS);
    long liveEpochCount = Math.min(epochCount, (nowNanos - liveNanos) / LIVE_EPOCH_NANOS);
    liveNanos += liveEpochCount * LIVE_EPOCH_NANOS;
    long deltaCount =
        deltas.getStagedSequence(actor) - Math.max(sealedSequence, getAppliedSequence());
    return Math.max(0, deltaCount) * liveEpochCount / epochCount;
  }

  /** Adds up to {@code deltaCount} staged deltas, and returns their number. */
  private long extend(long deltaCount) {
    long stagedSequence = deltas.getStagedSequence(actor);
    long startSequence = Math.clamp(endSequence, getAppliedSequence(), stagedSequence);
    endSequence = Math.min(stagedSequence, startSequence + deltaCount);
    endEpoch =
        endSequence == stagedSequence
            ? sealedEpoch
            : Math.min(sealedEpoch, deltas.getEpoch(actor, endSequence + 1) - 1);
    if (endSequence - getAppliedSequence() >= maxDeltaCount) {
      // An epoch is admitted whole, so credit for more than one admission would only delay it.
      long firstEpoch = deltas.getEpoch(actor, getAppliedSequence() + 1);
      endEpoch = Math.max(endEpoch, Math.min(sealedEpoch, firstEpoch));
    }
    return endSequence - startSequence;
  }

  private long getAppliedSequence() {
    return deltas.getAppliedSequences().get(actor);
  }

  /** The window stops growing while admissions stall, but always holds one whole epoch. */
  private boolean isFull(double sizeFactor) {
    long appliedSequence = getAppliedSequence();
    long deltaCount = Math.min(endSequence, deltas.getStagedSequence(actor)) - appliedSequence;
    if (deltaCount <= 0) {
      return false;
    }
    long epochCount = endEpoch - deltas.getEpoch(actor, appliedSequence + 1) + 1;
    return (epochCount >= sizeFactor * PartitionProgress.WINDOW_EPOCH_COUNT
            && deltaCount >= sizeFactor * SMALL_ADMISSION_DELTA_COUNT)
        || (epochCount > 0 && endSequence >= findLimitSequence());
  }
}
