package io.curie.server.monitoring;

import com.google.common.base.Splitter;
import io.curie.runtime.memory.MemoryBudget;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Exports whether the shards lack cores, which the duration of their iterations does not show. Only
 * Linux has these counters; see proc_stat(5) and the kernel's sched-stats. Thread-safe.
 */
final class CpuMetrics {
  private static final Splitter FIELD_SPLITTER = Splitter.on(' ').omitEmptyStrings();

  /** The value of USER_HZ on all architectures that Java supports. */
  private static final double TICKS_PER_SECOND = 100;

  /** The columns of the first line of /proc/stat: user, nice, system, irq and softirq are busy. */
  private static final Map<String, List<Integer>> COLUMNS_BY_MODE =
      Map.of("busy", List.of(1, 2, 3, 6, 7), "idle", List.of(4, 5), "steal", List.of(8));

  private final Map<String, Path> statisticsFilesByShard = new ConcurrentHashMap<>();

  CpuMetrics(PrometheusRegistry registry) {
    addThreadCounter(
        registry, "curie_shard_running_seconds_total", "Time that the shard's thread has run", 0);
    addThreadCounter(
        registry,
        "curie_shard_runnable_seconds_total",
        "Time that the shard's thread has waited for a core",
        1);
    CounterWithCallback.builder()
        .name("curie_machine_cpu_seconds_total")
        .help("Time of all cores of the machine: busy, idle, or stolen by the hypervisor")
        .labelNames("mode")
        .callback(CpuMetrics::reportMachineTimes)
        .register(registry);
    if (MemoryBudget.getProcessNodeCount() > 1) {
      GaugeWithCallback.builder()
          .name("curie_process_nodes")
          .help("Nodes that share this process, and so report the same process metrics")
          .callback(gauge -> gauge.call(MemoryBudget.getProcessNodeCount()))
          .register(registry);
    }
  }

  /** Starts to observe the calling thread as {@code shard}. */
  void addCurrentThread(String shard) {
    try {
      Path directory = Path.of("/proc/thread-self").toRealPath();
      statisticsFilesByShard.put(shard, directory.resolve("schedstat"));
    } catch (IOException _) {
      // Only Linux has this directory.
    }
  }

  private void addThreadCounter(PrometheusRegistry registry, String name, String help, int column) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("shard")
        .callback(
            counter ->
                statisticsFilesByShard.forEach(
                    (shard, file) -> {
                      List<String> fields = readFirstLine(file);
                      if (column < fields.size()) {
                        counter.call(
                            Unit.nanosToSeconds(Long.parseLong(fields.get(column))), shard);
                      }
                    }))
        .register(registry);
  }

  private static void reportMachineTimes(CounterWithCallback.Callback counter) {
    List<String> fields = readFirstLine(Path.of("/proc/stat"));
    if (!fields.isEmpty()) {
      COLUMNS_BY_MODE.forEach(
          (mode, columns) -> {
            long ticks = columns.stream().map(fields::get).mapToLong(Long::parseLong).sum();
            counter.call((double) ticks / TICKS_PER_SECOND, mode);
          });
    }
  }

  /** Returns the fields of the first line, or none if the kernel has no such file. */
  private static List<String> readFirstLine(Path file) {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      return FIELD_SPLITTER.splitToList(reader.lines().findFirst().orElse(""));
    } catch (IOException _) {
      return List.of();
    }
  }
}
