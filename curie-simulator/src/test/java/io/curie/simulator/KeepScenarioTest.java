package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeepScenarioTest {
  private final ScriptedCluster script = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);

  @Test
  void tombstoneWaitsForTheKeepOfASiteThatIsCutOffAndIsThenPruned() {
    for (String key : List.of("kept", "deleted")) {
      script.update(0, key, Update.builder());
      var read = (Response.Found) script.call(0, new Request.Get(TABLE, key, null));
      script.update(0, key, Update.builder().set("status", "open"));
      script.call(0, new Request.DeleteRecord(TABLE, key, read.record().context(), null));
    }
    script.awaitConvergence();
    script.isolate(2);
    script.update(2, "kept", Update.builder().keep(true).set("status", "closed"));
    script.delete(0, "kept");
    script.delete(0, "deleted");
    script.runSeconds(30);
    script.heal();

    assertThat(script.awaitQuiescence()).containsOnlyKeys("kept");
    assertThat(script.get(2, "kept").deletedConcurrently()).isTrue();
  }

  /** Many other writes overflow the backlog, so the tombstone arrives in a catch-up. */
  @ParameterizedTest(name = "otherWriteCount={0}")
  @ValueSource(ints = {0, 400})
  void keepTellsAConcurrentFirstDeleteFromAnUnset(int otherWriteCount) {
    Map<String, byte[]> creationContexts = new TreeMap<>();
    for (String key : List.of("deleted", "unset", "recreated", "erased")) {
      script.update(0, key, Update.builder());
      var read = (Response.Found) script.call(0, new Request.Get(TABLE, key, null));
      creationContexts.put(key, read.record().context());
      script.update(0, key, Update.builder().set("status", "open"));
    }
    script.awaitConvergence();
    script.isolate(2);
    creationContexts.forEach(
        (key, context) -> {
          script.call(2, new Request.DeleteRecord(TABLE, key, context, null));
          script.update(2, key, Update.builder().keep(true).set("note", "kept"));
        });
    script.update(0, "unset", Update.builder().unset("status"));
    List.of("deleted", "recreated", "erased").forEach(key -> script.delete(0, key));
    script.update(0, "recreated", Update.builder().set("status", "new"));
    script.call(2, new Request.EraseRecord(TABLE, "erased", null));
    for (int index = 0; index < otherWriteCount; index++) {
      script.update(0, "other" + index % 40, Update.builder().set("note", "n".repeat(1000)));
    }
    script.cluster.getNodes(0).forEach(SimulatedNode::crash);
    script.cluster.getNodes(0).forEach(SimulatedNode::start);
    script.runSeconds(30);
    script.heal();

    Map<String, RecordBody> records = script.awaitQuiescence();
    assertThat(records).containsKeys("unset", "recreated").doesNotContainKey("erased");
    assertThat(records.keySet())
        .filteredOn(key -> records.get(key).deletedConcurrently())
        .containsExactly("deleted");
  }
}
