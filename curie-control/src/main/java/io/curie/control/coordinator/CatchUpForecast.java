package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.TransferSize;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the progress of one whole catch-up: its rounds, the drains of their postings, and its
 * write-back. A <em>step</em> is a round or the write-back. It ends when its slowest node does. See
 * journal/heal-progress.md.
 */
final class CatchUpForecast {
  /**
   * @param percent never falls, and is below 100
   * @param remainingSeconds null while some node has shown no progress
   * @param slowestNode the leader whose partitions will finish the step last, if that is known
   */
  record Estimate(int percent, @Nullable Long remainingSeconds, @Nullable Integer slowestNode) {
    static final Estimate NONE = new Estimate(0, null, null);
  }

  /** The work that follows a round's last row, relative to the time of its transfer. */
  private static final double DRAIN_RATIO = 0.15;

  /** The expected time of the write-back, relative to that of all rounds. */
  private static final double WRITE_BACK_RATIO = 0.3;

  /** {@link CatchUpRounds} stops once a round is no shorter than this part of the last. */
  private static final double MAX_ROUND_RATIO = 0.75;

  /** Work without a measure that has exceeded its expected time gets this part of its time more. */
  private static final double OVERRUN_RATIO = 0.25;

  /** The time from a pin until the first report of its round. */
  private static final double PIN_AGE_SECONDS = 1;

  private static final double MIN_SAMPLE_INTERVAL_SECONDS = 5;

  /** The completed fraction of the step in each partition, at a time. */
  private record Sample(double seconds, double[] fractions) {}

  /** The sums over the partitions that one node leads. */
  private record NodeWork(double remainingFraction, double recentFraction) {
    NodeWork add(NodeWork other) {
      return new NodeWork(
          remainingFraction + other.remainingFraction, recentFraction + other.recentFraction);
    }
  }

  private final long catchUpId;
  private final double startSeconds;
  private final double[] fractions;

  /** Null before the first {@link #recordProgress}. */
  private @Nullable CatchUp step;

  private double stepStartSeconds;
  private long stepStartRowCount;
  private double stepStartFraction;

  /** The last time at which some partition's fraction was below 1. */
  private double transferEndSeconds;

  /** Rates are measured since {@link #olderSample}, which {@link #newerSample} replaces in time. */
  private Sample olderSample;

  private Sample newerSample;
  private double completedFraction;
  private double updateSeconds;
  private boolean hasEstimated;
  private Estimate estimate = Estimate.NONE;

  CatchUpForecast(long catchUpId, int partitionCount, long nowNanos) {
    this.catchUpId = catchUpId;
    startSeconds = nowNanos / 1e9;
    updateSeconds = startSeconds;
    fractions = new double[partitionCount];
    olderSample = new Sample(startSeconds, fractions.clone());
    newerSample = olderSample;
  }

  long getCatchUpId() {
    return catchUpId;
  }

  Estimate getEstimate() {
    return estimate;
  }

  /** To be called several times a second. {@code leaderNodes} maps a partition to its leader. */
  void recordProgress(
      CatchUp catchUp,
      List<PartitionProgress> reports,
      IntUnaryOperator leaderNodes,
      long nowNanos) {
    double now = nowNanos / 1e9;
    updateFractions(catchUp, reports, now);
    Integer slowestNode = null;
    double stepSeconds = 0;
    for (Map.Entry<Integer, NodeWork> entry : sumByNode(leaderNodes).entrySet()) {
      NodeWork work = entry.getValue();
      double seconds =
          work.recentFraction() <= 0
              ? Double.POSITIVE_INFINITY
              : (now - olderSample.seconds()) * work.remainingFraction() / work.recentFraction();
      if (work.remainingFraction() > 0 && seconds > stepSeconds) {
        stepSeconds = seconds;
        slowestNode = entry.getKey();
      }
    }
    if (slowestNode == null && !catchUp.isAdmitted()) {
      slowestNode = findDrainingNode(catchUp, reports, leaderNodes);
    } else {
      transferEndSeconds = now;
    }
    double remainingSeconds =
        catchUp.isAdmitted()
            ? estimateWriteBack(stepSeconds, now)
            : estimateTransfer(stepSeconds, TransferSize.sum(reports), now);
    updateEstimate(remainingSeconds, slowestNode, now);
  }

  private void updateFractions(CatchUp catchUp, List<PartitionProgress> reports, double now) {
    boolean isFirst = step == null;
    boolean isNewStep =
        step == null
            || step.pinId() != catchUp.pinId()
            || step.isAdmitted() != catchUp.isAdmitted();
    step = catchUp;
    if (isNewStep) {
      Arrays.fill(fractions, 0);
    }
    reports.forEach(report -> fractions[report.partition()] = getFraction(catchUp, report));
    if (isNewStep) {
      stepStartSeconds = now;
      transferEndSeconds = now;
      stepStartRowCount = TransferSize.sum(reports).rowCount();
      stepStartFraction = getMeanFraction();
      olderSample = new Sample(now, fractions.clone());
      newerSample = olderSample;
    } else if (now - newerSample.seconds()
        >= Math.max(MIN_SAMPLE_INTERVAL_SECONDS, (now - stepStartSeconds) / 4)) {
      olderSample = newerSample;
      newerSample = new Sample(now, fractions.clone());
    }
    if (isFirst) {
      completedFraction = estimateInitialFraction(catchUp);
    }
  }

