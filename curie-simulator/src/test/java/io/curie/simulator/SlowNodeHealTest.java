package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site 0 receives a catch-up that takes its nodes about 15 s. */
final class SlowNodeHealTest {
  private static final int KEY_COUNT = 2400;
  private static final int SLOWDOWN = 200;
  private static final int LEADER_COUNT = 4;
  private static final int SLOW_NODE = 3;
  private static final Tuning BOUNDS =
      new Tuning(4 << 20, 8 << 20, 64, 1 << 20, 4 << 20, 512, 2000, 1 << 30, Duration.ofDays(1));

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 5, 20, 1, BOUNDS).withCosts(CostModel.of(1)));
  private final SiteOperator site = new SiteOperator(sites, 0);

  /** The status of the catch-up in each second. */
  private final List<Map<String, Value>> statuses = new ArrayList<>();

  private long minLeaderCount = Long.MAX_VALUE;

  @BeforeEach
  void writeInSplit() {
    sites.isolate(0);
    sites.runSeconds(4);
    Update update = Update.builder().set("status", "open").build();
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.cluster.submit(
          1, new Request.UpdateRecord(TABLE, "case-" + index, update, null), _ -> {});
      sites.cluster.getEvents().runFor(Duration.ofNanos(150_000));
    }
    sites.cluster.awaitResponses();
    sites.cluster.getNodes(0).forEach(node -> node.setCpuSlowdown(SLOWDOWN));
  }

  @Test
  void equalNodesKeepTheirLeaderships() {
    runTransfer();

    assertThat(minLeaderCount).isEqualTo(LEADER_COUNT);
    assertThat(statuses).map(status -> status.get("percent").asLong()).isSorted();
    assertThat(statuses.getLast().get("percent").asLong()).isBetween(60L, 90L);
  }

  @Test
  void slowNodeGivesUpItsLeadershipsUntilTheAdmission() {
    sites.cluster.getNodes(0).get(SLOW_NODE).setCpuSlowdown(3 * SLOWDOWN);

    runTransfer();

    assertThat(statuses.get(2)).containsEntry("slowest_node", Value.from(SLOW_NODE));
    assertThat(minLeaderCount).isLessThanOrEqualTo(1);
    sites.cluster.getNodes(0).forEach(node -> node.setCpuSlowdown(1));
    site.waitUntil(_ -> countLeaders() == LEADER_COUNT);
  }

  private void runTransfer() {
    sites.heal();
    site.waitUntil(_ -> !site.getStatus("peers", 0, "catch_up").equals(Value.NULL));
    do {
      statuses.add(site.getStatus("peers", 0, "catch_up").asMap());
      minLeaderCount = Math.min(minLeaderCount, countLeaders());
      sites.runSeconds(1);
    } while (statuses.getLast().get("state").equals(Value.of("transferring")));
  }

  private long countLeaders() {
    return site.getStatus("nodes", SLOW_NODE, "leader_count").asLong();
  }
}
