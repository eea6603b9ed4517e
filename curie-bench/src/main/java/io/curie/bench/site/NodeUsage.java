package io.curie.bench.site;

import io.curie.bench.run.Testbed.NodeSample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * What one node has used between two samples. Cores are seconds of CPU time per second.
 *
 * @param machineIdleCores those of the whole machine, which several nodes may share
 * @param machineStolenCores what the hypervisor has withheld from that machine
 */
public record NodeUsage(
    int site,
    int node,
    double processCores,
    double machineIdleCores,
    double machineStolenCores,
    List<ShardUsage> shards,
    long messagesPerSecond,
    long framesPerSecond) {
  /** The parts of the time in which a shard's thread ran, and in which it waited for a core. */
  public record ShardUsage(double runningRatio, double waitingRatio) {}

  private static final String SHARD_SERIES = "curie_shard_%s_seconds_total{shard=\"%d\"}";
  private static final String MACHINE_SERIES = "curie_machine_cpu_seconds_total{mode=\"%s\"}";
  private static final String PROCESS_SERIES = "process_cpu_seconds_total";

  /** Leaves out the nodes that were down at either sample, or have restarted between them. */
  static List<NodeUsage> computeAll(List<NodeSample> starts, List<NodeSample> ends) {
    List<NodeUsage> usages = new ArrayList<>();
    for (int index = 0; index < starts.size(); index++) {
      NodeSample start = starts.get(index);
      NodeSample end = ends.get(index);
      if (start.values().containsKey(PROCESS_SERIES)
          && computeRate(start, end, PROCESS_SERIES) > 0) {
        usages.add(compute(start, end));
      }
    }
    return usages;
  }

  private static NodeUsage compute(NodeSample start, NodeSample end) {
    List<ShardUsage> shards = new ArrayList<>();
    for (int shard = 0;
        end.values().containsKey(SHARD_SERIES.formatted("running", shard));
        shard++) {
      shards.add(
          new ShardUsage(
              round(computeRate(start, end, SHARD_SERIES.formatted("running", shard))),
              round(computeRate(start, end, SHARD_SERIES.formatted("runnable", shard)))));
    }
    return new NodeUsage(
        start.site(),
        start.node(),
        round(computeRate(start, end, PROCESS_SERIES)),
        round(computeRate(start, end, MACHINE_SERIES.formatted("idle"))),
        round(computeRate(start, end, MACHINE_SERIES.formatted("steal"))),
        shards,
        Math.round(computeRate(start, end, "curie_peer_sent_messages_total")),
        Math.round(computeRate(start, end, "curie_peer_sent_frames_total")));
  }

  /** Sums over the series that start with {@code prefix}. */
  private static double computeRate(NodeSample start, NodeSample end, String prefix) {
    return (sumValues(end, prefix) - sumValues(start, prefix))
        * 1e9
        / (end.nanos() - start.nanos());
  }

  private static double sumValues(NodeSample sample, String prefix) {
    return sample.values().entrySet().stream()
        .filter(series -> series.getKey().startsWith(prefix))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private static double round(double value) {
    return Math.round(1000 * value) / 1000.0;
  }

  /**
   * Returns the median and the highest of each figure of {@code usages}, with the latter's node.
   */
  static Map<String, String> summarize(List<NodeUsage> usages) {
    Map<String, String> summary = new LinkedHashMap<>();
    if (!usages.isEmpty()) {
      summary.put("process_cores", describe(usages, NodeUsage::processCores));
      summary.put("stolen_cores", describe(usages, NodeUsage::machineStolenCores));
      summary.put(
          "shard_running", describe(usages, each -> each.findMax(ShardUsage::runningRatio)));
      summary.put(
          "shard_waiting", describe(usages, each -> each.findMax(ShardUsage::waitingRatio)));
    }
    return summary;
  }

  private double findMax(ToDoubleFunction<ShardUsage> figure) {
    return shards.stream().mapToDouble(figure).max().orElse(0);
  }

  private static String describe(List<NodeUsage> usages, ToDoubleFunction<NodeUsage> figure) {
    List<NodeUsage> sorted = usages.stream().sorted(Comparator.comparingDouble(figure)).toList();
    return String.format(
        Locale.ROOT,
        "%.2f/%.2f on %d:%d",
        figure.applyAsDouble(sorted.get(sorted.size() / 2)),
        figure.applyAsDouble(sorted.getLast()),
        sorted.getLast().site,
        sorted.getLast().node);
  }
}
