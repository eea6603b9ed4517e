package io.curie.simulator;

import com.google.common.base.Splitter;
import com.sun.management.ThreadMXBean;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.Response;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import io.curie.simulator.RegistryLoad.Operation;
import io.curie.simulator.RegistryLoad.Variant;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Prints the messages, CPU time and simulated latencies of a {@link RegistryLoad} in a large site.
 */
final class RegistryMixBenchmark {
  /** As for 1,024 partitions on 80 shards. */
  private static final int PARTITIONS_PER_NODE = 13;

  /** As measured on processes with TLS. */
  private static final long FRAME_NANOS = 50_000;

  private static final int CASE_COUNT = Integer.getInteger("caseCount", 100_000);
  private static final int WARMUP_REQUESTS_PER_SECOND = 400;
  private static final Duration WARMUP = Duration.ofSeconds(4);

  /** Long enough for the site to adapt its turn, and for the clients to learn it. */
  private static final Duration SETTLING_TIME =
      Duration.ofMillis(Long.getLong("settlingMillis", 1500));

  private static final Duration WINDOW = Duration.ofMillis(500);

  private RegistryMixBenchmark() {}

  /**
   * The arguments are the nodes of a site, and one or more windows. Each is a rate of requests per
   * node and second, which {@code :VARIANT} may follow; see {@link Variant}. The argument {@code
   * restart} restarts all nodes of the site, and waits 10 s.
   */
  static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    SimulatedCluster cluster = createCluster(nodeCount, PARTITIONS_PER_NODE);
    var load = new RegistryLoad(cluster, CASE_COUNT);
    load.setVariant(Variant.JAVA);
    load.sendRequests(nodeCount * WARMUP_REQUESTS_PER_SECOND, WARMUP);
    for (int index = 1; index < arguments.length; index++) {
      System.out.println(arguments[index]);
      if (arguments[index].equals("restart")) {
        cluster.getNodes(0).forEach(SimulatedNode::crash);
        cluster.getNodes(0).forEach(SimulatedNode::start);
        cluster.getEvents().runFor(Duration.ofSeconds(10).minus(SETTLING_TIME));
        continue;
      }
      List<String> parts = Splitter.on(':').splitToList(arguments[index]);
      load.setVariant(parts.size() > 1 ? Variant.valueOf(parts.get(1)) : Variant.JAVA);
      measureWindow(cluster, load, nodeCount * Integer.parseInt(parts.getFirst()));
    }
  }

  /** Returns two sites with the round trips and the costs of virtual machines. */
  static SimulatedCluster createCluster(int nodeCount, int partitionsPerNode) {
    var settings =
        new ClusterSettings(
            2,
            nodeCount,
            partitionsPerNode * nodeCount,
            1,
            Tuning.DEFAULT,
            700_000,
            40_000_000,
            1_500_000,
            CostModel.of(2).withFrameNanos(FRAME_NANOS),
            /* hasUncachedData= */ false,
            Worker.LARGE_INPUT_BYTES);
    var cluster = new SimulatedCluster(1, settings);
    cluster.setRecordCacheBytes(32 << 20);
    return cluster;
  }

  private static void measureWindow(
      SimulatedCluster cluster, RegistryLoad load, int requestsPerSecond) {
    load.sendRequests(requestsPerSecond, SETTLING_TIME);

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNanos = threads.getCurrentThreadCpuTime();
    var counts =
        SiteMessageCounts.countDuring(cluster, () -> load.sendRequests(requestsPerSecond, WINDOW));

    var schedules = new ArrayList<Response>();
    cluster.submit(0, new GetQuerySchedule(), schedules::add);
    cluster.getEvents().runFor(Duration.ofMillis(100));
    int turnMicros = ((QuerySchedule) schedules.getFirst()).turnMicros();
    double requestCount = requestsPerSecond * WINDOW.toMillis() / 1e3;
    System.out.printf(
        "turn_micros=%d cpu_micros=%.0f allocated_bytes=%.0f%n%s",
        turnMicros,
        (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / requestCount,
        (threads.getCurrentThreadAllocatedBytes() - startBytes) / requestCount,
        counts.describe(requestCount));
    for (Operation operation : Operation.values()) {
      System.out.printf(
          "%n%s p50=%.1f p99=%.1f ms",
          operation,
          load.getQuantileMillis(operation, 0.5),
          load.getQuantileMillis(operation, 0.99));
    }
    System.out.println();
  }
}
