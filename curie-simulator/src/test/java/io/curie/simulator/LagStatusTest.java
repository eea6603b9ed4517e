package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the status of site 1 says about the changes of site 0. */
final class LagStatusTest {
  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(2, 3, 3, 1, Tuning.DEFAULT));
  private final SiteOperator operator = new SiteOperator(sites, 1);

  @Test
  void healthySiteListsAllStagesByItsOriginsClock() {
    sites.cluster.getNodes(0).forEach(node -> node.setClockOffset(Duration.ofMinutes(1)));
    writeForSeconds(3, 10);

    Map<String, Map<String, Value>> stages = readStages();

    assertThat(stages.keySet())
        .containsExactly("ended", "sealed", "sent", "staged", "admitted", "merged");
    assertThat(stages.values().stream().map(stage -> stage.get("lag_ms").asLong()))
        .isSorted()
        .allMatch(millis -> millis < 500);
    assertThat(stages.get("admitted").get("lag_ms").asLong()).isGreaterThan(50);
    assertThat(operator.getStatus("state")).isEqualTo(Value.from("healthy"));
  }

  @Test
  void risingLagDegradesTheSiteAndNamesTheSlowPartition() {
    int slowNode = sites.listLeaders(1).get(2);
    sites.cluster.getNetwork().limitBandwidth(1);
    writeForSeconds(13, 30_000);

    assertThat(operator.getStatus("state")).isEqualTo(Value.from("degraded"));
    assertThat(operator.getStatus("peers", 0, "slowest_stage")).isEqualTo(Value.from("sent"));
    assertThat(readStages().get("sent"))
        .containsEntry("partition", Value.from(2))
        .containsEntry("node", Value.from(slowNode));
    assertThat(operator.getStatus("warnings", 0, "message").asString())
        .contains("site0", "to be sent, in partition 2, which node " + slowNode + " leads");

    sites.cluster.getNetwork().limitBandwidth(1000);
    sites.runSeconds(4);

    assertThat(operator.getStatus("state")).isEqualTo(Value.from("healthy"));
  }

  /** Writes to partition 2 ten times a second. */
  private void writeForSeconds(int secondCount, int valueBytes) {
    String key = sites.findKey(2);
    for (int index = 0; index < 10 * secondCount; index++) {
      sites.update(0, key, Update.builder().set("note", index + "x".repeat(valueBytes)));
      sites.runSeconds(0.1);
    }
  }

  private Map<String, Map<String, Value>> readStages() {
    Map<String, Map<String, Value>> stages = new LinkedHashMap<>();
    for (Value stage : operator.getStatus("peers", 0, "lag_stages").asList()) {
      stages.put(stage.asMap().get("stage").asString(), stage.asMap());
    }
    return stages;
  }
}
