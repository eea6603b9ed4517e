package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What each site can tell about a backup before a restore. */
final class BackupCheckTest extends RejoinTestBase {
  @Test
  void cutOffSiteCannotCheckRejoinedWritesAndARejoinRepairsTheirForcedRestore() {
    sites.isolate(2);
    increment(2, "counted", 5);
    Backups.Image backup = backups.createBackup(2);
    salvageAndRejoin(2);
    sites.isolate(2);
    cluster.wipeSite(2);
    cluster.getNodes(2).forEach(SimulatedNode::start);

    assertThat(listUncheckedSites(2, backup)).containsExactly("site0", "site1");
    assertThat(backups.checkBackup(0, backup)).containsEntry("has_retired_writes", Value.TRUE);

    backups.restore(2, backup);
    increment(2, "counted", 20);
    sites.heal();
    sites.runSeconds(20);
    salvageAndRejoin(2);
    assertThat(sites.awaitTotalCount()).isEqualTo(25);
  }

  @Test
  void siteAnswersForConnectedAndRetiredSitesOnly() {
    increment(0, "counted", 1);
    Backups.Image backup = backups.createBackup(0);
    sites.runSeconds(5);
    assertThat(listUncheckedSites(1, backup)).isEmpty();

    sites.isolate(2);
    sites.runSeconds(5);
    assertThat(listUncheckedSites(1, backup)).containsExactly("site2");

    retireSite(2, List.of(0, 1));
    sites.runSeconds(5);
    assertThat(listUncheckedSites(1, backup)).isEmpty();
  }

  @Test
  void emptySitesAcceptABackupAfterTheLossOfAllSites() {
    increment(0, "counted", 1);
    Backups.Image backup = backups.createBackup(0);
    rebuildSites(0, 1, 2);
    sites.runSeconds(5);

    IntStream.range(0, 3)
        .forEach(
            site -> assertThat(backups.checkBackup(site, backup)).doesNotContainValue(Value.TRUE));
    assertThat(listUncheckedSites(0, backup)).isEmpty();
  }

  @Test
  void runningSiteReportsABackupThatHasRetiredIt() {
    increment(0, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(2);
    sites.runSeconds(5);
    retireSite(0, List.of(2));
    retireSite(1, List.of(2));
    sites.runSeconds(5);
    Backups.Image backup = backups.createBackup(2);

    assertThat(backups.checkBackup(0, backup))
        .containsEntry("has_retired_writes", Value.FALSE)
        .containsEntry("continues_closed_actor", Value.TRUE);

    restoreCutOffSite(backup);
    sites.heal();
    sites.runSeconds(10);
    assertThat(new SiteOperator(sites, 0).getStatus("state")).isEqualTo(Value.of("rolled_back"));
  }

  private List<String> listUncheckedSites(int site, Backups.Image backup) {
    return AdminCalls.getMember(backups.checkBackup(site, backup), "unchecked_sites")
        .asList()
        .stream()
        .map(Value::asString)
        .toList();
  }
}
