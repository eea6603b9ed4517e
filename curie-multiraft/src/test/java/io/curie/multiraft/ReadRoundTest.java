package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void readsAndWritesShareOneBatchPerSlowRoundTrip() {
    setDelay(5_000);
    long startCount = cluster.messageCount;
    List<TestCluster.Outcome> outcomes = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      outcomes.add(cluster.read(first, count % GROUP_COUNT));
      outcomes.add(cluster.propose(first, count % GROUP_COUNT));
      cluster.runFor(1);
    }
    long messageCount = cluster.messageCount - startCount;
    cluster.runUntil(200, () -> outcomes.stream().allMatch(outcome -> outcome.isSuccess));

    // Each follower also acknowledges its syncs. Unpaced, the leader alone sends 800 batches.
    assertThat(messageCount).isLessThan(300);
  }

  @Test
  void fastRoundTripHoldsNoRead() {
    setDelay(200);
    cluster.read(second, 0);
    long startCount = cluster.statusRequestCount;
    cluster.read(second, 1);
    cluster.read(second, 2);

    assertThat(cluster.statusRequestCount - startCount).isEqualTo(2);
  }

  @Test
  void tickReleasesReadsBehindLostRequest() {
    setDelay(5_000);
    cluster.setIsolated(second.id, true);
    TestCluster.Outcome lost = cluster.read(second, 0);
    cluster.setIsolated(second.id, false);
    TestCluster.Outcome held = cluster.read(second, 1);

    assertThat(cluster.runUntil(200, () -> lost.isSuccess && held.isSuccess)).isLessThan(65_000);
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

  /** Sets the one-way delay, and lets the first two nodes measure it. */
  private void setDelay(int delayMicros) {
    cluster.minDelayMicros = delayMicros;
    cluster.maxDelayMicros = delayMicros + 1;
    for (int count = 0; count < 10; count++) {
      pollAllGroups(first);
      pollAllGroups(second);
    }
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
