package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.Row;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.Partitioner;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryScenarioTest extends HistoryScenario {
  private static final String MARKER = "q7Zr1xKw93Lm";

  @Test
  void historyFollowsTheRecordsOfACatchUp() {
    startSites(2);
    Runnable passHistory = dropHistoryMessages();
    writeDuringSplit("hot", 150);

    assertThat(sites.awaitConvergence().get("hot").fields().get("count")).isEqualTo(Value.of(150));
    assertThat(readHistory(1, "hot").pendingSites()).containsExactly("site0");
    assertThat(sites.call(1, new RevertJob(TABLE, JOB, false, null, 100, null)))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SITE_BEHIND));

    sites.cluster.getNodes(1).forEach(SimulatedNode::crash);
    sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    sites.awaitQuiescence();
    assertThat(readHistory(1, "hot").isComplete()).isFalse();
    passHistory.run();
    assertThat(awaitHistory(1, "hot")).hasSize(150).isEqualTo(readHistory(0, "hot").entries());
  }

  @Test
  void erasureRemovesRowsThatArriveLater() {
    startSites(2);
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    sites.update(0, "erased", Update.builder().set("name", MARKER));
    sites.awaitConvergence();
    sites.isolate(0);
    sites.update(0, "erased", Update.builder().set("name", MARKER + 1));
    Backups.Image backup = backups.createBackup(0);
    sites.call(1, new Request.EraseRecord(TABLE, "erased", null));
    backups.restore(1, backup);
    assertThat(sites.listRows(1, StoreTable.RECORDS)).noneMatch(row -> row.contains(MARKER));

    for (int index = 0; index < 150; index++) {
      sites.update(0, "erased", Update.builder().set("name", MARKER + index));
      sites.update(1, sites.findKey(index % 4), Update.builder().increment("count", 1));
    }
    sites.runSeconds(5);
    sites.heal();
    sites.awaitQuiescence();

    for (int site = 0; site < 2; site++) {
      assertThat(awaitHistory(site, "erased")).isEmpty();
      new SiteOperator(sites, site)
          .waitUntil(
              operator ->
                  operator
                      .execute("erasure.status", Map.of("table", TABLE, "key", "erased"))
                      .get("state")
                      .equals(Value.of("purged")));
      for (StoreTable table : StoreTable.values()) {
        assertThat(sites.listRows(site, table)).noneMatch(row -> row.contains(MARKER));
      }
    }
  }

  @Test
  void expiryNeedsTheClockOfAnotherSiteAndLeavesEqualReplicas() {
    startSites(2);
    for (int index = 0; index < 140; index++) {
      write(0, "k", JOB, Update.builder().set("name", index));
    }
    sites.call(0, new Request.PutTable(TABLE, null, null, 10));
    sites.update(0, "k", Update.builder().set("name", "kept"));
    sites.awaitQuiescence();
    long rowCount = countRows(0);

    sites.cluster.getNodes(0).forEach(node -> node.setClockOffset(Duration.ofDays(3)));
    sites.runSeconds(5);
    assertThat(countRows(0)).isEqualTo(rowCount);
    assertThat(readHistory(0, "k").entries()).hasSize(1);

    sites.cluster.getNodes(1).forEach(node -> node.setClockOffset(Duration.ofDays(3)));
    sites.runSeconds(5);
    sites.awaitQuiescence();
    for (int site = 0; site < 2; site++) {
      assertThat(countRows(site)).isEqualTo(rowCount / 141);
      assertThat(sites.listRows(site, StoreTable.STREAMS))
          .noneMatch(row -> row.contains("hj\6" + JOB));
      assertThat(readHistory(site, "k").entries()).hasSize(1);
    }
  }

  @Test
  void revertKeepsEditsThatRaceWithItAndAppliesOnceInTwoSites() {
    startSites(2);
    List<String> keys = IntStream.range(0, 30).mapToObj(index -> "k" + index).toList();
    for (String key : keys) {
      sites.update(0, key, Update.builder().set("status", "open").increment("count", 1));
      write(0, key, JOB, Update.builder().set("status", "wrong").increment("count", 10));
    }
    sites.awaitConvergence();
    assertThat(revert(0, true)).hasSize(30).allMatch(RevertResult::isChanged);
    assertThat(sites.get(0, "k0").fields().get("status")).isEqualTo(Value.of("wrong"));

    sites.isolate(0);
    for (int index = 0; index < 20; index++) {
      var edit =
          new Request.UpdateRecord(
              TABLE, "k" + index, Update.builder().set("status", "closed").build(), null);
      sites
          .cluster
          .getEvents()
          .schedule(Duration.ofMillis(2L * index), () -> sites.cluster.submit(0, edit, _ -> {}));
    }
    assertThat(revert(0, false)).allMatch(result -> result.failure() == null);
    assertThat(revert(1, false)).allMatch(RevertResult::isChanged);
    sites.heal();
    Map<String, RecordBody> records = sites.awaitConvergence();

    for (int index = 0; index < keys.size(); index++) {
      assertThat(records.get("k" + index).fields())
          .isEqualTo(Value.from(Map.of("status", index < 20 ? "closed" : "open", "count", 1)));
    }
    keys.forEach(key -> awaitHistory(0, key));
    assertThat(revert(0, false)).noneMatch(RevertResult::isChanged);
  }

  @ParameterizedTest(name = "isVersion4={0}")
  @ValueSource(booleans = {false, true})
  void abortedRestoreLeavesNoHistoryRow(boolean isVersion4) {
    startSites(2);
    write(0, "k", JOB, Update.builder().increment("count", 1));
    sites.awaitConvergence();
    sites.isolate(0);
    // The removal takes several steps, and the rows expire on two days.
    for (int index = 0; index < 300; index++) {
      write(0, "k", "aborted", Update.builder().set("name", MARKER));
      if (index == 200) {
        sites.call(0, new Request.PutTable(TABLE, null, null, 10));
      }
    }
    var admin = new AdminCalls(sites.cluster);
    Backups.Image backup = new Backups(sites.cluster, admin).createBackup(0);
    long rowCount = countRows(1);
    stageAndAbandonRestore(
        1, backup, isVersion4, () -> assertThat(countRows(1)).isGreaterThan(300));

    assertThat(countRows(1)).isEqualTo(rowCount);
    assertThat(sites.listRows(1, StoreTable.STREAMS)).noneMatch(row -> row.contains("aborted"));
    assertThat(awaitHistory(1, "k")).hasSize(1);
    sites.heal();
    sites.awaitConvergence();
    assertThat(awaitHistory(1, "k")).hasSize(301);
  }

  @Test
  void rowOfAnAbortedRestoreStaysHiddenWhenAnotherWriteGetsItsDot() {
    startSites(2);
    write(0, "k", JOB, Update.builder().increment("count", 1));
    sites.awaitConvergence();
    sites.isolate(0);
    var image = sites.cluster.copySite(0);
    write(0, "k", JOB, Update.builder().increment("count", 10));
    Backups.Image backup =
        new Backups(sites.cluster, new AdminCalls(sites.cluster)).createBackup(0);
    stageAndAbandonRestore(1, backup, () -> {});
    sites.cluster.restoreSite(0, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    for (int index = 0; index < 5; index++) {
      sites.update(0, "k", Update.builder().set("status", index));
    }

    sites.heal();
    sites.awaitConvergence();

    assertThat(awaitHistory(1, "k")).hasSize(6).isEqualTo(awaitHistory(0, "k"));
  }

  /** Sends only the partition of the key {@code k}, and waits until {@code site} has aborted. */
  private void stageAndAbandonRestore(int site, Backups.Image backup, Runnable onStaged) {
    stageAndAbandonRestore(site, backup, /* isVersion4= */ false, onStaged);
  }

  /** Returns {@code chunk} without the coverage, as the command of 0.3.0 sent it. */
  private static RowChunk removeCoverage(RowChunk chunk) {
    return new RowChunk(
        chunk.partition(),
        chunk.catchUpId(),
        chunk.pinId(),
        chunk.attempt(),
        chunk.pinSequences(),
        chunk.afterKey(),
        chunk.end(),
        chunk.remainingRowCount(),
        Row.encodeAll(Row.decodeAll(chunk.rows())));
  }

  private void stageAndAbandonRestore(
      int site, Backups.Image backup, boolean isVersion4, Runnable onStaged) {
    var admin = new AdminCalls(sites.cluster);
    Map<String, Object> arguments = new HashMap<>(backup.toArguments());
    arguments.put("cluster", sites.cluster.getConfig().getFingerprint());
    Map<String, Value> restore =
        admin.callUntil(site, "backup.restore", arguments, result -> result.containsKey("id"));
    int partition = Partitioner.getPartition(TABLE, "k", backup.partitions().size());
    assertThat(backup.toChunks(AdminCalls.getMember(restore, "id").asLong(), partition))
        .allMatch(chunk -> admin.tryWriteChunk(site, isVersion4 ? removeCoverage(chunk) : chunk));
    sites.runSeconds(1);
    onStaged.run();
    sites.runSeconds(70);
  }

  @Test
  void rejoinAfterAnAbortedRestoreBringsTheHistory() {
    startSites(2);
    sites.isolate(0);
    write(0, "k", JOB, Update.builder().increment("count", 1));
    var admin = new AdminCalls(sites.cluster);
    var backups = new Backups(sites.cluster, admin);
    Backups.Image backup = backups.createBackup(0);
    Backups.Salvage salvage = backups.createSalvage(0);
    sites.cluster.wipeSite(0);
    sites.heal();
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);
    sites.awaitConvergence();
    stageAndAbandonRestore(0, backup, () -> {});

    backups.rejoin(0, salvage);

    for (int site = 0; site < 2; site++) {
      assertThat(awaitHistory(site, "k")).hasSize(1);
    }
  }

  @Test
  void historyOfALostOriginWaitsForItsBackup() {
    Backups.Image backup = loseOriginAfterCatchUp(/* hasUnsentWrite= */ true);

    new Backups(sites.cluster, new AdminCalls(sites.cluster)).restore(0, backup);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);

    for (int site = 0; site < 3; site++) {
      assertThat(awaitHistory(site, "hot")).hasSize(151);
    }
  }

  @Test
  void restoreOfABackupWithAGapDoesNotGiveItUp() {
    Backups.Image originBackup = loseOriginAfterCatchUp(/* hasUnsentWrite= */ true);
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Image incompleteBackup = backups.createBackup(1);
    sites.isolate(1);
    sites.cluster.wipeSite(1);
    sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    backups.restore(1, incompleteBackup);
    sites.heal();
    sites.runSeconds(10);

    backups.restore(0, originBackup);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    SiteOperations.retireFormerIncarnations(sites.cluster, 1);

    for (int site = 0; site < 3; site++) {
      assertThat(awaitHistory(site, "hot")).hasSize(151);
    }
  }

  @Test
  void sitesAgreeOnWhatRemainsOfARetiredOrigin() {
    loseOriginAfterCatchUp(/* hasUnsentWrite= */ true);

    SiteOperations.retireFormerIncarnations(sites.cluster, 0);

    sites.runSeconds(20);

    for (int site = 0; site < 3; site++) {
      assertHistoryIsLost(site);
    }
    assertThat(sites.call(1, new RevertJob(TABLE, JOB, true, null, 100, null)))
        .isInstanceOfSatisfying(
            Response.Failure.class, failure -> assertThat(failure.message()).contains("is lost"));
  }

  @Test
  void lostHistoryDoesNotAffectALaterTable() {
    loseHistory();

    sites.call(1, new Request.PutTable("visits", false, null, 1));
    var update =
        new Request.UpdateRecord("visits", "k", Update.builder().set("x", 1).build(), null);
    sites.call(1, new Attribution(null, JOB).applyTo(update));
    sites.runSeconds(5);

    for (int site = 0; site < 3; site++) {
      assertThat(sites.call(site, new RevertJob("visits", JOB, true, null, 100, null)))
          .isInstanceOfSatisfying(RevertPage.class, page -> assertThat(page.cursor()).isNull());
      for (int key = 0; key < 20; key++) {
        var page = (HistoryPage) sites.call(site, new ReadHistory("visits", "k" + key, 1, null));
        assertThat(page.isComplete()).isTrue();
      }
      assertHistoryIsLost(site);
    }
  }

  @Test
  void lostHistoryIsNotReportedAfterItWouldHaveExpired() {
    loseHistory();
    setClockOffsets(Duration.ofDays(1));
    assertThat(readHistory(1, "hot").isComplete()).isFalse();

    setClockOffsets(Duration.ofDays(3));

    assertThat(readHistory(1, "hot").isComplete()).isTrue();
    assertLaterJobIsReverted();
  }

  @Test
  void shorterRetentionDoesNotHideLostHistory() {
    loseHistory();
    sites.call(1, new Request.PutTable(TABLE, null, null, 10));
    sites.call(1, new Request.PutTable(TABLE, null, null, 1));

    setClockOffsets(Duration.ofDays(3));
    assertThat(readHistory(1, "hot").isComplete()).isFalse();
    setClockOffsets(Duration.ofDays(12));
    assertThat(readHistory(1, "hot").isComplete()).isTrue();
  }

  @Test
  void lostHistoryDoesNotAffectALaterJob() {
    loseHistory();

    assertLaterJobIsReverted();
  }

  @Test
  void revertReportsLostEditsThatItsJobHasNotObserved() {
    startSites(3);
    for (String key : List.of("hot", "deleted", "unset", "untouched")) {
      sites.update(0, key, Update.builder().set("status", "open"));
    }
    sites.awaitConvergence();
    Runnable passHistory = dropHistoryMessages();
    Runnable heal =
        sites.cluster.getNetwork().cut((from, to) -> (from.site() == 0) != (to.site() == 0));
    // The job travels by catch-up too, so site 0 never learns its name.
    for (int index = 0; index < 150; index++) {
      write(1, "hot", "concurrent", Update.builder().set("status", index));
    }
    write(1, "untouched", "concurrent", Update.builder().set("note", "wrong"));
    write(1, "unset", "concurrent", Update.builder().set("status", "wrong"));
    sites.update(0, "unset", Update.builder().unset("status"));
    var delete = new Request.DeleteRecord(TABLE, "deleted", null, null);
    sites.call(1, new Attribution(null, "concurrent").applyTo(delete));
    sites.delete(0, "deleted");
    for (int partition = 0; partition < 4; partition++) {
      sites.update(0, sites.findKey(partition), Update.builder().set("status", "open"));
    }
    sites.update(0, "hot", Update.builder().unset("status"));
    for (int index = 0; index < 150; index++) {
      sites.update(0, "hot", Update.builder().increment("count", 1));
    }
    sites.runSeconds(5);
    heal.run();
    sites.awaitConvergence();
    sites.runSeconds(2);
    sites.cluster.wipeSite(0);
    sites.heal();
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);
    passHistory.run();
    sites.runSeconds(10);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    sites.runSeconds(20);

    var page =
        (RevertPage) sites.call(1, new RevertJob(TABLE, "concurrent", false, null, 100, null));

    assertThat(page.results())
        .filteredOn(result -> result.failure() != null)
        .extracting(RevertResult::key)
        .containsExactlyInAnyOrder("hot", "deleted", "unset");
    Map<String, RecordBody> records = sites.awaitConvergence();
    assertThat(records).doesNotContainKey("deleted");
    assertThat(records.get("hot").fields().get("status")).isEqualTo(Value.of(149));
    assertThat(records.get("unset").fields().get("status")).isEqualTo(Value.of("wrong"));
    assertThat(records.get("untouched").fields()).isEqualTo(Value.from(Map.of("status", "open")));
    assertThat(page.cursor()).isNotNull();
    assertThat(sites.call(1, new RevertJob(TABLE, "concurrent", false, null, 100, page.cursor())))
        .isInstanceOfSatisfying(
            Response.Failure.class, failure -> assertThat(failure.message()).contains("is lost"));
    assertLaterJobIsReverted();
  }

  @Test
  void rebuiltSiteKnowsWhichJobsAreLost() {
    loseHistory();
    assertLaterJobIsReverted();
    sites.awaitConvergence();

    sites.cluster.wipeSite(2);
    sites.cluster.getNodes(2).forEach(SimulatedNode::start);
    sites.awaitConvergence();
    SiteOperations.retireFormerIncarnations(sites.cluster, 2);
    sites.runSeconds(20);

    assertOnlyLostJobFails();
  }

  @Test
  void restoredSitesKnowWhichJobsAreLost() {
    loseHistory();
    assertLaterJobIsReverted();

    restoreAllSites(1);

    assertOnlyLostJobFails();
  }

  @Test
  void rejoinedSalvageKnowsWhichJobsAreLost() {
    loseHistory();
    assertLaterJobIsReverted();
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    IntStream.range(0, 3).forEach(sites.cluster::wipeSite);
    assertThat(sites.cluster.startNodes()).isTrue();

    backups.rejoin(1, salvage);

    sites.awaitConvergence();
    for (Backups.PartitionImage image : salvage.image().partitions()) {
      VersionVector sequences = image.sequences();
      List<Integer> actors =
          IntStream.range(0, sequences.size()).mapToObj(sequences::getActor).toList();
      new SiteOperator(sites, 1).execute("site.retire", Map.of("actors", actors));
    }
    sites.runSeconds(20);
    assertOnlyLostJobFails();
  }

  @Test
  void repeatedRejoinBringsTheHistoryThatItsSiteLacks() {
    startSites(3);
    sites.isolate(1);
    write(1, "k", JOB, Update.builder().increment("count", 1));
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    sites.cluster.wipeSite(1);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.awaitConvergence();
    Runnable passHistory = dropHistoryMessages();
    var _ = backups.mergeSalvage(0, salvage, _ -> {});
    sites.awaitConvergence();
    sites.cluster.wipeSite(0);
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.awaitConvergence();
    passHistory.run();

    backups.rejoin(2, salvage);

    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    for (int site = 0; site < 3; site++) {
      assertThat(awaitHistory(site, "k")).hasSize(1);
    }
  }

  private void assertOnlyLostJobFails() {
    for (int site = 0; site < 3; site++) {
      assertThat(sites.call(site, new RevertJob(TABLE, "later", true, null, 100, null)))
          .isInstanceOfSatisfying(RevertPage.class, page -> assertThat(page.cursor()).isNull());
      assertThat(sites.call(site, new RevertJob(TABLE, JOB, true, null, 100, null)))
          .isInstanceOfSatisfying(
              Response.Failure.class, failure -> assertThat(failure.message()).contains("is lost"));
    }
  }

  private void loseHistory() {
    loseOriginAfterCatchUp(/* hasUnsentWrite= */ false);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    sites.runSeconds(20);
  }

  private void setClockOffsets(Duration offset) {
    for (int site = 0; site < 3; site++) {
      sites.cluster.getNodes(site).forEach(node -> node.setClockOffset(offset));
    }
    sites.runSeconds(5);
  }

  private void assertLaterJobIsReverted() {
    write(1, "k", "later", Update.builder().set("status", "wrong"));
    assertThat(sites.call(1, new RevertJob(TABLE, "later", false, null, 100, null)))
        .isInstanceOfSatisfying(
            RevertPage.class,
            page -> {
              assertThat(page.results()).hasSize(1);
              assertThat(page.cursor()).isNull();
            });
  }

  @Test
  void commandOfVersion4CannotBackUpAnIncompleteHistory() {
    loseHistory();
    var admin = new AdminCalls(sites.cluster);
    Map<String, Value> pin =
        admin.callUntil(
            1, "backup.pin", Map.of("request_id", 1), result -> result.containsKey("id"));
    Map<String, ?> arguments =
        Map.of(
            "id", AdminCalls.getMember(pin, "id"),
            "partition", Partitioner.getPartition(TABLE, "hot", 4),
            "known_sequences", AdminArguments.encode(VersionVector.EMPTY::encode));
    sites.runSeconds(1);

    assertThat(sites.call(1, new Request.Admin("backup.read", Value.from(arguments))))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.message()).contains("command of 0.3.1"));
  }

  @Test
  void catchUpThatIsKeptForALostSourceDoesNotStopTheHistory() {
    startSites(3);
    Runnable passHistory = dropHistoryMessages();
    writeDuringSplit("hot", 150);
    sites.awaitConvergence();
    sites.isolate(2);
    for (int index = 0; index < 600; index++) {
      sites.update(2, "k" + index, Update.builder().set("status", "open"));
    }
    sites.runSeconds(5);
    sites.heal();
    sites.cluster.getNetwork().drop(Traffic.CATCH_UP_ROWS, (_, _) -> true);
    sites.runSeconds(5);
    sites.cluster.getNodes(2).forEach(SimulatedNode::crash);

    passHistory.run();
    sites.runSeconds(60);

    assertThat(readHistory(1, "hot").entries()).hasSize(150);
  }

  @Test
  void lostHistoryIsKnownAfterARestoreOfAllSites() {
    loseOriginAfterCatchUp(/* hasUnsentWrite= */ false);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);

    restoreAllSites(1);

    for (int site = 0; site < 3; site++) {
      assertHistoryIsLost(site);
    }
  }

  @Test
  void historyIsCompleteAfterARestoreOfAllSites() {
    startSites(3);
    write(0, "hot", JOB, Update.builder().increment("count", 1));
    sites.awaitConvergence();

    restoreAllSites(1);

    for (int site = 0; site < 3; site++) {
      assertThat(awaitHistory(site, "hot")).hasSize(1);
    }
  }

  private void restoreAllSites(int sourceSite) {
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Image backup = backups.createBackup(sourceSite);
    IntStream.range(0, 3).forEach(sites.cluster::wipeSite);
    IntStream.range(0, 3)
        .forEach(site -> sites.cluster.getNodes(site).forEach(SimulatedNode::start));
    backups.restore(0, backup);
    sites.awaitConvergence();
    IntStream.range(0, 3)
        .forEach(site -> SiteOperations.retireFormerIncarnations(sites.cluster, site));
    sites.runSeconds(20);
  }

  private void assertHistoryIsLost(int site) {
    HistoryPage page = readHistory(site, "hot");
    assertThat(page.entries()).hasSize(1);
    assertThat(page.pendingSites()).containsExactly("site0");
  }

  @Test
  void sitesAgreeAfterTheRestoreOfARetiredOrigin() {
    Backups.Image backup = loseOriginAfterCatchUp(/* hasUnsentWrite= */ false);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    sites.runSeconds(20);
    assertHistoryIsLost(1);
    sites.isolate(0);
    sites.cluster.wipeSite(0);
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);

    new Backups(sites.cluster, new AdminCalls(sites.cluster)).restore(0, backup);
    sites.heal();
    sites.awaitConvergence();

    for (int site = 0; site < 3; site++) {
      assertThat(awaitHistory(site, "hot")).hasSize(151);
    }
  }

  @Test
  void restoredHistorySpreadsAfterTheLossOfTheRestoringSite() {
    Backups.Image backup = loseOriginAfterCatchUp(/* hasUnsentWrite= */ false);
    SiteOperations.retireFormerIncarnations(sites.cluster, 0);
    sites.runSeconds(20);
    sites.isolate(0);
    sites.cluster.wipeSite(0);
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);
    new Backups(sites.cluster, new AdminCalls(sites.cluster)).restore(0, backup);
    sites.heal();
    sites
        .cluster
        .getNetwork()
        .drop(Traffic.RECORD_HISTORIES, (from, to) -> from.site() == 0 && to.site() == 2);
    assertThat(awaitHistory(1, "hot")).hasSize(151);

    sites.cluster.wipeSite(0);

    assertThat(awaitHistory(2, "hot")).hasSize(151);
  }

  /** Returns the last backup of site 0. */
  private Backups.Image loseOriginAfterCatchUp(boolean hasUnsentWrite) {
    startSites(3);
    sites.update(0, "hot", Update.builder().increment("count", 1));
    sites.awaitConvergence();
    Runnable passHistory = dropHistoryMessages();
    writeDuringSplit("hot", 150);
    sites.awaitConvergence();
    if (hasUnsentWrite) {
      // A restore skips a backup of which the site has all writes.
      sites.isolate(0);
      sites.update(0, "unsent", Update.builder().set("x", 1));
    }
    Backups.Image backup =
        new Backups(sites.cluster, new AdminCalls(sites.cluster)).createBackup(0);
    sites.runSeconds(2);
    sites.cluster.wipeSite(0);
    sites.heal();
    sites.cluster.getNodes(0).forEach(SimulatedNode::start);
    passHistory.run();
    sites.runSeconds(10);
    assertThat(readHistory(1, "hot").pendingSites()).containsExactly("site0");
    return backup;
  }
}
