package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A checkpoint during a refill stores any prefix of the rows of a Raft snapshot. */
final class InterruptedRefillTest {
  /** Each row is a chunk of its own, and starts a checkpoint. */
  private static final Tuning SINGLE_ROW_CHUNKS =
      new Tuning(4, 1, 512, 1 << 20, 64 << 10, 4, 2000, 128 << 20, Duration.ofDays(1));

  private int checkpointCount;

  @Test
  void nodeStartsFromEachCheckpointOfItsRefill() {
    var sites = new ScriptedCluster(1, ClusterSettings.of(1, 3, 1, 1, SINGLE_ROW_CHUNKS));
    sites.update(0, "case-1", Update.builder().set("status", "open"));
    SimulatedNode node = sites.cluster.getNodes(0).getLast();
    // A slow shard installs one chunk per checkpoint.
    node.setCpuSlowdown(200);

    for (int count = 1; count <= 40; count++) {
      int lastCheckpoint = count;
      node.wipe();
      checkpointCount = 0;
      node.setCheckpointObserver(_ -> checkpointCount++);
      node.start();
      assertThat(
              sites
                  .cluster
                  .getEvents()
                  .runUntil(() -> checkpointCount > lastCheckpoint, Duration.ofSeconds(60)))
          .isTrue();
      node.crash();
      node.start();

      assertThat(sites.awaitQuiescence()).containsOnlyKeys("case-1");
    }
  }
}
