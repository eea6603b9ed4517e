package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.shard.gateway.LocalCaller;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots under writes, erasures, catch-ups and failures. */
final class SnapshotScenarioTest {
  private static final Request COUNT =
      new Request.Count(TABLE, INDEX, QueryChecker.ANY_STATUS, Schema.STATUS);

  private ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 3, 12, 1, ScriptedCluster.SMALL_BOUNDS));

  private byte[] openSnapshot(int leaseSeconds) {
    return ((Response.SnapshotInfo) sites.call(0, new SnapshotRequest.Open(leaseSeconds)))
        .snapshot();
  }

  private Response read(byte[] snapshot, Request request) {
    return sites.call(0, new SnapshotRequest.Read(snapshot, request));
  }

  private ErrorCode findError(byte[] snapshot, Request request) {
    return read(snapshot, request) instanceof Response.Failure failure ? failure.code() : null;
  }

  private static Request get(String key) {
    return new Request.Get(TABLE, key, null);
  }

  private Map<String, RecordBody> scan(byte[] snapshot) {
    Map<String, RecordBody> records = new TreeMap<>();
    byte[] cursor = null;
    do {
      var page = (Response.RecordPage) read(snapshot, new Request.Scan(TABLE, 17, cursor, null));
      page.records()
          .forEach(record -> assertThat(records.put(record.key(), record.decodeBody())).isNull());
      cursor = page.cursor();
    } while (cursor != null);
    return records;
  }

  private void assertIndexAgrees(byte[] snapshot, Map<String, RecordBody> records) {
    Map<Value, List<String>> keysByStatus =
        records.keySet().stream()
            .collect(groupingBy(key -> records.get(key).fields().get("status")));
    var counts = (Response.Counts) read(snapshot, COUNT);
    assertThat(counts.count()).isEqualTo(records.size());
    for (Response.Group group : counts.groups()) {
      var query =
          new Request.Query(
              TABLE,
              INDEX,
              Where.equal("status", group.value()),
              Order.ASCENDING,
              1000,
              null,
              null);
      assertThat(((Response.QueryPage) read(snapshot, query)).keys())
          .isEqualTo(keysByStatus.get(group.value()))
          .hasSize((int) group.count());
    }
  }

  private void writeRecords(int site, String status, int count) {
    for (int index = 0; index < count; index++) {
      sites.update(site, "k" + index, Update.builder().set("status", status));
    }
  }

  private void erase(int site, String key) {
    assertThat(sites.call(site, new Request.EraseRecord(TABLE, key, null)))
        .isInstanceOf(Response.Written.class);
  }

  /**
   * Each write of a chain follows the previous one's response, and goes to the next of its keys.
   */
  private void continueChain(int site, int chain, int step) {
    Update update = Update.builder().set("step", step).set("status", "s" + step % 3).build();
    sites.cluster.submit(
        site,
        new Request.UpdateRecord(TABLE, chain + "-" + step % 5, update, null),
        response -> {
          assertThat(response).isInstanceOf(Response.Written.class);
          continueChain(site, chain, step + 1);
        });
  }

  @Test
  void showsOneInstantUnderLocalAndRemoteWrites() {
    for (int chain = 0; chain < 8; chain++) {
      continueChain(chain % 2, chain, 0);
    }
    sites.runSeconds(1);
    for (int round = 0; round < 6; round++) {
      byte[] snapshot = openSnapshot(10);
      Map<String, RecordBody> records = scan(snapshot);

      for (int chain = 0; chain < 8; chain++) {
        String prefix = chain + "-";
        var steps =
            IntStream.range(0, 5)
                .mapToLong(index -> records.get(prefix + index).fields().get("step").asLong())
                .summaryStatistics();
        assertThat(steps.getMax() - steps.getMin()).isEqualTo(4);
      }
      assertIndexAgrees(snapshot, records);
      assertThat(scan(snapshot)).isEqualTo(records).isNotEqualTo(sites.scan(0));
      sites.call(0, new SnapshotRequest.Close(snapshot));
    }
  }

  @Test
  void snapshotThatOpensRightAfterAnErasureOutlastsItsPurgeUnchanged() {
    writeRecords(0, "old", 40);
    sites.awaitConvergence();
    // The purge waits for the other site, while the records change.
    sites.isolate(1);
    erase(0, "k3");
    byte[] snapshot = openSnapshot(3600);
    Map<String, RecordBody> records = scan(snapshot);
    for (int index = 4; index < 60; index++) {
      sites.update(0, "k" + index, Update.builder().set("status", "new"));
    }
    sites.delete(0, "k1");

    new SiteOperator(sites, 0)
        .waitUntil(
            site ->
                site.execute("erasure.status", Map.of("table", TABLE, "key", "k3"))
                    .get("state")
                    .equals(Value.of("purged")));

    assertThat(scan(snapshot)).hasSize(39).isEqualTo(records);
    assertIndexAgrees(snapshot, records);
    erase(0, "k1");
    assertThat(findError(snapshot, get("k1"))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void snapshotBetweenTwoErasuresHidesBothRecordsAndDelaysOnlyTheSecondPurge() {
    writeRecords(0, "old", 40);
    erase(0, "k3");
    byte[] snapshot = openSnapshot(3600);
    Map<String, RecordBody> records = new TreeMap<>(scan(snapshot));
    erase(0, "k1");
    records.remove("k1");
    sites.update(0, "k2", Update.builder().set("status", "new"));
    var operator = new SiteOperator(sites, 0);
    Predicate<String> isPurged =
        key ->
            operator
                .execute("erasure.status", Map.of("table", TABLE, "key", key))
                .get("state")
                .equals(Value.of("purged"));

    sites.runSeconds(120);

    assertThat(List.of("k1", "k3")).filteredOn(isPurged).containsExactly("k3");
    assertThat(scan(snapshot)).hasSize(38).isEqualTo(records);
    assertThat(findError(snapshot, get("k1"))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(findError(snapshot, COUNT)).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
    sites.call(0, new SnapshotRequest.Close(snapshot));
    operator.waitUntil(_ -> isPurged.test("k1"));
  }

  private void eraseDuringSplit() {
    writeRecords(0, "old", 40);
    sites.awaitConvergence();
    sites.isolate(0);
    erase(1, "k3");
    // These overflow the backlog of each partition, so the erasure arrives as a row.
    for (int index = 0; index < 480; index++) {
      if (index % 60 != 3) {
        sites.update(
            1,
            "k" + index % 60,
            Update.builder().set("status", "new").set("note", index + "x".repeat(1000)));
      }
    }
  }

  private long countStagedErasures() {
    return sites.listRows(0, StoreTable.STAGING).stream()
        .filter(row -> row.matches("(?s).*k3\\D.*"))
        .count();
  }

  private void restartNodesDuringStaging() {
    sites.heal();
    assertThat(
            sites
                .cluster
                .getEvents()
                .runUntil(() -> countStagedErasures() == 3, Duration.ofSeconds(30)))
        .isTrue();
    sites.isolate(0);
    sites.runSeconds(35); // A restart from an earlier checkpoint would stage the erasure again.
    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      node.crash();
      node.start();
      sites.runSeconds(5);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outlastsACatchUpThatOnlyItsErasureChanges(boolean restartsNodes) {
    eraseDuringSplit();
    if (restartsNodes) {
      restartNodesDuringStaging();
    }
    Map<String, RecordBody> expected = sites.scan(0);
    assertThat(expected).containsKey("k3");
    byte[] snapshot = openSnapshot(600);
    assertIndexAgrees(snapshot, expected);
    sites.heal();
    assertThat(sites.awaitConvergence()).hasSize(59);

    expected.remove("k3");
    assertThat(scan(snapshot)).isEqualTo(expected);
    assertThat(findError(snapshot, COUNT)).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  @Test
  void erasureHidesItsRecordAndIsPurgedOnceTheSnapshotEnds() {
    writeRecords(0, "open", 10);
    erase(0, "k1");
    byte[] snapshot = openSnapshot(600);
    sites.call(
        0, new Request.UpdateRecord(TABLE, "k1", Update.builder().set("a", 1).build(), null));
    erase(0, "never written");
    assertIndexAgrees(snapshot, scan(snapshot));

    erase(0, "k2");
    assertThat(findError(snapshot, get("k2"))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(scan(snapshot)).hasSize(8).doesNotContainKey("k2");
    assertThat(findError(snapshot, COUNT)).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);

    var operator = new SiteOperator(sites, 0);
    Map<String, String> arguments = Map.of("table", TABLE, "key", "k2");
    sites.runSeconds(40);
    assertThat(operator.execute("erasure.status", arguments))
        .containsEntry("state", Value.of("purging"));
    sites.call(0, new SnapshotRequest.Close(snapshot));
    operator.waitUntil(
        site -> site.execute("erasure.status", arguments).get("state").equals(Value.of("purged")));
  }

  @Test
  void survivesRestartsUntilAPartitionHasLostItsLastCopy() {
    writeRecords(0, "old", 30);
    Map<String, RecordBody> expected = sites.scan(0);
    byte[] snapshot = openSnapshot(600);
    writeRecords(0, "new", 40);
    sites.runSeconds(35); // A restart from an earlier checkpoint would reach the pin again.

    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      assertThat(scan(snapshot)).isEqualTo(expected);
      assertIndexAgrees(snapshot, expected);
      node.crash();
      sites.runSeconds(3);
      node.start();
      sites.runSeconds(5);
    }
    assertThat(findError(snapshot, get("k1"))).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
    assertThat(findError(snapshot, COUNT)).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  @Test
  void outlastsRefillsOfSlowReplicas() {
    byte[] snapshot = openSnapshot(3600);

    sites.cluster.getNodes(0).forEach(slow -> refillNode(slow, _ -> {}));

    assertThat(findError(snapshot, get("k"))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void refilledReplicasHideTheErasuresThatTheyHaveSkipped() {
    writeRecords(0, "old", 60);
    Map<String, RecordBody> expected = sites.scan(0);
    byte[] snapshot = openSnapshot(3600);
    List<String> keys = List.copyOf(expected.keySet());

    for (SimulatedNode slow : sites.cluster.getNodes(0)) {
      refillNode(
          slow,
          gateway -> {
            for (int index = slow.getId() % 3; index < 48; index += 3) {
              sites.call(gateway, new Request.EraseRecord(TABLE, keys.get(index), null));
              expected.remove(keys.get(index));
            }
          });
    }

    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      var scan = new Request.Scan(TABLE, 100, null, null);
      var page = (Response.RecordPage) sites.call(node, new SnapshotRequest.Read(snapshot, scan));
      assertThat(page.records())
          .map(record -> record.key())
          .containsExactlyInAnyOrderElementsOf(expected.keySet());
    }
    assertThat(findError(snapshot, COUNT)).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  /** {@code writer} sends further writes to another node while {@code slow} lags. */
  private void refillNode(SimulatedNode slow, Consumer<SimulatedNode> writer) {
    slow.handOffLeaderships();
    slow.setLogDelayNanos(Duration.ofSeconds(20).toNanos());
    SimulatedNode gateway = sites.cluster.getNodes(0).get((slow.getId() + 1) % 3);
    Update update = Update.builder().set("text", "x".repeat(100_000)).build();
    for (int count = 0; count < 200; count++) {
      sites.call(gateway, new Request.UpdateRecord(TABLE, "k", update, null));
    }
    writer.accept(gateway);
    slow.setLogDelayNanos(0);
    sites.runSeconds(40);
  }

  @Test
  void nodeOutsideTheLayoutOpensASnapshot() {
    SimulatedNode outsider = sites.cluster.createNode(0);
    outsider.start();
    sites.runSeconds(5);

    assertThat(sites.call(outsider, new SnapshotRequest.Open(10)))
        .isInstanceOf(Response.SnapshotInfo.class);
  }

  @Test
  void readsExtendTheLease() {
    writeRecords(0, "open", 1);
    byte[] snapshot = openSnapshot(10);
    for (int round = 0; round < 4; round++) {
      sites.runSeconds(9.5);
      assertThat(findError(snapshot, get("k0"))).isNull();
    }
    sites.runSeconds(13);
    assertThat(findError(snapshot, get("k0"))).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  @Test
  void siteRefusesTheNinthSnapshotUntilOneIsClosed() {
    List<byte[]> snapshots = IntStream.range(0, 8).mapToObj(_ -> openSnapshot(600)).toList();
    assertThat(((Response.Failure) sites.call(0, new SnapshotRequest.Open(10))).code())
        .isEqualTo(ErrorCode.OVERLOADED);

    assertThat(sites.call(0, new SnapshotRequest.Close(snapshots.getFirst())))
        .isEqualTo(new Response.Done());
    assertThat(findError(openSnapshot(10), COUNT)).isNull();
    assertThat(findError(snapshots.getFirst(), COUNT)).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  @Test
  void retainedWriteBuffersAreBounded() {
    long bufferBytes = 1 << 20;
    sites =
        new ScriptedCluster(
            1,
            1,
            new Tuning(
                bufferBytes,
                16 << 10,
                512,
                1 << 20,
                64 << 10,
                256,
                2000,
                10 * bufferBytes,
                Duration.ofDays(1)));
    Store store = sites.cluster.getNodes(0).getFirst().getStores().getFirst();
    List<byte[]> snapshots = new ArrayList<>();
    int writeCount = 0;
    for (int round = 0; round < 8; round++) {
      // Fills most of the buffer, which shrinks by a third of the retained bytes.
      long targetBytes = (bufferBytes - store.getRetainedBytes() / 3) * 3 / 4;
      while (store.getBufferedBytes() < targetBytes) {
        sites.update(0, "k" + writeCount++, Update.builder().set("note", "x".repeat(20_000)));
      }
      switch (sites.call(0, new SnapshotRequest.Open(600))) {
        case Response.SnapshotInfo info -> snapshots.add(info.snapshot());
        case Response other ->
            assertThat(((Response.Failure) other).code()).isEqualTo(ErrorCode.OVERLOADED);
      }
      sites.runSeconds(35);
      assertThat(store.getRetainedBytes()).isLessThanOrEqualTo(2 * bufferBytes);
    }

    assertThat(snapshots)
        .hasSizeBetween(2, 7)
        .allMatch(snapshot -> findError(snapshot, COUNT) == null);
  }

  @Test
  void refusesWhatBelongsToAnotherSiteSnapshotOrIndex() {
    writeRecords(0, "open", 5);
    byte[] snapshot = openSnapshot(600);
    byte[] cursor =
        ((Response.RecordPage) read(snapshot, new Request.Scan(TABLE, 1, null, null))).cursor();
    var nextPage = new Request.Scan(TABLE, 1, cursor, null);
    sites.call(0, new Request.PutIndex(TABLE, "later", List.of(Schema.NOTE)));
    sites.runSeconds(3);

    assertThat(findError(openSnapshot(10), nextPage)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(((Response.Failure) sites.call(0, nextPage)).code())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(((Response.Failure) sites.call(1, new SnapshotRequest.Read(snapshot, COUNT))).code())
        .isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
    assertThat(findError(new byte[] {1, 2}, COUNT)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(findError(snapshot, new Request.Count(TABLE, "later", Where.ALL, null)))
        .isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  @Test
  void restrictedTokenSeesOnlyWhatItsRestrictionAllowsInTheSnapshot() {
    writeRecords(0, "open", 6);
    writeRecords(0, "closed", 4);
    sites.update(0, "k5", Update.builder().set("note", "hidden"));
    byte[] snapshot = openSnapshot(600);
    writeRecords(0, "open", 8);
    var restriction =
        new Restriction(
            List.of(new Restriction.Limit(Schema.STATUS, List.of(Value.of("open")))),
            List.of(Schema.NOTE));
    List<Response> responses = new ArrayList<>();
    for (Request request :
        List.of(
            get("k0"),
            new Request.Scan(TABLE, 100, null, null),
            COUNT,
            new Request.Query(
                TABLE, INDEX, QueryChecker.ANY_STATUS, Order.ASCENDING, 100, null, null))) {
      sites.cluster.submit(
          0,
          new SnapshotRequest.Read(snapshot, request),
          LocalCaller.NODE.withRestriction(restriction),
          responses::add);
      sites.runSeconds(1);
    }

    assertThat(((Response.Failure) responses.get(0)).code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(((Response.RecordPage) responses.get(1)).records())
        .hasSize(2)
        .map(record -> (Value) record.decodeBody().fields())
        .containsOnly(Value.from(Map.of("status", "open")));
    assertThat(((Response.Counts) responses.get(2)).count()).isEqualTo(2);
    assertThat(((Response.QueryPage) responses.get(3)).keys()).containsExactly("k4", "k5");
  }
}
