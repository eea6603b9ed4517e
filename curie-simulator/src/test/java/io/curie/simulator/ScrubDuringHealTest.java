package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ScrubDuringHealTest {
  private static final Tuning FREQUENT_SCRUBS =
      new Tuning(
          4 << 20, 8 << 20, 64, 1 << 20, 4 << 20, 64 << 10, 2000, 1 << 30, Duration.ofMillis(500));

  @Test
  void replicasThatHaveRunDifferentJoinsAreEqual() {
    var sites =
        new ScriptedCluster(
            1, ClusterSettings.of(2, 3, 1, 1, FREQUENT_SCRUBS).withCosts(CostModel.of(1)));
    sites.isolate(1);
    sites.runSeconds(4);
    Update update = Update.builder().set("status", "open").build();
    for (int id = 0; id < 6000; id++) {
      sites.cluster.submit(1, new Request.UpdateRecord(TABLE, "case-" + id, update, null), _ -> {});
      sites.cluster.getEvents().runFor(Duration.ofNanos(300_000));
    }
    sites.runSeconds(3);
    sites.cluster.getNodes(0).getLast().setCpuSlowdown(8);

    sites.heal();

    assertThat(sites.awaitConvergence()).hasSize(6000);
    assertThat(new SiteOperator(sites, 0).getStatus("scrub", "replica_mismatch_count").asLong())
        .isZero();
  }
}
