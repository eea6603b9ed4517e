package io.curie.control.layout;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Finds the partitions whose logs grow much faster than the shard's others. Followers see the same
 * growth as leaders, so the result does not change when a leadership moves.
 */
final class BusyPartitions {

  /** A partition becomes busy at this multiple of the median rate, and stays so down to half. */
  private static final int BUSY_RATIO = 4;

  /** In entries per sample. Below this median, the ratios would be noise. */
  private static final double MIN_MEDIAN_RATE = 5;

  private static final double SMOOTHING_FACTOR = 0.1;

  private record Sample(long commitIndex, double rate) {}

  private Map<Integer, Sample> samples = Map.of();

  /** The first is at least half as busy as each of the others. */
  private final SequencedSet<Integer> busyIds = new LinkedHashSet<>();

  /** Must be called at a fixed period, with all partitions that it compares. */
  void recordCommitIndexes(Map<Integer, Long> indexesByPartition) {
    Map<Integer, Sample> previous = samples;
    samples = new TreeMap<>();
    indexesByPartition.forEach(
        (id, index) -> {
          Sample last = previous.getOrDefault(id, new Sample(index, 0));
          long growth = Math.max(0, index - last.commitIndex());
          samples.put(
              id, new Sample(index, last.rate() + SMOOTHING_FACTOR * (growth - last.rate())));
        });
    double[] rates = samples.values().stream().mapToDouble(Sample::rate).sorted().toArray();
    double medianRate = rates.length == 0 ? 0 : rates[(rates.length - 1) / 2];
    double busyRate = BUSY_RATIO * Math.max(MIN_MEDIAN_RATE, medianRate);
    busyIds.removeIf(id -> getRate(id) < busyRate / 2);
    for (int id : samples.keySet()) {
      if (getRate(id) >= busyRate) {
        busyIds.add(id);
        if (getRate(id) > 2 * getRate(busyIds.getFirst())) {
          busyIds.addFirst(id);
        }
      }
    }
  }

  /**
   * Returns a higher number for a partition that a slow shard should give up sooner. Moving the
   * busiest would only move the overload, while moving the other busy ones separates them from it.
   */
  int getSheddingPriority(int partition) {
    if (!busyIds.contains(partition)) {
      return 0;
    }
    return busyIds.getFirst() == partition ? -1 : 1;
  }

  boolean isBusy(int partition) {
    return busyIds.contains(partition);
  }

  private double getRate(int partition) {
    Sample sample = samples.get(partition);
    return sample == null ? 0 : sample.rate();
  }
}
