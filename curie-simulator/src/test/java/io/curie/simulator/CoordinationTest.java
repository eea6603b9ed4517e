package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios for the exchange of epochs and the coordination of catch-ups between sites. */
final class CoordinationTest {
  /** Keeps every delta, but the epoch summaries of only a short split. */
  private static final Tuning SHORT_HISTORY =
      new Tuning(
          32 << 10, 16 << 10, 1 << 20, 1 << 20, 64 << 10, 256, 50, 128 << 20, Duration.ofDays(1));

  private ScriptedCluster sites;
  private List<SiteOperator> operators;
  private int writeCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 3));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void fiveWaySplitHealsWhileCoordinatorsFail(int seed) {
    startSites(seed, 5, seed % 2 == 0 ? ScriptedCluster.SMALL_BOUNDS : SHORT_HISTORY);
    var random = new SplittableRandom(seed);
    IntStream.range(0, 4).forEach(sites::isolate);
    writeEverywhere(100);
    sites.heal();
    sites.addPacketFaults(0.01);
    for (int fault = 0; fault < 6; fault++) {
      SiteOperator operator = operators.get(random.nextInt(5));
      Value coordinator = operator.getStatus("coordinator");
      SimulatedNode node =
          operator.getNode(coordinator.equals(Value.NULL) ? 0 : coordinator.asLong());
      node.crash();
      sites.runSeconds(random.nextDouble(1.5));
      node.start();
      writeEverywhere(2);
    }
    verifyWrites();
    for (SiteOperator operator : operators) {
      operator.waitUntil(
          site ->
              site.getStatus("peers").asList().stream()
                  .map(Value::asMap)
                  .allMatch(
                      peer ->
                          peer.get("catch_up").equals(Value.NULL)
                              && !peer.get("sending_catch_up").asBoolean()));
    }
  }

  @ParameterizedTest(name = "lateRoundCount={0}")
  @ValueSource(ints = {0, 1})
  void longHistoryIsResentAfterASplit(int lateRoundCount) {
    startSites(1, 2, Tuning.DEFAULT);
    sites.isolate(0);
    writeEverywhere(5);
    sites.runSeconds(2500);
    // These writes are admitted only after all earlier epochs.
    writeEverywhere(lateRoundCount);
    sites.heal();
    sites.runSeconds(2);
    assertThat(operators.get(0).getStatus("peers", 0, "lag_ms").asLong()).isLessThan(4000);
    verifyWrites();
  }

  @Test
  void historyWithoutDeltasIsAdmittedFasterThanIdleEpochs() {
    startSites(1, 2, Tuning.DEFAULT);
    sites.isolate(0);
    sites.runSeconds(5200);
    sites.heal();
    sites.runSeconds(3);
    assertThat(operators.get(0).getStatus("peers", 0, "lag_ms").asLong()).isLessThan(4000);
  }

  @Test
  void deltasThatCannotBeAdmittedStartNoEpochs() {
    startSites(1, 2, Tuning.DEFAULT);
    sites.cluster.getNetwork().drop(Traffic.CONTROL, (from, to) -> from.site() != to.site());
    sites.runSeconds(2);
    operators.get(0).increment("case-0", "staged");
    sites.runSeconds(5);
    assertThat(operators.get(1).getStatus("partitions", "backlog_bytes").asLong()).isPositive();
    long firstEpoch = operators.get(1).getStatus("epoch").asLong();
    sites.runSeconds(20);
    assertThat(operators.get(1).getStatus("epoch").asLong() - firstEpoch).isBetween(18L, 22L);
  }

  @Test
  void oneWayCutIsReportedAndRelayed() {
    startSites(2, 3, Tuning.DEFAULT);
    sites.cluster.getNetwork().cut((from, to) -> from.site() == 0 && to.site() == 2);
    sites.runSeconds(5);
    assertThat(operators.get(0).getStatus("peers", 1, "link")).isEqualTo(Value.of("one_way"));
    assertThat(operators.get(2).getStatus("peers", 0, "link")).isEqualTo(Value.of("down"));
    writeEverywhere(10);
    verifyWrites();
  }

  @Test
  void idleSitesStartAboutOneEpochASecond() {
    startSites(3, 3, Tuning.DEFAULT);
    long firstEpoch = operators.get(0).getStatus("epoch").asLong();
    sites.runSeconds(20);
    assertThat(operators.get(0).getStatus("epoch").asLong() - firstEpoch).isBetween(18L, 22L);
  }

  @ParameterizedTest(name = "isolatedSeconds={0} dropsStreams={1}")
  @CsvSource({"0, false", "200, false", "200, true"})
  void rolledBackSiteStopsMerging(int isolatedSeconds, boolean dropsStreams) {
    startSites(4, 2, Tuning.DEFAULT);
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    var backups = nodes.stream().map(SimulatedNode::copyDisks).toList();
    writeEverywhere(20);
    verifyWrites();
    var expected = sites.scan(1);
    nodes.forEach(SimulatedNode::crash);
    sites.isolate(0);
    IntStream.range(0, nodes.size()).forEach(id -> nodes.get(id).restoreDisks(backups.get(id)));
    assertThat(sites.cluster.startNodes()).isTrue();
    // A long isolation reuses the lost epoch numbers, so only the term ids differ.
    sites.runSeconds(isolatedSeconds);
    operators.get(0).increment("after-rollback", "after-rollback");
    sites.heal();
    // Without streams, the coordinators alone must find the rollback.
    Runnable restoreStreams =
        sites.cluster.getNetwork().drop(Traffic.STREAMS, (_, _) -> dropsStreams);
    operators.get(0).waitUntil(site -> site.getStatus("state").equals(Value.of("rolled_back")));
    operators
        .get(1)
        .waitUntil(site -> site.getStatus("peers", 0, "link").equals(Value.of("rolled_back")));
    restoreStreams.run();
    sites.runSeconds(5);
    assertThat(sites.scan(1)).isEqualTo(expected);
    nodes.forEach(SimulatedNode::wipe);
    assertThat(sites.cluster.startNodes()).isTrue();
    verifyWrites();
  }

  private void startSites(long seed, int siteCount, Tuning tuning) {
    sites = new ScriptedCluster(seed, siteCount, tuning);
    operators =
        IntStream.range(0, siteCount).mapToObj(site -> new SiteOperator(sites, site)).toList();
  }

  private void writeEverywhere(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      for (SiteOperator operator : operators) {
        operator.increment("case-" + writeCount % 16, "write-" + writeCount++);
      }
      sites.runSeconds(0.02);
    }
  }

  private void verifyWrites() {
    assertThat(sites.awaitTotalCount()).isEqualTo(writeCount);
  }
}
