package io.curie.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.TestNetwork;
import io.curie.control.api.HostStatus;
import io.curie.control.api.SiteLayout;
import io.curie.control.api.SiteLayout.Move;
import io.curie.control.layout.PlacementRisks.Shortage;
import io.curie.multiraft.GroupHost;
import io.curie.runtime.ClusterConfig.Node;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class PlacementTest {
  private Set<Integer> fullNodeIds = Set.of();
  private int moveCount;

  @ParameterizedTest(name = "nodes={0} zones={1} partitions={2}")
  @CsvSource(
      textBlock =
          """
          # nodes, zones, partitions, largest replica count difference, most peers
          3, 3, 12, 0, 2
          3, 1, 4, 0, 2
          4, 1, 16, 0, 3
          5, 5, 32, 1, 4
          6, 3, 64, 1, 2
          7, 2, 64, 1, 6
          39, 3, 1024, 1, 2
          40, 4, 1024, 1, 4
          40, 3, 1024, 6, 6
          100, 5, 1024, 1, 4
          100, 1, 16, 1, 2
          """)
  void balancesReplicasOverFewPeers(
      int nodeCount, int zoneCount, int partitionCount, int maxDifference, int maxPeerCount) {
    SiteLayout layout = createLayout(nodeCount, zoneCount, partitionCount);
    checkZones(layout);
    assertThat(getDifference(layout, List::contains)).isLessThanOrEqualTo(maxDifference);
    assertThat(getDifference(layout, (replicas, id) -> replicas.getFirst().equals(id)))
        .isLessThanOrEqualTo(1);
    for (Node node : layout.nodes()) {
      long peerCount =
          layout.replicas().stream()
                  .filter(replicas -> replicas.contains(node.id()))
                  .flatMap(List::stream)
                  .distinct()
                  .count()
              - 1;
      assertThat(peerCount).isLessThanOrEqualTo(maxPeerCount);
    }
    assertThat(layout.controlMembers()).doesNotHaveDuplicates().hasSize(nodeCount < 5 ? 3 : 5);
    rebalance(layout, _ -> {}, Set.of());
    assertThat(moveCount).isZero();
  }

  @Test
  void layoutWithOnlyDrainedNodesKeepsItsReplicas() {
    var editor = new LayoutEditor(createLayout(4, 1, 4));
    List.of(0, 1, 2, 3).forEach(editor::drainNode);
    editor.setReplicas(0, List.of(1, 2, 3));
    SiteLayout layout = editor.build();

    var next = new LayoutEditor(layout);
    new Rebalancer(next, Set.of(), Set.of(), Set.of()).planMoves(true);

    assertThat(next.build()).isEqualTo(layout);
    assertThat(Placement.estimateRemainingMoves(layout, Set.of())).isPositive();
  }

  @Test
  void movesOnlyTheShareOfANewNode() {
    SiteLayout layout =
        rebalance(
            createLayout(7, 1, 64),
            editor -> editor.putNode(TestNetwork.createNode(7, 1)),
            Set.of());
    assertThat(getDifference(layout, List::contains)).isZero();
    assertThat(moveCount).isEqualTo(64 * 3 / 8);
  }

  @Test
  void remainingMovesCountDownToZero() {
    var editor = new LayoutEditor(createLayout(7, 1, 64));
    editor.putNode(TestNetwork.createNode(7, 1));
    for (int expectedCount = 64 * 3 / 8; expectedCount >= 0; expectedCount -= 2) {
      new Rebalancer(editor, Set.of(), Set.of(), Set.of()).planMoves(true);
      assertThat(Placement.estimateRemainingMoves(editor.build(), Set.of()))
          .isEqualTo(expectedCount);
      editor.build().moves().forEach(move -> editor.finishMove(move.group()));
    }
  }

  @Test
  void replacesADeadNodeOnlyIfAnotherCanTakeItsReplicas() {
    SiteLayout small = createLayout(3, 3, 8);
    assertThat(rebalance(small, _ -> {}, Set.of(1))).isEqualTo(small);
    SiteLayout large = rebalance(createLayout(6, 3, 8), _ -> {}, Set.of(1));
    assertThat(large.replicas()).noneMatch(replicas -> replicas.contains(1));
    assertThat(large.controlMembers()).containsExactlyInAnyOrder(0, 2, 3, 4, 5);
    checkZones(large);
  }

  @Test
  void controlGroupReturnsToAZoneAfterItsOutage() {
    SiteLayout duringOutage = rebalance(createLayout(9, 3, 12), _ -> {}, Set.of(2, 5, 8));
    assertThat(duringOutage.controlMembers()).doesNotContain(2, 5, 8);
    checkControlZones(rebalance(duringOutage, _ -> {}, Set.of()));
  }

  @Test
  void controlGroupGrowsOnlyIfNoZoneGetsItsMajority() {
    SiteLayout layout = createLayout(3, 3, 12);
    for (int id : List.of(3, 6, 9)) {
      layout = rebalance(layout, editor -> editor.putNode(TestNetwork.createNode(id, 3)), Set.of());
      assertThat(layout.controlMembers()).containsExactlyInAnyOrder(0, 1, 2);
    }
    SiteLayout repaired =
        rebalance(
            layout,
            editor -> editor.setReplicas(GroupHost.CONTROL_GROUP, List.of(0, 3, 6, 1, 2)),
            Set.of());
    assertThat(repaired.controlMembers()).hasSize(3).contains(1, 2);
    layout = rebalance(layout, editor -> editor.putNode(TestNetwork.createNode(4, 3)), Set.of());
    assertThat(layout.controlMembers()).hasSize(5).contains(1, 2, 4);
  }

  @Test
  void replacingADeadControlMemberGivesNoZoneTheMajority() {
    SiteLayout layout =
        rebalance(
            createLayout(5, 3, 12),
            editor -> editor.putNode(TestNetwork.createNode(6, 3)),
            Set.of());
    assertThat(rebalance(layout, _ -> {}, Set.of(4)).controlMembers()).hasSize(3).contains(1, 2);
  }

  @Test
  void fullSpareNodeGivesNoZoneTheMajority() {
    SiteLayout layout =
        rebalance(
            createLayout(5, 3, 12),
            editor -> List.of(6, 7).forEach(id -> editor.putNode(TestNetwork.createNode(id, 3))),
            Set.of());
    fullNodeIds = Set.of(7);
    assertThat(rebalance(layout, editor -> editor.drainNode(4), Set.of()).controlMembers())
        .hasSize(3)
        .contains(1, 2);
  }

  @Test
  void movesAvoidAndLeaveANodeWhoseDiskIsFull() {
    SiteLayout before = createLayout(6, 1, 24);
    var editor = new LayoutEditor(before);
    editor.drainNode(5);
    new Rebalancer(editor, Set.of(), Set.of(), Set.of()).planMoves(true);
    int fullId = editor.build().moves().getFirst().joiningNodeId();
    fullNodeIds = Set.of(fullId);

    SiteLayout after = rebalance(editor.build(), _ -> {}, Set.of());

    assertThat(after.replicas()).noneMatch(replicas -> replicas.contains(5));
    assertThat(IntStream.range(0, 24))
        .noneMatch(
            partition ->
                after.hasReplica(partition, fullId) && !before.hasReplica(partition, fullId));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void convergesAfterEachNodeChange(int seed) {
    var random = new SplittableRandom(seed);
    int zoneCount = random.nextInt(1, 5);
    SiteLayout layout = createLayout(random.nextInt(3, 12), zoneCount, random.nextInt(1, 64));
    for (int change = 0; change < 8; change++) {
      List<Node> active = new LayoutEditor(layout).getActiveNodes();
      Node added = TestNetwork.createNode(layout.nodes().size(), zoneCount);
      int drainedId = active.get(random.nextInt(active.size())).id();
      boolean isDrain = active.size() > 3 && random.nextBoolean();
      layout =
          rebalance(
              layout,
              isDrain ? editor -> editor.drainNode(drainedId) : editor -> editor.putNode(added),
              Set.of());
      checkZones(layout);
      checkControlZones(layout);
      for (int id : layout.drainedNodeIds()) {
        assertThat(layout.replicas()).noneMatch(replicas -> replicas.contains(id));
        assertThat(layout.controlMembers()).doesNotContain(id);
      }
      if (zoneCount == 1) {
        assertThat(getDifference(layout, List::contains)).isLessThanOrEqualTo(1);
      }
    }
  }

  private static SiteLayout createLayout(int nodeCount, int zoneCount, int partitionCount) {
    return Placement.createLayout(
        TestNetwork.createCluster(nodeCount, zoneCount, partitionCount, 4), 1);
  }

  /** Applies {@code edit}, then plans and completes rounds of moves until none is left. */
  private SiteLayout rebalance(
      SiteLayout layout, Consumer<LayoutEditor> edit, Set<Integer> deadNodeIds) {
    var editor = new LayoutEditor(layout);
    edit.accept(editor);
    for (int round = 0; round < 200; round++) {
      SiteLayout before = editor.build();
      new Rebalancer(editor, deadNodeIds, deadNodeIds, fullNodeIds).planMoves(true);
      SiteLayout after = editor.build();
      if (after.equals(before)) {
        return after;
      }
      assertThat(
              after.moves().stream().collect(Collectors.groupingBy(Move::joiningNodeId)).values())
          .allMatch(moves -> moves.size() <= 2);
      moveCount += after.moves().size();
      after.moves().forEach(move -> editor.finishMove(move.group()));
    }
    throw new AssertionError("rebalancing did not end in 200 rounds");
  }

  /** No zone with a spare node may have two control members fewer than another zone. */
  private static void checkControlZones(SiteLayout layout) {
    List<String> zones =
        layout.controlMembers().stream().map(id -> layout.findNode(id).zone()).toList();
    int maxCount =
        zones.stream().mapToInt(zone -> Collections.frequency(zones, zone)).max().orElseThrow();
    assertThat(new LayoutEditor(layout).getActiveNodes())
        .allMatch(
            node ->
                layout.controlMembers().contains(node.id())
                    || Collections.frequency(zones, node.zone()) >= maxCount - 1);
  }

  private static void checkZones(SiteLayout layout) {
    long zoneCount =
        new LayoutEditor(layout).getActiveNodes().stream().map(Node::zone).distinct().count();
    for (List<Integer> replicas : layout.replicas()) {
      assertThat(replicas).hasSize(3).doesNotHaveDuplicates();
      assertThat(replicas.stream().map(id -> layout.findNode(id).zone()).distinct())
          .hasSize((int) Math.min(3, zoneCount));
    }
  }

  /** Returns the largest difference between two active nodes' counts of matching partitions. */
  private static int getDifference(SiteLayout layout, BiPredicate<List<Integer>, Integer> matches) {
    IntSummaryStatistics counts =
        new LayoutEditor(layout)
            .getActiveNodes().stream()
                .mapToInt(
                    node ->
                        (int)
                            layout.replicas().stream()
                                .filter(replicas -> matches.test(replicas, node.id()))
                                .count())
                .summaryStatistics();
    return counts.getMax() - counts.getMin();
  }

  @Test
  void findsZonesThatHoldAMajority() {
    assertThat(new PlacementRisks(createLayout(6, 3, 12)).countMajoritiesByZone()).isEmpty();
    assertThat(new PlacementRisks(createLayout(3, 2, 12)).countMajoritiesByZone())
        .isEqualTo(Map.of("zone0", 13));
  }

  @Test
  void findsRebuildsThatWouldFillTheOnlyZonePeer() {
    SiteLayout layout = createLayout(7, 3, 60);
    Map<Integer, HostStatus> hosts = new TreeMap<>();
    for (int id = 0; id < 7; id++) {
      long replicaCount = id % 3 == 0 ? 20 : 30;
      hosts.put(
          id, new HostStatus("1", replicaCount << 30, (id == 5 ? 31L : 15L) << 30, List.of()));
    }

    assertThat(new PlacementRisks(layout).listShortages(hosts))
        .containsExactly(
            new Shortage(1, List.of(4)), new Shortage(4, List.of(1)), new Shortage(5, List.of(2)));
  }
}
