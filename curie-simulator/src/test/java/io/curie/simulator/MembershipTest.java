package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class MembershipTest {
  private ScriptedCluster sites;
  private SiteOperator operator;
  private int writeCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 4));
  }

  @Test
  void statusIsDegradedUntilAWipedNodeIsRefilled() {
    var sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
    var site = new SiteOperator(sites, 0);
    sites.cluster.getNetwork().drop(Traffic.STATE_TRANSFER_CHUNKS, (_, _) -> true);
    site.getNode(1).wipe();
    site.getNode(1).start();
    sites.runSeconds(5);

    assertThat(site.listNodeValues("state")).containsOnly(Value.from("up"));
    assertThat(site.listNodeValues("recovering"))
        .containsExactly(Value.FALSE, Value.TRUE, Value.FALSE);
    assertThat(site.getStatus("state")).isEqualTo(Value.from("degraded"));
    sites.heal();
    site.waitUntil(_ -> site.getStatus("state").equals(Value.from("healthy")));
  }

  @Test
  void fullNodeThatDoesNotLagBlocksTheStopOfAnother() {
    var site =
        new SiteOperator(
            new ScriptedCluster(1, ClusterSettings.of(1, 4, 2, 1, ScriptedCluster.SMALL_BOUNDS)),
            0);
    site.getNode(3).setDiskFull(true);
    site.waitUntil(_ -> site.getStatus("nodes", 3, "disk_full").asBoolean());
    assertThat(site.execute("node.ok_to_stop", Map.of("id", 1)))
        .containsEntry("blocking_nodes", Value.from(List.of(3)));
  }

  @Test
  void lastIntactReplicaOfAPartitionWithoutALeaderMayNotStop() {
    startOneSite(6);
    for (int nodeId : List.of(3, 4)) {
      operator.getNode(nodeId).wipe();
      operator.getNode(nodeId).start();
    }
    sites.runSeconds(8);

    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 5)))
        .containsEntry("blocking_nodes", Value.from(List.of(3, 4)));
  }

  @Test
  void statusIsDegradedWhileADeadDrainedNodeHasReplicas() {
    startOneSite(4);
    sites.cluster.getNetwork().drop(Traffic.STATE_TRANSFER_CHUNKS, (_, _) -> true);
    operator.getNode(3).crash();
    operator.execute("node.drain", Map.of("id", 3));
    sites.runSeconds(5);
    assertThat(operator.getStatus("state")).isEqualTo(Value.from("degraded"));

    sites.heal();
    operator.waitUntil(site -> site.getStatus("state").equals(Value.from("healthy")));
  }

  @Test
  void nodeThatIsNotAddedYetServesARequestWithAVersion() {
    startOneSite(3);
    var write =
        new Request.UpdateRecord(
            ScriptedCluster.TABLE, "key", Update.builder().set("a", 1).build(), null);
    var written = (Response.Written) sites.call(0, write);
    SimulatedNode node = sites.cluster.createNode(0);
    node.start();
    sites.runSeconds(5);

    assertThat(
            sites.cluster.call(
                node,
                new Request.After(
                    List.of(written.version()),
                    new Request.Get(ScriptedCluster.TABLE, "key", null))))
        .isInstanceOf(Response.Found.class);
  }

  @Test
  void statusNamesANodeWhoseDiskIsFull() {
    var site = new SiteOperator(new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS), 0);
    site.getNode(1).setDiskFull(true);
    site.waitUntil(_ -> site.getStatus("nodes", 1, "disk_full").asBoolean());
    assertThat(site.getStatus("state")).isEqualTo(Value.from("degraded"));
    site.getNode(1).setDiskFull(false);
    site.waitUntil(_ -> site.getStatus("state").equals(Value.from("healthy")));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void everyNodeIsReplacedUnderWritesAndRestarts(int seed) {
    startSites(seed);
    var random = new SplittableRandom(seed);
    sites.addPacketFaults(0.01);
    for (int oldId = 0; oldId < 3; oldId++) {
      Map<String, Object> arguments = startNewNode();
      arguments.put("old_id", oldId);
      operator.waitUntil(site -> site.call("node.replace", arguments) instanceof Response.Admin);
      sites.runSeconds(random.nextDouble(2));
      SimulatedNode restarted = operator.getNode(oldId + 1 + random.nextInt(3));
      restarted.crash();
      sites.runSeconds(random.nextDouble(2));
      restarted.start();
      Map<String, Integer> oldNode = Map.of("id", oldId);
      writeUntil(() -> operator.call("node.remove", oldNode) instanceof Response.Admin);
      operator.getNode(oldId).wipe();
    }
    assertThat(operator.listNodeValues("id")).isEqualTo(toValues(3, 4, 5));
    // No configured node is left to give an empty node the layout.
    operator.getNode(4).wipe();
    operator.getNode(4).start();
    sites.runSeconds(5);
    writeUntil(() -> operator.getNode(4).isReady());
    // The other site can now reach this one only through nodes that it learned at run time.
    SiteOperator other = new SiteOperator(sites, 1);
    sites.cluster.getNodes(1).forEach(SimulatedNode::crash);
    sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    other.increment("case-0", "remote");
    writeCount++;
    verifyWrites();
  }

  @Test
  void removedNodeRepeatsItsRemovalWithANewCoordinator() {
    startSites(1);
    Map<String, Object> arguments = startNewNode();
    arguments.put("old_id", 0);
    operator.execute("node.replace", arguments);
    var removal = new Request.Admin("node.remove", Value.from(Map.of("id", 0)));
    operator.waitUntil(_ -> sites.call(operator.getNode(1), removal) instanceof Response.Admin);
    var status = new Request.Admin("status", Value.from(Map.of()));
    Value result = ((Response.Admin) sites.call(operator.getNode(1), status)).result();

    operator.getNode(result.asMap().get("coordinator").asLong()).crash();

    operator.waitUntil(_ -> sites.call(operator.getNode(0), removal) instanceof Response.Admin);
  }

  @Test
  void controlGroupGrowsToFiveAndShrinksAgain() {
    startSites(1);
    operator.execute("node.add", startNewNode());
    operator.execute("node.add", startNewNode());
    writeUntil(
        () -> isSettled() && !operator.listNodeValues("control_member").contains(Value.of(false)));
    operator.execute("node.drain", Map.of("id", 0));
    writeUntil(
        () -> isSettled() && operator.listNodeValues("replica_count").getFirst().asLong() == 0);
    assertThat(operator.listNodeValues("control_member")).filteredOn(Value::asBoolean).hasSize(3);
    operator.getNode(0).crash();
    operator.getNode(1).crash();
    operator.increment("case-0", "last");
    writeCount++;
    verifyWrites();
  }

  /** The other nodes have reduced weights, so each of them wants to give its leaderships away. */
  @Test
  void drainedCoordinatorDoesNotRegainItsLeadership() {
    sites = new ScriptedCluster(1, ClusterSettings.of(1, 4, 4, 1, ScriptedCluster.SMALL_BOUNDS));
    operator = new SiteOperator(sites, 0);
    long coordinatorId = operator.getStatus("coordinator").asLong();
    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      if (node.getId() != coordinatorId) {
        node.setPaused(true);
        sites.runSeconds(2);
        node.setPaused(false);
        sites.runSeconds(0.3);
      }
    }
    List<Integer> coordinatorIds = new ArrayList<>(List.of((int) coordinatorId));
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (from, _, message) -> {
              if (Traffic.EPOCH_ANNOUNCEMENTS.includes(message)
                  && coordinatorIds.getLast() != from.node()) {
                coordinatorIds.add(from.node());
              }
            });

    operator.execute("node.drain", Map.of("id", coordinatorId));
    sites.runSeconds(10);

    assertThat(coordinatorIds).hasSizeGreaterThan(1).containsOnlyOnce((int) coordinatorId);
    assertThat(isSettled()).isTrue();
  }

  @Test
  void queriesDoNotWaitForAReplicaThatHasLeftItsGroup() {
    startSites(7);
    operator.execute("node.add", startNewNode());
    operator.execute("node.drain", Map.of("id", 0));
    var query =
        new Request.Query(
            ScriptedCluster.TABLE,
            ScriptedCluster.INDEX,
            Where.equal("status", "open"),
            Order.ANY,
            10,
            null,
            null);
    for (int index = 0; index < 500; index++) {
      List<Response> responses = new ArrayList<>();
      operator.getNode(0).submit(query, responses::add);
      sites.cluster.getEvents().runUntil(() -> !responses.isEmpty(), Duration.ofMillis(150));
      assertThat(responses).singleElement().isInstanceOf(Response.QueryPage.class);
      sites.runSeconds(0.02);
    }
    assertThat(operator.listNodeValues("replica_count").getFirst().asLong()).isZero();
  }

  @Test
  void replicasOfADeadNodeAreRebuilt() {
    startSites(2);
    operator.execute("node.add", startNewNode());
    operator.getNode(1).wipe();
    writeUntil(() -> operator.listNodeValues("state").get(1).equals(Value.of("down")));
    sites.runSeconds(300);
    writeUntil(() -> isSettled() && operator.listNodeValues("replica_count").get(1).asLong() == 0);
    operator.getNode(0).crash();
    operator.increment("case-0", "last");
    writeCount++;
    verifyWrites();
  }

  @Test
  void nodeThatNeverStartsReceivesNoReplica() {
    startSites(6);
    Map<String, Object> arguments = startNewNode();
    operator.getNode(3).crash();
    operator.execute("node.add", arguments);
    sites.runSeconds(5);
    assertThat(operator.listNodeValues("replica_count").getLast().asLong()).isZero();
  }

  @Test
  void nodeMayStopOnlyWhileItsPeersAreHealthy() {
    startSites(3);
    List<Value> leaderCounts = operator.listNodeValues("leader_count");
    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 2)))
        .containsEntry("ok", Value.of(true));
    operator.getNode(0).crash();
    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 2)))
        .containsEntry("ok", Value.of(false));
    sites.runSeconds(5);
    assertThat(operator.getStatus("state")).isEqualTo(Value.of("degraded"));
    assertThat(operator.execute("node.ok_to_stop", Map.of("id", 2)))
        .containsEntry("ok", Value.of(false))
        .containsEntry("blocking_nodes", Value.from(List.of(0)));
    operator.getNode(0).start();
    operator.waitUntil(
        site -> site.execute("node.ok_to_stop", Map.of("id", 2)).get("ok").asBoolean());
    operator.waitUntil(site -> site.listNodeValues("leader_count").equals(leaderCounts));
  }

  @Test
  void statusAnswersWithoutAMajority() {
    startSites(4);
    operator.getNode(0).crash();
    operator.getNode(1).crash();
    sites.runSeconds(5);
    assertThat(operator.getStatus("state")).isEqualTo(Value.of("no_coordinator"));
    assertThat(operator.getStatus("peers", 0, "lag_ms").asLong()).isGreaterThan(5000);
  }

  @Test
  void invalidOperationsChangeNothing() {
    startSites(5);
    Map<String, Object> duplicate = describeNode(3);
    duplicate.put("id", 1);
    Map<String, Object> malformed = describeNode(3);
    malformed.put("peer_endpoint", "host");
    assertThat(getErrorCode("node.add", duplicate)).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(getErrorCode("node.add", malformed)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(getErrorCode("node.drain", Map.of("id", 0)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(getErrorCode("node.drain", Map.of("id", 9))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(getErrorCode("node.drain", Map.of("id", -1))).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(getErrorCode("node.remove", Map.of("id", 0)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(getErrorCode("node.rename", Map.of())).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(operator.listNodeValues("id")).isEqualTo(toValues(0, 1, 2));
    assertThat(operator.listNodeValues("drained")).containsOnly(Value.of(false));
  }

  private void startSites(long seed) {
    sites = new ScriptedCluster(seed, 2, ScriptedCluster.SMALL_BOUNDS);
    operator = new SiteOperator(sites, 0);
    writeUntil(() -> writeCount >= 20);
  }

  /** Starts an empty node, and returns the arguments that add it. */
  private Map<String, Object> startNewNode() {
    SimulatedNode node = sites.cluster.createNode(0);
    node.start();
    return describeNode(node.getId());
  }

  private static Map<String, Object> describeNode(int id) {
    String host = "site0-node" + id;
    return new HashMap<>(
        Map.of(
            "id",
            id,
            "zone",
            "zone" + id % 3,
            "peer_endpoint",
            host + ":1",
            "client_endpoint",
            host + ":2"));
  }

  private boolean isSettled() {
    return operator.getStatus("partitions", "moving_count").asLong() == 0;
  }

  private void writeUntil(BooleanSupplier condition) {
    operator.waitUntil(
        site -> {
          site.increment("case-" + writeCount % 16, "write-" + writeCount++);
          return condition.getAsBoolean();
        });
  }

  private void verifyWrites() {
    assertThat(sites.awaitTotalCount()).isEqualTo(writeCount);
  }

  private ErrorCode getErrorCode(String operation, Map<String, ?> arguments) {
    return ((Response.Failure) operator.call(operation, arguments)).code();
  }

  private static List<Value> toValues(Integer... numbers) {
    return Value.from(List.of(numbers)).asList();
  }

  private void startOneSite(int nodeCount) {
    sites =
        new ScriptedCluster(
            1, ClusterSettings.of(1, nodeCount, nodeCount, 1, ScriptedCluster.SMALL_BOUNDS));
    operator = new SiteOperator(sites, 0);
  }
}
