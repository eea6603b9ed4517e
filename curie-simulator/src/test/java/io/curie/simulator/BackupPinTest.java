package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupPinTest {
  @ParameterizedTest(name = "isAbandoned={0}")
  @ValueSource(booleans = {false, true})
  void timeoutContinuesUnderNewCoordinators(boolean isAbandoned) {
    var sites = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
    var operator = new SiteOperator(sites, 0);
    for (int round = 0; round < 3; round++) {
      if (round == 0 || !isAbandoned) {
        operator.execute("backup.pin", Map.of("request_id", 1));
      }
      sites.runSeconds(25);
      sites.cluster.getNodes(0).forEach(SimulatedNode::crash);
      assertThat(sites.cluster.startNodes()).isTrue();
      sites.runSeconds(1);
    }

    assertThat(operator.call("backup.pin", Map.of("request_id", 2)))
        .isInstanceOf(isAbandoned ? Response.Admin.class : Response.Failure.class);
  }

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
