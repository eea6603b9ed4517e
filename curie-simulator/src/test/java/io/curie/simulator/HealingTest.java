package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.catchup.CatchUpMessage;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits that heal by stream, relay, delta interval and full sync. */
final class HealingTest {
  private static final int KEY_COUNT = 200;

  @Test
  void shortSplitHealsFromTheBacklog() {
    var sites = new ScriptedCluster(1, 3, Tuning.DEFAULT);
    editOnBothSides(sites, 0, 2, 0);
    sites.heal();
    verifyMergedRecords(sites);
  }

  @Test
  void longSplitHealsByDeltaInterval() {
    var sites = new ScriptedCluster(2, 5, ScriptedCluster.SMALL_BOUNDS);
    editOnBothSides(sites, 0, 4, 0, 1);
    sites.heal();
    verifyMergedRecords(sites);
  }

  @Test
  void sitePastTheHorizonHealsByFullSync() {
    var sites =
        new ScriptedCluster(
            3,
            3,
            new Tuning(
                32 << 10, 16 << 10, 512, 10, 64 << 10, 256, 2000, 128 << 20, Duration.ofDays(1)));
    editOnBothSides(sites, 0, 2, 0);
    sites.heal();
    verifyMergedRecords(sites);
  }

  @Test
  void catchUpSurvivesCrashesAndLinkFlapsAtAnyMoment() {
    for (int seed = 0; seed < 12; seed++) {
      var sites = new ScriptedCluster(seed, 3, ScriptedCluster.SMALL_BOUNDS);
      editOnBothSides(sites, 0, 2, 0);
      sites.heal();
      sites.runSeconds(0.3 + 0.1 * seed);
      sites.cluster.getNodes(seed % 3).get(seed / 3 % 3).crash();
      sites.runSeconds(0.2);
      sites.isolate(0);
      sites.runSeconds(1);
      sites.heal();
      sites.cluster.startNodes();
      verifyMergedRecords(sites);
    }
  }

  @Test
  void wipedSiteReturnsAsNewIncarnationWithAllRecords() {
    var sites = new ScriptedCluster(4, 3, ScriptedCluster.SMALL_BOUNDS);
    editOnBothSides(sites, 0, 2, 0);
    sites.heal();
    verifyMergedRecords(sites);
    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    assertThat(sites.cluster.startNodes()).isTrue();
    verifyMergedRecords(sites);
    sites.update(0, "case-1", Update.builder().increment("visits", 100));
    assertThat(sites.awaitConvergence().get("case-1").fields().get("visits"))
        .isEqualTo(Value.from(112));
  }

  @Test
  void relayDeliversCauseOfUnreachableOrigin() {
    var sites = new ScriptedCluster(5, 3, Tuning.DEFAULT);
    sites.cluster.getNetwork().cut((from, to) -> from.site() + to.site() == 2 && from.site() != 1);
    sites.update(0, "x", Update.builder().set("status", "open"));
    sites.runSeconds(0.3);
    assertThat(sites.get(1, "x")).isNotNull();
    sites.isolate(0);
    sites.update(1, "y", Update.builder().set("status", "open"));
    for (int attempt = 0; attempt < 500 && sites.get(2, "y") == null; attempt++) {
      sites.runSeconds(0.01);
    }
    assertThat(sites.get(2, "y")).isNotNull();
    assertThat(sites.get(2, "x")).isNotNull();
  }

