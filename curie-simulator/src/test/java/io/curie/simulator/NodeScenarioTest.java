package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.multiraft.LogMark;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of nodes, disks and clocks that users of other replicated stores have reported. */
final class NodeScenarioTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);
  private final SimulatedCluster cluster = sites.cluster;
  private final List<SimulatedNode> nodes = cluster.getNodes(0);
  private final MembershipChanges membership = new MembershipChanges(cluster);

  @Test
  void verificationFailsWhileAnotherIsRunning() {
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      nodes.getFirst().submit(new Request.Admin("verify", Value.from(Map.of())), responses::add);
    }
    sites.runSeconds(5);

    assertThat(responses).hasSize(2).hasAtLeastOneElementOfType(Response.Failure.class);
  }

  @Test
  void firstVerificationAfterARestartReachesEveryReplica() {
    var verify = new Request.Admin("verify", Value.from(Map.of()));
    for (boolean isOutageNoticed : List.of(false, true)) {
      cluster.call(nodes.getFirst(), verify);
      nodes.getLast().crash();
      if (isOutageNoticed) {
        cluster.call(nodes.getFirst(), verify);
      }
      cluster.startNodes();
      sites.runSeconds(5);

      var response = (Response.Admin) cluster.call(nodes.getFirst(), verify);
      assertThat(response.result().asMap())
          .containsEntry("unverified_partitions", Value.from(List.of()));
    }
  }

  @Test
  void deletesSurviveANodeAdditionDuringTheHeal() {
    writeRecords(0, 10_000, key -> createUpdate(key, Update.builder().set("status", "open"), null));
    sites.awaitQuiescence();
    sites.isolate(0);
    writeRecords(1, 5000, index -> new Request.DeleteRecord(TABLE, "k" + 2 * index, null, null));
    sites.runSeconds(5);
    sites.heal();
    new SiteOperator(sites, 0)
        .waitUntil(
            site ->
                site.getStatus("peers").asList().stream()
                    .anyMatch(peer -> !peer.asMap().get("catch_up").equals(Value.NULL)));
    membership.addNode(0, () -> {});
    awaitMembership();
    assertThat(sites.awaitQuiescence().keySet())
        .isEqualTo(
            IntStream.range(0, 5000)
                .mapToObj(index -> "k" + (2 * index + 1))
                .collect(Collectors.toSet()));
  }

  @ParameterizedTest(name = "node={0}")
  @ValueSource(ints = {0, 1, 2})
  void writeThroughAWipedNodeSurvives(int id) {
    for (int version = 1; version <= 10; version++) {
      sites.update(0, "k0", Update.builder().set("version", version));
    }
    nodes.get(id).wipe();
    assertThat(cluster.startNodes()).isTrue();
    assertThat(
            cluster.call(nodes.get(id), createUpdate(0, Update.builder().set("version", 11), null)))
        .isInstanceOf(Response.Written.class);
    RecordBody record = sites.awaitQuiescence().get("k0");
    assertThat(record.fields().get("version")).isEqualTo(Value.of(11));
    assertThat(record.conflicts()).isEmpty();
  }

  @Test
  void nodeWithoutAControlMajorityDoesNotCallItsOwnSiteBehind() {
    SimulatedNode isolated = nodes.getLast();
    cluster.getNetwork().cut((from, to) -> isolated.hasAddress(from) != isolated.hasAddress(to));
    sites.runSeconds(3);
    var written =
        (Response.Written)
            sites.call(0, createUpdate(0, Update.builder().set("status", "open"), null));

    var read = new Request.After(List.of(written.version()), new Request.Get(TABLE, "k0", null));

    assertThat(((Response.Failure) cluster.call(isolated, read)).code())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  /** The mark is that of a peer which last shared a group with the node's former disk. */
  @Test
  void markFromBeforeAnEmptyStartDoesNotRestartTheRecovery() {
    SimulatedNode filled = membership.addNode(0, () -> {});
    awaitMembership();
    sites.awaitQuiescence();
    nodes.get(1).crash();
    var batch =
        new GroupMessage.Batch(
            new LogMark(0, 0),
            0,
            new LogMark(1, 1),
            0,
            List.of(),
            null,
            false,
            false,
            false,
            List.of(),
            null,
            null);

    cluster.getNetwork().send(new Address(0, 0, 0), new Address(0, filled.getId(), 0), batch);
    sites.runSeconds(2);

    for (int index = 0; index < 40; index++) {
      assertThat(sites.call(0, createUpdate(index, Update.builder().set("status", "open"), null)))
          .isInstanceOf(Response.Written.class);
    }
  }

  /** The wiped node cannot finish its recovery until the lagging one has its snapshot too. */
  @ParameterizedTest(name = "wipedNode={0}")
  @ValueSource(ints = {1, 2})
  void laggingAndWipedNodesGetTheirSnapshotsWithoutDelay(int id) {
    nodes.get(3 - id).crash();
    writeRecords(0, 1000, key -> createUpdate(key, Update.builder().set("status", "open"), null));
    sites.runSeconds(1);
    nodes.get(id).wipe();
    nodes.get(id).start();
    sites.runSeconds(0.3);
    nodes.get(3 - id).start();
    sites.runSeconds(3);
    for (int key = 0; key < 20; key++) {
      sites.update(0, "k" + key, Update.builder().set("status", "closed"));
    }
  }

  @Test
  void writesContinueWithOneFullDiskAndAreRefusedWithTwo() {
    var clients = new ConcurrentClients(cluster, 0, 8, NodeScenarioTest::createAddition);
    nodes.get(0).setDiskFull(true);
    sites.runSeconds(3);
    for (int key = 100; key < 120; key++) {
      sites.update(0, "k" + key, Update.builder().set("status", "open"));
    }
    nodes.get(1).setDiskFull(true);
    sites.runSeconds(3);
    for (SimulatedNode node : nodes) {
      assertThat(
              cluster.call(node, createUpdate(200, Update.builder().set("status", "open"), null)))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL));
    }
    nodes.forEach(node -> node.setDiskFull(false));
    sites.runSeconds(2);
    verifyAdditions(clients.stopClients());
    assertThat(sites.scan(0)).hasSize(10 + 20).doesNotContainKey("k200");
  }

  @Test
  void writesAreRefusedWithOneFullDiskAndOneNodeDown() {
    nodes.get(0).setDiskFull(true);
    nodes.get(1).crash();
    sites.runSeconds(3);
    for (int key = 0; key < 20; key++) {
      assertThat(sites.call(0, createUpdate(key, Update.builder().set("status", "open"), null)))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL));
    }
    cluster.startNodes();
    sites.runSeconds(3);
    sites.update(0, "later", Update.builder().set("status", "open"));
    assertThat(sites.scan(0)).containsOnlyKeys("later");
  }

  @Test
  void setAdditionsSurviveNodesThatJoinAndLeave() {
    var clients = new ConcurrentClients(cluster, 0, 40, NodeScenarioTest::createAddition);
    List<SimulatedNode> added =
        List.of(membership.addNode(0, () -> {}), membership.addNode(0, () -> {}));
    awaitMembership();
    sites.runSeconds(4);
    assertThat(new SiteOperator(sites, 0).listNodeValues("replica_count"))
        .hasSize(5)
        .doesNotContain(Value.of(0));
    added.forEach(membership::removeNode);
    awaitMembership();
    verifyAdditions(clients.stopClients());
  }

  @ParameterizedTest(name = "crashedNode={0}")
  @ValueSource(ints = {0, 1, 2})
  void retryAfterALostReplyAndACrashIncrementsOnce(int id) {
    Request increment = createUpdate(0, Update.builder().increment("visits", 1), "once");
    nodes.get(id).submit(increment, _ -> {});
    sites.runSeconds(0.02);
    nodes.get(id).crash();
    assertThat(cluster.call(nodes.get((id + 1) % 3), increment))
        .isInstanceOf(Response.Written.class);
    cluster.startNodes();
    assertThat(sites.awaitQuiescence().get("k0").fields().get("visits")).isEqualTo(Value.of(1));
  }

  @ParameterizedTest(name = "node={0}")
  @ValueSource(ints = {0, 1, 2})
  void laterWriteIsDisplayedAtOnceDespiteAClockThatIsAhead(int id) {
    nodes.get(id).setClockOffset(Duration.ofHours(8));
    verifyOverwrite(nodes.get(id), "first");
    verifyOverwrite(nodes.get((id + 1) % 3), "second");
    sites.awaitQuiescence();
    verifyOverwrite(cluster.getNodes(1).getFirst(), "third");
    nodes.get(id).setClockOffset(Duration.ZERO);
    sites.awaitQuiescence();
    verifyOverwrite(nodes.get(id), "fourth");
    assertThat(sites.awaitQuiescence().get("k0").conflicts()).isEmpty();
  }

  @Test
  void queriesReturnOnlyMatchesWhileKeysMoveAndNodesCrash() {
    var random = new RandomSource(1);
    var clients =
        new ConcurrentClients(
            cluster,
            0,
            20,
            index ->
                random.nextBoolean(0.2)
                    ? new Request.DeleteRecord(
                        TABLE, "k" + random.nextInt(50), null, IdempotencyKey.of("w" + index))
                    : createUpdate(
                        random.nextInt(50),
                        Update.builder().set("status", random.nextBoolean() ? "open" : "closed"),
                        "w" + index));
    var query =
        new Request.Query(
            TABLE,
            INDEX,
            Where.equal("status", "open"),
            Order.ANY,
            100,
            null,
            List.of(Schema.STATUS));
    for (int round = 0; round < 6; round++) {
      nodes.get(round % 3).crash();
      for (int count = 0; count < 10; count++) {
        sites.runSeconds(0.1);
        assertThat(((Response.QueryPage) sites.call(0, query)).records())
            .allSatisfy(
                hit ->
                    assertThat(hit.decodeBody().fields().get("status"))
                        .isEqualTo(Value.of("open")));
      }
      cluster.startNodes();
    }
    clients.stopClients();
    assertThat(sites.awaitQuiescence()).isNotEmpty();
  }

  @ParameterizedTest(name = "order={0}")
  @ValueSource(strings = {"ANY", "ASCENDING"})
  void pagesReturnEachKeyOnceWhileANodeJoinsAndAnotherLeaves(Order order) {
    writeRecords(0, 2000, key -> createUpdate(key, Update.builder().set("status", "open"), null));
    membership.addNode(0, () -> {});
    membership.removeNode(nodes.getFirst());
    do {
      List<String> keys = new ArrayList<>();
      byte[] cursor = null;
      do {
        sites.runSeconds(0.02);
        var query =
            new Request.Query(TABLE, INDEX, Where.equal("status", "open"), order, 50, cursor, null);
        var page = (Response.QueryPage) cluster.call(nodes.getLast(), query);
        keys.addAll(page.keys());
        cursor = page.cursor();
      } while (cursor != null);
      assertThat(keys).hasSize(2000).doesNotHaveDuplicates();
      assertThat(cluster.getEvents().getNowNanos()).isLessThan(Duration.ofMinutes(2).toNanos());
    } while (membership.isPending(0));
  }

  /** The node is not decommissioned with its site, and keeps sending to its former peers. */
  @Test
  void siteIsRebuiltWhileANodeOfItsPreviousIncarnationRuns() {
    sites.update(0, "k0", Update.builder().set("status", "open"));
    SimulatedNode survivor = membership.addNode(0, () -> {});
    sites.runSeconds(5);
    nodes.forEach(SimulatedNode::wipe);
    nodes.forEach(SimulatedNode::start);
    sites.runSeconds(5);
    survivor.crash();
    assertThat(sites.awaitConvergence()).containsOnlyKeys("k0");
  }

  private void verifyOverwrite(SimulatedNode writer, String value) {
    assertThat(cluster.call(writer, createUpdate(0, Update.builder().set("note", value), null)))
        .isInstanceOf(Response.Written.class);
    for (SimulatedNode reader : cluster.getNodes(writer.getSite())) {
      var found = (Response.Found) cluster.call(reader, new Request.Get(TABLE, "k0", null));
      assertThat(found.record().decodeBody().fields().get("note")).isEqualTo(Value.of(value));
    }
  }

  private void verifyAdditions(int writeCount) {
    assertThat(
            sites.awaitQuiescence().values().stream()
                .flatMap(record -> Stream.ofNullable(record.fields().get("elements")))
                .flatMap(elements -> elements.asList().stream())
                .map(Value::asLong)
                .sorted())
        .isEqualTo(LongStream.range(0, writeCount).boxed().toList());
  }

  private void awaitMembership() {
    assertThat(cluster.getEvents().runUntil(() -> !membership.isPending(0), Duration.ofMinutes(1)))
        .isTrue();
  }

  private void writeRecords(int site, int count, IntFunction<Request.RecordWrite> factory) {
    var bulk = new Request.Bulk(TABLE, IntStream.range(0, count).mapToObj(factory).toList(), null);
    assertThat(((Response.BulkResults) sites.call(site, bulk)).countFailures()).isZero();
  }

  private static Request createAddition(int index) {
    return createUpdate(index % 10, Update.builder().add("elements", index), "w" + index);
  }

  private static Request.RecordWrite createUpdate(
      int keyIndex, Update.Builder update, String idempotencyKey) {
    return new Request.UpdateRecord(
        TABLE, "k" + keyIndex, update.build(), IdempotencyKey.of(idempotencyKey));
  }
}
