package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.storage.wal.MemoryDisk.Damage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damage to frames that no later frame summarizes. */
final class DamagedLastFrameTest {
  private static final int GROUP = 0;
  private static final int OTHER_GROUP = 1;

  private TestCluster cluster;
  private List<TestNode> damagedNodes;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("curie.seedCount", 10));
  }

  @Test
  void intactReplicaRefillsTwoWithoutTheirLastFrames() {
    createCluster(1);
    writeCommands(10);
    cluster.runFor(20);
    damageLastFrames();

    startAndVerifyConvergence();
  }

  @Test
  void summaryOfTheLastFrameSurvivesARestartBeforeACheckpoint() {
    createCluster(1);
    writeCommands(10);
    cluster.runFor(20);
    damageLastFrames();
    for (TestNode node : damagedNodes) {
      node.checkpointDelayMicros = 10_000_000;
      node.start();
      cluster.runFor(100);
      node.crash();
      node.checkpointDelayMicros = 0;
    }

    startAndVerifyConvergence();
  }

  /** No disk has the acknowledged command, so only an operator can give it up. */
  @Test
  void commandThatOnlyBothLastFramesHeldStopsOnlyItsGroup() {
    createCluster(1);
    cluster.setIsolated(2, true);
    writeCommands(1);
    damageLastFrames();
    cluster.nodes.forEach(TestNode::start);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isNull();
    assertThat(cluster.findLeader(OTHER_GROUP)).isNotNull();
  }

  @Test
  void recoveringReplicaFillsTheGapOfAnother() {
    createCluster(1);
    cluster.setIsolated(2, true);
    writeCommands(40);
    crashAllNodes();
    assertThat(damagedNodes.getFirst().corruptCommand(5)).isTrue();
    damagedNodes.getLast().damageLog(Damage.DELETED_FILE_AND_END_MARK);

    startAndVerifyConvergence();
  }

  @Test
  void recoveringReplicaKeepsTheEntriesAfterItsGapForASalvage() {
    createCluster(1);
    writeCommands(10);
    TestNode node = damagedNodes.getFirst();
    long lastIndex = node.getGroup(GROUP).getLastIndex();
    cluster.runFor(20);
    crashAllNodes();
    assertThat(node.corruptCommand(5)).isTrue();
    node.disk.resetEndMark(null);

    node.start();

    StoppedReplica stopped = node.host.stop().getFirst();
    assertThat(stopped.hasLostState()).isTrue();
    assertThat(stopped.endIndex()).isEqualTo(lastIndex);
  }

  /** The history fails the test if a leader lacks a command, or a replica applies another one. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void damagedTailsOnAllNodesLoseNoCommand(long seed) {
    createCluster(seed);
    for (int step = 0; step < 1_500; step++) {
      TestNode node = cluster.nodes.get(cluster.random.nextInt(3));
      switch (cluster.random.nextInt(100)) {
        case 0 -> cluster.setIsolated(node.id, true);
        case 1, 2 -> cluster.nodes.forEach(each -> cluster.setIsolated(each.id, false));
        case 3, 4 -> restartWithDamage(node);
        case 5 -> cluster.nodes.forEach(this::restartWithDamage);
        default -> {
          int groupId = cluster.random.nextInt(2);
          cluster.read(node, groupId);
          if (node.getGroup(groupId).isLeader()) {
            cluster.propose(node, groupId);
          }
        }
      }
      cluster.runFor(cluster.random.nextInt(cluster.random.nextBoolean() ? 4 : 100));
    }
  }

  private void restartWithDamage(TestNode node) {
    node.crash();
    switch (cluster.random.nextInt(20)) {
      case 0 -> node.damageLog(Damage.ZEROED_TAIL);
      case 1, 2, 3 -> node.damageLog(Damage.CORRUPT_PREVIOUS_WRITE);
      default -> node.damageLog(Damage.CORRUPT_LAST_WRITE);
    }
    node.checkpointDelayMicros = cluster.random.nextInt(2_000_000);
    node.start();
  }

  private void createCluster(long seed) {
    cluster = new TestCluster(seed, 3);
    damagedNodes = cluster.nodes.subList(0, 2);
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.createGroup(OTHER_GROUP, List.of(0, 1, 2));
    cluster.runFor(1_100);
    writeCommands(1);
  }

  private void writeCommands(int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      assertThat(cluster.awaitSuccess(cluster.propose(cluster.findLeader(GROUP), GROUP))).isTrue();
    }
  }

  private void crashAllNodes() {
    cluster.nodes.forEach(TestNode::crash);
    cluster.setIsolated(2, false);
    cluster.runFor(100);
  }

  private void damageLastFrames() {
    crashAllNodes();
    damagedNodes.forEach(node -> node.damageLog(Damage.CORRUPT_LAST_WRITE));
  }

  private void startAndVerifyConvergence() {
    cluster.nodes.forEach(TestNode::start);
    assertThat(damagedNodes).allMatch(node -> node.getGroup(GROUP).isRecovering());
    cluster.runUntil(5_000, cluster::isConverged);
    cluster.verifyStoredRows();
  }
}
