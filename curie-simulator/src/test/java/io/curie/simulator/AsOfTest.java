package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The time up to which site 0 claims to have the writes of site 1. */
final class AsOfTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 3, Tuning.DEFAULT);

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

    sites.heal();
    sites.runSeconds(10);
    assertThat(queryOpenCases().keys()).containsExactly("case-1");
    assertThat(queryOpenCases().asOfMillis().get("site1")).isGreaterThan(getWallMillis() - 4000);
  }

  @Test
  @ExpectedToFail("a future time is replaced by the time of its admission")
  void lateEpochOfFastClockClaimsNoLaterWrite() {
    sites.cluster.getNodes(1).forEach(node -> node.setClockOffset(Duration.ofHours(1)));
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
