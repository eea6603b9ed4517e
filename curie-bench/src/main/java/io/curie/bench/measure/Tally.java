package io.curie.bench.measure;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.curie.bench.measure.PhaseResult.Window;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.HdrHistogram.Histogram;

/** The measurements of a phase, in a form that can be added to those of other processes. */
public record Tally(
    double seconds,
    long operationCount,
    long wrongResultCount,
    Map<String, Long> errorCountByCode,
    Map<OperationClass, Buckets> latencies,
    Buckets visibility,
    List<Window> windows) {
  static final int SIGNIFICANT_DIGITS = 3;

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The non-empty buckets of a histogram. */
  public record Buckets(Map<Long, Long> countsByMicros) {
    static Buckets of(Histogram histogram) {
      Map<Long, Long> counts = new TreeMap<>();
      for (var bucket : histogram.recordedValues()) {
        counts.put(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo());
      }
      return new Buckets(counts);
    }

    Buckets add(Buckets other) {
      return new Buckets(mergeMaps(countsByMicros, other.countsByMicros, Long::sum));
    }

    Latency summarize() {
      var histogram = new Histogram(SIGNIFICANT_DIGITS);
      countsByMicros.forEach(histogram::recordValueWithCount);
      return Latency.summarize(histogram);
    }
  }

  public static Tally fromJson(String json) {
    try {
      return MAPPER.readValue(json, Tally.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String toJson() {
    return MAPPER.valueToTree(this).toString();
  }

  /** Adds a concurrent tally. A window has no histogram, so it gets the higher p99. */
  public Tally add(Tally other) {
    List<Window> mergedWindows = new ArrayList<>(windows);
    for (int index = 0; index < other.windows.size(); index++) {
      if (index < windows.size()) {
        mergedWindows.set(index, addWindows(windows.get(index), other.windows.get(index)));
      } else {
        mergedWindows.add(other.windows.get(index));
      }
    }
    return new Tally(
        Math.max(seconds, other.seconds),
        operationCount + other.operationCount,
        wrongResultCount + other.wrongResultCount,
        mergeMaps(errorCountByCode, other.errorCountByCode, Long::sum),
        mergeMaps(latencies, other.latencies, Buckets::add),
        visibility.add(other.visibility),
        mergedWindows);
  }

  private static Window addWindows(Window first, Window second) {
    return new Window(
        first.startSeconds(),
        first.operationCount() + second.operationCount(),
        first.errorCount() + second.errorCount(),
        mergeMaps(first.p99Ms(), second.p99Ms(), Math::max));
  }

  private static <K, V> Map<K, V> mergeMaps(
      Map<K, V> first, Map<K, V> second, BinaryOperator<V> merger) {
    Map<K, V> merged = new TreeMap<>(first);
    second.forEach((key, value) -> merged.merge(key, value, merger));
    return merged;
  }
}
