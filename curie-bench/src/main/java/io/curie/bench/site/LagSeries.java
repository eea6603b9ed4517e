package io.curie.bench.site;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.List;

/** Samples of one direction's replication lag, in seconds, at equal intervals of a step. */
final class LagSeries {
  /** A constant lag above this is a backlog that the site does not drain. */
  private static final double MAX_SECONDS = 3;

  private static final double MAX_RISE_SECONDS = 0.25;
  private static final double MAX_RISE_RATIO = 0.2;

  private final List<Double> samples = new ArrayList<>();

  void addSample(double seconds) {
    samples.add(seconds);
  }

  /** Returns the median of the first, the middle and the last third of the samples. */
  List<Double> listMedians() {
    return List.of(computeMedian(0), computeMedian(1), computeMedian(2));
  }

  /** The first third does not count, since the lag must first rise to the level of its rate. */
  boolean isSteady() {
    double middle = computeMedian(1);
    double last = computeMedian(2);
    return last <= MAX_SECONDS
        && last - middle <= Math.max(MAX_RISE_SECONDS, MAX_RISE_RATIO * middle);
  }

  private double computeMedian(int third) {
    List<Double> part =
        samples.subList(third * samples.size() / 3, Math.ceilDiv((third + 1) * samples.size(), 3));
    return part.isEmpty() ? 0 : Math.round(100 * Quantiles.median().compute(part)) / 100.0;
  }
}
