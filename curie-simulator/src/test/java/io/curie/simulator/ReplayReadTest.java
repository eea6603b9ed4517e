package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads from replicas that elect a leader while they replay their logs. */
final class ReplayReadTest {
  private static final long WRITE_COUNT = 2000;

  @Test
  void everyReadDuringAReplayIncludesAllAcknowledgedWrites() {
    var sites =
        new ScriptedCluster(
            1, ClusterSettings.of(1, 3, 1, 1, Tuning.DEFAULT).withCosts(CostModel.of(4)));
    for (int index = 0; index < WRITE_COUNT; index++) {
      sites.update(0, "case", Update.builder().increment("count", 1));
    }
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    nodes.forEach(SimulatedNode::crash);
    nodes.forEach(node -> node.setCpuSlowdown(10));
    nodes.forEach(SimulatedNode::start);

    List<Long> counts = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      nodes
          .get(index % nodes.size())
          .submit(
              new Request.Get(TABLE, "case", null),
              response -> {
                if (response instanceof Response.Found found) {
                  counts.add(found.record().decodeBody().fields().get("count").asLong());
                } else if (((Response.Failure) response).code() == ErrorCode.NOT_FOUND) {
                  counts.add(0L);
                }
              });
      sites.runSeconds(0.01);
    }

    assertThat(counts).containsOnly(WRITE_COUNT);
  }
}
