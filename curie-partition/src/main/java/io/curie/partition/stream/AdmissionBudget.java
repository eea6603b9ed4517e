package io.curie.partition.stream;

import io.curie.partition.stream.StagedEpochs.Size;
import io.curie.runtime.Clock;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * What one admission of streams may cost a shard. It is held in memory, and queries wait while it
 * is merged. All counts and sizes are those of the shard's leaders. See
 * journal/bounded-admissions.md and journal/replication-lag.md.
 */
public final class AdmissionBudget {
  /** A shard follows two partitions for each that it leads, and all admit the same epochs. */
  private static final int REPLICAS_PER_LEADER = 3;

  /** The merges of one admission. Queries may use an epoch that is a second old meanwhile. */
  private static final long WINDOW_NANOS = Duration.ofMillis(600).toNanos();

  /** A leader offers further epochs while the shard's unmerged ones need at most this time. */
  private static final long MAX_PIPELINED_NANOS = Duration.ofMillis(75).toNanos();

  /** The part of its time in which a shard without idle time reduces a lag. */
  private static final double MIN_SPARE_FRACTION = 0.1;

  /** A window is at most this multiple of the deltas on which the estimate is based. */
  private static final int MAX_EXTRAPOLATION_FACTOR = 4;

  /** Bounds the step that loads an admission on a large heap, to 32 MiB by default. */
  private static final long MAX_CHUNK_COUNT = 512;

  /** The heap that a delta takes while it waits on the disk for its merge. */
  private static final int UNLOADED_DELTA_BYTES = 12;

  /** Such deltas may take a quarter of the heap. */
  private static final int UNLOADED_BYTES_FACTOR = 4;

  private static final int INITIAL_DELTA_COUNT = 16;
  private static final long INITIAL_NANOS_PER_DELTA = 20_000;
  private static final long AVERAGED_NANOS = Duration.ofMillis(500).toNanos();

  /** A longer slice was probably interrupted, as by a garbage collection. */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(20).toNanos();

  private final Clock clock;
  private final long maxBytes;
  private final long maxUnloadedCount;
  private final Map<Integer, StagedEpochs> stagedByActor = new HashMap<>();
  private long mergedDeltaCount;
  private long mergeNanos;
  private double replicasPerLeader = REPLICAS_PER_LEADER;
  private int leaderCount = 1;
  private double idleFraction = 1;
  private long sampledIdleNanos;
  private long sampleNanos;

  public AdmissionBudget(Clock clock, Tuning tuning) {
    this.clock = clock;
    maxBytes = getMaxBytes(tuning);
    maxUnloadedCount =
        UNLOADED_BYTES_FACTOR
            * tuning.getMemory().getAdmittedDeltaBytes()
            / REPLICAS_PER_LEADER
            / UNLOADED_DELTA_BYTES;
    resetEstimate();
  }

  /** Updates the expected cost of a delta with one slice of any replica's merges. */
  public void recordMerge(int deltaCount, long durationNanos) {
    mergedDeltaCount += deltaCount;
    mergeNanos += Math.min(durationNanos, MAX_SLICE_NANOS);
    if (mergeNanos > AVERAGED_NANOS) {
      mergedDeltaCount = Math.ceilDiv(mergedDeltaCount, 2);
      mergeNanos /= 2;
    }
  }

  /** Records the shard's replicas. It leads more than a third of them if it relieves slow nodes. */
  public void setReplicaCounts(int replicaCount, int leaderCount) {
    this.leaderCount = leaderCount;
    replicasPerLeader =
        leaderCount == 0 ? REPLICAS_PER_LEADER : (double) replicaCount / leaderCount;
  }

  /** Samples the shard's total idle time. To be called several times a second. */
  public void recordIdleTime(long totalIdleNanos) {
    long nowNanos = clock.getMonotonicNanos();
    double fraction =
        (double) (totalIdleNanos - sampledIdleNanos) / Math.max(1, nowNanos - sampleNanos);
    idleFraction = (idleFraction + Math.min(1, fraction)) / 2;
    sampledIdleNanos = totalIdleNanos;
    sampleNanos = nowNanos;
  }

  /** An estimate that leaves every epoch to a catch-up would otherwise never be corrected. */
  void resetEstimate() {
    mergedDeltaCount = INITIAL_DELTA_COUNT;
    mergeNanos = INITIAL_DELTA_COUNT * INITIAL_NANOS_PER_DELTA;
  }

  StagedEpochs getStagedEpochs(int actor) {
    return stagedByActor.computeIfAbsent(actor, _ -> new StagedEpochs(clock, actor, this));
  }

  /** Returns how many deltas the shard is expected to merge in {@code durationNanos}. */
  long estimateDeltaCount(long durationNanos) {
    return (long) ((double) durationNanos * mergedDeltaCount / mergeNanos / replicasPerLeader);
  }

  /** Returns what one actor may contribute to an admission, besides its first epoch. */
  Size getWindowShare() {
    int actorCount = countCompetingActors();
    long windowNanos = Math.min(WINDOW_NANOS, MAX_EXTRAPOLATION_FACTOR * mergeNanos);
    return new Size(estimateDeltaCount(windowNanos) / actorCount, maxBytes / actorCount);
  }

  /**
   * Returns how many deltas of one actor's lag fit into the idle part of {@code durationNanos}.
   * Those merges lower the idle time, so they settle at half of what the requests leave.
   */
  long getSpareDeltaCount(long durationNanos) {
    long spareNanos = (long) (durationNanos * Math.max(MIN_SPARE_FRACTION, idleFraction));
    return estimateDeltaCount(spareNanos) / countCompetingActors();
  }

  /** Returns whether a leader with {@code unmergedCount} admitted deltas may offer further ones. */
  public boolean mayPipelineOffer(long unmergedCount) {
    return unmergedCount * leaderCount < estimateDeltaCount(MAX_PIPELINED_NANOS);
  }

  long getMaxBytes() {
    return maxBytes;
  }

  public static long getMaxBytes(Tuning tuning) {
    return Math.min(
        tuning.getMemory().getAdmittedDeltaBytes() / REPLICAS_PER_LEADER,
        MAX_CHUNK_COUNT * tuning.chunkBytes());
  }

  /** Returns how many deltas one admission can merge from the disk. */
  long getMaxUnloadedCount() {
    return maxUnloadedCount;
  }

  /** Returns the positive number of actors that divide an admission. */
  private int countCompetingActors() {
    int actorCount = 0;
    for (StagedEpochs staged : stagedByActor.values()) {
      actorCount += staged.exceedsOneAdmission() ? 1 : 0;
    }
    return Math.max(1, actorCount);
  }
}
