package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site 0 has a tenth of its CPU, and site 1 writes a burst while it is cut off. */
final class SaturatedHealTest {
  private final ScriptedCluster sites =
      new ScriptedCluster(
          1, ClusterSettings.of(2, 3, 48, 1, Tuning.DEFAULT).withCosts(CostModel.of(4)));

  @BeforeEach
  void writeInSplit() {
    sites.isolate(0);
    Update update = Update.builder().set("status", "open").build();
    for (int index = 0; index < 4000; index++) {
      sites.cluster.submit(
          1, new Request.UpdateRecord(TABLE, "case-" + index, update, null), _ -> {});
      sites.cluster.getEvents().runFor(Duration.ofNanos(300_000));
    }
    sites.cluster.awaitResponses();
    sites.cluster.getNodes(0).forEach(node -> node.setCpuSlowdown(10));
  }

  @Test
  void queriesTakeUnderASecondDuringTheSplit() {
    assertThat(measureSlowestQuery()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void queriesTakeUnderASecondDuringTheHeal() {
    sites.heal();

    assertThat(measureSlowestQuery()).isLessThan(Duration.ofSeconds(1));
  }

  private Duration measureSlowestQuery() {
    EventQueue events = sites.cluster.getEvents();
    var query =
        new Request.Query(TABLE, INDEX, Where.equal("status", "closed"), Order.ANY, 10, null, null);
    long maxNanos = 0;
    for (int count = 0; count < 40; count++) {
      sites.runSeconds(0.1);
      long startNanos = events.getNowNanos();
      assertThat(sites.call(0, query)).isInstanceOf(Response.QueryPage.class);
      maxNanos = Math.max(maxNanos, events.getNowNanos() - startNanos);
    }
    return Duration.ofNanos(maxNanos);
  }
}
