package io.curie.cli.bench;

import io.curie.bench.measure.CostMeter;
import io.curie.cli.api.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Divides the growth of the nodes' counters, and their profiles, by the operations of a phase. */
final class NodeCostMeter implements CostMeter {
  private static final MathContext PRECISION = new MathContext(3);

  private record Count(String name, String metric, double factor) {}

  private static final List<Count> COUNTS =
      List.of(
          new Count("allocated_kb", "curie_allocated_bytes_total", 1e-3),
          new Count("iterations", "curie_shard_iteration_seconds_count", 1),
          new Count("messages", "curie_peer_sent_messages_total", 1),
          new Count("frames", "curie_peer_sent_frames_total", 1),
          new Count("peer_kb", "curie_peer_sent_bytes_total", 1e-3),
          new Count("syncs", "curie_log_sync_seconds_count", 1),
          new Count("sync_micros", "curie_log_sync_seconds_sum", 1e6),
          new Count("log_entries", "curie_log_entries_total", 1),
          new Count("store_writes", "curie_store_writes_total", 1),
          new Count("gc_pauses", "jvm_gc_collection_seconds_count", 1),
          new Count("gc_pause_micros", "jvm_gc_collection_seconds_sum", 1e6));

  private final Path directory;
  private final NodeMetrics metrics;
  private final @Nullable NodeProfiler profiler;

  NodeCostMeter(Path directory, NodeMetrics metrics, @Nullable NodeProfiler profiler) {
    this.directory = directory;
    this.metrics = metrics;
    this.profiler = profiler;
  }

  @Override
  public Measurement startMeasurement(String phaseName) {
    List<ClusterFile.Node> nodes = listNodes();
    if (profiler != null) {
      profiler.startRecording(nodes);
    }
    Map<String, Double> startTotals = metrics.readTotals(nodes);
    return operationCount -> {
      double share = 1.0 / Math.max(1, operationCount);
      Map<String, Object> figures = new LinkedHashMap<>();
      figures.put(
          "per_operation",
          scaleValues(subtractTotals(metrics.readTotals(nodes), startTotals), share));
      if (profiler != null) {
        NodeProfiler.Profile profile = profiler.finishRecording(phaseName);
        figures.put(
            "cpu_micros_by_stage", scaleValues(Stages.sumByStage(profile.cpuMicros()), share));
        figures.put(
            "allocated_kb_by_stage",
            scaleValues(Stages.sumByStage(profile.allocatedBytes()), share / 1000));
      }
      return operationCount == 0 ? Map.of() : figures;
    };
  }

  /** A restart changes the cluster's file. */
  private List<ClusterFile.Node> listNodes() {
    try {
      return Testbeds.listNodes(ClusterFile.read(directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private static Map<String, Double> subtractTotals(
      Map<String, Double> end, Map<String, Double> start) {
    Map<String, Double> increases = new LinkedHashMap<>();
    for (Count count : COUNTS) {
      double increase = end.getOrDefault(count.metric, 0.0) - start.getOrDefault(count.metric, 0.0);
      increases.put(count.name, count.factor * increase);
    }
    return increases;
  }

  private static Map<String, Double> scaleValues(
      Map<String, ? extends Number> values, double factor) {
    Map<String, Double> scaled = new LinkedHashMap<>();
    values.forEach(
        (name, value) ->
            scaled.put(
                name, new BigDecimal(factor * value.doubleValue(), PRECISION).doubleValue()));
    return scaled;
  }
}
