package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.TestCluster.Outcome;
import io.curie.multiraft.TestNode.DiskImage;
import io.curie.storage.wal.MemoryDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Named scenarios on a group of nodes 0 to 2, led by node 0. All durations are simulated. */
final class GroupHostTest {
  private static final int GROUP = 0;

  private final TestCluster cluster = new TestCluster(1, 4);
  private final TestNode first = cluster.nodes.get(0);
  private final TestNode second = cluster.nodes.get(1);
  private final TestNode third = cluster.nodes.get(2);
  private final TestNode spare = cluster.nodes.get(3);

  @BeforeEach
  void createGroup() {
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.runUntil(300, cluster::isConverged);
    assertThat(cluster.findLeader(GROUP)).isSameAs(first);
    writeCommands(5);
  }

  @AfterEach
  void verifyConvergence() {
    cluster.runUntil(5_000, cluster::isConverged);
    cluster.verifyStoredRows();
  }

  @Test
  void electsSuccessorWithinOneSecond() {
    for (int round = 0; round < 200; round++) {
      TestNode leader = cluster.findLeader(GROUP);
      leader.crash();
      cluster.runUntil(1_000, () -> cluster.findLeader(GROUP) != null);
      leader.start();
      cluster.runFor(300 + cluster.random.nextInt(100));
    }
  }

  /** A replica without a membership sends nothing by itself, so it must repeat its handshake. */
  @Test
  void fillsEmptyReplicaAfterLossesInItsHandshake() {
    for (int seed = 0; seed < 100; seed++) {
      var lossy = new TestCluster(seed, 4);
      lossy.createGroup(GROUP, List.of(0, 1, 2));
      lossy.runUntil(1_000, lossy::isConverged);
      TestNode leader = lossy.findLeader(GROUP);
      leader.runNow(() -> assertThat(leader.getGroup(GROUP).addLearner(3)).isTrue());
      lossy.lossPercent = 50;
      lossy.runFor(10_000);
      lossy.lossPercent = 0;
      TestNode learner = lossy.nodes.get(3);
      learner.runNow(() -> learner.host.createEmptyReplica(GROUP));
      lossy.runUntil(15_000, () -> learner.getGroup(GROUP).hasState());
    }
  }

  @Test
  void keepsLeaderWhileFollowerIsIsolatedOrDisksAreSlow() {
    cluster.setIsolated(third.id, true);
    cluster.runFor(5_000);
    cluster.setIsolated(third.id, false);
    setSyncMicros(1_200_000);
    writeCommands(3);
    setSyncMicros(1_000);
    assertThat(third.getGroup(GROUP).getTerm()).isEqualTo(1);
  }

  @Test
  void electsLeaderWhileSyncsOutlastElectionTimeout() {
    setSyncMicros(900_000);
    first.crash();
    cluster.runUntil(20_000, () -> cluster.findLeader(GROUP) != null);
    setSyncMicros(1_000);
    first.start();
  }

  @Test
  void announcedCommitIndexReachesFollowersBeforeTheNextTick() {
    for (int round = 0; round < 20; round++) {
      assertThat(cluster.awaitSuccess(cluster.propose(first, GROUP))).isTrue();
      Group<Integer> leader = first.getGroup(GROUP);
      first.runNow(leader::announceCommitIndex);
      cluster.runFor(10);
      assertThat(List.of(second, third))
          .allMatch(node -> node.getGroup(GROUP).getAppliedIndex() == leader.getAppliedIndex());
    }
  }

  @Test
  void commandThatWaitsForTheDiskDelaysOnlyItsOwnGroup() {
    int otherGroup = GROUP + 1;
    cluster.createGroup(otherGroup, List.of(0, 1, 2));
    cluster.runUntil(1_000, cluster::isConverged);
    List<Runnable> pendingLoads = new ArrayList<>();
    first.stateMachines.get(GROUP).loadExecutor = pendingLoads::add;

    TestCluster.Outcome waiting = cluster.propose(first, GROUP);
    cluster.runFor(100);

    assertThat(cluster.awaitSuccess(cluster.propose(first, otherGroup))).isTrue();
    assertThat(waiting.isDone).isFalse();
    first.runNow(() -> pendingLoads.forEach(Runnable::run));
    assertThat(waiting.isSuccess).isTrue();
  }

