package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.ShardWeight;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutEditor;
import io.curie.control.layout.Placement;
import io.curie.control.layout.Rebalancer;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WeightControllerTest {
  private static final int SILENT = -1;
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          List.of(
              new ClusterConfig.Site(
                  "east",
                  IntStream.range(0, 5)
                      .mapToObj(
                          id ->
                              new ClusterConfig.Node(
                                  id, "zone" + id, "host" + id + ":1", "host" + id + ":2"))
                      .toList())),
          20,
          1,
          new byte[32]);
  private SiteLayout layout = Placement.createLayout(CLUSTER, 0);
  private WeightController controller = new WeightController(CLUSTER, 0, List.of());
  private List<Integer> laggingNodeIds = List.of();

  @Test
  void ignoresUniformOverloadShortStallsAndSmallDelays() {
    runRounds(40, 300, 500, 900, 400, 600);
    assertThat(controller.listReducedWeights()).isEmpty();
    runRounds(40, 0, 0, 9, 0, 0);
    for (int stall = 0; stall < 10; stall++) {
      runRounds(3, 1, 1, 500, 1, 1);
      assertThat(controller.listReducedWeights()).isEmpty();
      runRounds(1, 1, 1, 1, 1, 1);
    }
  }

  @Test
  void onlyTwoSecondsOfDelayMoveLoadToBusyPeers() {
    runRounds(7, 16, 16, 200, 16, 16);
    assertThat(controller.listReducedWeights()).isEmpty();

    runRounds(2, 16, 16, 200, 16, 16);
    assertThat(controller.listReducedWeights()).map(ShardWeight::node).containsExactly(2);
  }

  @Test
  void shardWithHundredsOfLeadershipsKeepsThemThroughABurstOfDelay() {
    var cluster = new ClusterConfig(CLUSTER.sites(), 1024, 1, new byte[32]);
    layout = Placement.createLayout(cluster, 0);
    controller = new WeightController(cluster, 0, List.of());
    runRounds(20, 40, 40, 500, 40, 40);
    assertThat(controller.listReducedWeights()).isEmpty();

    runRounds(10, 40, 40, 500, 40, 40);
    assertThat(controller.listReducedWeights()).map(ShardWeight::node).containsExactly(2);
  }

  @Test
  void onlyFiveSecondsOfDelayMoveLoadDuringACatchUp() {
    runRounds(1, 1, 1, 1, 1, 1);
    for (int round = 0; round < 20; round++) {
      assertThat(controller.listReducedWeights()).isEmpty();
      controller.recordCatchUp();
      runRounds(1, 1, 1, 500, 1, 1);
    }

    assertThat(controller.listReducedWeights()).map(ShardWeight::node).containsExactly(2);
  }

  @Test
  void spikeIsIgnoredOnlyShortlyAfterACatchUp() {
    controller.recordCatchUp();
    runRounds(12, 1, 1, 1, 1, 1);
    runRounds(6, 1, 1, 500, 1, 1);
    runRounds(4, 1, 1, 1, 1, 1);
    assertThat(controller.listReducedWeights()).isEmpty();

    runRounds(6, 1, 1, 500, 1, 1);
    assertThat(controller.listReducedWeights()).map(ShardWeight::node).containsExactly(2);
  }

  @Test
  void lowersAWeightInProportionAndKeepsItBetweenTheLimits() {
    runRounds(5, 1, 1, 20, 1, 1);
    runRounds(100, 1, 1, 8, 1, 1);
    assertThat(controller.listReducedWeights()).containsExactly(new ShardWeight(2, 0, 25, true));
  }

  @Test
  void twoSlowShardsOfTheSamePartitionsDoNotExcuseEachOther() {
    List<ClusterConfig.Node> nodes =
        IntStream.range(0, 6)
            .mapToObj(id -> new ClusterConfig.Node(id, "zone" + id % 3, id + ":1", id + ":2"))
            .toList();
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Site("east", nodes)), 12, 1, new byte[32]);
    layout = Placement.createLayout(cluster, 0);
    controller = new WeightController(cluster, 0, List.of());

    runRounds(8, 60, 60, 2, 2, 2, 2);

    assertThat(controller.listReducedWeights()).map(ShardWeight::node).containsExactly(0, 1);
  }

  @Test
  void keepsAMajorityAtFullWeight() {
    runRounds(8, 500, 1, 1, 1, 1);
    runRounds(8, 500, 1, 1, 1, 500);
    runRounds(20, 500, 1, 50_000, 1, 500);
    assertThat(controller.listReducedWeights()).map(ShardWeight::node).hasSize(2);
  }

  @Test
  void majorityReturnsToFullWeightAfterAllShardsWereSilent() {
    runRounds(6, 1, SILENT, SILENT, SILENT, SILENT);
    runRounds(6, SILENT, 1, 1, 1, 1);

    assertThat(controller.listReducedWeights()).map(ShardWeight::node).hasSize(2).contains(0);
  }

  @Test
  void returningShardRisesOnlyAfterItsCatchUpAlsoUnderANewCoordinator() {
    runRounds(6, 1, SILENT, 1, 1, 1);
    controller = new WeightController(CLUSTER, 0, controller.listReducedWeights());
    for (int round = 0; round < 10; round++) {
      runRounds(1, 1, SILENT, 1, 1, 1);
      assertThat(getPercent()).isZero();
    }
    laggingNodeIds = List.of(1);
    runRounds(20, 1, 1, 1, 1, 1);
    laggingNodeIds = List.of();
    runRounds(20, 1, 3000, 1, 1, 1);
    assertThat(controller.listReducedWeights()).containsExactly(new ShardWeight(1, 0, 0, true));
    runRounds(10, 1, 1, 1, 1, 1);
    assertThat(getPercent()).isBetween(1, 50);
    runRounds(40, 1, 1, 1, 1, 1);
    assertThat(controller.listReducedWeights()).isEmpty();
  }

  @Test
  void shardThatIsSlowOnlyUnderLoadIsRetriedEverMoreRarely() {
    int slowRoundCount = 0;
    for (int round = 0; round < 2400; round++) {
      boolean isOverloaded = getPercent() > 10;
      slowRoundCount += isOverloaded ? 1 : 0;
      runRounds(1, 1, isOverloaded ? 200 : 1, 1, 1, 1);
    }
    assertThat(slowRoundCount).isBetween(30, 50);
  }

  @Test
  void addedNodeStartsWithoutLoad() {
    runRounds(1, 1, 1, 1, 1, 1);
    var editor = new LayoutEditor(layout);
    editor.putNode(new ClusterConfig.Node(5, "zone5", "host5:1", "host5:2"));
    new Rebalancer(editor, Set.of(), Set.of(), Set.of()).planMoves(/* mayBalance= */ true);
    layout = editor.build();
    runRounds(2, 1, 1, 1, 1, 1, 1);
    assertThat(controller.listReducedWeights()).containsExactly(new ShardWeight(5, 0, 6, false));
  }

  /** Returns the only reduced weight, if there is one. */
  private int getPercent() {
    List<ShardWeight> weights = controller.listReducedWeights();
    return weights.isEmpty() ? ShardWeight.FULL : weights.getFirst().percent();
  }

  private void runRounds(int roundCount, int... delayMillis) {
    for (int round = 0; round < roundCount; round++) {
      for (int node = 0; node < delayMillis.length; node++) {
        if (delayMillis[node] != SILENT) {
          controller.recordReport(
              new Address(0, node, 0), delayMillis[node] * 1000L, laggingNodeIds);
        }
      }
      controller.updateWeights(layout);
    }
  }
}
