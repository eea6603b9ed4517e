package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupt frames in the logs of several replicas. Commands are numbered from 1. */
final class DamagedFramesTest {
  private static final int GROUP = 0;
  private static final int OTHER_GROUP = 1;

  private TestCluster cluster;
  private TestNode first;
  private TestNode second;
  private TestNode third;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("curie.seedCount", 40));
  }

  @ParameterizedTest(name = "frameCount={0}")
  @ValueSource(ints = {1, 8})
  void intactReplicaRefillsTwoDamagedOnes(int frameCount) {
    createCluster(1);
    writeCommands(GROUP, 400);
    crashAllNodes();
    for (int offset = 0; offset < frameCount; offset++) {
      corruptCommand(second, 10 + offset);
      corruptCommand(third, 30 + offset);
    }
    startNodes(first, second, third);
    verifyConvergence();
  }

  @ParameterizedTest(name = "hasConflictingEntry={0}")
  @ValueSource(booleans = {false, true})
  void intactReplicaReceivesWritesThatOnlyDamagedOnesHold(boolean hasConflictingEntry) {
    createCluster(1);
    writeCommands(GROUP, 20);
    cluster.setIsolated(first.id, true);
    if (hasConflictingEntry) {
      cluster.propose(first, GROUP);
    }
    cluster.runFor(2_000);
    writeCommands(GROUP, 20);
    crashAllNodes();
    corruptCommand(second, 5);
    corruptCommand(third, 5);
    startNodes(second, third);
    verifyNoLeader();
    // The checkpoints have dropped the frames after the gaps.
    crashAllNodes();
    startNodes(first, second, third);
    verifyConvergence();
  }

  @Test
  void nodeWithAGapStartsOnAFullDisk() {
    createCluster(1);
    writeCommands(GROUP, 400);
    crashAllNodes();
    corruptCommand(first, 5);
    first.setDiskFull(true);
    List<Long> checkpointSizes = new ArrayList<>();
    first.storage.setCheckpointObserver(checkpointSizes::add);
    first.start();
    assertThat(checkpointSizes).isEmpty();
  }

  @ParameterizedTest(name = "restartsWithSpace={0}")
  @ValueSource(booleans = {false, true})
  void entriesAfterAGapOnAFullDiskRefillTheOtherReplicas(boolean restartsWithSpace) {
    createCluster(1);
    writeCommands(GROUP, 20);
    cluster.setIsolated(third.id, true);
    writeCommands(GROUP, 400);
    crashAllNodes();
    for (TestNode node : List.of(first, second)) {
      corruptCommand(node, 5);
      // The store still has space for a small checkpoint, which would truncate the log.
      node.disk.setFull(true);
    }
    startNodes(first, second);
    verifyNoLeader();
    crashAllNodes();
    startNodes(first, second);
    verifyNoLeader();

    List<Long> checkpointSizes = new ArrayList<>();
    first.storage.setCheckpointObserver(checkpointSizes::add);
    List.of(first, second).forEach(node -> node.setDiskFull(false));
    verifyNoLeader();
    assertThat(checkpointSizes).hasSizeGreaterThan(1);
    if (restartsWithSpace) {
      crashAllNodes();
      startNodes(first, second);
    }
    startNodes(third);

    verifyConvergence();
  }

  @Test
  void intactReplicaThatLagsFarReceivesTheEntriesAfterTheGaps() {
    createCluster(1);
    writeCommands(GROUP, 20);
    cluster.setIsolated(third.id, true);
    writeCommands(GROUP, 400);
    crashAllNodes();
    corruptCommand(first, 5);
    corruptCommand(first, 200);
    corruptCommand(second, 300);
    corruptCommand(second, 10);
    startNodes(first, second, third);
    verifyConvergence();
  }

  @Test
  void twoDamagedReplicasRepairEachOther() {
    createCluster(1);
    writeCommands(GROUP, 40);
    crashAllNodes();
    corruptCommand(second, 10);
    corruptCommand(third, 30);
    startNodes(second, third);
    cluster.runFor(2_000);
    writeCommands(GROUP, 1);
    startNodes(first);
    verifyConvergence();
  }

  @Test
  void lostEntryBlocksOnlyItsGroupUntilItsOtherHolderReturns() {
    createCluster(1);
    cluster.setIsolated(third.id, true);
    writeCommands(GROUP, 1);
    writeCommands(OTHER_GROUP, 200);
    crashAllNodes();
    corruptCommand(second, 1);
    for (int startCount = 0; startCount < 2; startCount++) {
      startNodes(second, third);
      verifyNoLeader();
      assertThat(second.getGroup(GROUP).isRecovering()).isTrue();
      writeCommands(OTHER_GROUP, 1);
      crashAllNodes();
    }
    startNodes(first, second, third);
    verifyConvergence();
  }

  /** The log then holds later entries before the lost one, and exceeds the replay's window. */
  @Test
  void refilledReplicaRestartsBeforeItsCheckpoint() {
    createCluster(1);
    third.crash();
    first.crash();
    first.retainedLogBytes = 1 << 20;
    first.start();
    cluster.runFor(2_000);
    writeCommands(GROUP, 400);
    second.crash();
    corruptCommand(second, 200);
    second.checkpointDelayMicros = 10_000_000;
    second.start();
    cluster.runUntil(5_000, () -> !second.getGroup(GROUP).isRecovering());
    cluster.runFor(100);
    assertThat(second.stateMachines.get(GROUP).installCount).isZero();

    second.crash();
    second.checkpointDelayMicros = 0;
    startNodes(second, third);

    verifyConvergence();
  }

  /** The history fails the test if a leader lacks a command, or a replica applies another one. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void corruptFramesOnAllNodesLoseNoCommand(long seed) {
    createCluster(seed);
    for (int step = 0; step < 1_500; step++) {
      TestNode node = cluster.nodes.get(cluster.random.nextInt(3));
      switch (cluster.random.nextInt(100)) {
        case 0 -> cluster.setIsolated(node.id, true);
        case 1 -> cluster.lossPercent = cluster.random.nextInt(10);
        case 2, 3 -> cluster.nodes.forEach(each -> cluster.setIsolated(each.id, false));
        case 4, 5, 6 -> restartWithDamage(node);
        case 7 -> cluster.nodes.forEach(this::restartWithDamage);
        default -> {
          int groupId = cluster.random.nextInt(2);
          cluster.read(node, groupId);
          if (node.getGroup(groupId).isLeader()) {
            cluster.propose(node, groupId);
          }
        }
      }
      cluster.runFor(cluster.random.nextInt(60));
    }
    assertThat(cluster.commandCount).isPositive();
  }

  private void restartWithDamage(TestNode node) {
    node.crash();
    node.corruptCommand(cluster.commandCount - cluster.random.nextInt(12));
    node.checkpointDelayMicros = cluster.random.nextInt(2_000_000);
    node.start();
  }

  private void createCluster(long seed) {
    cluster = new TestCluster(seed, 3);
    first = cluster.nodes.get(0);
    second = cluster.nodes.get(1);
    third = cluster.nodes.get(2);
    for (TestNode node : cluster.nodes) {
      node.crash();
      node.checkpointBytes = 4 << 20;
      node.start();
    }
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.createGroup(OTHER_GROUP, List.of(0, 1, 2));
    cluster.runFor(1_000);
  }

  private void crashAllNodes() {
    cluster.runFor(1_100);
    for (TestNode node : cluster.nodes) {
      node.crash();
      cluster.setIsolated(node.id, false);
    }
  }

  private static void startNodes(TestNode... nodes) {
    List.of(nodes).forEach(TestNode::start);
  }

  private static void corruptCommand(TestNode node, long command) {
    assertThat(node.corruptCommand(command)).as("command=%d is in the log", command).isTrue();
  }

  private void verifyNoLeader() {
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isNull();
  }

  private void verifyConvergence() {
    cluster.runUntil(5_000, cluster::isConverged);
    cluster.verifyStoredRows();
    cluster.runFor(100);
    assertThat(cluster.nodes)
        .allMatch(
            node -> ((GroupReplica<?>) node.getGroup(GROUP)).readDetachedUpdates(0, 0).isEmpty());
  }

  private void writeCommands(int groupId, int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      TestNode leader = cluster.findLeader(groupId);
      assertThat(leader).as("the leader of group=%d", groupId).isNotNull();
      assertThat(cluster.awaitSuccess(cluster.propose(leader, groupId))).isTrue();
    }
  }
}
