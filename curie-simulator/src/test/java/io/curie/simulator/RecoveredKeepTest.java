package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A keep must not hide a delete that a restore, a retirement or a rejoin kept from it. */
final class RecoveredKeepTest extends RejoinTestBase {
  @ParameterizedTest(name = "isRetired={0}")
  @ValueSource(booleans = {false, true})
  void salvagedKeepDoesNotHideAConcurrentDelete(boolean isRetired) {
    markRecord();
    sites.isolate(2);
    keepRecord();
    sites.delete(0, "case");
    Backups.Salvage salvage = backups.createSalvage(2);
    if (isRetired) {
      sites.runSeconds(5);
      retireSite(2, List.of(0, 1));
    }
    rebuildSites(2);
    sites.runSeconds(20);

    backups.rejoin(2, salvage);

    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).isTrue();
  }

  @Test
  void restoredSiteAcceptsAKeepOnceItHasCaughtUpWithOrRetiredEachSite() {
    markRecord();
    restoreCutOffSite(backups.createBackup(2));
    cluster.getNodes(1).forEach(SimulatedNode::crash);
    cluster.getNodes(2).forEach(SimulatedNode::crash);
    cluster.getNodes(2).forEach(SimulatedNode::start);
    sites.heal();
    sites.runSeconds(20);
    assertKeepIsRefused();

    retireSite(1, List.of(0, 2));
    sites.runSeconds(5);

    keepRecord();
  }

  @Test
  void keepInARestoredSiteDoesNotHideAnEarlierDelete() {
    markRecord();
    Backups.Image backup = backups.createBackup(2);
    sites.delete(0, "case");
    sites.runSeconds(20);
    restoreCutOffSite(backup);
    assertKeepIsRefused();
    sites.update(2, "case", createKeep().keep(false));
    sites.heal();

    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).as("the mark").isTrue();
    keepRecord();
    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).isFalse();
  }

  @Test
  void salvageOfASiteThatRetiredNoOtherVoidsNoKeep() {
    sites.isolate(0);
    // A rejoin adds a tombstone only in a partition in which the salvage has a new dot.
    for (int partition = 0; partition < cluster.getConfig().partitionCount(); partition++) {
      increment(0, sites.findKey(partition), 1);
    }
    increment(2, "case", 1);
    Update.Builder edit = createKeep().keep(false);
    sites.delete(2, "case");
    sites.update(2, "case", edit);
    keepRecord();

    salvageAndRejoin(0);

    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).isFalse();
  }

  @Test
  void retiredPredecessorOfAKnownIncarnationVoidsNoKeep() {
    salvageAndRejoin(2);
    sites.runSeconds(10);

    salvageOfASiteThatRetiredNoOtherVoidsNoKeep();
  }

  @ParameterizedTest(name = "restoredSite={0}")
  @ValueSource(ints = {1, 2})
  void restoreAfterSiteOpenRefusesAKeepUntilTheHeal(int restoredSite) {
    Backups.Image backup = wipeSitesAfterADelete();
    backups.admin().call(1, "site.open", Map.of());
    sites.runSeconds(10);
    backups.restore(restoredSite, backup);
    sites.runSeconds(20);

    assertKeepIsRefused();
    sites.update(2, "case", createKeep().keep(false));
    sites.heal();
    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).as("the mark").isTrue();
    keepRecord();
  }

  @Test
  void siteOpenWithoutARestoreRefusesNoKeep() {
    wipeSitesAfterADelete();
    backups.admin().call(2, "site.open", Map.of());
    sites.runSeconds(10);
    sites.call(2, new Request.PutTable(ScriptedCluster.TABLE, false));
    increment(2, "case", 1);

    keepRecord();
  }

  @Test
  void siteFilledByASyncedSiteAcceptsAKeepWhileAnotherIsCutOff() {
    markRecord();
    sites.isolate(0);
    cluster.wipeSite(2);
    cluster.getNodes(2).forEach(SimulatedNode::start);
    sites.runSeconds(20);

    keepRecord();
  }

  @Test
  void siteFilledByARestoredSiteRefusesAKeep() {
    backups.restore(1, wipeSitesAfterADelete());
    sites.runSeconds(20);

    assertKeepIsRefused();
  }

  @Test
  void firstWriteOfARetiredSiteDoesNotHideASalvagedDelete() {
    sites.update(0, "case", Update.builder().set("status", "open"));
    var read = (Response.Found) sites.call(0, new Request.Get(ScriptedCluster.TABLE, "case", null));
    sites.update(0, "case", Update.builder().set("note", "called"));
    sites.call(
        0, new Request.DeleteRecord(ScriptedCluster.TABLE, "case", read.record().context(), null));
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.delete(0, "case");
    keepRecord();
    List.of(1, 2).forEach(site -> cluster.getNodes(site).forEach(SimulatedNode::crash));
    sites.runSeconds(4);
    List.of(1, 2).forEach(site -> retireSite(site, List.of(0)));
    sites.runSeconds(8);

    salvageAndRejoin(0);

    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).as("the mark").isTrue();
  }

  @Test
  void keepDoesNotHideTheSalvagedDeleteOfASiteThatRetiredIt() {
    markRecord();
    sites.isolate(0);
    keepRecord();
    sites.delete(0, "case");
    sites.runSeconds(5);
    List.of(1, 2).forEach(site -> retireSite(site, List.of(0)));
    sites.runSeconds(20);

    salvageAndRejoin(0);

    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).as("the mark").isTrue();
  }

  @ParameterizedTest(name = "salvagedSite={0}, isRetired={1}")
  @CsvSource({"0, false", "0, true", "2, false", "2, true"})
  void rejoinShowsAFirstDeleteThatAKeepHasNotRead(int salvagedSite, boolean isRetired) {
    sites.update(0, "case", Update.builder().set("status", "open"));
    var read = (Response.Found) sites.call(0, new Request.Get(ScriptedCluster.TABLE, "case", null));
    sites.update(0, "case", Update.builder().set("note", "called"));
    sites.awaitQuiescence();
    sites.isolate(salvagedSite);
    sites.call(
        2, new Request.DeleteRecord(ScriptedCluster.TABLE, "case", read.record().context(), null));
    keepRecord();
    sites.delete(0, "case");
    sites.runSeconds(5);
    if (isRetired && salvagedSite == 0) {
      List.of(1, 2).forEach(site -> retireSite(site, List.of(0)));
    } else if (isRetired) {
      retireSite(2, List.of(0, 1));
    }
    sites.runSeconds(20);

    salvageAndRejoin(salvagedSite);

    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).as("the mark").isTrue();
  }

  /** Wipes sites 1 and 2 while site 0 is cut off, and returns a backup from before the delete. */
  private Backups.Image wipeSitesAfterADelete() {
    markRecord();
    Backups.Image backup = backups.createBackup(1);
    sites.delete(0, "case");
    sites.runSeconds(20);
    sites.isolate(0);
    for (int site : List.of(1, 2)) {
      cluster.wipeSite(site);
      cluster.getNodes(site).forEach(SimulatedNode::start);
    }
    return backup;
  }
}
