package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tables that reuse the name of a dropped copy. */
final class ConcurrentCopyTest {
  private static final Map<String, String> MARK = Map.of("table", TABLE, "source", "original");

  private final ScriptedCluster script = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @Test
  void copyThatIsConcurrentWithARecreationHoldsItsRecordsUntilTheNextOne() {
    var first = new SiteOperator(script, 0);
    var second = new SiteOperator(script, 1);
    eraseOriginal();
    second.execute("table.mark_copy", MARK);
    script.runSeconds(3);
    first.execute("table.drop", Map.of("table", TABLE));
    script.runSeconds(3);
    createTable(0);
    script.isolate(0);
    assertThat(script.call(1, new Request.GetTable(TABLE))).isInstanceOf(Response.Failure.class);
    createTable(1);
    second.execute("table.mark_copy", MARK);
    script.update(1, "case", Update.builder().set("status", "open"));
    script.heal();
    script.awaitConvergence();

    assertThat(readState(first)).isEqualTo(Value.of("not_erased"));
    assertThat(readState(second)).isEqualTo(Value.of("not_erased"));

    script.delete(0, "case");
    first.execute("table.drop", Map.of("table", TABLE));
    script.runSeconds(3);
    createTable(0);
    script.update(0, "case", Update.builder().set("status", "unrelated"));
    first.waitUntil(site -> readState(site).equals(Value.of("purged")));
  }

  @Test
  void historyOfALaterTableIsUnrelatedAfterAnotherRecreation() {
    var operator = new SiteOperator(script, 0);
    eraseOriginal();
    operator.execute("table.mark_copy", MARK);
    for (int count = 0; count < 2; count++) {
      script.delete(0, "case");
      operator.execute("table.drop", Map.of("table", TABLE));
      script.runSeconds(3);
      assertThat(script.call(0, new Request.PutTable(TABLE, false, null, 30)))
          .isNotInstanceOf(Response.Failure.class);
      script.update(0, "case", Update.builder().set("status", "unrelated"));
    }

    assertThat(readState(operator)).isEqualTo(Value.of("purging"));
    operator.waitUntil(site -> readState(site).equals(Value.of("purged")));
  }

  private void eraseOriginal() {
    script.call(0, new Request.PutTable("original", false));
    assertThat(script.call(0, new Request.EraseRecord("original", "case", null)))
        .isNotInstanceOf(Response.Failure.class);
  }

  private void createTable(int site) {
    assertThat(script.call(site, new Request.PutTable(TABLE, false)))
        .isNotInstanceOf(Response.Failure.class);
  }

  private static Value readState(SiteOperator site) {
    return site.execute(
            "erasure.status", Map.of("table", TABLE, "key", "case", "source", "original"))
        .get("state");
  }
}
