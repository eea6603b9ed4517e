package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class HotPartitionTest {
  private static final int WRITES_PER_SECOND = 100;
  private static final int PARTITION = 1;

  /** The leader's slow log stands for the requests that only it serves. */
  @Test
  void partitionThatSlowsEachLeaderTriesEachReplicaOnce() {
    var sites =
        new ScriptedCluster(
            1, ClusterSettings.of(1, 3, 9, 1, Tuning.DEFAULT).withCosts(CostModel.of(1)));
    Update update = Update.builder().increment("count", 1).build();
    var write = new Request.UpdateRecord(Schema.TABLE, sites.findKey(PARTITION), update, null);
    int leaderNode = sites.listLeaders(0).get(PARTITION);
    int moveCount = 0;

    for (int second = 0; second < 60; second++) {
      for (SimulatedNode node : sites.cluster.getNodes(0)) {
        boolean isSlow = second >= 10 && node.getId() == leaderNode;
        node.setLogDelayNanos(isSlow ? Duration.ofMillis(60).toNanos() : 0);
      }
      for (int count = 0; count < WRITES_PER_SECOND; count++) {
        sites.cluster.submit(0, write, _ -> {});
        sites.runSeconds(1.0 / WRITES_PER_SECOND);
      }
      int previousNode = leaderNode;
      leaderNode = sites.listLeaders(0).get(PARTITION);
      moveCount += leaderNode == previousNode ? 0 : 1;
    }

    assertThat(moveCount).isBetween(1, 2);
    sites.cluster.awaitResponses();
    assertThat(sites.awaitTotalCount()).isEqualTo(60 * WRITES_PER_SECOND);
  }
}
