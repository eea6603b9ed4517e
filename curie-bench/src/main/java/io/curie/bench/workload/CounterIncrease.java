package io.curie.bench.workload;

import io.curie.bench.run.Run;
import io.curie.bench.run.Testbed;
import java.util.Map;

/** The increase of one of the nodes' counters since this object was created. */
final class CounterIncrease {
  private final Testbed.MetricReader metrics;
  private final String series;
  private final Map<String, Double> startValues;

  CounterIncrease(Run run, String series) {
    this.series = series;
    metrics = run.getTestbed().metrics();
    startValues = metrics.readSeries(series);
  }

  /** Returns the sum over all nodes, or NaN if some node answered only one of the two readings. */
  double readSum() {
    Map<String, Double> values = metrics.readSeries(series);
    return (values.isEmpty() || !values.keySet().equals(startValues.keySet()))
        ? Double.NaN
        : sumValues(values) - sumValues(startValues);
  }

  private static double sumValues(Map<String, Double> values) {
    return values.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
