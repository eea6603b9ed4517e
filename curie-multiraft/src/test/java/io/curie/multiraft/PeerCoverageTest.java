package io.curie.multiraft;

import static io.curie.storage.StoreTable.METADATA;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.wal.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a shard may give up because a peer holds it. Node 0 leads a group of nodes 0 to 2. */
final class PeerCoverageTest {
  private static final int GROUP = 0;

  private final TestCluster cluster = new TestCluster(1, 4);
  private final TestNode first = cluster.nodes.get(0);
  private final TestNode second = cluster.nodes.get(1);
  private final TestNode third = cluster.nodes.get(2);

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
  void gapInTheLogIsCoveredOnlyByAPeerThatHasItsEntries() {
    writeCommands(5);
    cluster.setIsolated(third.id, true);
    writeCommands(1);
    long command = cluster.commandCount;
    writeCommands(1);
    assertThat(previewGaps(first).areCoveredBy(List.of())).isTrue();
    MemoryDisk intactDisk = first.disk;
    first.disk = intactDisk.copy();
    assertThat(first.corruptCommand(command)).isTrue();

    LogGaps gaps = previewGaps(first);

    assertThat(gaps.areCoveredBy(third.host.listLogRuns())).isFalse();
    assertThat(gaps.areCoveredBy(second.host.listLogRuns())).isTrue();
    first.disk = intactDisk;
    cluster.setIsolated(third.id, false);
  }

  @Test
  void twoLogsCoverEachOthersGapsOnlyIfThoseHoldDifferentEntries() {
    cluster.setIsolated(third.id, true);
    writeCommands(2);
    long firstCommand = cluster.commandCount;
    for (int count = 0; count < 6; count++) {
      writeCommands(1);
    }
    long secondCommand = cluster.commandCount;
    writeCommands(1);
    List.of(first, second).forEach(node -> node.crash(/* mayGarble= */ false));
    assertThat(first.corruptCommand(firstCommand)).isTrue();
    assertThat(second.corruptCommand(secondCommand)).isTrue();
    LogGaps firstGaps = previewGaps(first);
    LogGaps secondGaps = previewGaps(second);

    assertThat(firstGaps.areCoveredBy(third.host.listLogRuns())).isFalse();
    assertThat(secondGaps.areCoveredBy(third.host.listLogRuns())).isFalse();
    assertThat(firstGaps.areCoveredBy(secondGaps.listHeldRuns())).isTrue();
    assertThat(secondGaps.areCoveredBy(firstGaps.listHeldRuns())).isTrue();
    MemoryDisk secondDisk = second.disk;
    second.disk = secondDisk.copy();
    assertThat(second.corruptCommand(firstCommand)).isTrue();
    assertThat(firstGaps.areCoveredBy(previewGaps(second).listHeldRuns())).isFalse();
    assertThat(previewGaps(second).areCoveredBy(firstGaps.listHeldRuns())).isFalse();
    second.disk = secondDisk;

    first.start();
    assertThat(secondGaps.areCoveredBy(first.host.listLogRuns())).isTrue();
    assertThat(firstGaps.areCoveredBy(first.host.listLogRuns())).isFalse();
    second.start();
    cluster.setIsolated(third.id, false);
  }

  @Test
  void replicaWithoutItsStateGivesItsEntriesAndItsVoteToTheOnlyPeer() {
    first.runNow(() -> first.host.requestCheckpoint(() -> {}));
    cluster.runFor(500);
    cluster.setIsolated(third.id, true);
    writeCommands(3);
    second.crash();
    first.crash(/* mayGarble= */ false);
    StoredCheckpoint checkpoint = readCheckpoint(first);
    assertThat(checkpoint.isCoveredBy(List.of())).isFalse();
    assertThat(checkpoint.isCoveredBy(third.host.listLogRuns())).isTrue();

    first.storage = new MemoryStorage();
    first.storage.openStore(Runnable::run).putAndWait(METADATA, checkpoint.discardStates());
    first.start();
    cluster.setIsolated(third.id, false);

    cluster.runUntil(5_000, () -> cluster.findLeader(GROUP) == third);
    writeCommands(1);
    second.start();
  }

  @Test
  void suspendedReplicaCompletesAMajority() {
    writeWithSuspendedReplica(5);
  }

  @Test
  @ExpectedToFail(
      value = "a suspended replica stores only its share of the retained log",
      withExceptions = AssertionError.class)
  void suspendedReplicaCompletesAMajorityBeyondItsShareOfTheLog() {
    writeWithSuspendedReplica((int) second.retainedLogBytes / TestCluster.COMMAND_BYTES + 10);
  }

  private void writeWithSuspendedReplica(int commandCount) {
    third.crash(/* mayGarble= */ false);
    second.crash(/* mayGarble= */ false);
    second.suspendedGroupIds = Set.of(GROUP);
    second.start();
    cluster.runFor(3_000);
    try {
      writeCommands(commandCount);
    } finally {
      second.crash(/* mayGarble= */ false);
      second.suspendedGroupIds = Set.of();
      second.start();
      third.start();
    }
  }

  private static LogGaps previewGaps(TestNode node) {
    return LogGaps.previewGaps(node.disk.copy(), readCheckpoint(node));
  }

  private static StoredCheckpoint readCheckpoint(TestNode node) {
    Store store = node.storage.copy().openStore(Runnable::run);
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    try (StoreCursor cursor = store.openPrefixCursor(METADATA, ShardState.KEY)) {
      while (cursor.next()) {
        rows.add(Map.entry(cursor.getKey(), cursor.getValue()));
      }
    }
    return new StoredCheckpoint(rows);
  }

  private void writeCommands(int commandCount) {
    for (int index = 0; index < commandCount; index++) {
      assertThat(cluster.awaitSuccess(cluster.propose(cluster.findLeader(GROUP), GROUP))).isTrue();
    }
  }
}
