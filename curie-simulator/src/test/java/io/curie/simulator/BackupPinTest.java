package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class BackupPinTest {
  @Test
  void backupFailsWhileAPartitionHasNoMajority() {
    var sites =
        new ScriptedCluster(1, ClusterSettings.of(1, 5, 20, 1, ScriptedCluster.SMALL_BOUNDS));
    sites.cluster.getNodes(0).subList(3, 5).forEach(SimulatedNode::crash);
    sites.runSeconds(5);

    assertThat(new SiteOperator(sites, 0).call("backup.pin", Map.of("request_id", 1)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure ->
                assertThat(failure.message()).contains("partitions have no reachable majority"));
  }
}
