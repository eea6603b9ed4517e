package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import io.curie.simulator.SimulatedNetwork.LinkFault;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Catch-ups that take many seconds. The last site is cut off, and is the only one that writes. */
final class CatchUpRoundsTest {
  /** Chunks of 32 bytes make the largest window smaller than a row with a {@link #NOTE}. */
  private static final Tuning TUNING =
      new Tuning(
          32 << 20,
          32 << 20,
          16 << 10,
          1 << 20,
          64 << 10,
          32,
          100_000,
          128 << 20,
          Duration.ofDays(1));

  /** Four partitions transfer about 50 such rows a second. */
  private static final String NOTE = "x".repeat(2100);

  private ScriptedCluster sites;
  private int sourceSite;

  @Test
  void roundsLeaveLessThanASecondToTheStream() {
    RowObserver rows = splitAndWrite(2, 800);
    ConcurrentClients clients = startClients(2);
    sites.heal();
    rows.awaitAdmission();
    int writeCount = clients.stopClients();

    assertThat(rows.pinIds).hasSizeGreaterThan(2);
    assertThat(rows.keys).doesNotHaveDuplicates().contains("live-" + (writeCount - 20));
    assertThat(sites.awaitQuiescence()).hasSize(800 + writeCount);
    assertThat(rows.catchUpIds).hasSize(1);
  }

  @Test
  void noRoundFollowsIfWritesOutpaceTheTransfer() {
    RowObserver rows = splitAndWrite(2, 100);
    ConcurrentClients clients = startClients(7);
    sites.heal();
    rows.awaitAdmission();
    int writeCount = clients.stopClients();

    assertThat(rows.pinIds).hasSize(1);
    assertThat(sites.awaitQuiescence()).hasSize(100 + writeCount);
  }

  @Test
  void roundsFollowIfManyWritesChangeFewKeys() {
    RowObserver rows = splitAndWrite(2, 400);
    ConcurrentClients clients = startClients(20, 10);
    sites.heal();
    rows.awaitAdmission();

    assertThat(clients.stopClients()).isGreaterThan(3 * 400);
    assertThat(rows.keys).contains("live-0");
    assertThat(sites.awaitQuiescence()).hasSize(410);
  }

