package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ReadinessTest {
  @Test
  void salvagedNodeIsNotReady() {
    var script = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);

    new SiteOperator(script, 0).execute("salvage.stop", Map.of());
    script.runSeconds(5);

    assertThat(script.cluster.getNodes(0)).noneMatch(SimulatedNode::isReady);
  }

  @Test
  void nodeIsReadyOnlyWithMajorityOfItsSite() {
    var script =
        new ScriptedCluster(1, ClusterSettings.of(1, 5, 4, 1, ScriptedCluster.SMALL_BOUNDS));
    List<SimulatedNode> nodes = script.cluster.getNodes(0);
    nodes.subList(0, 2).forEach(SimulatedNode::kill);
    for (int step = 0; step < 50; step++) {
      script.runSeconds(0.1);
      assertThat(nodes.getLast().isReady()).isTrue();
    }
    nodes.get(2).kill();
    script.runSeconds(8);
    assertThat(nodes.getLast().isReady()).isFalse();
    nodes.get(2).start();
    script.runSeconds(8);
    assertThat(nodes.getLast().isReady()).isTrue();
  }
}