  /** A new coordinator does not know the time so far, and assumes that of one round. */
  private double estimateInitialFraction(CatchUp catchUp) {
    double roundFraction = 1 / (1 + WRITE_BACK_RATIO);
    if (catchUp.isAdmitted()) {
      return roundFraction + (1 - roundFraction) * getMeanFraction();
    }
    return roundFraction
        / (1 + DRAIN_RATIO)
        * (catchUp.round().number() > 1 ? 1 : getMeanFraction());
  }

  /** Returns the part of {@code catchUp}'s current step that one partition has completed. */
  private static double getFraction(CatchUp catchUp, PartitionProgress report) {
    if (report.catchUp().appliedCatchUpId() == catchUp.id()) {
      return 1;
    }
    boolean isOutdated =
        report.catchUp().stagedPinId() != 0
            && (catchUp.isAdmitted() || report.catchUp().stagedPinId() != catchUp.pinId());
    return isOutdated ? 0 : report.catchUp().completedFraction();
  }

  private double getMeanFraction() {
    return Arrays.stream(fractions).average().orElse(0);
  }

  private Map<Integer, NodeWork> sumByNode(IntUnaryOperator leaderNodes) {
    Map<Integer, NodeWork> workByNode = new TreeMap<>();
    for (int partition = 0; partition < fractions.length; partition++) {
      double recentFraction = fractions[partition] - olderSample.fractions()[partition];
      workByNode.merge(
          leaderNodes.applyAsInt(partition),
          new NodeWork(1 - fractions[partition], Math.max(0, recentFraction)),
          NodeWork::add);
    }
    return workByNode;
  }

  private static @Nullable Integer findDrainingNode(
      CatchUp catchUp, List<PartitionProgress> reports, IntUnaryOperator leaderNodes) {
    return reports.stream()
        .filter(report -> report.catchUp().stagedPinId() != catchUp.pinId())
        .map(report -> leaderNodes.applyAsInt(report.partition()))
        .findFirst()
        .orElse(null);
  }

  /** The later rounds shrink by the ratio of the source's rate of changes to that of the rows. */
  private double estimateTransfer(double stepSeconds, TransferSize size, double now) {
    double transferSeconds = transferEndSeconds - stepStartSeconds + stepSeconds;
    double roundRemainingSeconds =
        stepSeconds + estimateUnmeasured(DRAIN_RATIO * transferSeconds, now - transferEndSeconds);
    double roundSeconds = now - stepStartSeconds + roundRemainingSeconds;
    long recentRowCount = size.rowCount() - stepStartRowCount;
    double roundRowCount = recentRowCount / (getMeanFraction() - stepStartFraction);
    double changesPerSecond = size.nextRowCount() / (now - stepStartSeconds + PIN_AGE_SECONDS);
    double ratio =
        recentRowCount > 0
            ? Math.clamp(changesPerSecond * roundSeconds / roundRowCount, 0, MAX_ROUND_RATIO)
            : 0;
    double remainingSeconds = roundRemainingSeconds + roundSeconds * ratio / (1 - ratio);
    return remainingSeconds + WRITE_BACK_RATIO * (now - startSeconds + remainingSeconds);
  }

  /** The write-back starts with the sweep of the tags, which reports no progress. */
  private double estimateWriteBack(double stepSeconds, double now) {
    double expectedSeconds = WRITE_BACK_RATIO * (stepStartSeconds - startSeconds);
    double unmeasuredSeconds = estimateUnmeasured(expectedSeconds, now - stepStartSeconds);
    // Until then, the time of the sweep would dominate the rate.
    boolean isMeasured = Arrays.stream(olderSample.fractions()).allMatch(fraction -> fraction > 0);
    return isMeasured ? stepSeconds : Math.min(stepSeconds, unmeasuredSeconds);
  }

  private static double estimateUnmeasured(double expectedSeconds, double elapsedSeconds) {
    return Math.max(expectedSeconds - elapsedSeconds, OVERRUN_RATIO * elapsedSeconds);
  }

  /** The fraction moves at the rate that takes it to 1 in {@code remainingSeconds}. */
  private void updateEstimate(double remainingSeconds, @Nullable Integer slowestNode, double now) {
    boolean isKnown = Double.isFinite(remainingSeconds);
    double elapsedSeconds = now - updateSeconds;
    if (isKnown && elapsedSeconds > 0) {
      completedFraction +=
          (1 - completedFraction) * elapsedSeconds / (elapsedSeconds + remainingSeconds);
    }
    // The time before the first estimate counts as progress, but that of a stall does not.
    hasEstimated |= isKnown;
    updateSeconds = hasEstimated ? now : updateSeconds;
    estimate =
        new Estimate(
            Math.min(99, (int) (100 * completedFraction)),
            isKnown ? (long) Math.ceil(remainingSeconds) : null,
            slowestNode);
  }
}
