package io.curie.bench.workload;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Measures this process's CPU time by kind of thread, and its disk traffic. It needs Linux. */
final class ProcessMeter {
  /** Each group has a pattern for the start of its threads' names. The first match applies. */
  private static final List<Map.Entry<String, String>> THREAD_GROUPS =
      List.of(
          Map.entry("gc", "GC|G1|VM "),
          Map.entry("compaction", "rocksdb:low|curie-comp|curie-coll"),
          Map.entry("flush", "rocksdb:high|curie-check"),
          Map.entry("readers", "curie-"));

  private static final List<String> CPU_COLUMNS =
      List.of("shard", "readers", "flush", "compaction", "gc");

  private record ThreadTime(String name, long nanos) {}

  /** A thread that has exited keeps its last time. */
  private final Map<String, ThreadTime> timesByThreadId = new HashMap<>();

  private Map<String, Long> startCounters;

  ProcessMeter() throws IOException {
    startCounters = readCounters();
  }

  /** Returns the increase of each counter since the last call, divided by {@code unitCount}. */
  Map<String, Double> takeCosts(long unitCount) throws IOException {
    Map<String, Long> counters = readCounters();
    Map<String, Double> costs = new LinkedHashMap<>();
    counters.forEach(
        (name, value) ->
            costs.put(name, (double) (value - startCounters.getOrDefault(name, 0L)) / unitCount));
    startCounters = counters;
    return costs;
  }

  /** Returns once the compaction threads have used no CPU time for a second. */
  void awaitCompactions() throws IOException, InterruptedException {
    long previousNanos;
    long nanos = readCounters().getOrDefault("compaction", 0L);
    do {
      previousNanos = nanos;
      Thread.sleep(Duration.ofSeconds(1));
      nanos = readCounters().getOrDefault("compaction", 0L);
    } while (nanos - previousNanos > Duration.ofMillis(10).toNanos());
  }

  /** Adds {@code costs}, each multiplied by {@code weight}, to {@code total}. */
  static void addCosts(Map<String, Double> total, Map<String, Double> costs, double weight) {
    costs.forEach((name, cost) -> total.merge(name, weight * cost, Double::sum));
  }

  /** The total omits the JIT compilers. */
  static void printCosts(String stage, Map<String, Double> costs) {
    double totalNanos = 0;
    var columns = new StringBuilder();
    for (String column : CPU_COLUMNS) {
      double nanos = costs.getOrDefault(column, 0.0);
      totalNanos += nanos;
      columns.append(" %s %.1f".formatted(column, nanos / 1e3));
    }
    System.out.printf(
        "%-22s %6.1f us:%s | written %.0f B, read %.0f B, elapsed %.1f us%n",
        stage,
        totalNanos / 1e3,
        columns,
        costs.get("write_bytes"),
        costs.get("read_bytes"),
        costs.getOrDefault("elapsed", 0.0) / 1e3);
  }

  private Map<String, Long> readCounters() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      threads.forEach(this::readThreadTime);
    }
    Map<String, Long> counters = new HashMap<>();
    for (ThreadTime time : timesByThreadId.values()) {
      THREAD_GROUPS.stream()
          .filter(group -> time.name().matches("(?s)(" + group.getValue() + ").*"))
          .findFirst()
          .ifPresent(group -> counters.merge(group.getKey(), time.nanos(), Long::sum));
    }
    for (String line : Files.readAllLines(Path.of("/proc/self/io"))) {
      String[] fields = line.split(": ", 2);
      counters.put(fields[0], Long.parseLong(fields[1]));
    }
    counters.put("shard", ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    counters.put("elapsed", System.nanoTime());
    return counters;
  }

  private void readThreadTime(Path directory) {
    try {
      String statistics = Files.readString(directory.resolve("schedstat"));
      timesByThreadId.put(
          directory.toString(),
          new ThreadTime(
              Files.readString(directory.resolve("comm")),
              Long.parseLong(statistics.split(" ", 2)[0])));
    } catch (IOException _) {
      // The thread has exited since the listing.
    }
  }
}
