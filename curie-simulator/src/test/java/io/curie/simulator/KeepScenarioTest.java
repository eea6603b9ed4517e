package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
