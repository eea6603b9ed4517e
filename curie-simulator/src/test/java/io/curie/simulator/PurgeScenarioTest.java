package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Message;
import io.curie.runtime.Tuning;
import io.curie.shard.MessageCodec;
import io.curie.storage.StoreTable;
import io.curie.storage.wal.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Erasures in bulks, and writes to a record that is already purged. */
final class PurgeScenarioTest {
  static final String MARKER = "q7Zr1xKw93Lm";
  private static final Request WRITE =
      new Request.UpdateRecord(TABLE, "erased", Update.builder().set("name", MARKER).build(), null);

  private final ScriptedCluster script =
      new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, Tuning.DEFAULT));
  private final SiteOperator operator = new SiteOperator(script, 0);

  @Test
  void truncatedWriteIsPurged() {
    eraseRecord("erased");
    SimulatedNode leader = script.cluster.getNodes(0).get(script.listLeaders(0).getFirst());
    leader.submit(WRITE, _ -> {});
    // The leader keeps its contact with the epoch register, but none of its entries arrives.
    script
        .cluster
        .getNetwork()
        .drop(Traffic.RAFT, (from, to) -> leader.hasAddress(from) != leader.hasAddress(to));
    script.runSeconds(0.1);
    script.cluster.getNetwork().cut((from, to) -> leader.hasAddress(from) != leader.hasAddress(to));
    script.runSeconds(10);
    assertThat(script.cluster.getNodes(0))
        .filteredOn(PurgeScenarioTest::hasMarkerInLog)
        .containsExactly(leader);

    script.heal();
    // The node that was cut off refuses requests until it hears from its site.
    script.cluster.getEvents().runUntil(leader::isReady, Duration.ofSeconds(2));
    operator.waitUntil(_ -> isPurged("erased"));
    assertThat(hasMarkerInLog(leader)).isFalse();
  }

  @Test
  void writeToOneErasedRecordLeavesOthersPurged() {
    eraseRecord("erased");
    eraseRecord("other");
    script.call(0, WRITE);
    assertThat(isPurged("other")).isTrue();
    assertThat(isPurged("erased")).isFalse();
  }

  @Test
  void bulkErasureDefeatsConcurrentEditsAndIsPurgedInEverySite() {
    var sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "case-" + index).toList();
    keys.forEach(key -> sites.update(0, key, Update.builder().set("status", MARKER)));
    sites.update(0, "kept", Update.builder().set("status", "open"));
    sites.awaitConvergence();
    sites.isolate(1);
    sites.update(1, keys.getFirst(), Update.builder().set("name", MARKER));

    assertThat(sites.call(0, createBulkErasure(keys)))
        .isInstanceOfSatisfying(
            Response.BulkResults.class, bulk -> assertThat(bulk.countFailures()).isZero());
    sites.heal();

    assertThat(sites.awaitConvergence()).containsOnlyKeys("kept");
    for (int site = 0; site < 2; site++) {
      var siteOperator = new SiteOperator(sites, site);
      keys.forEach(key -> siteOperator.waitUntil(_ -> isPurged(siteOperator, key)));
      assertThat(sites.cluster.getNodes(site)).noneMatch(PurgeScenarioTest::hasMarkerInLog);
      for (StoreTable table : StoreTable.values()) {
        assertThat(sites.listRows(site, table)).noneMatch(row -> row.contains(MARKER));
      }
    }
  }

  @Test
  void droppedTableAcceptsABulkErasure() {
    operator.execute("table.drop", Map.of("table", TABLE));

    assertThat(script.call(0, createBulkErasure(List.of("a", "b"))))
        .isInstanceOf(Response.BulkResults.class);

    operator.waitUntil(_ -> isPurged("a") && isPurged("b"));
  }

  @Test
  void queuedPurgeWaitsForNoSnapshotThatOpensAMinuteAfterItsErasure() {
    byte[] earlier = openSnapshot();
    for (String key : List.of("first", "second")) {
      script.call(0, new Request.EraseRecord(TABLE, key, null));
      script.runSeconds(60);
    }
    byte[] later = openSnapshot();
    script.call(0, new Request.EraseRecord(TABLE, "third", null));
    script.runSeconds(60);
    assertThat(List.of("first", "second", "third")).noneMatch(this::isPurged);

    script.call(0, new SnapshotRequest.Close(earlier));
    script.runSeconds(60);
    assertThat(List.of("first", "second", "third"))
        .filteredOn(this::isPurged)
        .containsExactly("first", "second");

    script.call(0, new SnapshotRequest.Close(later));
    operator.waitUntil(_ -> isPurged("third"));
  }

  @Test
  void purgeWaitsForNoSnapshotThatOpensRightAfterItsErasure() {
    script.call(0, WRITE);
    script.call(0, new Request.EraseRecord(TABLE, "erased", null));
    openSnapshot();

    script.runSeconds(120);

    assertThat(isPurged("erased")).isTrue();
  }

  @Test
  void purgeWaitsForNoSnapshotThatOpensBetweenTwoErasures() {
    script.call(0, WRITE);
    script.update(0, "second", Update.builder().set("status", "open"));
    script.call(0, new Request.EraseRecord(TABLE, "erased", null));
    openSnapshot();
    script.call(0, new Request.EraseRecord(TABLE, "second", null));

    script.runSeconds(120);

    assertThat(isPurged("erased")).isTrue();
  }

  @Test
  void delayedWriteReachesNoLogAfterAllSitesReportThePurge() {
    var sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);
    sites.update(0, "erased", Update.builder().set("status", "open"));
    sites.awaitConvergence();
    sites
        .cluster
        .getNetwork()
        .setExtraDelay((from, to) -> from.site() == 1 && to.site() == 0, Duration.ofSeconds(45));
    var isSent = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) ->
                isSent.compareAndSet(
                    false,
                    source.site() == 1
                        && Traffic.STREAM_DELTAS.includes(message)
                        && hasMarker(message)));
    sites.call(1, WRITE);
    // The erasure must reach site 1 before site 0 takes the delayed link for cut.
    assertThat(sites.cluster.getEvents().runUntil(isSent::get, Duration.ofSeconds(1))).isTrue();
    sites.call(0, new Request.EraseRecord(TABLE, "erased", null));
    sites.runSeconds(40);
    assertThat(arePurgedAfter(sites, List.of())).as("each site's own state").isTrue();
    List<Value> positions =
        IntStream.range(0, 2)
            .mapToObj(site -> readStatus(sites, site, List.of()).get("position"))
            .toList();
    boolean isReported = arePurgedAfter(sites, positions);

    boolean isLogged = false;
    for (int count = 0; count < 100 && !isLogged; count++) {
      sites.runSeconds(0.1);
      isLogged = sites.cluster.getNodes(0).stream().anyMatch(PurgeScenarioTest::hasMarkerInLog);
    }

    assertThat(isLogged).as("whether the delayed value reaches a log").isTrue();
    assertThat(isReported).as("whether all sites have reported the purge before that").isFalse();
    new SiteOperator(sites, 0).waitUntil(_ -> arePurgedAfter(sites, positions));
    assertThat(sites.cluster.getNodes(0)).noneMatch(PurgeScenarioTest::hasMarkerInLog);
  }

  @Test
  void siteAwaitsNoWriteOfARetiredSite() {
    var sites = new ScriptedCluster(1, 2, Tuning.DEFAULT);
    sites.isolate(1);
    sites.call(1, WRITE);
    for (int site = 0; site < 2; site++) {
      sites.call(site, new Request.EraseRecord(TABLE, "erased", null));
    }
    sites.runSeconds(40);
    List<Value> positions = List.of(readStatus(sites, 1, List.of()).get("position"));
    assertThat(readStatus(sites, 0, List.of())).containsEntry("state", Value.of("purged"));
    assertThat(readStatus(sites, 0, positions))
        .containsEntry("state", Value.of("purging"))
        .containsEntry("awaits_writes", Value.TRUE);

    var operator = new SiteOperator(sites, 0);
    Value actors = operator.execute("site.describe", Map.of("name", "site1")).get("actors");
    operator.execute("site.retire", Map.of("name", "site1", "actors", actors));

    operator.waitUntil(
        _ -> readStatus(sites, 0, positions).get("state").equals(Value.of("purged")));
  }

  private static boolean arePurgedAfter(ScriptedCluster sites, List<Value> positions) {
    return IntStream.range(0, 2)
        .allMatch(
            site -> readStatus(sites, site, positions).get("state").equals(Value.of("purged")));
  }

  private static Map<String, Value> readStatus(
      ScriptedCluster sites, int site, List<Value> positions) {
    return new SiteOperator(sites, site)
        .execute("erasure.status", Map.of("table", TABLE, "key", "erased", "after", positions));
  }

  private byte[] openSnapshot() {
    return ((Response.SnapshotInfo) script.call(0, new SnapshotRequest.Open(3600))).snapshot();
  }

  private static Request createBulkErasure(List<String> keys) {
    return new Request.Bulk(
        TABLE,
        keys.stream()
            .<Request.RecordWrite>map(key -> new Request.EraseRecord(TABLE, key, null))
            .toList(),
        null);
  }

  private void eraseRecord(String key) {
    script.call(0, new Request.EraseRecord(TABLE, key, null));
    operator.waitUntil(_ -> isPurged(key));
  }

  private boolean isPurged(String key) {
    return isPurged(operator, key);
  }

  static boolean isPurged(SiteOperator operator, String key) {
    return operator
        .execute("erasure.status", Map.of("table", TABLE, "key", key))
        .get("state")
        .equals(Value.of("purged"));
  }

  private static boolean hasMarker(Message message) {
    var writer = new ByteWriter();
    MessageCodec.encode(message, writer);
    return new String(writer.toByteArray(), ISO_8859_1).contains(MARKER);
  }

  static boolean hasMarkerInLog(SimulatedNode node) {
    MemoryDisk log = node.copyDisks().getFirst().log();
    return log.listFiles().stream()
        .anyMatch(file -> new String(log.readFile(file), ISO_8859_1).contains(MARKER));
  }
}