  @Test
  void backlogIsLoadedOnlyShortlyBeforeItIsApplied() {
    Queue<Runnable> pendingLoads = new ArrayDeque<>();
    first.stateMachines.get(GROUP).loadExecutor = pendingLoads::add;
    List<TestCluster.Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      outcomes.add(cluster.propose(first, GROUP));
    }
    cluster.runFor(100);

    for (int index = 0; index < outcomes.size(); index++) {
      assertThat(outcomes.get(index).isDone).isFalse();
      assertThat(pendingLoads)
          .hasSize(Math.min(EntryApplier.MAX_LOADED_ENTRY_COUNT, outcomes.size() - index));
      first.runNow(pendingLoads.remove());
      assertThat(outcomes.get(index).isSuccess).isTrue();
    }
  }

  @Test
  void reportsAnApplyBacklogUntilItIsApplied() {
    assertThat(first.host.hasApplyBacklog()).isFalse();
    for (int index = 0; index < 12_000; index++) {
      cluster.propose(first, GROUP);
    }
    cluster.runUntil(1_000, () -> first.host.hasApplyBacklog());
    cluster.runUntil(20_000, cluster::isConverged);
    assertThat(first.host.hasApplyBacklog()).isFalse();
  }

  @Test
  void commitsOnlyAfterTwoSyncs() {
    setSyncMicros(400_000);
    first.minSyncMicros = 100;
    first.maxSyncMicros = 200;
    Outcome outcome = cluster.propose(first, GROUP);
    assertThat(cluster.runUntil(1_000, () -> outcome.isDone)).isGreaterThan(400_000);
  }

  @Test
  void isolatedLeaderServesNeitherReadsNorWrites() {
    cluster.setIsolated(first.id, true);
    Outcome write = cluster.propose(first, GROUP);
    assertThat(cluster.awaitSuccess(cluster.read(first, GROUP))).isFalse();
    assertThat(cluster.awaitSuccess(write)).isFalse();
    cluster.setIsolated(first.id, false);
  }

  @Test
  void barriersOfManyGroupsShareOneRoundTrip() {
    for (int groupId = 1; groupId < 20; groupId++) {
      cluster.createGroup(groupId, List.of(0, 1, 2));
    }
    cluster.runFor(1_010 - cluster.nowMicros / 1000 % 50);
    assertThat(countBarrierMessages(first)).isEqualTo(4);
    assertThat(countBarrierMessages(second)).isEqualTo(2);
  }

  @Test
  void transferCompletesEarlierProposals() {
    Outcome write = cluster.propose(first, GROUP);
    first.runNow(() -> assertThat(first.getGroup(GROUP).transferLeadership(2)).isTrue());
    assertThat(first.getGroup(GROUP).isLeader()).isFalse();
    assertThat(cluster.awaitSuccess(write)).isTrue();
    cluster.runUntil(100, third.getGroup(GROUP)::isLeader);
  }

  @Test
  void resumesLeadershipWhenTransferTargetIsGone() {
    third.crash();
    first.runNow(() -> assertThat(first.getGroup(GROUP).transferLeadership(2)).isTrue());
    cluster.runUntil(1_200, first.getGroup(GROUP)::isLeader);
    third.start();
  }

  @Test
  void movesReplicaToAnotherNode() {
    writeCommands(100);
    Group<Integer> leader = first.getGroup(GROUP);
    for (int step = 0; step < 20; step++) {
      first.runNow(
          () -> {
            if (!leader.addLearner(3)
                && !leader.promoteLearner(3)
                && leader.getMembership().isVoter(3)) {
              leader.removeMember(1);
            }
          });
      cluster.reconcileReplicas();
      writeCommands(1);
      cluster.runFor(100);
    }
    assertThat(spare.getGroup(GROUP).getMembership().voters()).containsExactly(0, 2, 3);
    assertThat(second.getGroup(GROUP)).isNull();
    assertThat(second.stateMachines.get(GROUP).readRows()).isEmpty();
  }

  /** One of the four voters is down, so the group commits nothing while the new one lags. */
  @Test
  void retainsEntriesThatANeededVoterLacks() {
    third.crash();
    Group<Integer> leader = first.getGroup(GROUP);
    first.runNow(() -> assertThat(leader.addLearner(3)).isTrue());
    spare.runNow(() -> spare.host.createEmptyReplica(GROUP));
    cluster.runFor(2_000);
    int installCount = spare.stateMachines.get(GROUP).installCount;

    cluster.isLinkCut[0][3] = true;
    for (int index = 1; index < 1000; index++) {
      cluster.propose(first, GROUP);
    }
    writeCommands(1);
    first.runNow(() -> assertThat(leader.promoteLearner(3)).isTrue());
    cluster.runFor(200);
    cluster.isLinkCut[0][3] = false;

    writeCommands(1);
    third.start();
    assertThat(spare.stateMachines.get(GROUP).installCount).isEqualTo(installCount);
  }

  @Test
  void survivesCrashDuringSnapshotInstallation() {
    third.crash();
    writeCommands(500);
    third.start();
    cluster.runUntil(1_000, () -> third.stateMachines.get(GROUP).getRowCount() > 100);
    var checkpoint = new Outcome();
    cluster.setIsolated(third.id, true);
    third.runNow(() -> third.host.requestCheckpoint(() -> checkpoint.complete(true)));
    cluster.awaitSuccess(checkpoint);
    third.crash();
    third.start();
    assertThat(third.getGroup(GROUP).hasState()).isFalse();
    cluster.setIsolated(third.id, false);
    cluster.runUntil(3_000, cluster::isConverged);
    assertThat(third.stateMachines.get(GROUP).installCount).isEqualTo(1);
  }

  @Test
  void restartsWithIntactDisksNeedOnlyMajority() {
    for (int round = 0; round < 50; round++) {
      crashDuringWrites(round % 5);
      second.start();
      third.start();
      cluster.runUntil(1_500, () -> cluster.findLeader(GROUP) != null);
      writeCommands(1);
      first.start();
      cluster.runFor(1_000);
    }
    assertThat(cluster.nodes).noneMatch(node -> node.host.hasLostData());
  }

  @Test
  void wipedReplicaDoesNotHelpStaleReplicaToLead() {
    verifyDamagedReplicaAbstains(second::wipeDisk);
  }

  @Test
  void rolledBackReplicaDoesNotHelpStaleReplicaToLead() {
    DiskImage image = second.copyDisk();
    verifyDamagedReplicaAbstains(() -> second.restoreDisk(image));
  }

  @Test
  void corruptReplicaDoesNotHelpStaleReplicaToLead() {
    verifyDamagedReplicaAbstains(
        () ->
            assertThat(second.corruptCommand(cluster.getHistory(GROUP).commands.reversed().get(1)))
                .isTrue(),
        /* isSummarized= */ true);
  }

  @ParameterizedTest
  @EnumSource
  void replicaWithShortenedLogDoesNotHelpStaleReplicaToLead(MemoryDisk.Damage kind) {
    verifyDamagedReplicaAbstains(
        () -> second.damageLog(kind),
        kind == MemoryDisk.Damage.CORRUPT_PREVIOUS_WRITE
            || kind == MemoryDisk.Damage.CORRUPT_LAST_WRITE);
  }

  @ParameterizedTest
  @EnumSource
  void damageBeyondALostEndMarkLosesNoWrite(MemoryDisk.Damage kind) {
    for (int round = 0; round < 16; round++) {
      cluster.runFor(2_000);
      cluster.setIsolated(third.id, true);
      cluster.runFor(2_000);
      writeCommands(2 + round % 4);
      List.of(first, second, third).forEach(TestNode::crash);
      if (round % 2 == 0) {
        second.rewindEndMark();
      }
      second.damageLog(kind);
      cluster.setIsolated(third.id, false);
      second.start();
      third.start();
      cluster.reconcileReplicas();
      cluster.runFor(2_000);
      first.start();
      verifyConvergence();
    }
  }

  @Test
  void groupRestartsAfterAPowerLossThatGarblesBlocks() {
    for (int round = 0; round < 50; round++) {
      crashDuringWrites(round % 5);
      List.of(first, second, third).forEach(TestNode::rewindEndMark);
      List.of(first, second, third).forEach(TestNode::start);
      cluster.runUntil(1_500, () -> cluster.findLeader(GROUP) != null);
      writeCommands(1);
      cluster.runFor(1_000);
    }
  }

  private void crashDuringWrites(int delayMillis) {
    TestNode leader = cluster.findLeader(GROUP);
    for (int count = 0; count < 200; count++) {
      cluster.propose(leader, GROUP);
    }
    cluster.runFor(delayMillis);
    List.of(first, second, third).forEach(TestNode::crash);
  }

  @Test
  void copyFromAnOlderReleaseNeedsConfirmation() {
    List.of(first, second, third).forEach(node -> node.crash(/* mayGarble= */ false));
    second.endpoint = "original\ninode=copy";
    second.copyMillis = second.getWallMillis();
    List.of(second, third).forEach(TestNode::start);
    cluster.runFor(3_000);
    TestNode leader = cluster.findLeader(GROUP);
    first.start();

    assertThat(leader).isNull();
  }

  @Test
  void changedFileIdentityNeedsConfirmationButTheFirstOneDoesNot() {
    first.crash();
    for (int inode = 1; inode <= 2; inode++) {
      List.of(second, third).forEach(node -> node.crash(/* mayGarble= */ false));
      second.endpoint = "original\ninode=" + inode;
      List.of(second, third).forEach(TestNode::start);
      cluster.runFor(3_000);
      assertThat(cluster.findLeader(GROUP) != null).isEqualTo(inode == 1);
    }
    first.start();
  }

  @Test
  void groupRestartsWhenAllItsReplicasAreUnconfirmed() {
    for (TestNode node : List.of(first, second, third)) {
      node.crash();
      node.endpoint = "moved";
      node.start();
    }
    cluster.runUntil(1_500, () -> cluster.findLeader(GROUP) != null);
    writeCommands(1);
  }

  @ParameterizedTest(name = "hasEmptyReplica={0}")
  @ValueSource(booleans = {false, true})
  void unconfirmedReplicaDoesNotWaitForAWipedOne(boolean hasEmptyReplica) {
    List.of(second, third).forEach(TestNode::crash);
    second.endpoint = "moved";
    third.wipeDisk();
    List.of(second, third).forEach(TestNode::start);
    if (hasEmptyReplica) {
      third.runNow(() -> third.host.createEmptyReplica(GROUP));
    }
    cluster.runFor(3_000);
    writeCommands(1);
    cluster.reconcileReplicas();
  }

  /** The first node talks to one process of the second, and the third node to the other. */
  @ParameterizedTest(name = "connectedMillis={0} clockOffsetMillis={1}")
  @CsvSource({
    "0, -50",
    "0, 50",
    "20, -50",
    "20, 50",
    "200, -50",
    "200, 50",
    "1500, -50",
    "1500, 50",
    "7000, -50",
    "7000, 50"
  })
  void twoProcessesOfOneNodeFormOneMajority(int connectedMillis, int clockOffsetMillis) {
    first.runNow(() -> first.getGroup(GROUP).transferLeadership(third.id));
    cluster.runUntil(100, third.getGroup(GROUP)::isLeader);
    second.crash();
    cluster.runFor(100);
    TestNode duplicate = second.createDuplicate();
    duplicate.wallOffsetMillis = clockOffsetMillis;
    cluster.duplicatesByPeer.put(third.id, duplicate);
    second.start();
    duplicate.start();
    cluster.runFor(connectedMillis);

    cluster.isLinkCut[first.id][third.id] = true;
    cluster.isLinkCut[third.id][first.id] = true;
    cluster.runFor(3_000);
    assertThat(List.of(first, second, duplicate, third))
        .filteredOn(node -> cluster.awaitSuccess(cluster.propose(node, GROUP)))
        .hasSizeLessThan(2);

    duplicate.crash();
    cluster.duplicatesByPeer.clear();
    cluster.setIsolated(third.id, false);
    cluster.runFor(5_000);
  }

  @Test
  void replicaWithRolledBackStoreDoesNotHelpStaleReplicaToLead() {
    DiskImage image = second.copyDisk();
    second.crash();
    writeCommands(500);
    second.start();
    cluster.runUntil(5_000, cluster::isConverged);
    verifyDamagedReplicaAbstains(
        () -> second.restoreDisk(new DiskImage(second.copyDisk().disk(), image.storage())));
  }

  @Test
  void detectsRollbackWhenPeerReturnsAfterLogGrewPastItsMark() {
    cluster.setIsolated(third.id, true);
    DiskImage image = second.copyDisk();
    writeCommands(5);
    cluster.setIsolated(second.id, true);
    second.crash();
    second.restoreDisk(image);
    for (int restartCount = 0; restartCount < 30; restartCount++) {
      second.start();
      cluster.runFor(100);
      second.crash();
    }
    second.start();
    assertThat(second.host.hasLostData()).isFalse();
    cluster.setIsolated(second.id, false);
    cluster.setIsolated(third.id, false);
    cluster.runUntil(1_000, second.host::hasLostData);
  }

  @Test
  void peerThatStopsGracefullyDetectsARollbackOfItsLastSecond() {
    cluster.setIsolated(third.id, true);
    DiskImage image = second.copyDisk();
    writeCommands(5);
    var isStopped = new AtomicBoolean();
    first.runNow(() -> first.host.prepareStop(() -> isStopped.set(true)));
    cluster.runUntil(100, isStopped::get);
    first.crash();
    second.crash();
    second.restoreDisk(image);
    cluster.runFor(100);
    first.start();
    second.start();

    cluster.runUntil(1_000, second.host::hasLostData);
    cluster.setIsolated(third.id, false);
  }

  @Test
  void writesContinueWithOneFullDiskAndStopWithTwo() {
    first.setDiskFull(true);
    cluster.runFor(1_000);
    TestNode leader = cluster.findLeader(GROUP);
    assertThat(leader).isNotSameAs(first);
    assertThat(leader.getGroup(GROUP).hasDiskSpace()).isTrue();
    writeCommands(50);

    TestNode follower = leader == second ? third : second;
    follower.setDiskFull(true);
    cluster.runFor(1_000);
    assertThat(leader.getGroup(GROUP).hasDiskSpace()).isFalse();
    assertThat(cluster.awaitSuccess(cluster.read(leader, GROUP))).isTrue();
    Outcome write = cluster.propose(leader, GROUP);
    cluster.runFor(1_000);
    assertThat(write.isDone).isFalse();

    first.setDiskFull(false);
    follower.setDiskFull(false);
    assertThat(cluster.awaitSuccess(write)).isTrue();
    assertThat(leader.getGroup(GROUP).hasDiskSpace()).isTrue();
  }

  @Test
  void snapshotUsesTheReserveInSmallCheckpoints() {
    third.crash();
    third.checkpointBytes = 64 << 10;
    third.start();
    third.setDiskNearlyFull(true);
    cluster.runFor(1_000);
    writeCommands(1_000);
    var checkpointSizes = new LongSummaryStatistics();
    third.storage.setCheckpointObserver(checkpointSizes);

    cluster.setIsolated(second.id, true);
    cluster.runUntil(5_000, () -> third.stateMachines.get(GROUP).installCount > 0);
    cluster.runFor(100);

    assertThat(checkpointSizes.getMax()).isBetween(1L, third.checkpointBytes / 4);
    cluster.setIsolated(second.id, false);
    third.setDiskNearlyFull(false);
  }

  @ParameterizedTest(name = "startsInReserve={0}")
  @ValueSource(booleans = {false, true})
  void snapshotThatStallsOnAFullDiskEnds(boolean startsInReserve) {
    third.setDiskNearlyFull(true);
    cluster.runFor(1_000);
    writeCommands(1_000);
    cluster.setIsolated(second.id, startsInReserve);
    third.setDiskNearlyFull(startsInReserve);
    cluster.runUntil(3_000, () -> !third.getGroup(GROUP).hasState());
    third.setDiskFull(true);
    cluster.setIsolated(second.id, false);
    cluster.runFor(startsInReserve ? 1_000 : 11_000);

    writeCommands(1);
    long index = first.getGroup(GROUP).getLastIndex();
    writeCommands(500);

    assertThat(first.host.holdsEntry(GROUP, index)).as("the leader spools entries").isFalse();
    third.setDiskFull(false);
    third.setDiskNearlyFull(false);
  }

  /** Commits on the first two nodes only, then damages the second while the first is down. */
  @Test
  void damagedLeaderLeavesARefillToTheSoundReplica() {
    writeCommands(1000);
    third.crash();
    third.wipeDisk();
    third.start();
    third.runNow(() -> third.host.createEmptyReplica(GROUP));
    first.runNow(first.host::markDamaged);

    cluster.runUntil(5_000, cluster::isConverged);

    assertThat(cluster.findLeader(GROUP)).isSameAs(second);
    assertThat(first.stateMachines.get(GROUP).snapshotCount).isZero();
  }

  @Test
  void damagedReplicasLeadAndRefillIfNoSoundOneCan() {
    writeCommands(1000);
    third.crash();
    first.runNow(first.host::markDamaged);
    second.runNow(second.host::markDamaged);
    cluster.runFor(2_000);
    long term = cluster.findLeader(GROUP).getGroup(GROUP).getTerm();
    cluster.runFor(2_000);
    assertThat(cluster.findLeader(GROUP).getGroup(GROUP).getTerm()).isEqualTo(term);

    third.start();

    cluster.runUntil(5_000, () -> cluster.findLeader(GROUP) == third);
  }

  @Test
  void operatorCannotConfirmALogThatMayHaveLostItsEnd() {
    List.of(first, second, third).forEach(node -> node.crash(/* mayGarble= */ false));
    second.rewindEndMark();
    second.damageLog(MemoryDisk.Damage.CORRUPT_LAST_WRITE);
    second.start();
    cluster.runFor(500);
    second.crash(/* mayGarble= */ false);
    second.start();

    assertThat(second.host.confirmDisk()).isFalse();

    assertThat(second.getGroup(GROUP).isRecovering()).isTrue();
    first.start();
    third.start();
  }

  private void verifyDamagedReplicaAbstains(Runnable damage) {
    verifyDamagedReplicaAbstains(damage, /* isSummarized= */ false);
  }

  private void verifyDamagedReplicaAbstains(Runnable damage, boolean isSummarized) {
    cluster.runFor(2_000);
    cluster.setIsolated(third.id, true);
    writeCommands(5);
    first.crash();
    second.crash();
    damage.run();
    second.start();
    cluster.reconcileReplicas();
    cluster.setIsolated(third.id, false);
    cluster.runFor(5_000);
    assertThat(second.getGroup(GROUP).isRecovering()).isTrue();
    assertThat(cluster.findLeader(GROUP)).isNull();

    // The leader and the damaged replica are a majority only if the latter knows what it lost.
    cluster.setIsolated(third.id, true);
    first.start();
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP) != null).isEqualTo(isSummarized);
    cluster.setIsolated(third.id, false);
  }

  private long countBarrierMessages(TestNode node) {
    long messageCountBefore = cluster.messageCount;
    List<Outcome> outcomes = new ArrayList<>();
    node.runNow(
        () -> cluster.histories.keySet().forEach(id -> outcomes.add(cluster.startRead(node, id))));
    cluster.runFor(2);
    assertThat(outcomes).allMatch(outcome -> outcome.isSuccess);
    return cluster.messageCount - messageCountBefore;
  }

  private void setSyncMicros(int syncMicros) {
    for (TestNode node : cluster.nodes) {
      node.minSyncMicros = syncMicros;
      node.maxSyncMicros = syncMicros + 1;
    }
  }

  private void writeCommands(int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      assertThat(cluster.awaitSuccess(cluster.propose(cluster.findLeader(GROUP), GROUP))).isTrue();
    }
  }
}
