package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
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

  private Map<String, Value> checkBackup(Backups.Image backup) {
    return backups
        .admin()
        .call(
            1,
            "backup.check",
            Map.of("vector", backup.vector(), "closed_actors", backup.closedActors()));
  }

  private void interruptFirstSync() {
    cluster.wipeSite(1);
    cluster.getNodes(1).forEach(SimulatedNode::start);
    backups
        .admin()
        .callUntil(
            1,
            "site.describe",
            Map.of("name", "site2"),
            result -> !AdminCalls.getMember(result, "retired_actors").asList().isEmpty());
    sites.isolate(1);
  }
}
