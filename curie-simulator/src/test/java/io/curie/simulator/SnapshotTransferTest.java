package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.protocol.Update;
import io.curie.raft.Integrity;
import io.curie.raft.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SnapshotTransferTest {
  private static final int KEY_COUNT = 400;
  private static final int GROUP_COUNT = 5;

  private final ScriptedCluster sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
  private final SimulatedNode receiver = sites.cluster.getNodes(0).getLast();
  private final Set<GroupMessage.TransferId> transfers = new HashSet<>();
  private final Set<Integer> recoveredGroups = new HashSet<>();

  @Test
  void oneTransferPerGroupSufficesAlthoughWritesOverflowTheLogMeanwhile() {
    IntStream.range(0, KEY_COUNT).forEach(this::writeRecord);
    receiver.wipe();
    sites.runSeconds(2);
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof GroupMessage.SnapshotChunk chunk) {
                pauseForNewTransfer(chunk.id());
              } else if (message instanceof GroupMessage.Batch batch
                  && source.node() == receiver.getId()) {
                batch.envelopes().forEach(this::recordRecovery);
              }
            });

    receiver.start();

    for (int index = 0; index < 10_000 && recoveredGroups.size() < GROUP_COUNT; index++) {
      writeRecord(index);
    }

    assertThat(recoveredGroups).hasSize(GROUP_COUNT);
    assertThat(transfers).hasSize(GROUP_COUNT);
    assertThat(sites.awaitQuiescence()).hasSize(KEY_COUNT);
  }

  @Test
  void slowReceiverIsSentEachChunkOnce() {
    IntStream.range(0, KEY_COUNT).forEach(this::writeRecord);
    receiver.wipe();
    List<Map.Entry<GroupMessage.TransferId, Long>> sentChunks = new ArrayList<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof GroupMessage.SnapshotChunk chunk) {
                pauseForNewTransfer(chunk.id());
                sentChunks.add(Map.entry(chunk.id(), chunk.sequence()));
              }
            });
    receiver.start();

    assertThat(sites.awaitQuiescence()).hasSize(KEY_COUNT);
    assertThat(sentChunks).isNotEmpty().doesNotHaveDuplicates();
  }

  /**
   * A group sends one snapshot at a time, and only the intact replica can complete its majority.
   */
  @Test
  @ExpectedToFail("a leader serves the first member that needs a snapshot")
  void laggingReplicaGetsItsSnapshotBeforeAWipedOne() {
    Map<Integer, Integer> firstReceiversByGroup = new HashMap<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (message instanceof GroupMessage.SnapshotChunk chunk) {
                firstReceiversByGroup.putIfAbsent(chunk.id().groupId(), destination.node());
              }
            });
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    for (int laggingId : List.of(1, 2)) {
      SimulatedNode wipedNode = nodes.get(3 - laggingId);
      nodes.get(laggingId).crash();
      IntStream.range(0, KEY_COUNT).forEach(this::writeRecord);
      wipedNode.wipe();
      firstReceiversByGroup.clear();

      nodes.get(laggingId).start();
      wipedNode.start();

      assertThat(sites.awaitQuiescence()).hasSize(KEY_COUNT);
      // The control group may have no new entries, so that only the wiped node needs its snapshot.
      firstReceiversByGroup.keySet().removeIf(groupId -> groupId >= GROUP_COUNT);
      assertThat(firstReceiversByGroup.values()).containsOnly(laggingId);
    }
  }

  /** Makes each transfer outlast many times the log's retention of 16 KiB. */
  private void pauseForNewTransfer(GroupMessage.TransferId id) {
    if (transfers.add(id) && !receiver.isPaused()) {
      receiver.setPaused(true);
      sites.cluster.getEvents().schedule(Duration.ofMillis(800), () -> receiver.setPaused(false));
    }
  }

  private void recordRecovery(GroupMessage.Envelope envelope) {
    if (envelope.message() instanceof RaftMessage.AppendReply reply
        && reply.integrity() == Integrity.INTACT) {
      recoveredGroups.add(envelope.groupId());
    }
  }

  private void writeRecord(int index) {
    sites.update(
        0, "k" + index % KEY_COUNT, Update.builder().set("note", index + "x".repeat(1500)));
  }
}
