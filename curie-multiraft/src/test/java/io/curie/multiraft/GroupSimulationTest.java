package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.TestNode.DiskImage;
import io.curie.raft.Membership;
import io.curie.storage.wal.MemoryDisk;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs proposals, barriers and membership changes under random faults. Each round damages at most
 * one disk, and ends with all replicas converged. {@code -Dcurie.seedCount} sets the seed count.
 */
final class GroupSimulationTest {
  private static final int ROUND_COUNT = 3;
  private static final int STEPS_PER_ROUND = 1500;
  private static final List<Integer> GROUP_IDS = List.of(0, 1, GroupHost.CONTROL_GROUP);

  private TestCluster cluster;
  private Random random;

  static LongStream listSeeds() {
    // Seed 1373 stalled a snapshot transfer with a duplicate offer.
    return LongStream.concat(
        LongStream.of(1373), LongStream.range(0, Long.getLong("curie.seedCount", 60)));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void preservesOneHistoryUnderFaults(long seed) {
    runSimulation(seed);
    assertThat(cluster.histories.values()).allMatch(history -> !history.commands.isEmpty());
  }

  @Test
  void replaysIdenticallyFromOneSeed() {
    runSimulation(7);
    TestCluster first = cluster;
    runSimulation(7);
    assertThat(cluster.messageCount).isEqualTo(first.messageCount);
    assertThat(cluster.getHistory(0).commands).isEqualTo(first.getHistory(0).commands);
  }

  private void runSimulation(long seed) {
    int nodeCount = 3 + (int) (seed % 3);
    cluster = new TestCluster(seed, nodeCount);
    cluster.acceptsSuffixes = seed % 2 == 0;
    random = cluster.random;
    if (seed % 2 == 0) {
      cluster.setSpooledLogBytes(seed % 4 == 0 ? 1 << 20 : 8 << 10);
    }
    cluster.createGroup(0, List.of(0, 1, 2));
    cluster.createGroup(1, List.of(nodeCount - 1, 1, 0));
    cluster.createGroup(GroupHost.CONTROL_GROUP, IntStream.range(0, nodeCount).boxed().toList());
    healAndVerify();
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound();
      healAndVerify();
    }
  }

  private void runRound() {
    TestNode victim = pickNode();
    DiskImage image = victim.copyDisk();
    // A rollback is within the fault model only if the peers observed a later state.
    for (int step = 0; step < 300; step++) {
      runOperation();
      cluster.runFor(10);
    }
    int damageStep = random.nextInt(STEPS_PER_ROUND);
    for (int step = 0; step < STEPS_PER_ROUND; step++) {
      if (step == damageStep) {
        damageDisk(victim, image);
      } else if (random.nextInt(40) == 0) {
        injectFault();
      } else if (random.nextInt(20) == 0) {
        changeGroup(GROUP_IDS.get(random.nextInt(GROUP_IDS.size())));
      }
      runOperation();
      cluster.runFor(random.nextInt(20));
    }
  }

  private void runOperation() {
    int groupId = GROUP_IDS.get(random.nextInt(GROUP_IDS.size()));
    for (TestNode node : cluster.nodes) {
      Group<Integer> group = node.getGroup(groupId);
      if (group == null || node.pausedUntilMicros > cluster.nowMicros) {
        continue;
      }
      if (random.nextBoolean()) {
        cluster.read(node, groupId);
      } else if (group.isLeader() && group.hasDiskSpace()) {
        cluster.propose(node, groupId);
      }
    }
  }

  private void changeGroup(int groupId) {
    cluster.reconcileReplicas();
    TestNode leader = cluster.findLeader(groupId);
    if (leader == null) {
      return;
    }
    Group<Integer> group = leader.getGroup(groupId);
    Membership membership = group.getMembership();
    int node = pickNode().id;
    boolean isTransfer = groupId == GroupHost.CONTROL_GROUP || random.nextInt(4) == 0;
    leader.runNow(
        () -> {
          if (isTransfer) {
            group.transferLeadership(node);
          } else if (!membership.isMember(node)) {
            group.addLearner(node);
          } else if (!membership.isVoter(node)) {
            group.promoteLearner(node);
          } else if (group.getLatestMembership().voters().size() > 3) {
            group.removeMember(node);
          }
        });
  }

  private void injectFault() {
    TestNode node = pickNode();
    switch (random.nextInt(12)) {
      case 0, 1 -> restartAfter(node, random.nextInt(1_500_000));
      case 2 -> node.pausedUntilMicros = cluster.nowMicros + random.nextInt(1_500_000);
      case 3 -> cluster.setIsolated(node.id, true);
      case 4 -> cluster.isLinkCut[node.id][pickNode().id] = true;
      case 5 -> cluster.lossPercent = random.nextInt(25);
      case 6 -> cluster.maxDelayMicros = 200 + random.nextInt(80_000);
      case 7 -> node.maxSyncMicros = 200 + random.nextInt(300_000);
      case 8 -> node.setDiskFull(true);
      case 9 -> cluster.nodes.forEach(each -> restartAfter(each, random.nextInt(200_000)));
      default -> endFaults();
    }
  }

  private void damageDisk(TestNode node, DiskImage image) {
    restartAfter(node, random.nextInt(500_000));
    node.wallOffsetMillis = random.nextInt(-60_000, 60_000);
    MemoryDisk.Damage[] kinds = MemoryDisk.Damage.values();
    switch (random.nextInt(4)) {
      case 0 -> node.wipeDisk();
      case 1 -> node.restoreDisk(image);
      case 2 -> node.damageLog(kinds[random.nextInt(kinds.length)]);
      default -> node.corruptLog();
    }
  }

  private void restartAfter(TestNode node, int delayMicros) {
    if (node.isUp()) {
      node.crash();
      cluster.schedule(delayMicros, node::start);
    }
  }

  private void endFaults() {
    cluster.lossPercent = 0;
    cluster.maxDelayMicros = 500;
    for (TestNode node : cluster.nodes) {
      cluster.setIsolated(node.id, false);
      node.maxSyncMicros = 3_000;
      node.setDiskFull(false);
    }
  }

  private void healAndVerify() {
    endFaults();
    for (int step = 0; step < 25 || (step < 200 && !cluster.isConverged()); step++) {
      cluster.reconcileReplicas();
      cluster.runFor(100);
    }
    assertThat(cluster.isConverged()).as(cluster::describeReplicas).isTrue();
    cluster.verifyStoredRows();
    for (int groupId : GROUP_IDS) {
      TestNode leader = cluster.findLeader(groupId);
      assertThat(cluster.awaitSuccess(cluster.propose(leader, groupId))).isTrue();
      for (int member : leader.getGroup(groupId).getMembership().getMembers()) {
        assertThat(cluster.awaitSuccess(cluster.read(cluster.nodes.get(member), groupId))).isTrue();
      }
    }
  }

  private TestNode pickNode() {
    return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
  }
}
