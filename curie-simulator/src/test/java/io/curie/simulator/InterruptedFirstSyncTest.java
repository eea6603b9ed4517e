package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rebuilt site hears its peers, and loses them before its first sync. */
final class InterruptedFirstSyncTest extends RejoinTestBase {
  @Test
  void siteAcceptsABackupFromAfterARetirement() {
    increment(2, "case", 1);
    salvageAndRejoin(2);
    sites.runSeconds(10);
    Backups.Image backup = backups.createBackup(0);
    interruptFirstSync();

    assertThat(checkBackup(backup)).containsEntry("has_retired_writes", Value.FALSE);
    backups.restore(1, backup);

    assertThat(sites.get(1, "case")).isNotNull();
  }

  @Test
  void siteRefusesABackupWithUnreplicatedWritesOfARetiredIncarnation() {
    sites.isolate(2);
    increment(2, "case", 1);
    Backups.Image backup = backups.createBackup(2);
    salvageAndRejoin(2);
    sites.runSeconds(10);
    interruptFirstSync();

    assertThat(checkBackup(backup)).containsEntry("has_retired_writes", Value.TRUE);
  }

  @Test
  void siteCannotVouchForABackupThatClosedAnIncarnationAtAnotherEpoch() {
    sites.isolate(2);
    increment(2, "case", 1);
    restoreCutOffSite(backups.createBackup(2));
    sites.runSeconds(5);
    retireSite(2, List.of(0, 1));
    retireSite(0, List.of(2));
    retireSite(1, List.of(2));
    Value retiredActors =
        AdminCalls.getMember(
            backups.admin().call(0, "site.describe", Map.of("name", "site2")), "retired_actors");
    backups.admin().call(2, "site.retire", Map.of("actors", retiredActors));
    sites.runSeconds(5);
    Backups.Image backup = backups.createBackup(2);
    interruptFirstSync();
    sites.runSeconds(3);

    assertThat(checkBackup(backup)).containsEntry("has_retired_writes", Value.FALSE);
    assertThat(AdminCalls.getMember(checkBackup(backup), "unchecked_sites").asList())
        .contains(Value.of("site0"));
    assertThat(backups.checkBackup(0, backup)).containsEntry("has_retired_writes", Value.TRUE);
  }

  private Map<String, Value> checkBackup(Backups.Image backup) {
    return backups.checkBackup(1, backup);
  }

  private void interruptFirstSync() {
    cluster.wipeSite(1);
    cluster.getNodes(1).forEach(SimulatedNode::start);
    backups
        .admin()
        .callUntil(
            1,
            "site.describe",
            Map.of("name", "site0"),
            result -> !AdminCalls.getMember(result, "retired_actors").asList().isEmpty());
    sites.isolate(1);
  }
}
