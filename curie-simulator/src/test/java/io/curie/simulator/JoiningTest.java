package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes that join or leave a site at an unfavorable moment. */
final class JoiningTest {
  @Test
  void addedNodeDoesNotKeepTheLayoutOfAnAbandonedFounding() {
    SimulatedCluster cluster = createCluster(3);
    Runnable restoreReplies =
        cluster
            .getNetwork()
            .drop(Traffic.LAYOUT_REPLIES, (_, to) -> to.node() == 1 || to.node() == 2);
    SimulatedNode extraNode = cluster.createNode(0);
    cluster.getNodes(0).forEach(SimulatedNode::start);
    cluster.getEvents().runFor(Duration.ofSeconds(2));
    cluster.getNodes(0).getFirst().wipe();
    restoreReplies.run();

    assertThat(cluster.startNodes()).isTrue();
    String incarnation =
        readStatus(cluster, cluster.getNodes(0).getFirst(), "incarnation").asString();
    assertThat(readStatus(cluster, extraNode, "incarnation").asString()).isEqualTo(incarnation);
  }

  /** The operator's client can then try another node at once. */
  @Test
  void nodeWithoutALayoutRefusesAnOperationWithoutDelay() {
    SimulatedCluster cluster = createCluster(3);
    SimulatedNode node = cluster.getNodes(0).getFirst();
    node.start();
    Response response =
        cluster.call(node, new Request.Admin("node.drain", Value.from(Map.of("id", 1))));
    assertThat(((Response.Failure) response).code()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(cluster.getEvents().getNowNanos()).isLessThan(Duration.ofMillis(100).toNanos());
  }

  static IntStream listCrashDelays() {
    return IntStream.range(0, 12).map(step -> 250 * step);
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @MethodSource("listCrashDelays")
  void siteAcceptsWritesAfterACrashWhileItsControlGroupShrinks(int delayMillis) {
    for (int crashedId = 0; crashedId < 4; crashedId++) {
      SimulatedCluster cluster = createCluster(5);
      assertThat(cluster.startNodes()).isTrue();
      cluster.call(0, new Request.PutTable(Schema.TABLE, false));
      assertThat(cluster.call(0, new Request.Admin("node.drain", Value.from(Map.of("id", 4)))))
          .isInstanceOf(Response.Admin.class);
      cluster.getEvents().runFor(Duration.ofMillis(delayMillis));
      cluster.getNodes(0).get(crashedId).crash();
      cluster.getEvents().runFor(Duration.ofSeconds(3));

      Update update = Update.builder().set("status", "open").build();
      assertThat(cluster.call(0, new Request.UpdateRecord(Schema.TABLE, "case", update, null)))
          .as("crashedId=%d", crashedId)
          .isInstanceOf(Response.Written.class);
    }
  }

  static SimulatedCluster createCluster(int nodeCount) {
    return new SimulatedCluster(
        1, ClusterSettings.of(1, nodeCount, 4, 1, ScriptedCluster.SMALL_BOUNDS));
  }

  private static Value readStatus(SimulatedCluster cluster, SimulatedNode node, String name) {
    Response response = cluster.call(node, new Request.Admin("status", Value.from(Map.of())));
    return ((Response.Admin) response).result().asMap().get(name);
  }
}
