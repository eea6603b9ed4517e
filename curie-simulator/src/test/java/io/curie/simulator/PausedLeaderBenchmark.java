package io.curie.simulator;

import static io.curie.simulator.Schema.TABLE;

import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Prints the latencies of gets at two nodes, while the third pauses for 30 ms in each 100. */
final class PausedLeaderBenchmark {
  private static final int KEY_COUNT = 20_000;
  private static final int PARTITION_COUNT = 39;
  private static final Duration STEP = Duration.ofNanos(500_000);
  private static final int STEPS_PER_PHASE = 12_000;

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final List<Topology> topologies = new ArrayList<>();

  private PausedLeaderBenchmark() {
    cluster =
        new SimulatedCluster(
            1,
            new ClusterSettings(
                2,
                3,
                PARTITION_COUNT,
                1,
                Tuning.DEFAULT,
                700_000,
                40_000_000,
                1_500_000,
                CostModel.of(2).withFrameNanos(50_000),
                /* hasUncachedData= */ false,
                Worker.LARGE_INPUT_BYTES));
    random = cluster.splitRandom();
    Schema.createTable(cluster, /* hasSafeWrites= */ false);
    for (int site = 0; site < 2; site++) {
      topologies.add((Topology) cluster.call(site, new Request.GetTopology()));
    }
  }

  static void main() {
    var benchmark = new PausedLeaderBenchmark();
    benchmark.runPhase(/* hasPauses= */ false);
    benchmark.runPhase(/* hasPauses= */ true);
  }

  /** Each step has a get, and every other one a write, of which a fifth is local. */
  private void runPhase(boolean hasPauses) {
    EventQueue events = cluster.getEvents();
    List<SimulatedNode> nodes = cluster.getNodes(0);
    List<Long> latencyNanos = new ArrayList<>();
    for (int step = 0; step < STEPS_PER_PHASE; step++) {
      if (hasPauses && (step % 200 == 0 || step % 200 == 60)) {
        nodes.get(2).setPaused(step % 200 == 0);
      }
      if (step % 2 == 0) {
        sendWrite(step % 10 == 0 ? 0 : 1, step);
      }
      long startNanos = events.getNowNanos();
      cluster.submit(
          nodes.get(random.nextInt(2)),
          new Request.Get(TABLE, drawKey(), null),
          _ -> latencyNanos.add(events.getNowNanos() - startNanos));
      events.runFor(STEP);
    }
    cluster.awaitResponses();
    latencyNanos.sort(null);
    System.out.printf(
        "has_pauses=%b p50=%.1f p95=%.1f p99=%.1f ms%n",
        hasPauses,
        latencyNanos.get(STEPS_PER_PHASE / 2) / 1e6,
        latencyNanos.get(STEPS_PER_PHASE * 95 / 100) / 1e6,
        latencyNanos.get(STEPS_PER_PHASE * 99 / 100) / 1e6);
  }

  private void sendWrite(int site, int value) {
    String key = drawKey();
    int partition = Partitioner.getPartition(TABLE, key, PARTITION_COUNT);
    cluster.submit(
        cluster.getNodes(site).get(topologies.get(site).leaderNodeIds()[partition]),
        new Request.UpdateRecord(TABLE, key, Update.builder().set("text", value).build(), null),
        _ -> {});
  }

  private String drawKey() {
    return "case-" + random.nextInt(KEY_COUNT);
  }
}
