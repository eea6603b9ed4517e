package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The time up to which site 0 claims to have the writes of site 1. */
final class AsOfTest {
  private ScriptedCluster sites = new ScriptedCluster(1, 3, Tuning.DEFAULT);

  @ParameterizedTest(name = "isCorrectedBeforeSplit={0}")
  @ValueSource(booleans = {true, false})
  void fastClockClaimsNoWriteOfALaterSplit(boolean isCorrectedBeforeSplit) {
    sites.cluster.getNodes(1).forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    sites.runSeconds(3);
    sites.cluster.getNodes(1).forEach(node -> node.setClockOffset(Duration.ZERO));
    sites.runSeconds(isCorrectedBeforeSplit ? 4 : 0);
    sites.isolate(1);
    sites.runSeconds(2);
    long writeMillis = writeInSite1();
    sites.runSeconds(10);
    assertThat(queryOpenCases().asOfMillis().get("site1")).isLessThan(writeMillis);
    assertThat(new SiteOperator(sites, 0).getStatus("peers", 0, "lag_ms").asLong())
        .isGreaterThan(10_000);
  }

  @Test
  void rebuiltSiteClaimsNoWriteThatOnlyAThirdSiteHolds() {
    sites.isolate(0);
    sites.runSeconds(1);
    long writeMillis = writeInSite1();
    sites.runSeconds(3);
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.heal();
    sites.isolate(2);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);
    assertThat(queryOpenCases().keys()).isEmpty();
    assertThat(queryOpenCases().asOfMillis().get("site1")).isLessThan(writeMillis);
    // The open predecessor alone holds that time back, but not the one that lag_ms shows.
    assertThat(new SiteOperator(sites, 0).getStatus("peers", 0, "lag_ms").asLong())
        .isGreaterThan(getWallMillis() - writeMillis - 1000);

