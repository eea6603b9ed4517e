package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.records.RecordStore;
import io.curie.runtime.Tuning;
import io.curie.simulator.SimulatedNetwork.LinkFault;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LargeAdmissionTest {
  private static final int KEY_COUNT = 3000;

  /** The backlog is large enough to stream 1 MB, but the heap is too small to admit it. */
  private static final Tuning SMALL_HEAP =
      new Tuning(
          32 << 10, 1 << 20, 1 << 20, 1 << 20, 64 << 10, 256, 2000, 32 << 20, Duration.ofDays(1));

  /** The keys are merged in descending order, and scanned in ascending order. */
  @Test
  void scanDuringAnAdmissionReturnsItsUnmergedKeys() {
    var sites =
        new ScriptedCluster(
            1, ClusterSettings.of(2, 3, 1, 1, Tuning.DEFAULT).withCosts(CostModel.of(4)));
    int keyCount = 600;
    Update update = Update.builder().set("status", "open").build();
    for (int index = keyCount; index > 0; index--) {
      String key = "case-%04d".formatted(index);
      sites.cluster.submit(1, new Request.UpdateRecord(Schema.TABLE, key, update, null), _ -> {});
      sites.cluster.getEvents().runFor(Duration.ofNanos(100_000));
    }
    sites.cluster.awaitResponses();
    sites.update(1, "effect", Update.builder().set("status", "open"));

    assertThat(IntStream.range(0, 10_000).anyMatch(_ -> sites.get(0, "effect") != null)).isTrue();

    assertThat(sites.scan(0)).hasSize(keyCount + 1);
  }

  /**
   * Stops site 0 as soon as {@code nodeCount} of its nodes store, or show, a record of the epoch.
   */
  @ParameterizedTest(name = "nodeCount={0} isVisible={1} fillsDisks={2}")
  @CsvSource({
    "1, false, false",
    "3, false, true",
    "1, true, false",
    "3, true, false",
    "3, true, true"
  })
  void salvageKeepsAnOversizedEpochOutOfTheHeap(
      int nodeCount, boolean isVisible, boolean fillsDisks) {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, SMALL_HEAP));
    var operator = new SiteOperator(sites, 0);
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    nodes.forEach(node -> node.setSyncNanos(20_000_000));
    Runnable resumeEpochs =
        sites.cluster.getNetwork().drop(Traffic.COORDINATION, (from, _) -> from.site() == 1);
    for (int index = 0; index < 100; index++) {
      sites.update(1, "case-" + index, Update.builder().set("note", "x".repeat(10_000)));
    }
    // The followers learn of each commit late, whereas the stop reaches them at once.
    sites
        .cluster
        .getNetwork()
        .addFault(new LinkFault((from, _) -> from.site() == 0, Traffic.RAFT, 0, 0, 1, 100_000_000));
    resumeEpochs.run();
    List<Store> stores = nodes.stream().flatMap(node -> node.getStores().stream()).toList();
    var key = RecordKey.of(Schema.TABLE, "case-10");
    Predicate<Store> hasRecord =
        store ->
            isVisible
                ? RecordStore.read(store, 0, key).isPresent()
                : store.get(
                        StoreTable.RECORDS,
                        StoreKeys.concatenate(StoreKeys.getPartitionPrefix(0), key.toBytes()))
                    != null;
    assertThat(
            sites
                .cluster
                .getEvents()
                .runUntil(
                    () -> stores.stream().filter(hasRecord).count() >= nodeCount,
                    Duration.ofSeconds(30)))
        .isTrue();

    if (fillsDisks) {
      nodes.forEach(node -> node.setDiskFull(true));
      sites.runSeconds(1);
    }
    // A running checkpoint may hold staged deltas, so only the growth is the salvage's.
    long startBytes = stores.stream().mapToLong(Store::getBufferedBytes).sum();

    operator.execute("salvage.stop", Map.of());

    assertThat(stores.stream().mapToLong(Store::getBufferedBytes).sum() - startBytes)
        .isLessThan(SMALL_HEAP.checkpointBytes());
  }

  @Test
  void stagedEpochBeyondTheMemorySurvivesItsOrigin() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, SMALL_HEAP));
    stageOversizedEpoch(sites);

    sites.cluster.wipeSite(1);
    sites.runSeconds(60);

    assertThat(sites.scan(0).size()).isEqualTo(100);
  }

  @ParameterizedTest(name = "partitionCount={0}")
  @CsvSource({"1", "3"})
  void retirementWaitsForAStagedEpochBeyondTheMemory(int partitionCount) {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, partitionCount, 1, SMALL_HEAP));
    stageOversizedEpoch(sites);
    sites.update(1, "later", Update.builder().set("status", "open"));
    sites.runSeconds(3);
    var admin = new AdminCalls(sites.cluster);

    sites.cluster.wipeSite(1);
    Object actors = admin.call(0, "site.describe", Map.of("name", "site1")).get("actors");
    admin.call(0, "site.retire", Map.of("name", "site1", "actors", actors));
    sites.runSeconds(30);

    assertThat(sites.scan(0).size()).isEqualTo(101);
  }

  @ParameterizedTest(name = "nodeCount={0} shardCount={1}")
  @CsvSource({"3, 1", "1, 4"})
  void retirementWaitsForSeveralStagedEpochsBeyondTheMemory(int nodeCount, int shardCount) {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, nodeCount, 4, shardCount, SMALL_HEAP));
    for (int index = 0; index < 3; index++) {
      stageOversizedEpoch(sites, "epoch" + index + "-");
    }
    assertThat(sites.scan(0).size()).isLessThan(100);
    var admin = new AdminCalls(sites.cluster);

    sites.cluster.wipeSite(1);
    Object actors = admin.call(0, "site.describe", Map.of("name", "site1")).get("actors");
    admin.call(0, "site.retire", Map.of("name", "site1", "actors", actors));
    sites.runSeconds(30);

    assertThat(sites.scan(0).size()).isEqualTo(300);
  }

  @Test
  void rejoinOfAnOlderSalvageWaitsForAStagedEpochBeyondTheMemory() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(2, 3, 1, 1, SMALL_HEAP));
    stageOversizedEpoch(sites);
    var admin = new AdminCalls(sites.cluster);

    sites.cluster.wipeSite(1);
    Value actors = admin.call(0, "site.describe", Map.of("name", "site1")).get("actors");
    admin.call(
        0,
        "site.fence",
        Map.of(
            "cluster",
            sites.cluster.getConfig().getFingerprint(),
            "actor",
            actors.asList().getFirst(),
            "vector",
            AdminArguments.encode(VersionVector.EMPTY::encode),
            "format_version",
            5));
    sites.runSeconds(30);

    assertThat(sites.scan(0).size()).isEqualTo(100);
  }

  /** Leaves 100 writes of site 1 in one epoch, which site 0 has received but cannot catch up. */
  private static void stageOversizedEpoch(ScriptedCluster sites) {
    stageOversizedEpoch(sites, "case-");
  }

  private static void stageOversizedEpoch(ScriptedCluster sites, String keyPrefix) {
    SimulatedNetwork network = sites.cluster.getNetwork();
    network.drop(Traffic.CATCH_UPS, (_, _) -> true);
    Runnable resumeEpochs = network.drop(Traffic.COORDINATION, (from, _) -> from.site() == 1);
    for (int index = 0; index < 100; index++) {
      sites.update(1, keyPrefix + index, Update.builder().set("note", "x".repeat(10_000)));
    }
    resumeEpochs.run();
    sites.runSeconds(5);
  }

  @Test
  void getsAndWritesDoNotWaitForTheMergesOfOtherKeys() {
    var sites =
        new ScriptedCluster(
            1, ClusterSettings.of(2, 3, 3, 1, Tuning.DEFAULT).withCosts(CostModel.of(4)));
    EventQueue events = sites.cluster.getEvents();
    sites.isolate(0);
    Update.Builder update = Update.builder().set("status", "open").increment("count", 1);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.cluster.submit(
          1,
          new Request.UpdateRecord(Schema.TABLE, "case-" + index, update.build(), null),
          _ -> {});
      events.runFor(Duration.ofNanos(300_000));
    }
    sites.heal();

    long maxNanos = 0;
    int writeCount = 1000;
    for (int index = 0; index < writeCount; index++) {
      long startNanos = events.getNowNanos();
      sites.update(0, "case-" + (KEY_COUNT - 1 - index), update);
      sites.get(0, "case-" + (KEY_COUNT / 2 + index % 500));
      maxNanos = Math.max(maxNanos, events.getNowNanos() - startNanos);
    }

    assertThat(sites.get(0, "case-" + KEY_COUNT / 2)).isNotNull();
    assertThat(Duration.ofNanos(maxNanos)).isLessThan(Duration.ofMillis(20));
    assertThat(sites.awaitTotalCount()).isEqualTo(KEY_COUNT + writeCount);
    sites.awaitQuiescence();
  }
}
