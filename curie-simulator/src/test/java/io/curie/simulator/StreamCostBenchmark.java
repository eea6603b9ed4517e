package io.curie.simulator;

import com.sun.management.ThreadMXBean;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.state.Command;
import io.curie.raft.Entry;
import io.curie.runtime.Message;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Prints the wide-area messages, log commands and allocation per request of five sites. */
final class StreamCostBenchmark {
  private static final Duration WARMUP = Duration.ofSeconds(2);
  private static final Duration WINDOW = Duration.ofSeconds(3);
  private static final int FOLLOWER_COUNT = 2;

  private StreamCostBenchmark() {}

  /** The arguments are the nodes per site, the partitions, and all sites' requests per second. */
  static void main(String[] arguments) {
    int requestsPerSecond = Integer.parseInt(arguments[2]);
    var settings =
        new ClusterSettings(
            5,
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            1,
            Tuning.DEFAULT,
            700_000,
            40_000_000,
            1_500_000,
            CostModel.of(1),
            /* hasUncachedData= */ false,
            Worker.LARGE_INPUT_BYTES);
    SimulatedCluster cluster = new ScriptedCluster(1, settings).cluster;
    new OpenLoopLoad(cluster).sendRequests(requestsPerSecond, WARMUP);
    Map<String, Double> counts = new TreeMap<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (source.site() == destination.site()) {
                countCommands(message, counts);
              } else {
                counts.merge("message." + message.getClass().getSimpleName(), 1.0, Double::sum);
              }
            });
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNanos = threads.getCurrentThreadCpuTime();
    OpenLoopLoad load = new OpenLoopLoad(cluster).sendRequests(requestsPerSecond, WINDOW);
    counts.put("allocated_bytes", (double) (threads.getCurrentThreadAllocatedBytes() - startBytes));
    counts.put("cpu_micros", (threads.getCurrentThreadCpuTime() - startNanos) / 1e3);
    double requestCount = (double) requestsPerSecond * WINDOW.toSeconds();
    counts.forEach((name, count) -> System.out.printf("%s=%.3f%n", name, count / requestCount));
    for (OpenLoopLoad.Measure measure : OpenLoopLoad.Measure.values()) {
      System.out.printf(
          "%s p50=%.1f p99=%.1f ms%n",
          measure, load.getQuantileMillis(measure, 0.5), load.getQuantileMillis(measure, 0.99));
    }
    System.out.println("failure_count=" + load.getFailureCount());
  }

  private static void countCommands(Message message, Map<String, Double> counts) {
    if (message instanceof GroupMessage.Batch batch) {
      counts.merge("raft_messages", (double) batch.envelopes().size(), Double::sum);
      batch.envelopes().stream()
          .filter(envelope -> envelope.groupId() != GroupHost.CONTROL_GROUP)
          .flatMap(envelope -> envelope.message().entries().stream())
          .filter(entry -> entry.type() == Entry.Type.COMMAND)
          .map(entry -> "command." + Command.fromBytes(entry.data()).getClass().getSimpleName())
          .forEach(name -> counts.merge(name, 1.0 / FOLLOWER_COUNT, Double::sum));
    }
  }
}
