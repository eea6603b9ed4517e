package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Site 0 takes writes that cannot leave it, and the slow site 1 needs seconds to merge them. */
final class StalledEpochTest {
  private static final int PARTITION_COUNT = 8;
  private static final int WRITE_COUNT = 10_000;
  private static final Tuning SMALL_BACKLOG =
      new Tuning(
          4 << 20, 8 << 20, 64, 1 << 20, 4 << 20, 64 << 10, 2000, 1 << 30, Duration.ofDays(1));

  private ScriptedCluster sites;

  @Test
  void queriesSucceedWhileTheWritesArriveAsACatchUp() {
    startSites(SMALL_BACKLOG);
    sites.isolate(0);
    writeToAvailablePartition();

    sites.heal();

    assertThat(countFailedQueries()).isZero();
  }

  @Test
  void queriesSucceedWhileTheWritesOfAStalledEpochArrive() {
    startSites(Tuning.DEFAULT);
    List<SimulatedNode> stoppedNodes = sites.cluster.getNodes(0).subList(3, 5);
    stoppedNodes.forEach(SimulatedNode::crash);
    writeToAvailablePartition();

    stoppedNodes.forEach(SimulatedNode::start);

    assertThat(countFailedQueries()).isZero();
  }

  private void startSites(Tuning tuning) {
    var settings = ClusterSettings.of(2, 5, PARTITION_COUNT, 1, tuning);
    sites = new ScriptedCluster(1, settings.withCosts(CostModel.of(1)));
  }

  private void writeToAvailablePartition() {
    sites.runSeconds(4);
    int partition =
        IntStream.range(0, PARTITION_COUNT)
            .filter(
                each -> sites.call(0, createWrite(sites.findKey(each))) instanceof Response.Written)
            .findFirst()
            .orElseThrow();
    IntStream.iterate(0, id -> id + 1)
        .mapToObj(id -> "case-" + id)
        .filter(key -> Partitioner.getPartition(TABLE, key, PARTITION_COUNT) == partition)
        .limit(WRITE_COUNT)
        .forEach(
            key -> {
              sites.cluster.getNodes(0).getFirst().submit(createWrite(key), _ -> {});
              sites.cluster.getEvents().runFor(Duration.ofNanos(200_000));
            });
    sites.runSeconds(3);
    sites.cluster.getNodes(1).forEach(node -> node.setCpuSlowdown(100));
  }

  private static Request createWrite(String key) {
    return new Request.UpdateRecord(
        TABLE, key, Update.builder().set("status", "open").build(), null);
  }

  /** Queries site 1 until it shows the writes. Throws no assertion error if they never arrive. */
  private int countFailedQueries() {
    var query = new Request.Count(TABLE, INDEX, Where.equal("status", "open"), null);
    int failureCount = 0;
    for (int attempt = 0; attempt < 300; attempt++) {
      sites.runSeconds(0.4);
      if (!(sites.call(1, query) instanceof Response.Counts counts)) {
        failureCount++;
      } else if (counts.count() >= WRITE_COUNT) {
        return failureCount;
      }
    }
    throw new IllegalStateException("site 1 has not received the writes");
  }
}