  /** The transfer outlasts the backlog, so the stream must continue from the pin onward. */
  @Test
  void oneCatchUpSufficesWhileWritesContinue() {
    var tuning =
        new Tuning(
            32 << 20, 32 << 20, 64, 1 << 20, 64 << 10, 256, 2000, 128 << 20, Duration.ofDays(1));
    var sites = new ScriptedCluster(6, 2, tuning);
    sites.isolate(0);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(0, "large-" + index, Update.builder().set("note", "x".repeat(25_000)));
    }
    sites.runSeconds(4);
    Map<Long, Integer> receiversByCatchUpId = observeCatchUps(sites);
    var clients =
        new ConcurrentClients(
            sites.cluster,
            0,
            20,
            index ->
                new Request.UpdateRecord(
                    ScriptedCluster.TABLE,
                    "case-" + index,
                    Update.builder().set("note", "x".repeat(50)).build(),
                    IdempotencyKey.of("w" + index)));
    sites.heal();
    sites.runSeconds(10);
    int writeCount = clients.stopClients();
    assertThat(sites.awaitQuiescence()).hasSize(KEY_COUNT + writeCount);
    assertThat(receiversByCatchUpId).hasSize(1);
  }

  /** The link stays up, so the sender's subscription remains ahead of what has arrived. */
  @Test
  void lostBatchesWhoseSuccessorsArePrunedHealByCatchUp() {
    var tuning =
        new Tuning(
            32 << 20, 32 << 20, 16, 1 << 20, 64 << 10, 256, 2000, 128 << 20, Duration.ofDays(1));
    var sites = new ScriptedCluster(7, 2, tuning);
    sites.cluster.getNetwork().drop(Traffic.STREAM_DELTAS, (from, _) -> from.site() == 0);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(0, "case-" + index, Update.builder().set("note", "x".repeat(200)));
    }
    sites.runSeconds(1);
    sites.heal();
    assertThat(sites.awaitQuiescence()).hasSize(KEY_COUNT);
  }

  /** Site 1 gets its rows 30 s later than site 0, to which it stayed connected. */
  @Test
  void connectedSitesSeeEachOtherWhileOneOfThemStillTransfers() {
    var sites = new ScriptedCluster(8, 3, ScriptedCluster.SMALL_BOUNDS);
    editOnBothSides(sites, 0, 2, 0, 1);
    sites.heal();
    sites.cluster.getNetwork().drop(Traffic.CATCH_UP_ROWS, (_, to) -> to.site() == 1);

    verifyVisibilityOfSite0InSite1(sites, 30);
    sites.heal();
    verifyMergedRecords(sites);
  }

  /** Site 0's new coordinator has a staged round before it first hears site 1. */
  @Test
  void newCoordinatorWaitsForTheNeighborThatStillTransfers() {
    var sites = new ScriptedCluster(8, 3, ScriptedCluster.SMALL_BOUNDS);
    SimulatedNetwork network = sites.cluster.getNetwork();
    editOnBothSides(sites, 0, 2, 0, 1);
    sites.heal();
    network.drop(Traffic.CATCH_UP_ROWS, (_, to) -> to.site() == 1);
    sites.runSeconds(10);
    var site = new SiteOperator(sites, 0);
    site.getNode(site.getStatus("coordinator").asLong()).kill();
    Runnable reconnect =
        network.drop(Traffic.PEER_UPDATES, (from, to) -> from.site() == 1 && to.site() == 0);
    sites.runSeconds(1.5);
    reconnect.run();
    sites.runSeconds(2);
    verifyVisibilityOfSite0InSite1(sites, 10);
  }

  @Test
  void connectedSitesSeeEachOtherInAPartialHeal() {
    var sites = new ScriptedCluster(8, 3, ScriptedCluster.SMALL_BOUNDS);
    editOnBothSides(sites, 0, 2, 0, 1);
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> from.site() * to.site() == 2);
    verifyVisibilityOfSite0InSite1(sites, 15);
  }

  /** A connection that outlives the cut delivers the epochs just after it, but only to site 0. */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 3})
  void connectedSitesSeeEachOtherAfterOneGetsMessagesFromBeforeTheHeal(double queuedSeconds) {
    var sites = new ScriptedCluster(12, 3, ScriptedCluster.SMALL_BOUNDS);
    SimulatedNetwork network = sites.cluster.getNetwork();
    sites.runSeconds(5);
    sites.isolate(2);
    List<Runnable> queuedSends = new ArrayList<>();
    Runnable stopQueueing =
        network.addObserver(
            (from, to, message) -> {
              if (from.site() == 2 && to.site() == 0) {
                queuedSends.add(() -> network.send(from, to, message));
              }
            });
    sites.runSeconds(0.25);
    sites.update(2, "case-0", Update.builder().set("status", "new"));
    sites.runSeconds(queuedSeconds);
    stopQueueing.run();
    var clients =
        new ConcurrentClients(
            sites.cluster,
            2,
            8,
            index ->
                new Request.UpdateRecord(
                    ScriptedCluster.TABLE,
                    "case-" + index,
                    Update.builder().set("status", "open").build(),
                    IdempotencyKey.of("w" + index)));
    sites.runSeconds(30);
    int writeCount = clients.stopClients();

    sites.heal();
    network.drop(Traffic.CATCH_UP_ROWS, (_, _) -> true);
    queuedSends.forEach(Runnable::run);
    Runnable reconnect = network.cut((from, to) -> from.site() == 2 && to.site() == 0);
    sites.runSeconds(0.5);
    reconnect.run();

    verifyVisibilityOfSite0InSite1(sites, 15);
    sites.heal();
    assertThat(sites.awaitQuiescence()).hasSize(writeCount);
  }

  /** Sites 1 and 2 have staged each other's deltas, but cannot admit them without the summaries. */
  @Test
  void oneCatchUpSufficesIfTheOtherSideHasNotConverged() {
    var tuning =
        new Tuning(
            32 << 20, 32 << 20, 512, 1 << 20, 64 << 10, 256, 2000, 128 << 20, Duration.ofDays(1));
    var sites = new ScriptedCluster(9, 3, tuning);
    SimulatedNetwork network = sites.cluster.getNetwork();
    Runnable reconnect = network.cut((from, to) -> (from.site() == 0) != (to.site() == 0));
    sites.runSeconds(5);
    for (int index = 0; index < 2 * KEY_COUNT; index++) {
      if (index == KEY_COUNT) {
        sites.runSeconds(2);
        network.drop(Traffic.PEER_UPDATES, (from, to) -> from.site() * to.site() == 2);
      }
      sites.update(1 + index % 2, "case-" + index, Update.builder().set("status", "open"));
    }
    sites.runSeconds(2);
    Map<Long, Integer> receiversByCatchUpId = observeCatchUps(sites);

    reconnect.run();
    sites.runSeconds(15);
    sites.heal();

    assertThat(sites.awaitQuiescence()).hasSize(2 * KEY_COUNT);
    assertThat(receiversByCatchUpId.values()).containsOnlyOnce(0);
  }

  @Test
  void oneWayCutHeals() {
    var sites = new ScriptedCluster(10, 3, ScriptedCluster.SMALL_BOUNDS);
    editOnBothSides(sites, 0, 2, 0);
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> from.site() == 0 && to.site() == 2);
    verifyMergedRecords(sites);
  }

  @Test
  void fiveWaySplitHeals() {
    var sites = new ScriptedCluster(11, 5, ScriptedCluster.SMALL_BOUNDS);
    sites.cluster.getNetwork().cut((from, to) -> from.site() != to.site());
    sites.runSeconds(4);
    for (int index = 0; index < 5 * KEY_COUNT; index++) {
      sites.update(index % 5, "case-" + index / 5, Update.builder().increment("visits", 1));
    }
    sites.heal();

    assertThat(sites.awaitQuiescence().values())
        .hasSize(KEY_COUNT)
        .allMatch(record -> record.fields().get("visits").equals(Value.from(5)));
  }

  private static void verifyVisibilityOfSite0InSite1(ScriptedCluster sites, int seconds) {
    for (int second = 0; second < seconds; second++) {
      sites.update(0, "marker", Update.builder().set("second", second));
      sites.runSeconds(1);
      assertThat(sites.get(1, "marker").fields().get("second")).isEqualTo(Value.from(second));
    }
    sites.delete(0, "marker");
  }

  private static Map<Long, Integer> observeCatchUps(ScriptedCluster sites) {
    Map<Long, Integer> receiversByCatchUpId = new HashMap<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (message instanceof CatchUpMessage.RowChunk chunk) {
                receiversByCatchUpId.put(chunk.catchUpId(), destination.site());
              }
            });
    return receiversByCatchUpId;
  }

  /** Deletes every tenth record on the left side, and edits each other one on both sides. */
  private static void editOnBothSides(
      ScriptedCluster sites, int left, int right, Integer... leftSide) {
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(
          left, "case-" + index, Update.builder().set("status", "new").increment("visits", 1));
    }
    sites.awaitConvergence();
    sites.isolate(leftSide);
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "case-" + index;
      if (index % 10 == 0) {
        sites.delete(left, key);
      } else {
        sites.update(left, key, Update.builder().set("status", "open").increment("visits", 1));
        sites.update(right, key, Update.builder().add("symptoms", "fever").increment("visits", 10));
      }
    }
    sites.runSeconds(5);
  }

  private static void verifyMergedRecords(ScriptedCluster sites) {
    Map<String, RecordBody> records = sites.awaitConvergence();
    assertThat(records).hasSize(KEY_COUNT * 9 / 10).doesNotContainKey("case-0");
    Value expected =
        Value.from(Map.of("status", "open", "visits", 12, "symptoms", List.of("fever")));
    records.forEach((key, record) -> assertThat(record.fields()).as(key).isEqualTo(expected));
  }
}
