package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.raft.RaftLog;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The memory of a follower's log while its checkpoints or its disk are stalled. */
final class LogBoundsTest {
  private static final int GROUP = 0;
  private static final int CHECKPOINT_BYTES = 16 << 10;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final TestNode leader = cluster.nodes.get(0);
  private final TestNode follower = cluster.nodes.get(2);
  private long commandCount;

  @BeforeEach
  void createGroup() {
    for (TestNode node : cluster.nodes) {
      // The store's buffers must hold more than a few commands.
      node.crash(/* mayGarble= */ false);
      node.checkpointBytes = 4 << 20;
      node.start();
    }
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.runFor(1_000);
  }

  @AfterEach
  void verifyConvergence() {
    cluster.runUntil(60_000, cluster::isConverged);
    cluster.verifyStoredRows();
  }

  /** Earlier releases left logs of any length. */
  @Test
  void replayOfLongLogRetainsOnlyItsEnd() {
    follower.crash(/* mayGarble= */ false);
    follower.checkpointBytes = Integer.MAX_VALUE;
    follower.start();
    cluster.runUntil(5_000, cluster::isConverged);
    writeCommands(GROUP, 500, 1 << 10);
    follower.crash(/* mayGarble= */ false);
    follower.checkpointBytes = CHECKPOINT_BYTES;

    follower.start();

    assertThat(follower.getGroup(GROUP).getLastIndex()).isGreaterThan(500);
    assertThat(getRetainedBytes()).isLessThan(CHECKPOINT_BYTES);
  }

  @Test
  void logBehindStalledCheckpointIsBounded() {
    cluster.nodes.forEach(node -> node.checkpointDelayMicros = 10_000_000);

    writeCommands(GROUP, 400, 256 << 10);

    // The running checkpoint covers 4 MiB, and 38.4 MiB may follow with this heap.
    assertThat(follower.getGroup(GROUP).getLastIndex() << 18).isLessThan(43 << 20);
    assertThat(leader.getGroup(GROUP).hasLogCapacity(1)).isFalse();
    assertThat(cluster.awaitSuccess(cluster.read(leader, GROUP))).isTrue();
    cluster.nodes.forEach(node -> node.checkpointDelayMicros = 0);
  }

  @Test
  void followerWithStalledCheckpointIsBoundedAndDelaysNoWrite() {
    follower.checkpointDelayMicros = 10_000_000;

    writeCommands(GROUP, 400, 256 << 10);

    assertThat(follower.getLogBytes()).isLessThan(43 << 20);
    assertThat(cluster.getHistory(GROUP).commands).hasSize(400);
    assertThat(leader.getGroup(GROUP).hasLogCapacity(1)).isTrue();
    follower.checkpointDelayMicros = 0;
  }

  @Test
  void unsyncedEntriesOfStalledDiskAreBoundedByHeap() {
    follower.crash(/* mayGarble= */ false);
    follower.checkpointBytes = Integer.MAX_VALUE;
    follower.start();
    // Raft's window bounds each group to about 1 MiB.
    int groupCount = 24;
    IntStream.range(1, groupCount).forEach(id -> cluster.createGroup(id, List.of(0, 1, 2)));
    cluster.runUntil(5_000, cluster::isConverged);
    follower.maxSyncMicros = 5_000_001;
    follower.minSyncMicros = 5_000_000;

    IntStream.range(0, groupCount).forEach(id -> writeCommands(id, 4, 256 << 10));

    int acceptedCount =
        follower.stateMachines.values().stream()
            .filter(machine -> machine.installCount == 0)
            .mapToInt(ListStateMachine::getRowCount)
            .sum();
    assertThat(acceptedCount * (256 << 10)).isBetween(1 << 20, 9 << 20);
    follower.minSyncMicros = 100;
    follower.maxSyncMicros = 3_000;
  }

  private long getRetainedBytes() {
    RaftLog log = ((GroupReplica<?>) follower.getGroup(GROUP)).raft.getLog();
    return log.getSizeBytes(0, log.getLastIndex());
  }

  private void writeCommands(int groupId, int count, int sizeBytes) {
    for (int index = 0; index < count; index++) {
      byte[] command =
          new ByteWriter().writeLong(++commandCount).writeRaw(new byte[sizeBytes]).toByteArray();
      leader.runNow(() -> leader.getGroup(groupId).propose(command, null));
      cluster.runFor(10);
    }
  }
}