  /** Site 1 loses acknowledgments, so its rounds end long after those of site 0. */
  @ParameterizedTest(name = "lossProbability={0} clientCount={1}")
  @CsvSource({"0.45, 1, 35", "0.8, 1, 75", "0.45, 2, 35", "0.8, 2, 75"})
  void connectedSitesSeeEachOtherThroughoutUnequalRounds(
      double lossProbability, int clientCount, int minSeconds) {
    RowObserver rows = splitAndWrite(3, 700);
    ConcurrentClients clients = startClients(clientCount);
    sites.heal();
    sites
        .cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (from, _) -> from.site() == 1,
                Traffic.CATCH_UP_ROW_REQUESTS,
                lossProbability,
                0,
                0,
                0));

    assertThat(verifyVisibilityUntilAdmitted(rows)).isGreaterThan(Duration.ofSeconds(minSeconds));
    clients.stopClients();
    sites.awaitQuiescence();
  }

  @Test
  void connectedSitesSeeEachOtherIfTheRoundsDoNotConverge() {
    RowObserver rows = splitAndWrite(3, 200);
    ConcurrentClients clients = startClients(6);
    sites.heal();

    verifyVisibilityUntilAdmitted(rows);
    clients.stopClients();
    sites.awaitQuiescence();
  }

  /** The backlog holds the whole split, and site 1 receives it far more slowly than site 0. */
  @Test
  void connectedSitesSeeEachOtherDuringAnUnequalReplay() {
    RowObserver rows =
        splitAndWrite(
            3,
            0,
            new Tuning(
                32 << 20,
                32 << 20,
                1 << 20,
                1 << 20,
                64 << 10,
                32,
                100_000,
                128 << 20,
                Duration.ofDays(1)));
    ConcurrentClients clients = startClients(2);
    sites.runSeconds(40);
    clients.stopClients();
    sites.heal();
    sites
        .cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (from, to) -> from.site() == 2 && to.site() == 1,
                Traffic.STREAM_DELTAS,
                0.6,
                0,
                0,
                0));

    for (int second = 0; second < 45; second++) {
      verifyVisibilityWithinASecond(second);
    }
    assertThat(rows.catchUpIds).isEmpty();
    sites.heal();
    sites.awaitQuiescence();
  }

  @Test
  void neighborThatReceivesNothingIsIgnoredAfterAMinute() {
    RowObserver rows = splitAndWrite(3, 100);
    sites.heal();
    sites.cluster.getNetwork().drop(Traffic.CATCH_UP_ROWS, (_, to) -> to.site() == 1);
    sites.runSeconds(55);
    sites.update(sourceSite, "late", Update.builder().set("note", NOTE));
    assertThat(rows.isAdmitted()).isFalse();
    sites.runSeconds(15);

    assertThat(rows.isAdmitted()).isTrue();
    assertThat(rows.keys).contains("late");
  }

  /** All replicas of the source restart twice. Only the rows in flight may be sent again. */
  @ParameterizedTest(name = "isFullSync={0}")
  @ValueSource(booleans = {false, true})
  void lostPinKeepsTheStagedRows(boolean isFullSync) {
    RowObserver rows = splitAndWrite(2, 600);
    if (isFullSync) {
      sites.heal();
      sites.awaitQuiescence();
      sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
      sites.cluster.getNodes(0).forEach(SimulatedNode::start);
      rows = new RowObserver(sites, 0);
    }
    sites.heal();
    for (int restart = 1; restart <= 2; restart++) {
      rows.awaitRows(200 * restart);
      sites.delete(sourceSite, "case-10" + restart);
      sites.delete(sourceSite, "case-9" + restart);
      sites.update(sourceSite, "case-1", Update.builder().increment("visits", 1));
      sites.cluster.getNodes(sourceSite).forEach(SimulatedNode::crash);
      sites.cluster.getNodes(sourceSite).forEach(SimulatedNode::start);
    }
    rows.awaitAdmission();

    assertThat(sites.awaitConvergence()).hasSize(596);
    // The tombstones wait for the incarnation that was wiped.
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    assertThat(sites.awaitQuiescence()).hasSize(596);
    assertThat(rows.catchUpIds).hasSize(1);
    assertThat(rows.fullSyncPartitions).hasSize(isFullSync ? 4 : 0);
    assertThat(rows.keys).hasSizeBetween(596, 620);
  }

  private RowObserver splitAndWrite(int siteCount, int keyCount) {
    return splitAndWrite(siteCount, keyCount, TUNING);
  }

  private RowObserver splitAndWrite(int siteCount, int keyCount, Tuning tuning) {
    sites = new ScriptedCluster(1, siteCount, tuning);
    sourceSite = siteCount - 1;
    sites.isolate(sourceSite);
    for (int index = 0; index < keyCount; index++) {
      sites.update(sourceSite, "case-" + index, Update.builder().set("note", NOTE));
    }
    sites.runSeconds(5);
    return new RowObserver(sites, 0);
  }

  private ConcurrentClients startClients(int clientCount) {
    return startClients(clientCount, Integer.MAX_VALUE);
  }

  /** Each client writes almost ten times a second. */
  private ConcurrentClients startClients(int clientCount, int keyCount) {
    return new ConcurrentClients(
        sites.cluster,
        sourceSite,
        clientCount,
        index ->
            new Request.UpdateRecord(
                ScriptedCluster.TABLE,
                "live-" + index % keyCount,
                Update.builder().set("note", NOTE).build(),
                IdempotencyKey.of("w" + index)));
  }

  /** Probes sites 0 and 1 until 10 s after the admission, and returns the time to the admission. */
  private Duration verifyVisibilityUntilAdmitted(RowObserver rows) {
    int second = 0;
    for (; !rows.isAdmitted(); second++) {
      assertThat(second).isLessThan(300);
      verifyVisibilityWithinASecond(second);
    }
    for (int later = 0; later < 10; later++) {
      verifyVisibilityWithinASecond(second + later);
    }
    return Duration.ofSeconds(second);
  }

  private void verifyVisibilityWithinASecond(int second) {
    sites.update(0, "left-" + second, Update.builder().set("status", "open"));
    sites.update(1, "right-" + second, Update.builder().set("status", "open"));
    sites.runSeconds(1);
    assertThat(sites.get(1, "left-" + second)).as("left at second=%d", second).isNotNull();
    assertThat(sites.get(0, "right-" + second)).as("right at second=%d", second).isNotNull();
  }
}
