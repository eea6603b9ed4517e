package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Update;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RevertVersionTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);

  @BeforeEach
  void runJob() {
    sites.call(0, new Request.PutTable(TABLE, null, null, 1));
    sites.runSeconds(2);
    Update update = Update.builder().set("status", "wrong").build();
    sites.call(
        0,
        new Attribution(null, "job").applyTo(new Request.UpdateRecord(TABLE, "a", update, null)));
    sites.awaitConvergence();
  }

  private RevertPage revertJob(boolean returnsVersion) {
    var request =
        new RevertJob(TABLE, "job", /* isDryRun= */ false, null, 10, null, returnsVersion);
    var page = (RevertPage) sites.call(0, request);
    assertThat(page.results()).hasSize(1);
    return page;
  }

  @Test
  void otherSiteWaitsForTheVersionOfARevert() {
    sites.cluster.getNetwork().cut((from, to) -> from.site() != to.site());

    byte[] version = revertJob(/* returnsVersion= */ true).version();

    assertThat(version).isNotNull();
    assertThat(
            sites.call(1, new Request.After(List.of(version), new Request.Get(TABLE, "a", null))))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND));
  }

  @Test
  void releasedClientGetsAPageWithoutAVersion() {
    assertThat(revertJob(/* returnsVersion= */ false).version()).isNull();
  }
}
