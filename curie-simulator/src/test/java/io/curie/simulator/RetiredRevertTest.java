package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site 0 reverts a job's increment, while a form in the cut-off site 1 raises the counter. */
final class RetiredRevertTest extends RejoinTestBase {
  RetiredRevertTest() {
    super(2);
  }

  @Test
  void rejoinOmitsTheRevertedIncrement() {
    revertIncrementDuringSplit();

    checkRejoin();
  }

  @Test
  @ExpectedToFail(
      value = "the form keeps the reverted amount",
      withExceptions = AssertionError.class)
  void rejoinOfARetiredSiteOmitsTheRevertedIncrement() {
    revertIncrementDuringSplit();
    retireSite(1, List.of(0));

    checkRejoin();
  }

  private void revertIncrementDuringSplit() {
    sites.call(0, new Request.PutTable(TABLE, null, null, 1));
    sites.runSeconds(2);
    Update increment = Update.builder().increment("count", 1000).build();
    var request = new Request.UpdateRecord(TABLE, "case", increment, null);
    sites.call(1, new Attribution(null, "import").applyTo(request));
    sites.awaitConvergence();
    sites.runSeconds(5);
    sites.isolate(1);
    var found = (Response.Found) sites.call(1, new Request.Get(TABLE, "case", null));
    sites.update(
        1, "case", Update.builder().form(Map.of("count", 1005)).context(found.record().context()));
    var page = (RevertPage) sites.call(0, new RevertJob(TABLE, "import", false, null, 12, null));
    assertThat(page.results()).hasSize(1).allMatch(result -> result.failure() == null);
  }

  private void checkRejoin() {
    sites.runSeconds(60);
    salvageAndRejoin(1);
    sites.awaitConvergence();

    assertThat((Value) sites.get(0, "case").fields()).isEqualTo(Value.from(Map.of("count", 5)));
  }
}
