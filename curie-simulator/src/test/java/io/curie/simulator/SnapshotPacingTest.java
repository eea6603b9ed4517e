package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupMessage;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks when a snapshot stops yielding to requests. */
final class SnapshotPacingTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
  private final List<Boolean> urgencies = new ArrayList<>();

  @Test
  void transferIsNotUrgentWithoutWrites() {
    startRebuild();

    assertThat(sites.awaitQuiescence()).hasSize(400);
    assertThat(urgencies).containsOnly(false);
  }

  @Test
  void transferBecomesUrgentAsTheLogAfterItGrows() {
    startRebuild();
    sites.cluster.getEvents().runUntil(() -> !urgencies.isEmpty(), Duration.ofSeconds(10));
    // The pause stands for an installation that is slower than the writes.
    SimulatedNode receiver = sites.cluster.getNodes(0).getLast();
    receiver.setPaused(true);
    IntStream.range(0, 24)
        .forEach(
            index -> sites.update(0, "k" + index, Update.builder().set("note", "x".repeat(1500))));
    receiver.setPaused(false);

    assertThat(sites.awaitQuiescence()).hasSize(400);
    assertThat(urgencies).startsWith(false).contains(true);
  }

  private void startRebuild() {
    IntStream.range(0, 400)
        .forEach(index -> sites.update(0, "k" + index, Update.builder().set("status", "open")));
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof GroupMessage.SnapshotChunk chunk) {
                urgencies.add(chunk.isUrgent());
              }
            });
    sites.cluster.getNodes(0).getLast().wipe();
    sites.cluster.getNodes(0).getLast().start();
  }
}
