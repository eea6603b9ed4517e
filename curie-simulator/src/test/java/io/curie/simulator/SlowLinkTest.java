package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.stream.StreamMessage.Batch;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import io.curie.simulator.SimulatedNetwork.LinkFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication from site 0 to site 1 that is slow or stalled. */
final class SlowLinkTest {
  /** The default chunks, with a backlog so small that each split needs a catch-up. */
  private static final Tuning SMALL_BACKLOG =
      new Tuning(
          32 << 20,
          32 << 20,
          512,
          1 << 20,
          64 << 10,
          64 << 10,
          2000,
          128 << 20,
          Duration.ofDays(1));

  private ScriptedCluster sites;
  private long sentBytes;

  @ParameterizedTest(name = "{0} writes of {1} bytes")
  @CsvSource({"1, 4000000", "60, 200000"})
  void deltasThatOutlastTheLinkTimeoutAreSentOnce(int keyCount, int valueBytes) {
    startSites(48, Tuning.DEFAULT);
    sites.cluster.getNetwork().limitBandwidth(4);
    writeKeys(keyCount, valueBytes);
    sites.update(0, "later", Update.builder().set("status", "open"));
    sites.runSeconds(20);
    assertThat(sites.get(1, "later")).isNotNull();
    assertThat(sentBytes).isLessThan(keyCount * valueBytes * 11L / 10);
  }

  @Test
  void largeDeltasInFlightStayBoundedHoweverLongTheyTake() {
    startSites(48, Tuning.DEFAULT);
    sites.cluster.getNetwork().limitBandwidth(1);
    writeKeys(9, 3_200_000);
    sites.runSeconds(20);

    // Each of the three shards has sent one, which takes 26 s.
    assertThat(sentBytes).isBetween(3_200_000L, 10_000_000L);
  }

