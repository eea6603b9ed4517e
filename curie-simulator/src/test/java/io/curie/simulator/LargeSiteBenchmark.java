package io.curie.simulator;

import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import io.curie.shard.RelayMessage;
import io.curie.shard.rpc.RequestMessage;
import io.curie.simulator.RegistryLoad.Operation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Prints each second of a {@link RegistryLoad} on a large site whose frames are expensive. */
final class LargeSiteBenchmark {
  private static final int PARTITIONS_PER_NODE = 8;
  private static final int SHARD_COUNT = 2;
  private static final long FRAME_NANOS = 25_000;
  private static final int CASE_COUNT = 20_000;
  private static final int PRINTED_TYPE_COUNT = 5;

  private final Map<String, Integer> messageCountsByType = new HashMap<>();
  private final Set<Long> epochNumbers = new HashSet<>();

  private LargeSiteBenchmark() {}

  /**
   * The arguments are the nodes of a site, the slowdown of their processors, and one or more phases
   * as {@code RATE:SECONDS}, in requests per node and second.
   */
  static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    var settings =
        new ClusterSettings(
            2,
            nodeCount,
            PARTITIONS_PER_NODE * nodeCount,
            SHARD_COUNT,
            Tuning.DEFAULT,
            700_000,
            40_000_000,
            1_500_000,
            CostModel.of(1).withFrameNanos(FRAME_NANOS),
            /* hasUncachedData= */ false,
            Worker.LARGE_INPUT_BYTES);
    var cluster = new SimulatedCluster(1, settings);
    cluster.setRecordCacheBytes(8 << 20);
    var load = new RegistryLoad(cluster, CASE_COUNT);
    for (int site = 0; site < 2; site++) {
      cluster.getNodes(site).forEach(node -> node.setCpuSlowdown(Integer.parseInt(arguments[1])));
    }
    load.allowFailures();
    load.setVariant(RegistryLoad.Variant.JAVA);
    var benchmark = new LargeSiteBenchmark();
    cluster.getNetwork().addObserver(benchmark::recordMessage);
    for (String phase : List.of(arguments).subList(2, arguments.length)) {
      int separatorIndex = phase.indexOf(':');
      int rate = Integer.parseInt(phase.substring(0, separatorIndex));
      int secondCount = Integer.parseInt(phase.substring(separatorIndex + 1));
      for (int second = 0; second < secondCount; second++) {
        load.sendRequests(nodeCount * rate, Duration.ofSeconds(1));
        benchmark.printSecond(load, rate, nodeCount);
      }
    }
  }

  private void recordMessage(Address source, Address destination, Message message) {
    if (source.site() == 0) {
      Object content =
          switch (message) {
            case RequestMessage.Call call -> call.request();
            case RelayMessage relayed -> relayed.content();
            default -> message;
          };
      messageCountsByType.merge(content.getClass().getSimpleName(), 1, Integer::sum);
      if (message instanceof Announcement announcement) {
        epochNumbers.add(announcement.epoch().number());
      }
    }
  }

  private void printSecond(RegistryLoad load, int rate, int nodeCount) {
    System.out.printf(
        "rate=%d failed=%d epochs=%d", rate, load.getFailureCount(), epochNumbers.size());
    for (Operation operation : List.of(Operation.WRITE, Operation.GET, Operation.POSTCODE_PAGE)) {
      System.out.printf(
          " %s=%.0f/%.0f",
          operation,
          load.getQuantileMillis(operation, 0.5),
          load.getQuantileMillis(operation, 0.99));
    }
    messageCountsByType.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(PRINTED_TYPE_COUNT)
        .forEach(
            entry -> System.out.printf(" %s=%d", entry.getKey(), entry.getValue() / nodeCount));
    System.out.printf(
        " register_requests=%d%n", messageCountsByType.getOrDefault("RegisterRequest", 0));
    messageCountsByType.clear();
    epochNumbers.clear();
  }
}
