package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rebuilt site gets a version that saw a write which another site's rollback has lost. */
final class LostVersionTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
  private final SimulatedCluster cluster = sites.cluster;
  private final String key = sites.findKey(1);
  private final Backups backups = new Backups(cluster, new AdminCalls(cluster));

  @Test
  void rebuiltSiteRefusesAVersionOfADroppedTerm() {
    byte[] version = createLostVersion();
    for (int round = 0; round < 70; round++) {
      cluster.getNodes(0).forEach(SimulatedNode::crash);
      assertThat(cluster.startNodes()).isTrue();
      sites.runSeconds(0.2);
    }
    sites.runSeconds(10);

    cluster.wipeSite(1);
    assertThat(cluster.startNodes()).isTrue();

    verifyVersionIsRefused(version);
  }

  @Test
  void restoredSiteRefusesAVersionFromBeforeItsBackup() {
    byte[] version = createLostVersion();

    restoreCutOffSite();

    verifyVersionIsRefused(version);
  }

  @Test
  void restoredSiteAcceptsAVersionOfItsBackup() {
    sites.update(0, key, Update.builder().set("status", "open"));
    sites.awaitQuiescence();
    var found = (Response.Found) sites.call(0, new Request.Get(TABLE, key, null));
    sites.runSeconds(3);

    restoreCutOffSite();

    assertThat(readAfter(1, key, found.record().version())).isInstanceOf(Response.Found.class);
  }

  @Test
  void checkReportsABackupOfALostBranchWithoutWrites() {
    assertThat(checkBackup(createLostBackup())).containsEntry("has_other_branch", Value.TRUE);
    assertThat(checkBackup(backups.createBackup(1))).containsEntry("has_other_branch", Value.FALSE);
  }

  @Test
  void checkReportsALostBranchThatIsLongerThanTheNewOne() {
    Backups.Image backup = createLongLostBackup();

    assertThat(checkBackup(backup)).containsEntry("has_other_branch", Value.TRUE);
  }

  @Test
  void cutOffSiteReportsThatItCannotCheckALostBranch() {
    Backups.Image backup = createLostBackup();
    wipeCutOffSite();

    assertThat(backups.checkBackup(1, backup))
        .containsEntry("unchecked_sites", Value.from(List.of("site0")));
  }

  @Test
  void checkReportsThatABackupWithoutTermsHasAnUnknownBranch() {
    Backups.Image backup = createLostBackup();

    assertThat(backups.admin().call(0, "backup.check", Map.of("vector", backup.vector())))
        .containsEntry("has_unknown_branch", Value.TRUE);
    assertThat(checkBackup(backup)).containsEntry("has_unknown_branch", Value.FALSE);
  }

  @Test
  void rejoinRepairsAForcedRestoreOfALostBranch() {
    restoreCutOffSite(createLostBackup());
    sites.heal();
    sites.runSeconds(20);
    assertThat(new SiteOperator(sites, 0).getStatus("state")).isEqualTo(Value.of("rolled_back"));

    Backups.Salvage salvage = backups.createSalvage(0);
    cluster.wipeSite(0);
    assertThat(cluster.startNodes()).isTrue();
    backups.rejoin(0, salvage);

    assertThat(sites.awaitTotalCount()).isEqualTo(3);
  }

  @Test
  void coordinatorOperationRefusesAMissingVersion() {
    sites.isolate(1);
    Update update = Update.builder().increment("count", 1).build();
    var written =
        (Response.Written) sites.call(0, new Request.UpdateRecord(TABLE, key, update, null));
    var describe = new Request.Admin("site.describe", Value.from(Map.of("name", "site0")));

    assertThat(sites.call(1, new Request.After(List.of(written.version()), describe)))
        .isInstanceOf(Response.Failure.class);
  }

  @Test
  void rebuiltSiteReportsItsLongerLostBranch() {
    Backups.Image backup = createLongLostBackup();
    sites.heal();
    sites.update(0, key, Update.builder().increment("count", 1));
    sites.awaitQuiescence();
    cluster.wipeSite(0);
    assertThat(cluster.startNodes()).isTrue();

    assertThat(checkBackup(backup)).containsEntry("has_other_branch", Value.TRUE);
    Map<String, ?> arguments =
        Map.of(
            "cluster",
            cluster.getConfig().getFingerprint(),
            "vector",
            backup.vector(),
            "terms",
            backup.terms());
    assertThat(new SiteOperator(sites, 1).call("backup.restore", arguments))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.message()).contains("holds another branch"));
  }

  private Backups.Image createLongLostBackup() {
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.runSeconds(5);
    var image = cluster.copySite(0);
    sites.runSeconds(90);
    Backups.Image backup = backups.createBackup(0);
    cluster.restoreSite(0, image);
    assertThat(cluster.startNodes()).isTrue();
    return backup;
  }

  private Map<String, Value> checkBackup(Backups.Image backup) {
    return backups.checkBackup(0, backup);
  }

  private Backups.Image createLostBackup() {
    sites.update(0, key, Update.builder().increment("count", 1));
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.runSeconds(5);
    var image = cluster.copySite(0);
    cluster.getNodes(0).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();
    sites.runSeconds(3);
    Backups.Image backup = backups.createBackup(0);
    cluster.restoreSite(0, image);
    assertThat(cluster.startNodes()).isTrue();
    sites.heal();
    sites.runSeconds(30);
    sites.update(0, key, Update.builder().increment("count", 2));
    sites.awaitQuiescence();
    return backup;
  }

  private void restoreCutOffSite() {
    restoreCutOffSite(backups.createBackup(1));
  }

  private void restoreCutOffSite(Backups.Image backup) {
    wipeCutOffSite();
    backups.restore(1, backup);
  }

  private void wipeCutOffSite() {
    sites.isolate(1);
    cluster.wipeSite(1);
    cluster.getNodes(1).forEach(SimulatedNode::start);
  }

  private byte[] createLostVersion() {
    String otherKey = sites.findKey(2);
    sites.update(0, otherKey, Update.builder().set("status", "old"));
    sites.awaitQuiescence();
    sites.isolate(1);
    sites.runSeconds(5);
    var image = cluster.copySite(0);
    Update update = Update.builder().set("status", "lost").build();
    var written =
        (Response.Written) sites.call(0, new Request.UpdateRecord(TABLE, key, update, null));
    sites.runSeconds(3);
    var found = (Response.Found) readAfter(0, otherKey, written.version());
    cluster.restoreSite(0, image);
    assertThat(cluster.startNodes()).isTrue();
    sites.heal();
    sites.runSeconds(20);
    return found.record().version();
  }

  private void verifyVersionIsRefused(byte[] version) {
    sites.runSeconds(10);
    assertThat(readAfter(1, key, version))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND));
  }

  private Response readAfter(int site, String recordKey, byte[] version) {
    return sites.call(
        site, new Request.After(List.of(version), new Request.Get(TABLE, recordKey, null)));
  }
}