  /** After a heal, the old connection delivers its queue beside the new one. */
  @Test
  void overtakenStatusesRestartNoStream() {
    startSites(6, Tuning.DEFAULT);
    sites
        .cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (from, to) -> from.site() != to.site(),
                Traffic.STREAM_STATUSES,
                0,
                1,
                0,
                8_000_000_000L));
    writeInSplit(100, 4000);

    sites.cluster.getNetwork().limitBandwidth(1);
    sentBytes = 0;
    sites.heal();

    assertThat(sites.awaitConvergence()).hasSize(100);
    assertThat(sentBytes).isBetween(800_000L, 880_000L);
  }

  @Test
  void statusThatWasQueuedAtTheCutRepeatsNoDelta() {
    startSites(1, Tuning.DEFAULT);
    SimulatedNetwork network = sites.cluster.getNetwork();
    List<Runnable> statusSenders = new ArrayList<>();
    Runnable removeObserver =
        network.addObserver(
            (from, to, message) -> {
              if (from.site() == 1 && to.site() == 0 && Traffic.STREAM_STATUSES.includes(message)) {
                statusSenders.add(() -> network.send(from, to, message));
              }
            });
    sites.runSeconds(1);
    removeObserver.run();
    writeInSplit(1, 100_000);
    network.limitBandwidth(1);
    sentBytes = 0;

    sites.heal();
    // Streams resume only after the coordinators have reconnected.
    loseMessages(Traffic.STREAM_STATUSES, 1);
    sites.runSeconds(1);
    sites.heal();
    statusSenders.getLast().run();

    sites.runSeconds(5);
    assertThat(sites.get(1, "case-0")).isNotNull();
    assertThat(sentBytes).isBetween(200_000L, 220_000L);
  }

  @Test
  void briefLossOfStatusesRepeatsNoDelta() {
    startSites(1, Tuning.DEFAULT);
    sites.cluster.getNetwork().limitBandwidth(1);
    writeKeys(1, 200_000);
    sites.runSeconds(0.2);
    loseMessages(Traffic.STREAM_STATUSES, 1);
    sites.runSeconds(1);
    sites.heal();

    assertThat(sites.awaitConvergence()).hasSize(1);
    assertThat(sentBytes).isLessThan(220_000);
  }

  @Test
  void linkThatReturnsFirstRelaysNoDeltas() {
    startSites(3, 6, Tuning.DEFAULT);
    sites.isolate(1);
    sites.runSeconds(4);
    writeKeys(6, 50_000);
    sites.runSeconds(1);
    sites.cluster.getNetwork().limitBandwidth(1);
    sentBytes = 0;
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> from.site() + to.site() == 1);
    sites.runSeconds(1);
    sites.heal();

    assertThat(sites.awaitConvergence()).hasSize(6);
    assertThat(sentBytes).isBetween(300_000L, 330_000L);
  }

  @ParameterizedTest(name = "isOneWay={0}")
  @ValueSource(booleans = {false, true})
  void relayTakesOverABacklogOnlyAfterSecondsOfSilence(boolean isOneWay) {
    startSites(3, 1, Tuning.DEFAULT);
    sites.cluster.getNetwork().limitBandwidth(1);
    sites.cluster.getNetwork().drop(Traffic.STREAM_DELTAS, (_, to) -> to.site() == 1);
    writeKeys(1, 50_000);
    sites.runSeconds(8);
    awaitSubscriptionAtTheOrigin();
    sentBytes = 0;
    sites.heal();
    sites
        .cluster
        .getNetwork()
        .addFault(
            new LinkFault(
                (from, to) -> from.site() == 0 && to.site() == 1,
                isOneWay ? Traffic.STREAM_DELTAS : Traffic.ALL,
                1,
                0,
                0,
                0));
    sites.cluster.getNetwork().cut((from, to) -> from.site() == 1 && to.site() == 0);
    sites.runSeconds(2.5);
    assertThat(sentBytes).isLessThan(10_000);

    sites.runSeconds(4);
    assertThat(sites.get(1, "case-0")).isNotNull();
  }

  @Test
  void catchUpOfManyPartitionsRespectsTheWindowAndSendsEachRowOnce() {
    startSites(48, SMALL_BACKLOG);
    writeInSplit(300, 32_000);
    var rows = new RowObserver(sites, 1);
    sites.cluster.getNetwork().limitBandwidth(1);
    sites.heal();
    rows.awaitRows(1);
    sites.runSeconds(1);
    // Each of the three connections has carried 125 KB.
    assertThat(sentBytes).isLessThan(2 << 20);
    sites.runSeconds(18);
    assertThat(new SiteOperator(sites, 1).getStatus("state")).isEqualTo(Value.from("healthy"));
    rows.awaitAdmission();
    assertThat(rows.keys).hasSize(300);
  }

  @Test
  void catchUpWhoseFirstChunkTakesSecondsIsNotRestarted() {
    startSites(2, SMALL_BACKLOG);
    writeInSplit(1, 1_000_000);
    var rows = new RowObserver(sites, 1);
    sites.cluster.getNetwork().limitBandwidth(1);
    sites.heal();
    rows.awaitAdmission();
    assertThat(rows.keys).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"CATCH_UP_ROWS", "CATCH_UP_ROW_REQUESTS"})
  void lostChunksAndAcknowledgmentsDoNotBlockTheWindow(Traffic traffic) {
    startSites(48, SMALL_BACKLOG);
    writeInSplit(60, 100_000);
    sites.heal();
    loseMessages(traffic, 0.5);
    new RowObserver(sites, 1).awaitAdmission();
    for (int index = 0; index < 60; index++) {
      assertThat(sites.get(1, "case-" + index)).isNotNull();
    }
  }

  @Test
  void receiverThatFailsBeforeItsLastAcknowledgmentsDoesNotBlockTheWindow() {
    startSites(48, SMALL_BACKLOG);
    writeInSplit(60, 300_000);
    var rows = new RowObserver(sites, 1);
    sites.heal();
    rows.awaitRows(1);
    loseMessages(Traffic.CATCH_UP_ROW_REQUESTS, 1);
    sites.runSeconds(0.5);
    SimulatedNode receiver = sites.cluster.getNodes(1).get(1);
    receiver.kill();
    sites.heal();
    rows.awaitAdmission();
    assertThat(sites.get(1, "case-59")).isNotNull();
  }

  @Test
  void statusNamesAStalledStream() {
    startSites(3, Tuning.DEFAULT);
    loseMessages(Traffic.STREAM_DELTAS, 1);
    verifyStall("stream");
  }

  @Test
  void statusNamesAStalledCatchUp() {
    startSites(3, SMALL_BACKLOG);
    writeInSplit(10, 100_000);
    sites.heal();
    loseMessages(Traffic.CATCH_UP_ROWS, 1);
    verifyStall("catch_up");
  }

  private void verifyStall(String expectedCause) {
    var site = new SiteOperator(sites, 1);
    sites.runSeconds(20);
    assertThat(site.getStatus("state")).isEqualTo(Value.from("degraded"));
    assertThat(site.getStatus("peers", 0, "stall", "cause")).isEqualTo(Value.from(expectedCause));
    assertThat(site.getStatus("peers", 0, "stall", "nodes"))
        .isEqualTo(Value.from(sites.listLeaders(1).stream().distinct().sorted().toList()));
    sites.heal();
    sites.runSeconds(5);
    assertThat(site.getStatus("state")).isEqualTo(Value.from("healthy"));
  }

  private void startSites(int partitionCount, Tuning tuning) {
    startSites(2, partitionCount, tuning);
  }

  private void startSites(int siteCount, int partitionCount, Tuning tuning) {
    sites = new ScriptedCluster(1, ClusterSettings.of(siteCount, 3, partitionCount, 1, tuning));
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof RowChunk chunk) {
                sentBytes += chunk.rows().length;
              } else if (message instanceof Batch batch) {
                batch.runs().forEach(each -> sentBytes += each.run().getByteCount());
              }
            });
  }

  private void loseMessages(Traffic traffic, double probability) {
    sites
        .cluster
        .getNetwork()
        .addFault(new LinkFault((_, _) -> true, traffic, probability, 0, 0, 0));
  }

  /** While no source delivers, site 1 tries each in turn. */
  private void awaitSubscriptionAtTheOrigin() {
    var hasSent = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (from, to, message) -> {
              if (from.site() == 0
                  && to.site() == 1
                  && message instanceof Batch batch
                  && batch.runs().getFirst().run().getByteCount() > 0) {
                hasSent.set(true);
              }
            });
    assertThat(sites.cluster.getEvents().runUntil(hasSent::get, Duration.ofMinutes(3))).isTrue();
  }

  private void writeInSplit(int keyCount, int valueBytes) {
    sites.isolate(0);
    sites.runSeconds(4);
    // A backlog always keeps its last chunk.
    writeKeys(keyCount, valueBytes);
    writeKeys(keyCount, valueBytes);
    sites.runSeconds(1);
  }

  private void writeKeys(int keyCount, int valueBytes) {
    for (int index = 0; index < keyCount; index++) {
      sites.update(0, "case-" + index, Update.builder().set("note", "x".repeat(valueBytes)));
    }
  }
}
