package io.curie.bench.measure;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/**
 * The latencies of all operation classes in each second of a phase, by the time of completion. They
 * locate a spike in the nodes' logs and recordings. Only {@link #recordLatency} is thread-safe.
 */
final class Timeline {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One second, which ends {@code endSeconds} after the start of the timeline. */
  record Interval(double endSeconds, long errorCount, Latency latencyMs) {}

  /** A figure of the phase. Its text names only the worst interval. */
  record Result(long startEpochMillis, List<Interval> intervals) {
    @Override
    public String toString() {
      return intervals.stream()
          .max(Comparator.comparingDouble(interval -> interval.latencyMs().p99()))
          .map(
              worst ->
                  String.format(
                      Locale.ROOT,
                      "the worst second has a p99 of %.2f ms, and ends at %.0f s",
                      worst.latencyMs().p99(),
                      worst.endSeconds()))
          .orElse("empty");
    }
  }

  private final Recorder recorder = new Recorder(Tally.SIGNIFICANT_DIGITS);
  private final List<Interval> intervals = new ArrayList<>();
  private final long startNanos;
  private final long startEpochMillis;
  private long intervalStartNanos;
  private long earlierErrorCount;

  Timeline(long startNanos, long startEpochMillis) {
    this.startNanos = startNanos;
    this.startEpochMillis = startEpochMillis;
    intervalStartNanos = startNanos;
  }

  void recordLatency(long latencyMicros) {
    recorder.recordValue(latencyMicros);
  }

  /** Ends the current interval if it is due. {@code errorCount} is the phase's total so far. */
  void advance(long nowNanos, long errorCount) {
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      closeInterval(nowNanos, errorCount);
    }
  }

  /** Ends the last interval, which may be shorter than a second. */
  Result finish(long nowNanos, long errorCount) {
    closeInterval(nowNanos, errorCount);
    return new Result(startEpochMillis, List.copyOf(intervals));
  }

  private void closeInterval(long nowNanos, long errorCount) {
    intervals.add(
        new Interval(
            TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) / 1e3,
            errorCount - earlierErrorCount,
            Latency.summarize(recorder.getIntervalHistogram())));
    earlierErrorCount = errorCount;
    intervalStartNanos = nowNanos - (nowNanos - startNanos) % INTERVAL_NANOS;
  }
}
