package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import io.curie.protocol.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FirstSyncTest {
  /** The absent site makes the source keep its oldest epochs, which precede the record. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void rebuiltSiteHasTheRecordsOnceItReportsItsFirstSync(long seed) {
    var sites = new ScriptedCluster(seed, 3, ScriptedCluster.SMALL_BOUNDS);
    sites.cluster.getNodes(2).forEach(SimulatedNode::wipe);
    sites.cluster.getNodes(1).forEach(SimulatedNode::wipe);
    sites.isolate(2);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(10);
    sites.update(1, "case", Update.builder().set("status", "open"));
    sites.runSeconds(1);

    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    assertThat(sites.cluster.startNodes()).isTrue();
    new SiteOperator(sites, 0)
        .waitUntil(site -> site.getStatus("awaiting_first_sync").equals(Value.FALSE));

    assertThat(sites.get(0, "case")).isNotNull();
    assertThat(new SiteOperator(sites, 2).getStatus("awaiting_first_sync")).isEqualTo(Value.TRUE);
  }
}
