package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.control.layout.LayoutMessage;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 1 loses its system partition just as it admits a revocation of site 0. */
final class RevocationTest {
  private static final int PARTITION_COUNT = 10;

  /** Their markers are in all partitions, some of which keep a majority. */
  private static final List<String> TOKENS =
      IntStream.range(0, PARTITION_COUNT).mapToObj(RevocationTest::findToken).toList();

  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ClusterSettings.of(2, 5, PARTITION_COUNT, 1, ScriptedCluster.SMALL_BOUNDS));
  private final SimulatedCluster cluster = script.cluster;
  private final List<SimulatedNode> nodes = cluster.getNodes(1);
  private final RevocationChecker checker = new RevocationChecker(cluster, cluster.splitRandom());
  private boolean hasCrashed;

  private static String findToken(int partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "token-" + index)
        .filter(
            token ->
                Partitioner.getPartition(RevocationChecker.TABLE, token, PARTITION_COUNT)
                    == partition)
        .findFirst()
        .orElseThrow();
  }

  /** 400 writes overflow the backlog, so that the heal is a catch-up. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 0, true", "5, 0, false", "20, 0, true", "0, 400, false"})
  void healEnforcesRevocations(int splitSeconds, int writeCount, boolean restartsMembers) {
    revokeDuringSplit();
    crashSystemPartitionAtAdmission();
    for (int index = 0; index < writeCount; index++) {
      script.update(0, "case", Update.builder().set("note", "x".repeat(200) + index));
    }
    script.runSeconds(splitSeconds);
    script.heal();
    awaitCrash();
    if (restartsMembers) {
      nodes.subList(2, 5).forEach(SimulatedNode::crash);
      nodes.subList(2, 5).forEach(SimulatedNode::start);
    }
    verifyRefusals();
  }

  @Test
  void restoreEnforcesRevocations() {
    revokeDuringSplit();
    var backups = new Backups(cluster, new AdminCalls(cluster));
    Backups.Image image = backups.createBackup(0);
    pollMarkers();
    backups.restore(1, image);
    script.runSeconds(2);
    assertThat(checker.getRefusalCount()).isPositive();
  }

  @Test
  void otherPartitionsServeAfterALongSplitWithoutACatalogChange() {
    script.isolate(1);
    script.runSeconds(20);
    crashSystemPartitionAtAdmission();
    script.heal();
    awaitCrash();
    script.runSeconds(8);
    assertThat(IntStream.range(0, PARTITION_COUNT).mapToObj(script::findKey))
        .map(key -> script.call(1, new Request.Get(ScriptedCluster.TABLE, key, null)))
        .map(response -> ((Response.Failure) response).code())
        .startsWith(ErrorCode.NO_QUORUM)
        .contains(ErrorCode.NOT_FOUND);
  }

  /** No revocation is sent to such a node, but it reaches the replicas. */
  @ParameterizedTest(name = "wasMember={0}")
  @ValueSource(booleans = {false, true})
  void nodeOutsideTheLayoutRefusesARevokedToken(boolean wasMember) {
    SimulatedNode node = cluster.createNode(0);
    node.start();
    if (wasMember) {
      var operator = new SiteOperator(script, 0);
      operator.execute(
          "node.add",
          Map.of(
              "id",
              node.getId(),
              "zone",
              "a",
              "peer_endpoint",
              "spare:1",
              "client_endpoint",
              "spare:2"));
      script.runSeconds(5);
      Map<String, Integer> id = Map.of("id", node.getId());
      operator.execute("node.drain", id);
      operator.waitUntil(_ -> operator.call("node.remove", id) instanceof Response.Admin);
    }
    execute(new Request.PutTable(RevocationChecker.TABLE, false));
    TOKENS.forEach(token -> execute(RevocationChecker.createToken(token)));
    script.runSeconds(4);

    for (String token : TOKENS) {
      execute(RevocationChecker.createRevocation(token));
      execute(RevocationChecker.createMarker(token));
      checker.readMarker(node, token);
      script.runSeconds(0.3);
    }

    assertThat(checker.getRefusalCount()).isEqualTo(TOKENS.size());
  }

  @Test
  void removedNodeThatMissesItsRemovalRefusesARevokedToken() {
    SimulatedNode node = cluster.createNode(0);
    node.start();
    var operator = new SiteOperator(script, 0);
    operator.execute(
        "node.add",
        Map.of(
            "id",
            node.getId(),
            "zone",
            "a",
            "peer_endpoint",
            "spare:1",
            "client_endpoint",
            "spare:2"));
    script.runSeconds(5);
    execute(new Request.PutTable(RevocationChecker.TABLE, false));
    TOKENS.forEach(token -> execute(RevocationChecker.createToken(token)));
    Map<String, Integer> id = Map.of("id", node.getId());
    operator.execute("node.drain", id);
    script.runSeconds(20);
    cluster
        .getNetwork()
        .addFault(
            new SimulatedNetwork.LinkFault(
                (_, to) -> to.site() == 0 && to.node() == node.getId(),
                LayoutMessage.class,
                1,
                0,
                0,
                0));
    operator.waitUntil(_ -> operator.call("node.remove", id) instanceof Response.Admin);
    script.runSeconds(4);

    for (String token : TOKENS) {
      execute(RevocationChecker.createRevocation(token));
      execute(RevocationChecker.createMarker(token));
      checker.readMarker(node, token);
      script.runSeconds(0.3);
    }

    assertThat(checker.getRefusalCount()).isEqualTo(TOKENS.size());
  }

  @Test
  void revocationEndsARunningBulk() {
    String token = TOKENS.getFirst();
    execute(RevocationChecker.createToken(token));
    Update update = Update.builder().increment("count", 1).build();
    List<Request.RecordWrite> writes =
        Collections.nCopies(
            2000, new Request.UpdateRecord(ScriptedCluster.TABLE, "case", update, null));
    SimulatedNode node = cluster.getNodes(0).getLast();
    List<Response> responses = new ArrayList<>();
    node.runOnShard(
        shard ->
            shard.submit(
                new Request.Bulk(ScriptedCluster.TABLE, writes, null),
                LocalCaller.NODE.withTokenCheck(
                    () ->
                        shard.findCredential(Credential.hashToken(token), node.getWallMillis())
                            == null),
                responses::add));
    script.runSeconds(0.1);

    execute(RevocationChecker.createRevocation(token));
    long revokedCount = script.get(0, "case").fields().get("count").asLong();
    script.runSeconds(30);

    assertThat(revokedCount).isBetween(1L, 1000L);
    // One operation may have been in flight.
    assertThat(script.get(0, "case").fields().get("count").asLong())
        .isLessThanOrEqualTo(revokedCount + 1);
    assertThat(((Response.BulkResults) responses.getFirst()).results())
        .contains(Caller.TOKEN_INVALIDATED);
  }

  private void revokeDuringSplit() {
    execute(new Request.PutTable(RevocationChecker.TABLE, false));
    TOKENS.forEach(token -> execute(RevocationChecker.createToken(token)));
    script.runSeconds(4);
    script.isolate(1);
    TOKENS.forEach(token -> execute(RevocationChecker.createRevocation(token)));
    TOKENS.forEach(token -> execute(RevocationChecker.createMarker(token)));
  }

  private void execute(Request request) {
    assertThat(script.call(0, request)).isNotInstanceOf(Response.Failure.class);
  }

  /** Crashes nodes 0 and 1 when site 1 announces that it shows site 0's writes up to now. */
  private void crashSystemPartitionAtAdmission() {
    long nowMillis = cluster.getNodes(0).getFirst().getWallMillis();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (!hasCrashed
                  && source.site() == 1
                  && message instanceof Announcement announcement
                  && announcement.epoch().asOfMillis().getFirst() >= nowMillis) {
                hasCrashed = true;
                cluster
                    .getEvents()
                    .schedule(0, () -> nodes.subList(0, 2).forEach(SimulatedNode::crash));
              }
            });
  }

  private void awaitCrash() {
    assertThat(cluster.getEvents().runUntil(() -> !nodes.get(1).isRunning(), Duration.ofMinutes(1)))
        .isTrue();
  }

  private void verifyRefusals() {
    pollMarkers();
    script.runSeconds(10);
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    int refusalCount = checker.getRefusalCount();
    script.runSeconds(8);
    assertThat(checker.getRefusalCount()).isGreaterThan(refusalCount);
    script.update(1, "after", Update.builder().set("note", "served"));
  }

  private void pollMarkers() {
    nodes.forEach(node -> TOKENS.forEach(token -> checker.readMarker(node, token)));
    cluster.getEvents().schedule(Duration.ofMillis(100), this::pollMarkers);
  }
}