    sites.heal();
    sites.runSeconds(10);
    assertThat(queryOpenCases().keys()).containsExactly("case-1");
    retireFormerIncarnations();
    assertThat(queryOpenCases().asOfMillis().get("site1")).isGreaterThan(getWallMillis() - 4000);
  }

  /** The smaller offset has passed when site 0 admits the epoch. */
  @ParameterizedTest(name = "offsetSeconds={0}")
  @ValueSource(ints = {3600, 5})
  void lateEpochOfFastClockClaimsNoLaterWrite(int offsetSeconds) {
    sites
        .cluster
        .getNodes(1)
        .forEach(node -> node.setClockOffset(Duration.ofSeconds(offsetSeconds)));
    sites.isolate(0);
    sites.runSeconds(3);
    sites.isolate(1);
    sites.cluster.getNodes(1).forEach(node -> node.setClockOffset(Duration.ZERO));
    sites.runSeconds(2);
    long writeMillis = writeInSite1();
    sites.runSeconds(5);
    sites.heal();
    sites.isolate(1);
    sites.runSeconds(20);
    assertThat(queryOpenCases().asOfMillis().get("site1")).isLessThan(writeMillis);
  }

  @Test
  void catchUpFromAThirdSiteAdvancesTheTime() {
    sites = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.isolate(0);
    for (int index = 0; index < 200; index++) {
      sites.update(1, "other-" + index, Update.builder().set("status", "closed"));
    }
    long writeMillis = writeInSite1();
    sites.runSeconds(5);
    sites.heal();
    sites.isolate(1);
    long cutMillis = getWallMillis();
    new RowObserver(sites, 0).awaitAdmission();
    sites.runSeconds(3);

    assertThat(queryOpenCases().asOfMillis().get("site1")).isBetween(writeMillis, cutMillis);
  }

  @Test
  void thirdIncarnationClaimsNoWriteOfAnUnseenSecond() {
    wipeAndRetireSite1();
    sites.isolate(0);
    assertThat(sites.cluster.startNodes()).isTrue();
    long writeMillis = writeInSite1();
    sites.runSeconds(3);
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.heal();
    sites.isolate(2);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);

    assertThat(queryOpenCases().keys()).isEmpty();
    assertThat(queryOpenCases().asOfMillis().get("site1")).isLessThan(writeMillis);
  }

  @Test
  void timeOfARebuiltSiteAdvancesAfterARestartInASplit() {
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(5);
    retireFormerIncarnations();
    sites.isolate(2);
    sites.cluster.getNodes(0).forEach(SimulatedNode::kill);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);

    assertThat(queryOpenCases().asOfMillis().get("site1")).isGreaterThan(getWallMillis() - 4000);
  }

  @Test
  void rebuiltSiteHasTheTimeOfItsPeerWhileAThirdSiteIsDown() {
    sites.isolate(2);
    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);

    assertThat(queryOpenCases().asOfMillis().get("site1")).isGreaterThan(getWallMillis() - 4000);
  }

  @Test
  void rebuiltSiteClaimsNoWriteThatItsRebuiltPeerLacks() {
    sites.isolate(0);
    sites.runSeconds(1);
    long writeMillis = writeInSite1();
    sites.runSeconds(3);
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.heal();
    sites.isolate(2);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);

    assertThat(queryOpenCases().keys()).isEmpty();
    assertThat(queryOpenCases().asOfMillis().getOrDefault("site1", 0L)).isLessThan(writeMillis);
  }

  @ParameterizedTest(name = "isOriginFastToo={0}")
  @ValueSource(booleans = {false, true})
  void fastClockOfARelayDoesNotMoveTheTime(boolean isOriginFastToo) {
    sites.cluster.getNetwork().cut((from, to) -> from.site() + to.site() == 1);
    for (int site = isOriginFastToo ? 1 : 2; site <= 2; site++) {
      sites.cluster.getNodes(site).forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    }
    sites.runSeconds(15);
    sites.isolate(1);
    long writeMillis = writeInSite1();
    sites.runSeconds(5);

    assertThat(queryOpenCases().asOfMillis().get("site1"))
        .isBetween(writeMillis - 4000, writeMillis);
  }

  @Test
  void twoFastClocksAmongFiveClaimNoWriteOfALaterSplit() {
    checkSplitAfterTwoFastClocks(5);
  }

  @Test
  @ExpectedToFail(
      value = "only the clocks of most sites correct a time",
      withExceptions = AssertionError.class)
  void twoFastClocksAmongFourClaimNoWriteOfALaterSplit() {
    checkSplitAfterTwoFastClocks(4);
  }

  private void checkSplitAfterTwoFastClocks(int siteCount) {
    sites = new ScriptedCluster(1, siteCount, Tuning.DEFAULT);
    sites.runSeconds(3);
    List<SimulatedNode> fastNodes =
        Stream.of(0, 1).flatMap(site -> sites.cluster.getNodes(site).stream()).toList();
    fastNodes.forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    sites.runSeconds(5);
    sites.isolate(1);
    sites.runSeconds(2);
    fastNodes.forEach(node -> node.setClockOffset(Duration.ZERO));
    long writeMillis = writeInSite1();
    sites.runSeconds(10);

    assertThat(queryOpenCases().asOfMillis().get("site1"))
        .isBetween(writeMillis - 6000, writeMillis);
  }

  @Test
  void rebuiltSiteClaimsNoSalvagedWriteBeforeTheRejoin() {
    sites.runSeconds(3);
    sites.isolate(1);
    sites.runSeconds(1);
    long writeMillis = writeInSite1();
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    sites.cluster.wipeSite(1);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);
    assertThat(queryOpenCases().keys()).isEmpty();
    assertThat(queryOpenCases().asOfMillis().get("site1")).isLessThan(writeMillis);
    assertThat(new SiteOperator(sites, 0).getStatus("peers", 0, "lag_ms").asLong())
        .isLessThan(4000);

    backups.rejoin(1, salvage);
    sites.runSeconds(5);

    assertThat(queryOpenCases().keys()).containsExactly("case-1");
    assertThat(queryOpenCases().asOfMillis().get("site1")).isGreaterThan(getWallMillis() - 4000);
  }

  private void retireFormerIncarnations() {
    var operator = new SiteOperator(sites, 0);
    Map<String, Value> site = operator.execute("site.describe", Map.of("name", "site1"));
    List<Value> actors = new ArrayList<>(site.get("actors").asList());
    actors.removeAll(site.get("running_actors").asList());
    operator.execute("site.retire", Map.of("actors", actors));
    sites.runSeconds(5);
  }

  private void wipeAndRetireSite1() {
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.runSeconds(5);
    var operator = new SiteOperator(sites, 0);
    Value actors = operator.execute("site.describe", Map.of("name", "site1")).get("actors");
    for (int site : List.of(0, 2)) {
      new SiteOperator(sites, site)
          .execute("site.retire", Map.of("name", "site1", "actors", actors));
    }
    sites.runSeconds(5);
  }

  private long writeInSite1() {
    sites.update(1, "case-1", Update.builder().set("status", "open"));
    return getWallMillis();
  }

  private long getWallMillis() {
    return sites.cluster.getNodes(0).getFirst().getWallMillis();
  }

  private Response.QueryPage queryOpenCases() {
    return (Response.QueryPage)
        sites.call(
            0,
            new Request.Query(
                ScriptedCluster.TABLE,
                ScriptedCluster.INDEX,
                Where.equal("status", "open"),
                Order.ANY,
                10,
                null,
                null));
  }
}
