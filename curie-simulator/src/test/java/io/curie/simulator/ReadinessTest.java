package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750})
  void statusWithAnExpiredCatalogDoesNotReportAllPartitions(int delayMillis) {
    var script = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
    var operator = new SiteOperator(script, 0);
    SimulatedNode survivor = operator.getNode(operator.getStatus("coordinator").asLong());
    List<SimulatedNode> followers =
        script.cluster.getNodes(0).stream().filter(node -> node != survivor).toList();
    // After stalls of its followers, a coordinator without a majority steps down later.
    for (int stallIndex = 0; stallIndex < 6; stallIndex++) {
      followers.forEach(node -> node.setPaused(true));
      script.runSeconds(0.7);
      followers.forEach(node -> node.setPaused(false));
      script.runSeconds(0.5);
    }
    script.runSeconds(1 + delayMillis / 1000.0);
    followers.forEach(SimulatedNode::kill);
    assertThat(
            script.cluster.getEvents().runUntil(survivor::hasCatalogExpired, Duration.ofSeconds(3)))
        .isTrue();

    Map<String, Value> status = operator.execute("status", Map.of());

    assertThat(status.get("coordinator")).isEqualTo(Value.of(survivor.getId()));
    Map<String, Value> partitions = status.get("partitions").asMap();
    assertThat(partitions.get("available_count")).isNotEqualTo(partitions.get("count"));
    assertThat(status.get("state")).isNotEqualTo(Value.of("healthy"));
  }
}
