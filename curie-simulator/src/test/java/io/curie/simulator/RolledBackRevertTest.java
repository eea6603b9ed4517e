package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The two branches of a rolled-back site reuse dots, but their writes are concurrent. */
final class RolledBackRevertTest extends HistoryScenario {
  private static final List<String> KEYS = List.of("deleted", "unset", "corrected", "counter");

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void revertKeepsTheEditsOfTheOtherBranch(boolean isJobSalvaged, boolean hasJobHigherSequences) {
    startSites(2);
    for (String key : KEYS) {
      write(0, key, null, createFields().set("result", "positive").increment("count", 500));
    }
    write(0, "same-branch", null, createFields());
    sites.awaitConvergence();
    var image = sites.cluster.copySite(1);
    writeBranch(!isJobSalvaged, isJobSalvaged != hasJobHigherSequences);
    sites.awaitConvergence();
    sites.isolate(1);
    sites.cluster.restoreSite(1, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    writeBranch(isJobSalvaged, isJobSalvaged == hasJobHigherSequences);
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    sites.cluster.wipeSite(1);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();
    backups.rejoin(1, salvage);
    sites.awaitConvergence();
    KEYS.forEach(key -> awaitHistory(0, key));

    assertThat(revert(0, false)).allMatch(result -> result.failure() == null);

    assertThat(sites.call(0, new Request.Get(TABLE, "deleted", null)))
        .isNotInstanceOf(Response.Found.class);
    assertFields("unset", Map.of("status", "open", "count", 500));
    assertFields("corrected", Map.of("status", "open", "count", 500, "result", "negative"));
    assertFields("counter", Map.of("status", "open", "count", 7, "result", "positive"));
    assertFields("same-branch", Map.of("status", "open", "result", "observed"));
  }

  private static Update.Builder createFields() {
    return Update.builder().set("status", "open");
  }

  private void writeBranch(boolean isJob, boolean hasHigherSequences) {
    for (int index = 0; index < (hasHigherSequences ? 80 : 0); index++) {
      write(1, "other-" + index, null, createFields());
    }
    String job = isJob ? JOB : null;
    var delete = new Request.DeleteRecord(TABLE, "deleted", null, null);
    assertThat(sites.call(1, new Attribution(null, job).applyTo(delete)))
        .isInstanceOf(Response.Written.class);
    if (isJob) {
      write(1, "same-branch", null, Update.builder().set("result", "observed"));
      for (String key : List.of("unset", "corrected", "same-branch")) {
        write(1, key, job, Update.builder().set("result", "recoded"));
      }
      write(1, "counter", job, Update.builder().unset("count"));
    } else {
      write(1, "unset", job, Update.builder().unset("result"));
      write(1, "corrected", job, Update.builder().set("result", "negative"));
      write(1, "counter", job, Update.builder().set("count", 7));
    }
  }

  private void assertFields(String key, Map<String, Object> expected) {
    var found = (Response.Found) sites.call(0, new Request.Get(TABLE, key, null));
    assertThat((Value) found.record().decodeBody().fields())
        .as(key)
        .isEqualTo(Value.from(expected));
    assertThat(found.record().decodeBody().conflicts()).as(key).isEmpty();
  }
}
