package io.curie.control.coordinator;

import io.curie.control.api.PartitionProgress;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Each partition's mean request rate in the last few windows of a coordinator term. */
final class LoadHistory {
  private static final long WINDOW_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int WINDOW_COUNT = 3;

  private final Clock clock;
  private final Deque<double[]> windows = new ArrayDeque<>();
  private double[] meanRates;
  private int[] sampleCounts;
  private long startNanos;

  LoadHistory(Clock clock, int partitionCount) {
    this.clock = clock;
    meanRates = new double[partitionCount];
    sampleCounts = new int[partitionCount];
    startNanos = clock.getMonotonicNanos();
  }

  /** Samples {@code reports}; returns whether that ended a window and the history is complete. */
  boolean recordSample(List<PartitionProgress> reports) {
    for (PartitionProgress report : reports) {
      int partition = report.partition();
      sampleCounts[partition]++;
      meanRates[partition] +=
          (report.requestRate() - meanRates[partition]) / sampleCounts[partition];
    }
    if (clock.getMonotonicNanos() - startNanos < WINDOW_NANOS) {
      return false;
    }
    if (windows.size() == WINDOW_COUNT) {
      windows.removeFirst();
    }
    windows.addLast(meanRates);
    meanRates = new double[meanRates.length];
    sampleCounts = new int[sampleCounts.length];
    startNanos = clock.getMonotonicNanos();
    return windows.size() == WINDOW_COUNT;
  }

  /** Returns, per window and partition, the requests per second. */
  List<double[]> listWindows() {
    return List.copyOf(windows);
  }
}
