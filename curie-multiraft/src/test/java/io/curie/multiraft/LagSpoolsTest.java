package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member misses several times the entries that its leader keeps in memory. */
final class LagSpoolsTest {
  private static final int GROUP = 0;
  private static final int MISSED_COMMAND_COUNT = 1000;
  private static final int SPOOLED_LOG_BYTES = 256 << 10;

  private final TestCluster cluster = new TestCluster(1, 3);
  private final TestNode first = cluster.nodes.get(0);
  private final TestNode third = cluster.nodes.get(2);

  @BeforeEach
  void createGroup() {
    cluster.setSpooledLogBytes(SPOOLED_LOG_BYTES);
    cluster.createGroup(GROUP, List.of(0, 1, 2));
    cluster.runUntil(1_000, cluster::isConverged);
    writeCommands(5);
  }

  @AfterEach
  void verifyConvergence() {
    cluster.runUntil(5_000, cluster::isConverged);
    cluster.verifyStoredRows();
    cluster.runFor(500);
    assertThat(cluster.nodes).noneMatch(LagSpoolsTest::hasSpooledChunks);
  }

  @ParameterizedTest(name = "nodeId={0}")
  @ValueSource(ints = {0, 2})
  void formerLeaderOrFollowerReplaysEachOutageUnderLoad(int nodeId) {
    TestNode node = cluster.nodes.get(nodeId);
    for (int outage = 0; outage < 3; outage++) {
      node.crash(/* mayGarble= */ false);
      cluster.runUntil(2_000, () -> cluster.findLeader(GROUP) != null);
      writeCommands(MISSED_COMMAND_COUNT);
      assertThat(hasSpooledChunks(cluster.findLeader(GROUP))).isTrue();
      node.start();
      writeCommands(MISSED_COMMAND_COUNT);
      assertThat(countSnapshots(node)).isZero();
    }
  }

  @Test
  void outageBeyondTheBudgetNeedsASnapshot() {
    third.crash();
    writeCommands(SPOOLED_LOG_BYTES / TestCluster.COMMAND_BYTES + MISSED_COMMAND_COUNT);
    assertThat(hasSpooledChunks(first)).isFalse();
    third.start();
    assertThat(countSnapshots(third)).isEqualTo(1);
  }

  @Test
  void largeEntriesRespectTheTransferWindow() {
    var large = new TestCluster(1, 3);
    large.setSpooledLogBytes(64 << 20);
    large.createGroup(GROUP, List.of(0, 1, 2));
    large.runUntil(1_000, large::isConverged);
    TestNode leader = large.nodes.getFirst();
    TestNode follower = large.nodes.getLast();
    follower.crash(/* mayGarble= */ false);
    for (long id = 1; id <= 10; id++) {
      byte[] command = new ByteWriter().writeLong(id).writeRaw(new byte[600 << 10]).toByteArray();
      leader.runNow(() -> leader.getGroup(GROUP).propose(command, null));
      large.runFor(200);
    }

    follower.isBackgroundPaused = true;
    follower.start();
    large.runFor(1_000);

    assertThat(large.chunkByteCount).isBetween(1L << 20, 2L << 20);
    follower.isBackgroundPaused = false;
    large.runUntil(5_000, large::isConverged);
  }

  @Test
  void wipedMemberGetsASnapshot() {
    third.crash();
    writeCommands(MISSED_COMMAND_COUNT);
    third.wipeDisk();
    third.start();
    third.runNow(() -> third.host.createEmptyReplica(GROUP));
    assertThat(countSnapshots(third)).isEqualTo(1);
  }

  @Test
  void purgeWaitsForTheSpoolAndThenDeletesIt() {
    third.crash();
    writeCommands(5);
    long index = first.getGroup(GROUP).getAppliedIndex();
    writeCommands(MISSED_COMMAND_COUNT);
    assertThat(first.host.holdsEntry(GROUP, index)).isTrue();

    first.runNow(() -> first.host.discardEntries(GROUP, index));
    writeCommands(MISSED_COMMAND_COUNT);

    assertThat(first.host.holdsEntry(GROUP, index)).isFalse();
    assertThat(hasSpooledChunks(first)).isFalse();
    third.start();
  }

  @Test
  void nearlyFullDiskDeletesTheSpool() {
    third.crash();
    writeCommands(MISSED_COMMAND_COUNT);
    first.setDiskNearlyFull(true);
    cluster.runFor(2_000);
    assertThat(hasSpooledChunks(first)).isFalse();
    first.setDiskNearlyFull(false);
    third.start();
  }

  @Test
  void spoolOfASlowTransferStaysWithinTheBound() {
    third.crash();
    writeCommands(MISSED_COMMAND_COUNT);
    third.isBackgroundPaused = true;
    third.start();

    for (int round = 0; round < 12; round++) {
      writeCommands(MISSED_COMMAND_COUNT);
      cluster.runFor(100);
      assertThat(measureSpooledBytes(first)).isLessThanOrEqualTo(SPOOLED_LOG_BYTES);
    }

    assertThat(first.host.listNodesBeyondLog()).containsExactly(third.id);
    third.isBackgroundPaused = false;
    cluster.runUntil(5_000, cluster::isConverged);
    assertThat(first.host.listNodesBeyondLog()).isEmpty();
  }

  @Test
  void spoolLeavesRoomForItsCompaction() {
    first.disk.setSpareBytes(SPOOLED_LOG_BYTES / 16);
    third.crash();
    writeCommands(MISSED_COMMAND_COUNT);
    cluster.runFor(100);

    assertThat(measureSpooledBytes(first)).isLessThanOrEqualTo(SPOOLED_LOG_BYTES / 16);
    third.start();
  }

  @Test
  void snapshotReplacesASpoolThatIsLarger() {
    third.crash();
    writeCommands(3 * MISSED_COMMAND_COUNT);
    assertThat(hasSpooledChunks(first)).isTrue();
    third.start();
    assertThat(countSnapshots(third)).isEqualTo(1);
  }

  @Test
  void deletedSpoolLeavesTheFiles() {
    third.crash();
    writeCommands(MISSED_COMMAND_COUNT);
    int compactionCount = first.storage.getCompactionCount();

    first.setDiskNearlyFull(true);
    cluster.runFor(2_000);

    assertThat(measureSpooledBytes(first.storage.copy().openStore(Runnable::run))).isZero();
    assertThat(first.storage.getCompactionCount()).isGreaterThan(compactionCount);
    first.setDiskNearlyFull(false);
    third.start();
  }

  private static long measureSpooledBytes(TestNode node) {
    return measureSpooledBytes(node.store);
  }

  private static long measureSpooledBytes(Store store) {
    long sizeBytes = 0;
    try (var cursor = store.openPrefixCursor(StoreTable.METADATA, new byte[] {'l'})) {
      while (cursor.next()) {
        sizeBytes += cursor.getValue().length;
      }
    }
    return sizeBytes;
  }

  private int countSnapshots(TestNode node) {
    cluster.runUntil(5_000, cluster::isConverged);
    return node.stateMachines.get(GROUP).installCount;
  }

  private static boolean hasSpooledChunks(TestNode node) {
    return measureSpooledBytes(node) > 0;
  }

  private void writeCommands(int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      assertThat(cluster.awaitSuccess(cluster.propose(cluster.findLeader(GROUP), GROUP))).isTrue();
    }
  }
}
