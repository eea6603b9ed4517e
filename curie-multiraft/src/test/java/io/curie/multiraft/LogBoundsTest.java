package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.raft.RaftLog;
import java.util.List;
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
    writeCommands(500, 1 << 10);
    follower.crash(/* mayGarble= */ false);
    follower.checkpointBytes = CHECKPOINT_BYTES;

    follower.start();

    assertThat(follower.getGroup(GROUP).getLastIndex()).isGreaterThan(500);
    assertThat(getRetainedBytes()).isLessThan(CHECKPOINT_BYTES);
  }

  @Test
  void logBehindStalledCheckpointIsBounded() {
    follower.checkpointDelayMicros = 20_000_000;

    writeCommands(500, 1 << 10);

    assertThat(follower.getGroup(GROUP).getLastIndex() << 10).isLessThan(6 * CHECKPOINT_BYTES);
    follower.checkpointDelayMicros = 0;
  }

  @Test
  void unsyncedEntriesOfStalledDiskAreBoundedByHeap() {
    follower.crash(/* mayGarble= */ false);
    follower.checkpointBytes = Integer.MAX_VALUE;
    follower.start();
    cluster.runUntil(5_000, cluster::isConverged);
    writeCommands(100, 1);
    follower.maxSyncMicros = 5_000_001;
    follower.minSyncMicros = 5_000_000;

    writeCommands(100, 256 << 10);

    assertThat(follower.getGroup(GROUP).getLastIndex()).isBetween(110L, 150L);
    follower.minSyncMicros = 100;
    follower.maxSyncMicros = 3_000;
  }

  private long getRetainedBytes() {
    RaftLog log = ((GroupReplica<?>) follower.getGroup(GROUP)).raft.getLog();
    return log.getSizeBytes(0, log.getLastIndex());
  }

  private void writeCommands(int count, int sizeBytes) {
    for (int index = 0; index < count; index++) {
      byte[] command =
          new ByteWriter().writeLong(++commandCount).writeRaw(new byte[sizeBytes]).toByteArray();
      leader.runNow(() -> leader.getGroup(GROUP).propose(command, null));
      cluster.runFor(10);
    }
  }
}
