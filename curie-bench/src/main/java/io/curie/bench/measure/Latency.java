package io.curie.bench.measure;

import org.HdrHistogram.Histogram;

/** A summary of a latency histogram, in milliseconds. */
public record Latency(long count, double p50, double p90, double p99, double p999, double max) {
  /** Summarizes a histogram of microseconds. */
  static Latency summarize(Histogram micros) {
    return new Latency(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(90) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
