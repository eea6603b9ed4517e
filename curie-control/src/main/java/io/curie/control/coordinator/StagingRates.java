package io.curie.control.coordinator;

import com.google.common.math.Quantiles;
import io.curie.control.api.CatchUp;
import io.curie.control.api.PartitionProgress;
import io.curie.runtime.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Finds the shards whose partitions stage a catch-up much more slowly than those of the others. A
 * leader reads and joins each row for its followers, and the admission waits for the last one. See
 * journal/heal-progress.md.
 */
final class StagingRates {
  /** Rates are measured over this many calls of {@link #findSlowShards}, which is 3 s. */
  private static final int WINDOW_ROUND_COUNT = 12;

  static final double MAX_SLOW_RATIO = 0.7;

  /** Moving leaderships is not worth it for a transfer that ends within this many windows. */
  private static final int MIN_REMAINING_WINDOW_COUNT = 2;

  private static final int MIN_SHARD_COUNT = 3;

  private record Sample(Address leader, long rowCount, double fraction) {}

  /** The sums over a window, for the unfinished partitions that one shard has led throughout. */
  private record Rate(
      int partitionCount, long rowCount, double fraction, double remainingFraction) {
    Rate add(Rate other) {
      return new Rate(
          partitionCount + other.partitionCount,
          rowCount + other.rowCount,
          fraction + other.fraction,
          remainingFraction + other.remainingFraction);
    }

    double getRowsPerPartition() {
      return (double) rowCount / partitionCount;
    }
  }

  /** By partition, oldest first. */
  private final Map<Integer, Deque<Sample>> samplesByPartition = new HashMap<>();

  private long pinId;

  /**
   * Records one {@link WeightController#ROUND}, and returns each slow shard with its rate relative
   * to the median. Such a shard is then measured anew.
   */
  Map<Address, Double> findSlowShards(
      CatchUp catchUp, List<PartitionProgress> reports, IntFunction<Address> leaders) {
    if (catchUp.pinId() != pinId) {
      pinId = catchUp.pinId();
      samplesByPartition.clear();
    }
    Map<Address, Rate> rates = recordSamples(reports, leaders);
    Map<Address, Double> ratios = new LinkedHashMap<>();
    if (rates.size() < MIN_SHARD_COUNT) {
      return ratios;
    }
    List<Rate> values = new ArrayList<>(rates.values());
    double medianRowCount =
        Quantiles.median().compute(values.stream().map(Rate::rowCount).toList());
    double medianPerPartition =
        Quantiles.median().compute(values.stream().map(Rate::getRowsPerPartition).toList());
    rates.forEach(
        (shard, rate) -> {
          // A shard that has taken over partitions stages less of each, but no less in total.
          if (rate.rowCount() < MAX_SLOW_RATIO * medianRowCount
              && rate.getRowsPerPartition() < MAX_SLOW_RATIO * medianPerPartition
              && rate.remainingFraction() > MIN_REMAINING_WINDOW_COUNT * rate.fraction()) {
            ratios.put(shard, rate.getRowsPerPartition() / medianPerPartition);
          }
        });
    samplesByPartition.values().removeIf(samples -> ratios.containsKey(samples.getLast().leader()));
    return ratios;
  }

  private Map<Address, Rate> recordSamples(
      List<PartitionProgress> reports, IntFunction<Address> leaders) {
    Map<Address, Rate> rates = new LinkedHashMap<>();
    for (PartitionProgress report : reports) {
      var last =
          new Sample(
              leaders.apply(report.partition()),
              report.catchUp().transferSize().rowCount(),
              report.catchUp().completedFraction());
      Deque<Sample> samples =
          samplesByPartition.computeIfAbsent(report.partition(), _ -> new ArrayDeque<>());
      if (last.fraction() >= 1
          || (!samples.isEmpty() && !samples.getLast().leader().equals(last.leader()))) {
        samples.clear();
      }
      samples.add(last);
      if (samples.size() > WINDOW_ROUND_COUNT) {
        Sample first = samples.remove();
        var rate =
            new Rate(
                1,
                last.rowCount() - first.rowCount(),
                last.fraction() - first.fraction(),
                1 - last.fraction());
        rates.merge(last.leader(), rate, Rate::add);
      }
    }
    return rates;
  }
}
