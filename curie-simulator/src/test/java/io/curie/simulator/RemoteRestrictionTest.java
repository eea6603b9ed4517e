package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RemoteRestrictionTest {
  private final ScriptedCluster script = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void siteThatShowsAWriteEnforcesTheRestrictionsBeforeIt(boolean isSplit) {
    for (int round = 0; round < 5; round++) {
      String table = "table" + round;
      script.call(0, new Request.PutTable(table, false));
      script.runSeconds(3 + 0.2 * round);
      if (isSplit) {
        script.isolate(0);
      }
      assertThat(script.call(0, new Request.PutTable(table, true))).isEqualTo(new Response.Done());
      script.call(0, createWrite(table, "positive"));
      script.heal();
      for (int attempt = 0;
          !(script.call(1, new Request.Get(table, "case", null)) instanceof Response.Found);
          attempt++) {
        assertThat(attempt).isLessThan(2000);
        script.runSeconds(0.01);
      }

      for (SimulatedNode node : script.cluster.getNodes(1)) {
        assertThat(script.cluster.call(node, createWrite(table, "negative")))
            .isInstanceOfSatisfying(
                Response.Failure.class,
                failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CONTEXT_REQUIRED));
      }
    }
  }

  private static Request createWrite(String table, String result) {
    return new Request.UpdateRecord(
        table, "case", Update.builder().set("result", result).build(), null);
  }
}
