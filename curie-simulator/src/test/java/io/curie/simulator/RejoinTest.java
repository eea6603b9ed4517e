package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of several salvages, rejoins, retirements and restores. */
final class RejoinTest extends RejoinTestBase {
  @Test
  void newerSalvageAddsItsWritesToAnOlderOne() {
    increment(2, "deleted", 1);
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(2, "reset", 20);
    Backups.Salvage older = backups.createSalvage(2);
    cluster.getNodes(2).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 300);
    increment(2, "reset", 300);
    sites.delete(2, "deleted");
    Backups.Salvage newer = backups.createSalvage(2);
    rebuildSites(2);

    backups.rejoin(2, older);
    sites.awaitQuiescence();
    sites.delete(0, "reset");
    sites.awaitQuiescence();
    backups.rejoin(2, newer);

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 301L, "reset", 300L));
  }

  @Test
  void salvagesOfTwoBranchesBothRejoin() {
    increment(2, "counted", 1);
    sites.awaitQuiescence();
    sites.isolate(0);
    var image = cluster.copySite(2);
    increment(2, "counted", 20);
    increment(1, "counted", 300);
    sites.runSeconds(5);
    sites.isolate(2);
    cluster.restoreSite(2, image);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 4000);
    List<Backups.Salvage> salvages = List.of(backups.createSalvage(2), backups.createSalvage(1));
    rebuildSites(1, 2);

    backups.rejoin(2, salvages.getFirst());
    backups.rejoin(1, salvages.getLast());

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 4321L));
  }

  @Test
  void rejoinSurvivesTheLossOfItsSiteRightAfterItEnds() {
    sites.isolate(2);
    increment(2, "counted", 5);
    Backups.Salvage salvage = backups.createSalvage(2);
    rebuildSites(2);

    backups.rejoin(2, salvage);
    rebuildSites(2);

    assertThat(sites.awaitTotalCount()).isEqualTo(5);
  }

  /** With a rollback, the backup has another branch instead of further epochs. */
  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {false, true})
  void cutOffSiteDoesNotSpreadABackupOfRejoinedWrites(boolean isRolledBack) {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    if (isRolledBack) {
      var image = cluster.copySite(2);
      sites.runSeconds(60);
      cluster.restoreSite(2, image);
    }
    sites.isolate(2);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 5);
    increment(2, "deleted", 1);
    Backups.Image backup = backups.createBackup(2);
    salvageAndRejoin(2);
    sites.awaitQuiescence();
    sites.delete(0, "deleted");
    sites.isolate(2);
    cluster.wipeSite(2);
    cluster.getNodes(2).forEach(SimulatedNode::start);
    backups.restore(2, backup);
    increment(2, "counted", 2000);

    sites.heal();
    sites.runSeconds(20);

    assertThat(getCounts(sites.scan(0))).isEqualTo(Map.of("counted", 105L));
    assertThat(new SiteOperator(sites, 0).getStatus("peers", 1, "link"))
        .isEqualTo(Value.of(isRolledBack ? "diverged" : "rolled_back"));
    salvageAndRejoin(2);
    assertThat(getCounts(sites.awaitConvergence())).isEqualTo(Map.of("counted", 2105L));
    // The tombstone waits for the incarnation that was wiped.
    SiteOperations.retireFormerIncarnations(cluster, 2);
    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 2105L));
  }

  @Test
  void backupFromBeforeARejoinDoesNotMergeWithOneFromAfterIt() {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(2, "counted", 5);
    Backups.Image before = backups.createBackup(2);
    salvageAndRejoin(2);
    Backups.Image after = backups.createBackup(0);
    sites.isolate(2);
    IntStream.range(0, 3).forEach(cluster::wipeSite);
    sites.runSeconds(2);
    IntStream.range(0, 3).forEach(site -> cluster.getNodes(site).forEach(SimulatedNode::start));
    backups.restore(0, after);
    backups.restore(2, before);
    assertThat(
            new SiteOperator(sites, 0).execute("backup.check", Map.of("vector", before.vector())))
        .containsEntry("has_retired_writes", Value.TRUE)
        .containsEntry("lacks_rejoin", Value.FALSE);
    assertThat(new SiteOperator(sites, 2).execute("backup.check", Map.of("vector", after.vector())))
        .containsEntry("lacks_rejoin", Value.TRUE);

    sites.heal();
    sites.runSeconds(20);

    assertThat(getCounts(sites.scan(0))).isEqualTo(Map.of("counted", 105L));
    assertThat(
            new SiteOperator(sites, 0)
                .call(
                    "backup.restore",
                    Map.of(
                        "cluster",
                        cluster.getConfig().getFingerprint(),
                        "vector",
                        before.vector())))
        .isInstanceOf(Response.Failure.class);
    salvageAndRejoin(2);
    assertThat(sites.awaitTotalCount()).isEqualTo(105);
  }

  @Test
  void salvageWithAnUnreplicatedRejoinDoesNotRepeatItsWrites() {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    cluster.getNodes(2).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();
    increment(2, "counted", 5);
    Backups.Salvage first = backups.createSalvage(2);
    Backups.Image beforeRejoin = backups.createBackup(0);
    rebuildSites(2);
    backups.rejoin(2, first);
    Backups.Salvage second = backups.createSalvage(2);
    rebuildAllSites();
    backups.restore(0, beforeRejoin);
    assertThat(backups.findDivergedSites(2, first)).isEmpty();

    backups.rejoin(2, second);
    backups.rejoin(2, first);

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 105L));
  }

  @Test
  void incarnationThatOnlyASalvageHasBroughtCanBeRetired() {
    var admin = new AdminCalls(cluster);
    Map<String, String> name = Map.of("name", "site0");
    increment(0, "counted", 100);
    sites.awaitQuiescence();
    Value formerActor = admin.call(0, "site.describe", name).get("local_actor");
    Backups.Salvage salvage = backups.createSalvage(2);
    rebuildAllSites();

    backups.rejoin(2, salvage);

    assertThat(admin.call(1, "site.describe", name).get("actors").asList()).contains(formerActor);
  }

  @Test
  void salvageWithARejoinMergesAfterTheEarlierSalvage() {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(2, "counted", 5);
    Backups.Salvage first = backups.createSalvage(2);
    rebuildSites(2);
    backups.rejoin(2, first);
    increment(2, "counted", 20);
    Backups.Salvage second = backups.createSalvage(2);
    rebuildAllSites();

    backups.rejoin(2, first);
    backups.rejoin(2, second);

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 125L));
  }

  @ParameterizedTest(name = "isFirstMerged={0}")
  @ValueSource(booleans = {false, true})
  void salvageWithARejoinKeepsItsDotsInAnEmptyCluster(boolean isFirstMerged) {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(2, "counted", 5);
    Backups.Salvage first = backups.createSalvage(2);
    rebuildSites(2);
    backups.rejoin(2, first);
    Backups.Salvage second = backups.createSalvage(2);
    rebuildAllSites();

    if (isFirstMerged) {
      backups.rejoin(2, first);
      backups.rejoin(2, second);
    } else {
      assertThat(backups.findDivergedSites(2, first)).isEmpty();
      backups.rejoin(2, second);
      backups.rejoin(2, first);
    }

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 105L));
  }

  @Test
  void deleteInASiteThatRetiredTheOthersStillRemovesTheirIncrements() {
    increment(0, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(0, "counted", 5);
    sites.delete(2, "counted");
    sites.runSeconds(5);
    List.of(0, 1).forEach(site -> retireSite(site, List.of(2)));
    sites.runSeconds(20);

    salvageAndRejoin(2);

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 5L));
  }

  @ParameterizedTest(name = "isReversed={0}")
  @ValueSource(booleans = {false, true})
  void archivedFloorFollowsItsRenamedRun(boolean isReversed) {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(2, "counted", 5);
    sites.delete(0, "counted");
    sites.runSeconds(5);
    retireSite(2, List.of(0, 1));
    sites.runSeconds(20);
    List<Backups.Salvage> salvages = List.of(backups.createSalvage(2), backups.createSalvage(0));
    rebuildAllSites();
    assertThat(backups.findDivergedSites(2, salvages.getFirst())).isEmpty();

    (isReversed ? salvages.reversed() : salvages).forEach(salvage -> backups.rejoin(2, salvage));

    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 5L));
  }

  @Test
  void backupOmitsARetirementThatHasNotClosed() {
    sites.awaitQuiescence();
    sites.isolate(2);
    sites.isolate(0);
    sites.runSeconds(5);
    retireSite(2, List.of(0));
    sites.runSeconds(5);

    assertThat(backups.createBackup(0).closedActors()).isEmpty();
  }

  @Test
  void restoreRepeatsARetirementThatPrunedOnlyTombstones() {
    markRecord();
    sites.isolate(2);
    keepRecord();
    sites.delete(0, "case");
    Backups.Image backup = retireLastSiteAndWipeOthers();

    backups.restore(0, backup);
    sites.heal();
    sites.runSeconds(20);

    assertThat(sites.scan(0)).isEmpty();
    salvageAndRejoin(2);
    assertThat(sites.awaitQuiescence().get("case").deletedConcurrently()).isTrue();
  }

  @Test
  void restoreRepeatsARetirementWithoutARequestAfterItsLastChunk() {
    deleteCounterConcurrently();
    Backups.Image backup = retireLastSiteAndWipeOthers();
    Map<String, ?> arguments =
        Map.of(
            "cluster",
            cluster.getConfig().getFingerprint(),
            "vector",
            backup.vector(),
            "closed_actors",
            backup.closedActors());

    assertThat(
            backups.trySendChunks(
                0, startRestore(0, arguments).get("id").asLong(), backup::toChunks))
        .isTrue();
    sites.runSeconds(5);
    sites.heal();
    sites.runSeconds(20);

    salvageAndRejoin(2);
    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 5L));
  }

  @Test
  void backupListsTheClosedActorsOfItsSitesFirstSync() {
    deleteCounterConcurrently();
    Backups.Image backup = retireLastSiteAndWipeOthers();

    backups.restore(0, backup);
    sites.runSeconds(20);

    assertThat(backups.createBackup(1).closedActors()).hasSize(1).isEqualTo(backup.closedActors());
  }

  @Test
  void restoreRetiresTheIncarnationsThatItsBackupHadClosed() {
    deleteCounterConcurrently();
    Backups.Image backup = retireLastSiteAndWipeOthers();

    backups.restore(0, backup);
    sites.runSeconds(5);
    assertThat(backups.createBackup(0).closedActors()).isEqualTo(backup.closedActors());
    sites.heal();
    sites.runSeconds(20);

    assertThat(sites.scan(0)).isEmpty();
    salvageAndRejoin(2);
    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 5L));
  }

  @Test
  void commandOfAnEarlierReleaseCannotRejoin() {
    Backups.Salvage salvage = backups.createSalvage(2);
    rebuildSites(2);
    sites.runSeconds(5);

    assertThat(
            new SiteOperator(sites, 2)
                .call(
                    "site.fence",
                    Map.of(
                        "cluster",
                        cluster.getConfig().getFingerprint(),
                        "actor",
                        salvage.actor(),
                        "vector",
                        salvage.image().vector())))
        .isInstanceOfSatisfying(
            Response.Failure.class, failure -> assertThat(failure.message()).contains("0.3.1"));
  }

  @Test
  void rejoinDoesNotContinueTheTransferOfAnother() {
    int actor = fenceLostSite();
    Map<String, ?> first = createRejoinArguments(0, actor);
    Map<String, ?> second = createRejoinArguments(0, actor);

    Value firstId = startRestore(0, first).get("id");

    assertThat(startRestore(0, second).get("id")).isNotEqualTo(firstId);
  }

  @Test
  void checkReportsARetirementThatWaitsForAnotherSite() {
    sites.isolate(2);
    increment(2, "counted", 5);
    Map<String, ?> arguments = Map.of("vector", backups.createBackup(2).vector());
    cluster.getNodes(1).forEach(SimulatedNode::crash);
    sites.runSeconds(5);
    retireSite(2, List.of(0));
    sites.heal();
    sites.runSeconds(5);

    assertThat(new SiteOperator(sites, 0).execute("backup.check", arguments))
        .containsEntry("has_retired_writes", Value.from(true));
    assertThat(new SiteOperator(sites, 2).execute("backup.check", arguments))
        .containsEntry("is_rolled_back", Value.from(true));
  }

  @Test
  void rejoinsInTwoSitesExcludeEachOther() {
    int actor = fenceLostSite();
    Map<String, ?> first = createRejoinArguments(0, actor);
    Map<String, ?> second = createRejoinArguments(1, actor);
    startRestore(0, first);
    sites.runSeconds(5);
    assertThat(startRestore(0, first)).doesNotContainKey("pending_sites");

    startRestore(1, second);
    sites.runSeconds(5);

    assertThat(startRestore(1, second))
        .containsEntry("pending_sites", Value.from(List.of("site0")));
  }

  @Test
  void runningRestoreAdmitsNoEpochThatItsBackupAlsoHas() {
    sites.isolate(2);
    increment(2, "counted", 5);
    Backups.Image backup = backups.createBackup(2);
    startRestore(
        0, Map.of("cluster", cluster.getConfig().getFingerprint(), "vector", backup.vector()));

    sites.heal();
    sites.runSeconds(10);

    assertThat(sites.scan(0)).isEmpty();
    backups.restore(0, backup);
    assertThat(awaitCounts()).isEqualTo(Map.of("counted", 5L));
  }

  @Test
  void newCoordinatorDoesNotRetireARunningSite() {
    var operator = new SiteOperator(sites, 0);
    Value actors = operator.execute("site.describe", Map.of("name", "site2")).get("actors");
    // The updates of site 2 reach the new coordinator later than the command does.
    sites.isolate(2);
    cluster.getNodes(0).forEach(SimulatedNode::crash);
    assertThat(cluster.startNodes()).isTrue();

    assertThat(operator.call("site.retire", Map.of("actors", actors)))
        .isInstanceOf(Response.Failure.class);
  }

  @Test
  void siteThatAConnectedSiteHearsIsNotRetired() {
    var operator = new SiteOperator(sites, 0);
    cluster.getNetwork().cut((from, to) -> Math.abs(from.site() - to.site()) == 2);
    sites.runSeconds(10);
    Value actors = operator.execute("site.describe", Map.of("name", "site2")).get("actors");

    assertThat(operator.call("site.retire", Map.of("actors", actors)))
        .isInstanceOf(Response.Failure.class);
  }

  @Test
  void retirementWaitsForASiteThatWasRebuiltBehindACut() {
    increment(1, "counted", 100);
    sites.awaitQuiescence();
    cluster.wipeSite(2);
    retireSite(2, List.of(0, 1));
    sites.isolate(0);
    assertThat(cluster.startNodes()).isTrue();
    sites.delete(0, "counted");
    increment(1, "counted", 5);
    sites.runSeconds(5);
    cluster.wipeSite(1);

    retireSite(1, List.of(0, 2));
    sites.runSeconds(20);
    sites.heal();
    sites.runSeconds(20);

    assertThat(getCounts(sites.scan(0))).isEqualTo(Map.of("counted", 5L));
  }

  private void deleteCounterConcurrently() {
    increment(2, "counted", 100);
    sites.awaitQuiescence();
    sites.isolate(2);
    increment(2, "counted", 5);
    sites.delete(0, "counted");
  }

  /** Returns a backup from after the retirement. */
  private Backups.Image retireLastSiteAndWipeOthers() {
    sites.runSeconds(5);
    retireSite(2, List.of(0, 1));
    sites.runSeconds(20);
    Backups.Image backup = backups.createBackup(0);
    List.of(0, 1).forEach(cluster::wipeSite);
    sites.runSeconds(2);
    List.of(0, 1).forEach(site -> cluster.getNodes(site).forEach(SimulatedNode::start));
    return backup;
  }

  private int fenceLostSite() {
    Backups.Salvage salvage = backups.createSalvage(2);
    rebuildSites(2);
    assertThat(backups.findDivergedSites(2, salvage)).isEmpty();
    return salvage.actor();
  }

  private Map<String, ?> createRejoinArguments(int site, int actor) {
    return Map.of(
        "cluster",
        cluster.getConfig().getFingerprint(),
        "vector",
        AdminArguments.encode(VersionVector.EMPTY.with(Actor.getSalvageActor(actor), 1)::encode),
        "base",
        backups.createBackup(site).vector());
  }

  private Map<String, Value> startRestore(int site, Map<String, ?> arguments) {
    return backups
        .admin()
        .callUntil(site, "backup.restore", arguments, result -> result.containsKey("id"));
  }

  private void rebuildAllSites() {
    IntStream.range(0, 3).forEach(cluster::wipeSite);
    sites.runSeconds(2);
    rebuildSites();
  }

  private Map<String, Long> awaitCounts() {
    return getCounts(sites.awaitQuiescence());
  }

  private static Map<String, Long> getCounts(Map<String, RecordBody> records) {
    return records.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, record -> record.getValue().fields().get("count").asLong()));
  }
}
