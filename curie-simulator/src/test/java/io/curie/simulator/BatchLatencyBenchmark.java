package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Prints the simulated latencies of five-key batches beside a {@link RegistryLoad}. */
final class BatchLatencyBenchmark {
  private static final int PARTITIONS_PER_NODE = 13;
  private static final int CASE_COUNT = 20_000;
  private static final Duration WINDOW = Duration.ofSeconds(10);

  private BatchLatencyBenchmark() {}

  /**
   * The arguments are the nodes of a site, the other requests per node and second, and the batches
   * per second.
   */
  static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    int requestsPerSecond = nodeCount * Integer.parseInt(arguments[1]);
    var settings =
        ClusterSettings.of(2, nodeCount, PARTITIONS_PER_NODE * nodeCount, 1, Tuning.DEFAULT);
    var cluster = new SimulatedCluster(1, settings.withCosts(CostModel.of(2)).withCachedData());
    var load = new RegistryLoad(cluster, CASE_COUNT);
    load.sendRequests(requestsPerSecond, Duration.ofSeconds(2));
    EventQueue events = cluster.getEvents();
    RandomSource random = cluster.splitRandom();
    int[] leaders = ((Topology) cluster.call(0, new Request.GetTopology())).leaderNodeIds();
    List<Long> latencyNanos = new ArrayList<>();
    for (long index = 0; index < Long.parseLong(arguments[2]) * WINDOW.toSeconds(); index++) {
      List<String> keys =
          random.ints(0, CASE_COUNT).distinct().limit(5).mapToObj(id -> "case-" + id).toList();
      int home = Partitioner.getPartition(Schema.TABLE, Collections.min(keys), leaders.length);
      long delayNanos = random.nextLong(WINDOW.toNanos());
      long startNanos = events.getNowNanos() + delayNanos;
      events.schedule(
          delayNanos,
          () ->
              cluster.submit(
                  cluster.getNodes(0).get(leaders[home]),
                  BatchScript.createIncrements(null, keys),
                  response -> {
                    assertThat(response).isInstanceOf(Response.BulkResults.class);
                    latencyNanos.add(events.getNowNanos() - startNanos);
                  }));
    }
    load.sendRequests(requestsPerSecond, WINDOW);
    cluster.awaitResponses();
    Map<Integer, Double> batchNanos =
        Quantiles.percentiles().indexes(50, 90, 99).compute(latencyNanos);
    System.out.printf(
        "write p50=%.1f p99=%.1f ms; batch p50=%.1f p90=%.1f p99=%.1f ms%n",
        load.getQuantileMillis(RegistryLoad.Operation.WRITE, 0.5),
        load.getQuantileMillis(RegistryLoad.Operation.WRITE, 0.99),
        batchNanos.get(50) / 1e6,
        batchNanos.get(90) / 1e6,
        batchNanos.get(99) / 1e6);
  }
}
