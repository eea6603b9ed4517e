package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the timeouts of a failover, in simulated time. Node 0 is the coordinator. */
final class FailoverScenarioTest {
  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void requestsEndSoonAfterTheElectionTimeoutOfASilentNode(int nodeId) {
    verifyFailover(nodeId, SimulatedNode::crash, Duration.ofMillis(600));
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void requestsEndBeforeTheElectionTimeoutOfAKilledNode(int nodeId) {
    verifyFailover(nodeId, SimulatedNode::kill, Duration.ofMillis(150));
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 3})
  void requestsWaitForATransferOfLeadershipInsteadOfARetryDelay(int nodeId) {
    SimulatedCluster cluster = startCluster(nodeId);
    List<Response> responses = new ArrayList<>();
    cluster.getNodes(0).get(nodeId).handOffLeaderships();
    int requestCount = sendRequests(cluster, Duration.ofMillis(5), responses);
    cluster.getEvents().runFor(Duration.ofMillis(14));

    assertThat(responses.size()).isEqualTo(requestCount);
    assertThat(responses).noneMatch(Response.Failure.class::isInstance);
  }

  @ParameterizedTest(name = "otherNodeId={0}")
  @ValueSource(ints = {1, 2})
  void twoNodesThatStopTogetherLeaveTheirLeadershipsToTheThird(int otherNodeId) {
    var site = new ScriptedCluster(1, ClusterSettings.of(1, 3, 12, 1, Tuning.DEFAULT));
    site.cluster.getNodes(0).get(0).handOffLeaderships();
    site.cluster.getNodes(0).get(otherNodeId).handOffLeaderships();
    site.runSeconds(0.2);

    assertThat(site.listLeaders(0)).containsOnly(3 - otherNodeId);
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 3, 5})
  void allGroupsOfASilentNodeElectAtTheLeastTimeout(int nodeId) {
    SimulatedCluster cluster = startCluster(nodeId);
    // Its scan needs every partition, but spends no time on reading records.
    cluster.call(0, new Request.PutTable("empty", false));
    cluster.getNodes(0).get(nodeId).crash();
    List<Response> responses = new ArrayList<>();
    cluster.submit(0, new Request.Scan("empty", 1000, null, null), responses::add);
    cluster.getEvents().runFor(Duration.ofMillis(440));

    assertThat(responses).singleElement().isInstanceOf(Response.RecordPage.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void scanOfRecordsEndsSoonAfterACrash(int nodeId) {
    SimulatedCluster cluster = startCluster(nodeId);
    cluster.getNodes(0).get(nodeId).crash();
    List<Response> responses = new ArrayList<>();
    cluster.submit(0, new Request.Scan(Schema.TABLE, 1000, null, null), responses::add);
    cluster.getEvents().runFor(Duration.ofMillis(470));

    assertThat(responses).singleElement().isInstanceOf(Response.RecordPage.class);
  }

  private static SimulatedCluster startCluster(long seed) {
    var cluster =
        new SimulatedCluster(seed, ClusterSettings.of(1, 7, 28, 1, ScriptedCluster.SMALL_BOUNDS));
    assertThat(cluster.startNodes()).isTrue();
    cluster.call(0, new Request.PutTable(Schema.TABLE, false));
    sendRequests(cluster, Duration.ofSeconds(1), new ArrayList<>());
    cluster.awaitResponses();
    return cluster;
  }

  /** Sends requests for {@code sendingTime} after the fault; all must succeed 200 ms later. */
  private static void verifyFailover(
      int nodeId, Consumer<SimulatedNode> fault, Duration sendingTime) {
    SimulatedCluster cluster = startCluster(nodeId);

    fault.accept(cluster.getNodes(0).get(nodeId));
    List<Response> responses = new ArrayList<>();
    int requestCount = sendRequests(cluster, sendingTime, responses);
    cluster.getEvents().runFor(Duration.ofMillis(200));
    assertThat(responses.size()).isEqualTo(requestCount);
    assertThat(responses).noneMatch(Response.Failure.class::isInstance);
  }

  /** Sends a write and a scan to random nodes every millisecond, and returns their number. */
  private static int sendRequests(
      SimulatedCluster cluster, Duration duration, List<Response> responses) {
    Update update = Update.builder().increment("visits", 1).build();
    for (long millis = 0; millis < duration.toMillis(); millis++) {
      cluster.submit(
          0,
          new Request.UpdateRecord(Schema.TABLE, "case-" + millis % 100, update, null),
          responses::add);
      cluster.submit(0, new Request.Scan(Schema.TABLE, 5, null, null), responses::add);
      cluster.getEvents().runFor(Duration.ofMillis(1));
    }
    return 2 * (int) duration.toMillis();
  }
}
