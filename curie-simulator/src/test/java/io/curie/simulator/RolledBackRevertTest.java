package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two branches of a rolled-back site reuse dots, but their writes are concurrent. */
final class RolledBackRevertTest extends HistoryScenario {
  private static final List<String> KEYS = List.of("deleted", "unset", "corrected", "counter");

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void revertKeepsTheEditsOfTheOtherBranch(boolean isJobSalvaged, boolean hasJobHigherSequences) {
    startSitesWithRecords(2);
    var image = sites.cluster.copySite(1);
    writeBranch(1, !isJobSalvaged, isJobSalvaged != hasJobHigherSequences);
    sites.awaitConvergence();
    sites.isolate(1);
    sites.cluster.restoreSite(1, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    writeBranch(1, isJobSalvaged, isJobSalvaged == hasJobHigherSequences);

    rejoinSites(1);

    checkRevert();
  }

  /** Site 2 lacks the lost branch, so it merges with the new one. */
  @Test
  void revertOfAJobInADivergedSiteLeavesTheRecordsThatABranchHasEdited() {
    startSitesWithRecords(3);
    sites.isolate(2);
    var image = sites.cluster.copySite(1);
    writeBranch(1, /* isJob= */ false, /* hasHigherSequences= */ false);
    sites.runSeconds(5);
    sites.cluster.restoreSite(1, image);
    sites.heal();
    sites.isolate(0);
    assertThat(sites.cluster.startNodes()).isTrue();
    writeBranch(2, /* isJob= */ true, /* hasHigherSequences= */ true);
    write(2, "job-only", JOB, createFields());

    rejoinSites(1, 2);

    KEYS.forEach(key -> awaitHistory(0, key));
    Map<String, RecordBody> expected = new HashMap<>(sites.scan(0));
    assertThat(expected.remove("job-only")).isNotNull();
    expected.remove("same-branch");
    assertThat(listRefusedKeys()).containsExactlyInAnyOrderElementsOf(KEYS);
    assertThat(sites.scan(0))
        .containsAllEntriesOf(expected)
        .doesNotContainKey("job-only")
        .hasSize(expected.size() + 1);
    // The lost branch has written nothing in this record's partition.
    assertFields("same-branch", Map.of("status", "open", "result", "observed"));
  }

  /** The job has replaced a value from after the fork, which the other branch has never held. */
  @Test
  void revertOfAJobInADivergedSiteRestoresNoValueBesideAConcurrentEdit() {
    startSitesWithRecords(3);
    sites.isolate(2);
    var image = sites.cluster.copySite(1);
    write(1, "corrected", null, Update.builder().set("result", "negative"));
    sites.runSeconds(5);
    sites.cluster.restoreSite(1, image);
    sites.heal();
    sites.isolate(0);
    assertThat(sites.cluster.startNodes()).isTrue();
    for (int index = 0; index < 80; index++) {
      write(1, "other-" + index, null, createFields());
    }
    sites.runSeconds(5);
    write(2, "corrected", null, Update.builder().set("result", "pending"));
    write(2, "corrected", JOB, Update.builder().set("result", "recoded"));

    rejoinSites(1, 2);
    awaitHistory(0, "corrected");
    RecordBody expected = sites.get(0, "corrected");

    assertThat(listRefusedKeys()).containsExactly("corrected");
    assertThat(sites.get(0, "corrected")).isEqualTo(expected);
  }

  @Test
  void jobOfAnotherSiteIsRevertedIfItFollowsTheRejoin() {
    startSitesWithRecords(2);
    var image = sites.cluster.copySite(1);
    write(1, "corrected", null, Update.builder().set("status", "closed"));
    sites.awaitConvergence();
    sites.isolate(1);
    sites.cluster.restoreSite(1, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    write(1, "corrected", null, Update.builder().set("result", "negative"));
    rejoinSites(1);
    write(0, "corrected", JOB, Update.builder().set("result", "recoded").set("status", "recoded"));
    awaitHistory(0, "corrected");

    assertThat(listRefusedKeys()).isEmpty();

    assertFields("corrected", Map.of("status", "closed", "count", 500, "result", "negative"));
  }

  /** The job's increment in one branch and a user's in the other start runs with one name. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revertLeavesACounterInWhichBothBranchesHaveUsedOneDot(boolean isJobSalvaged) {
    startSitesWithRecords(2);
    var image = sites.cluster.copySite(1);
    write(1, "counter", isJobSalvaged ? null : JOB, Update.builder().increment("count", 1000));
    sites.awaitConvergence();
    sites.isolate(1);
    sites.cluster.restoreSite(1, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    write(1, "counter", isJobSalvaged ? JOB : null, Update.builder().increment("count", 1));
    rejoinSites(1);
    awaitHistory(0, "counter");

    List<String> refusedKeys = listRefusedKeys();

    assertFields("counter", Map.of("status", "open", "count", 1501, "result", "positive"));
    assertThat(refusedKeys).containsExactly("counter");
  }

  private List<String> listRefusedKeys() {
    return revert(0, false).stream()
        .filter(
            result ->
                result.failure() != null
                    && result.failure().code() == ErrorCode.PRECONDITION_FAILED)
        .map(RevertResult::key)
        .toList();
  }

  private void startSitesWithRecords(int siteCount) {
    startSites(siteCount);
    for (String key : KEYS) {
      write(0, key, null, createFields().set("result", "positive").increment("count", 500));
    }
    write(0, "same-branch", null, createFields());
    sites.awaitConvergence();
  }

  private void rejoinSites(int... indexes) {
    sites.runSeconds(5);
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    List<Backups.Salvage> salvages =
        IntStream.of(indexes).mapToObj(backups::createSalvage).toList();
    IntStream.of(indexes).forEach(sites.cluster::wipeSite);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();
    for (int index = 0; index < indexes.length; index++) {
      backups.rejoin(indexes[index], salvages.get(index));
    }
    sites.awaitConvergence();
  }

  private void checkRevert() {
    KEYS.forEach(key -> awaitHistory(0, key));
    assertThat(revert(0, false)).allMatch(result -> result.failure() == null);

    assertFields("same-branch", Map.of("status", "open", "result", "observed"));
    assertThat(sites.call(0, new Request.Get(TABLE, "deleted", null)))
        .isNotInstanceOf(Response.Found.class);
    assertFields("unset", Map.of("status", "open", "count", 500));
    assertFields("corrected", Map.of("status", "open", "count", 500, "result", "negative"));
    assertFields("counter", Map.of("status", "open", "count", 7, "result", "positive"));
  }

  private static Update.Builder createFields() {
    return Update.builder().set("status", "open");
  }

  private void writeBranch(int site, boolean isJob, boolean hasHigherSequences) {
    for (int index = 0; index < (hasHigherSequences ? 80 : 0); index++) {
      write(1, "other-" + index, null, createFields());
    }
    if (isJob) {
      write(1, "same-branch", null, Update.builder().set("result", "observed"));
    }
    sites.runSeconds(5);
    String job = isJob ? JOB : null;
    var delete = new Request.DeleteRecord(TABLE, "deleted", null, null);
    assertThat(sites.call(site, new Attribution(null, job).applyTo(delete)))
        .isInstanceOf(Response.Written.class);
    if (isJob) {
      for (String key : List.of("unset", "corrected", "same-branch")) {
        write(site, key, job, Update.builder().set("result", "recoded"));
      }
      write(site, "counter", job, Update.builder().unset("count"));
    } else {
      write(site, "unset", job, Update.builder().unset("result"));
      write(site, "corrected", job, Update.builder().set("result", "negative"));
      write(site, "counter", job, Update.builder().set("count", 7));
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
