package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes whose logs stay slow, in a site of three zones. */
final class EvacuationTest {
  private ScriptedCluster sites;
  private SiteOperator operator;

  @Test
  void oneOfTwoSlowNodesIsEmptiedAndLaterRefilled() {
    startSite(6);
    slowDownLogs(0, 1);
    writeForSeconds(55);
    assertThat(listEvacuatedNodes()).isEmpty();

    writeForSeconds(25);

    assertThat(listEvacuatedNodes()).hasSize(1).isSubsetOf(0, 1);
    int nodeId = listEvacuatedNodes().getFirst();
    assertThat(countReplicas(nodeId)).isZero();
    assertThat(operator.getStatus("warnings", 0, "code")).isEqualTo(Value.from("slow_node"));

    sites.cluster.getNodes(0).forEach(node -> node.setLogDelayNanos(0));
    setClockOffset(Duration.ofMinutes(29));
    assertThat(countReplicas(nodeId)).isZero();
    setClockOffset(Duration.ofMinutes(31));
    assertThat(listEvacuatedNodes()).isEmpty();
    assertThat(countReplicas(nodeId)).isPositive();
    assertThat(sites.awaitTotalCount()).isEqualTo(800);
  }

  @Test
  void canceledDrainIsNotRepeated() {
    startSite(6);
    slowDownLogs(0);
    writeForSeconds(66);
    assertThat(listEvacuatedNodes()).containsExactly(0);

    Map<String, Value> node = operator.getStatus("nodes", 0).asMap();
    operator.execute(
        "node.add",
        Map.of(
            "id", 0,
            "zone", node.get("zone"),
            "peer_endpoint", node.get("peer_endpoint"),
            "client_endpoint", node.get("endpoint")));
    writeForSeconds(75);

    assertThat(listEvacuatedNodes()).isEmpty();
  }

  @Test
  void refusedDrainNamesTheEvacuation() {
    startSite(4);
    slowDownLogs(0);
    writeForSeconds(66);

    assertThat(operator.call("node.drain", Map.of("id", 1)).toString())
        .contains("add a node first, or cancel the drain of the slow node 0");
  }

  @Test
  void onlyNodeOfItsZoneKeepsItsReplicas() {
    startSite(4);
    slowDownLogs(1);
    writeForSeconds(70);

    assertThat(operator.getStatus("nodes", 1, "weight_percent").asLong()).isZero();
    assertThat(listEvacuatedNodes()).isEmpty();
  }

  @Test
  void overloadOfAllNodesMovesNothing() {
    startSite(6);
    slowDownLogs(0, 1, 2, 3, 4, 5);
    writeForSeconds(70);

    assertThat(listEvacuatedNodes()).isEmpty();
  }

  private void startSite(int nodeCount) {
    sites = new ScriptedCluster(1, ClusterSettings.of(1, nodeCount, 4, 1, Tuning.DEFAULT));
    operator = new SiteOperator(sites, 0);
  }

  private void slowDownLogs(int... nodeIds) {
    for (int nodeId : nodeIds) {
      sites.cluster.getNodes(0).get(nodeId).setLogDelayNanos(Duration.ofMillis(150).toNanos());
    }
  }

  /** Sends ten writes a second, without waiting for them. */
  private void writeForSeconds(int secondCount) {
    Update update = Update.builder().increment("count", 1).build();
    for (int index = 0; index < 10 * secondCount; index++) {
      sites.cluster.submit(
          0,
          new Request.UpdateRecord(Schema.TABLE, sites.findKey(index % 4), update, null),
          _ -> {});
      sites.runSeconds(0.1);
    }
  }

  private void setClockOffset(Duration offset) {
    sites.cluster.getNodes(0).forEach(node -> node.setClockOffset(offset));
    sites.runSeconds(10);
  }

  private long countReplicas(int nodeId) {
    return operator.getStatus("nodes", nodeId, "replica_count").asLong();
  }

  private List<Integer> listEvacuatedNodes() {
    List<Value> nodes = operator.getStatus("nodes").asList();
    return IntStream.range(0, nodes.size())
        .filter(index -> nodes.get(index).asMap().get("evacuated").asBoolean())
        .boxed()
        .toList();
  }
}
