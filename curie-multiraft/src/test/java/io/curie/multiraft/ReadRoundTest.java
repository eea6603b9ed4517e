package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Read rounds for all groups of nodes 0 to 2, which node 0 leads. */
final class ReadRoundTest {
  private static final int GROUP_COUNT = 40;

  private final TestCluster cluster = new TestCluster(1, 4);
  private final TestNode first = cluster.nodes.get(0);
  private final TestNode second = cluster.nodes.get(1);

  @BeforeEach
  void createGroups() {
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      cluster.createGroup(groupId, List.of(0, 1, 2));
    }
    cluster.runUntil(1_000, cluster::isConverged);
  }

  @Test
  void leaderConfirmsAllGroupsWithoutWaitingForDeadFollower() {
    second.crash();
    long startMicros = cluster.nowMicros;

    assertThat(pollAllGroups(first).values()).containsOnly(0L);
    assertThat(cluster.nowMicros - startMicros).isLessThanOrEqualTo(2L * cluster.maxDelayMicros);
  }

  @Test
  void readOfLeaderAsksOneFollower() {
    pollAllGroups(first);
    cluster.runFor(10);
    long startCount = cluster.statusRequestCount;
    for (int count = 0; count < 100; count++) {
      measureReadMicros(first);
    }
    assertThat(cluster.statusRequestCount - startCount).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leaderHedgesAndThenAvoidsSilentFollower(int silentNode) {
    pollAllGroups(first);
    cluster.runFor(10);
    cluster.setIsolated(silentNode, true);
    for (int count = 0; count < 20; count++) {
      assertThat(measureReadMicros(first)).isLessThanOrEqualTo(2_000 + 2L * cluster.maxDelayMicros);
      cluster.runFor(5);
    }
    for (int count = 0; count < 20; count++) {
      assertThat(measureReadMicros(first)).isLessThanOrEqualTo(2L * cluster.maxDelayMicros);
      cluster.runFor(5);
    }
  }

  @Test
  void readsDuringRoundShareTheNextOne() {
    cluster.minDelayMicros = 5_000;
    cluster.maxDelayMicros = 5_001;
    long startCount = cluster.statusRequestCount;
    List<TestCluster.Outcome> outcomes = new ArrayList<>();
    for (int count = 0; count < 9; count++) {
      outcomes.add(cluster.read(second, count));
      cluster.runFor(1);
    }
    cluster.runFor(12);

    assertThat(outcomes).allMatch(outcome -> outcome.isSuccess);
    // A tick may send the second request early, so that the last reads need a third.
    assertThat(cluster.statusRequestCount - startCount).isBetween(2L, 3L);
  }

  @Test
  void isolatedReplicaConfirmsNothingFromEarlierRound() {
    for (TestNode node : List.of(first, second)) {
      assertThat(pollAllGroups(node).values()).containsOnly(0L);
      cluster.setIsolated(node.id, true);
      assertThat(pollAllGroups(node).values()).containsOnly(-1L);
      cluster.setIsolated(node.id, false);
    }
  }

  @Test
  void destroyedReplicaConfirmsNothing() {
    assertThat(pollAllGroups(first)).containsEntry(7, 0L);

    second.runNow(() -> second.host.destroyReplica(7));
    cluster.setIsolated(2, true);

    assertThat(pollAllGroups(first)).containsEntry(7, -1L).containsEntry(8, 0L);
  }

  /** The removed follower never learns of its removal, and its peer still answers every round. */
  @Test
  void removedFollowerServesNoRead() {
    assertThat(pollAllGroups(second)).containsEntry(7, 0L);

    first.runNow(() -> assertThat(first.getGroup(7).removeMember(1)).isTrue());

    assertThat(pollAllGroups(second)).containsEntry(7, -1L).containsEntry(8, 0L);
    assertThat(cluster.awaitSuccess(cluster.propose(first, 7))).isTrue();
    assertThat(cluster.awaitSuccess(cluster.read(second, 7))).isFalse();
  }

  @Test
  void followerLearnsReadTagUntilItExpires() {
    first.stateMachines.get(7).readTag = 5;
    first.runNow(first.getGroup(7)::publishReadTag);
    assertThat(pollAllGroups(second)).containsEntry(7, 5L);

    first.expiredReadTag = 5;

    assertThat(pollAllGroups(second)).containsEntry(7, 0L);
  }

  @Test
  void groupIsUnchangedUntilItsCommitIndexOrReadTagChanges() {
    assertThat(listChangedGroups(second)).hasSize(GROUP_COUNT);
    assertThat(listChangedGroups(second)).isEmpty();

    assertThat(cluster.awaitSuccess(cluster.propose(first, 7))).isTrue();
    assertThat(listChangedGroups(second)).containsExactly(7);

    first.expiredReadTag = 5;
    assertThat(listChangedGroups(second)).hasSize(GROUP_COUNT);
    second.expiredReadTag = 5;
    assertThat(listChangedGroups(second)).hasSize(GROUP_COUNT);
  }

  @Test
  void unconfirmedGroupIsNeverUnchanged() {
    listChangedGroups(second);
    first.runNow(() -> assertThat(first.getGroup(7).removeMember(1)).isTrue());
    assertThat(listChangedGroups(second)).containsExactly(7);
    assertThat(listChangedGroups(second)).containsExactly(7);

    cluster.setIsolated(second.id, true);
    assertThat(listChangedGroups(second)).hasSize(GROUP_COUNT);
  }

  /** Returns the duration of a successful barrier of one group. */
  private long measureReadMicros(TestNode node) {
    var outcome = new TestCluster.Outcome();
    var listener =
        new BarrierListener() {
          @Override
          public void onReady(long readTag) {
            outcome.complete(true);
          }

          @Override
          public void onFailed() {
            outcome.complete(false);
          }
        };
    node.runNow(() -> node.getGroup(7).awaitReadBarrier(listener));
    return cluster.runUntil(200, () -> outcome.isSuccess);
  }

  private List<Integer> listChangedGroups(TestNode node) {
    var pendingIds = new BitSet();
    pendingIds.set(0, GROUP_COUNT);
    var changedIds = (BitSet) pendingIds.clone();
    RoundListener listener =
        (_, ended, unchanged) -> {
          pendingIds.andNot(ended);
          changedIds.andNot(unchanged);
        };
    node.runNow(() -> node.host.startReadRound(pendingIds, listener));
    cluster.runUntil(200, pendingIds::isEmpty);
    return changedIds.stream().boxed().toList();
  }

  /** Returns the result of {@link Group#pollReadBarrier} after one round, by group id. */
  private Map<Integer, Long> pollAllGroups(TestNode node) {
    var groupIds = new BitSet();
    groupIds.set(0, GROUP_COUNT);
    Map<Integer, Long> results = new HashMap<>();
    RoundListener listener =
        (round, ended, _) ->
            ended.stream()
                .forEach(
                    id ->
                        assertThat(results.put(id, node.getGroup(id).pollReadBarrier(round)))
                            .isNull());
    node.runNow(() -> node.host.startReadRound(groupIds, listener));
    cluster.runUntil(200, () -> results.size() == GROUP_COUNT);
    return results;
  }
}
