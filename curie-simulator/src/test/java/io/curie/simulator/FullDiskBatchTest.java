package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A majority of the disks becomes full while atomic batches are in progress. */
final class FullDiskBatchTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
  private final BatchScript script = new BatchScript(sites, 3);
  private int batchCount;
  private boolean isWriting = true;

  @Test
  void batchesInProgressReleaseTheirKeys() {
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    for (int round = 0; round < 5; round++) {
      isWriting = true;
      sendBatches();
      sites.runSeconds(1 + 0.003 * round);
      nodes.forEach(node -> node.setDiskNearlyFull(true));
      sites.runSeconds(1);
      isWriting = false;
      sites.runSeconds(10);

      for (String key : script.keys) {
        assertThat(sites.call(0, new Request.Get(TABLE, key, null)))
            .isInstanceOf(Response.Found.class);
      }
      assertThat(script.readCounts(0).stream().distinct()).hasSize(1);
      nodes.forEach(node -> node.setDiskNearlyFull(false));
      sites.runSeconds(2);
    }
  }

  private void sendBatches() {
    sites.cluster.submit(
        0,
        script.createIncrements("batch" + batchCount++),
        _ -> {
          if (isWriting) {
            sites.cluster.getEvents().schedule(100_000, this::sendBatches);
          }
        });
  }
}
