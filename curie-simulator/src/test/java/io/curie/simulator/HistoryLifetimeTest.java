package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.crdt.Version4Rows;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.records.HistoryRows;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a history ends in one site of three nodes, and what one wrong clock does to that. */
final class HistoryLifetimeTest {
  private static final String JOB = "recode";

  /** The results of all pages of a revert, and the error that followed them. */
  private record Report(List<RevertResult> results, @Nullable ErrorCode error) {}

  private final ScriptedCluster site = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
  private final List<SimulatedNode> nodes = site.cluster.getNodes(0);

  /** One key of each partition, so that each node leads one. */
  private final List<String> keys = IntStream.range(0, 4).mapToObj(site::findKey).toList();

  @BeforeEach
  void enableHistory() {
    site.call(0, new Request.PutTable(TABLE, null, null, 30));
  }

  @ParameterizedTest(name = "offsetDays={0}")
  @ValueSource(ints = {-40, 40})
  void oneWrongClockNeitherLosesNorHidesHistory(int offsetDays) {
    keys.forEach(key -> write(key, null, Update.builder().set("status", "open")));
    for (SimulatedNode node : nodes) {
      node.setClockOffset(Duration.ofDays(offsetDays));
      site.runSeconds(5);
      keys.forEach(key -> write(key, JOB, Update.builder().set("status", "wrong")));
      keys.forEach(key -> assertThat(readHistory(key)).hasSize(nodes.indexOf(node) + 2));
      node.setClockOffset(Duration.ZERO);
      site.runSeconds(5);
    }

    assertThat(revertJob().error()).isNull();
    keys.forEach(
        key -> assertThat(site.get(0, key).fields().get("status")).isEqualTo(Value.of("open")));
  }

  @ParameterizedTest(name = "offsetDays={0}")
  @ValueSource(ints = {-40, 40})
  void nodeWithAWrongClockLearnsTheSiteTimeWhileAnotherIsDown(int offsetDays) {
    site.runSeconds(2);
    nodes.getLast().crash();
    for (SimulatedNode node : nodes.subList(0, 2)) {
      node.crash();
      node.setClockOffset(Duration.ofDays(offsetDays));
      node.start();
      site.runSeconds(20);
      incrementCounts(node);
      node.setClockOffset(Duration.ZERO);
      site.runSeconds(5);
    }
    nodes.getLast().start();
    site.runSeconds(10);

    long nowMillis = nodes.getLast().getWallMillis();
    for (String key : keys) {
      assertThat(readHistory(key))
          .hasSize(2)
          .allMatch(entry -> Math.abs(entry.timeMillis() - nowMillis) < 300_000);
    }
  }

  @Test
  void wrongClockLosesNoHistoryIfOnlyTwoNodesStart() {
    for (SimulatedNode slowNode : nodes.subList(0, 2)) {
      nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::crash);
      nodes.forEach(node -> node.setClockOffset(Duration.ofDays(node.equals(slowNode) ? -40 : 0)));
      nodes.subList(0, 2).forEach(SimulatedNode::start);
      site.runSeconds(20);
      incrementCounts(slowNode);
    }
    nodes.getLast().start();
    site.runSeconds(10);

    keys.forEach(key -> assertThat(readHistory(key)).hasSize(2));
  }

  @ParameterizedTest(name = "offsetDays={0}")
  @ValueSource(ints = {-40, 40})
  void wrongClockLosesAndHidesNoBatchIfOnlyTwoNodesStart(int offsetDays) {
    Update update = Update.builder().increment("count", 1).build();
    List<Request.RecordWrite> writes =
        keys.stream()
            .<Request.RecordWrite>map(key -> new Request.UpdateRecord(TABLE, key, update, null))
            .toList();
    for (SimulatedNode wrongNode : nodes.subList(0, 2)) {
      nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::crash);
      nodes.forEach(
          node -> node.setClockOffset(Duration.ofDays(node.equals(wrongNode) ? offsetDays : 0)));
      nodes.subList(0, 2).forEach(SimulatedNode::start);
      site.runSeconds(20);
      call(new Request.Bulk(TABLE, writes, null, /* isAtomic= */ true));
      writes.forEach(
          write -> call(new Request.Bulk(TABLE, List.of(write), null, /* isAtomic= */ true)));
      keys.forEach(key -> assertThat(readHistory(key)).hasSize(2 * nodes.indexOf(wrongNode) + 2));
    }
    nodes.getLast().start();
    site.runSeconds(10);

    keys.forEach(key -> assertThat(readHistory(key)).hasSize(4));
  }

  @Test
  void oneSlowClockRefusesNoEventTimeAndEndsNoGracePeriod() {
    Instant now = Instant.ofEpochMilli(nodes.getFirst().getWallMillis());
    for (SimulatedNode node : nodes) {
      String name = "clinic" + nodes.indexOf(node);
      callCredentials(node, "create", Map.of("name", name, "role", "write"), name);
      node.setClockOffset(Duration.ofDays(-2));
      site.runSeconds(3);

      keys.forEach(key -> write(key, null, Update.builder().set("status", 1).eventTime(now)));
      callCredentials(node, "rotate", Map.of("name", name, "grace_s", 3600), name + "-next");

      node.setClockOffset(Duration.ZERO);
      site.runSeconds(3);
    }
    assertThat(new SiteOperator(site, 0).listTokenStates())
        .hasSize(2 * nodes.size())
        .allMatch(state -> state.endsWith("valid"));
  }

  @Test
  void revertFailsAfterItsResultsIfAPartOfItsJobHasExpired() {
    write(keys.getFirst(), JOB, Update.builder().set("status", "wrong"));
    setAllClocks(Duration.ofDays(20));
    write(keys.getLast(), JOB, Update.builder().set("status", "wrong"));
    setAllClocks(Duration.ofDays(32));

    Report report = revertJob();

    assertThat(report.results()).extracting(RevertResult::key).containsExactly(keys.getLast());
    assertThat(report.error()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(site.scan(0)).containsOnlyKeys(keys.getFirst());
  }

  @Test
  void revertUndoesTheRestOfAJobWhoseExpiredEntryIsStillStored() {
    String key = keys.getFirst();
    write(key, JOB, Update.builder().set("status", "first"));
    setAllClocks(Duration.ofDays(30).plusMinutes(1));
    write(key, null, Update.builder().set("status", "open"));
    write(key, JOB, Update.builder().set("status", "wrong"));

    assertThat(revertJob().error()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(site.get(0, key).fields().get("status")).isEqualTo(Value.of("open"));
  }

  @Test
  void expiredJobOfADroppedTableFailsNoRevert() {
    String key = keys.getFirst();
    for (int generation = 0; generation < 2; generation++) {
      write(key, JOB, Update.builder().set("name", "Ada"));
      assertThat(revertJob().error()).isNull();
      setAllClocks(Duration.ofDays(32 * (generation + 1)));
      assertThat(revertJob().error()).isEqualTo(ErrorCode.NOT_FOUND);
      new SiteOperator(site, 0).execute("table.drop", Map.of("table", TABLE));
      call(new Request.PutTable(TABLE, false, null, 30));
    }
  }

  @Test
  void tableThatIsCreatedAgainInheritsNoHistory() {
    String key = keys.getFirst();
    write(key, null, Update.builder().set("name", "Ada"));
    call(new Attribution(null, JOB).applyTo(new Request.DeleteRecord(TABLE, key, null, null)));
    new SiteOperator(site, 0).execute("table.drop", Map.of("table", TABLE));
    call(new Request.PutTable(TABLE, false, null, 30));

    assertThat(revertJob().results()).isEmpty();
    assertThat(readHistory(key)).isEmpty();
    write(key, JOB, Update.builder().set("name", "Eve"));
    assertThat(readHistory(key)).hasSize(1);
    assertThat(revertJob().results()).singleElement().matches(RevertResult::isDeleted);
  }

  @Test
  void tableThatIsCreatedAgainDuringASplitInheritsNoHistory() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.call(0, new Request.PutTable(TABLE, null, null, 30));
    sites.update(0, "case", Update.builder().set("name", "Ada"));
    sites.delete(0, "case");
    sites.runSeconds(5);
    new SiteOperator(sites, 0).execute("table.drop", Map.of("table", TABLE));
    sites.runSeconds(5);
    sites.isolate(1);
    sites.runSeconds(15);
    sites.call(0, new Request.PutTable(TABLE, false, null, 30));

    var page = (HistoryPage) sites.call(0, new ReadHistory(TABLE, "case", 1000, null));
    assertThat(page.entries()).isEmpty();
  }

  @ParameterizedTest(name = "isCreatedInBothSites={0}")
  @ValueSource(booleans = {false, true})
  void tableThatIsCreatedAgainKeepsTheHistoryOfASiteThatMissedTheDrop(
      boolean isCreatedInBothSites) {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.call(0, new Request.PutTable(TABLE, null, null, 30));
    sites.runSeconds(3);
    var job = new Attribution(null, JOB);
    for (String key : keys) {
      sites.update(1, key, Update.builder().set("name", "Ada"));
      sites.call(1, job.applyTo(new Request.DeleteRecord(TABLE, key, null, null)));
    }
    sites.runSeconds(5);
    sites.isolate(1);
    for (int index = 0; index < (isCreatedInBothSites ? 2 : 1); index++) {
      new SiteOperator(sites, index).execute("table.drop", Map.of("table", TABLE));
      sites.call(index, new Request.PutTable(TABLE, false, null, 30));
    }
    for (int index = 0; index < 2; index++) {
      Update update = Update.builder().set("name", "Eve").build();
      sites.call(
          index, job.applyTo(new Request.UpdateRecord(TABLE, keys.get(index), update, null)));
    }
    sites.heal();
    sites.runSeconds(20);

    for (int index = 0; index < 2; index++) {
      for (String key : keys) {
        var page = (HistoryPage) sites.call(index, new ReadHistory(TABLE, key, 1000, null));
        assertThat(page.entries()).hasSize(keys.indexOf(key) < 2 ? 1 : 0);
      }
    }
    var reverted = (RevertPage) sites.call(1, new RevertJob(TABLE, JOB, false, null, 100, null));
    assertThat(reverted.results()).hasSize(2).allMatch(RevertResult::isDeleted);
    assertThat(sites.awaitConvergence()).isEmpty();

    new SiteOperator(sites, 0).execute("table.drop", Map.of("table", TABLE));
    sites.call(0, new Request.PutTable(TABLE, false, null, 30));
    for (String key : keys) {
      assertThat(((HistoryPage) sites.call(0, new ReadHistory(TABLE, key, 1000, null))).entries())
          .isEmpty();
    }
  }

  @Test
  void tableThatTwoSitesCreateAgainAroundASplitKeepsTheHistoryOfBoth() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    var creation = new Request.PutTable(TABLE, false, null, 30);
    sites.call(0, creation);
    new SiteOperator(sites, 0).execute("table.drop", Map.of("table", TABLE));
    sites.runSeconds(5);
    sites.call(0, creation);
    sites.isolate(1);
    sites.runSeconds(15);
    assertThat(sites.call(1, new Request.GetTable(TABLE))).isInstanceOf(Response.Failure.class);
    sites.call(1, creation);
    for (int index = 0; index < 2; index++) {
      sites.update(index, keys.get(index), Update.builder().set("name", "Eve"));
    }
    sites.heal();
    sites.runSeconds(30);

    for (String key : keys.subList(0, 2)) {
      assertThat(((HistoryPage) sites.call(0, new ReadHistory(TABLE, key, 1000, null))).entries())
          .hasSize(1);
    }
  }

  @Test
  void revertKeepsAConcurrentDeleteThatPrecedesARecreationOfTheTable() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    var creation = new Request.PutTable(TABLE, false, null, 30);
    Request delete =
        new Attribution(null, JOB).applyTo(new Request.DeleteRecord(TABLE, "case", null, null));
    sites.call(0, creation);
    sites.update(0, "case", Update.builder().set("name", "Ada"));
    sites.runSeconds(5);
    sites.isolate(1);
    // The former delete is another writer's edit although it has the job's name.
    sites.call(0, delete);
    sites.call(1, delete);
    new SiteOperator(sites, 0).execute("table.drop", Map.of("table", TABLE));
    sites.call(0, creation);
    sites.heal();
    sites.runSeconds(20);

    var page = (RevertPage) sites.call(0, new RevertJob(TABLE, JOB, false, null, 100, null));

    assertThat(page.results()).singleElement().matches(result -> !result.isChanged());
    assertThat(sites.awaitConvergence()).isEmpty();
  }

  @Test
  void repeatedRevertOfAWriteToTheDroppedTableChangesNothingAndSaysWhy() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    var creation = new Request.PutTable(TABLE, false, null, 30);
    Update update = Update.builder().set("name", "Ada").build();
    Request write =
        new Attribution(null, JOB).applyTo(new Request.UpdateRecord(TABLE, "case", update, null));
    var revert = new RevertJob(TABLE, JOB, false, null, 100, null);
    sites.call(0, creation);
    sites.runSeconds(3);
    sites.call(1, write);
    sites.runSeconds(5);
    sites.isolate(1);
    sites.delete(0, "case");
    new SiteOperator(sites, 0).execute("table.drop", Map.of("table", TABLE));
    sites.call(0, creation);
    sites.call(1, write);
    sites.call(1, revert);
    sites.heal();
    sites.runSeconds(20);

    assertThat(((RevertPage) sites.call(1, revert)).results())
        .singleElement()
        .matches(result -> !result.isChanged() && result.failure().message().contains("dropped"));
    assertThat(sites.awaitConvergence()).isEmpty();
  }

  @Test
  void recreationInARolledBackSiteHidesOnlyTheHistoryOfItsBranch() {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    var creation = new Request.PutTable(TABLE, false, null, 30);
    sites.call(0, creation);
    sites.update(1, "common", Update.builder().set("name", "Ada"));
    sites.delete(1, "common");
    sites.awaitQuiescence();
    var image = sites.cluster.copySite(1);
    keys.forEach(key -> sites.update(1, key, Update.builder().set("name", "Eve")));
    sites.awaitConvergence();
    sites.isolate(1);
    sites.cluster.restoreSite(1, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    for (int index = 0; index < 40; index++) {
      sites.update(1, "former" + index, Update.builder().set("name", "Ida"));
      sites.delete(1, "former" + index);
    }
    new SiteOperator(sites, 1).execute("table.drop", Map.of("table", TABLE));
    sites.call(1, creation);

    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    sites.cluster.wipeSite(1);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();
    backups.rejoin(1, salvage);
    sites.runSeconds(20);

    for (int index = 0; index < 2; index++) {
      for (String key : Iterables.concat(keys, List.of("common", "former0", "former39"))) {
        var page = (HistoryPage) sites.call(index, new ReadHistory(TABLE, key, 1000, null));
        assertThat(page.entries()).as(key).hasSize(keys.contains(key) ? 1 : 0);
      }
    }
  }

  @ParameterizedTest(name = "isSalvageAccessible={0}")
  @ValueSource(booleans = {false, true})
  void regionalTokenSeesNoWriteOfAnotherBranchAfterARejoin(boolean isSalvageAccessible) {
    var sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
    sites.call(0, new Request.PutTable(TABLE, false, null, 30));
    sites.awaitQuiescence();
    sites.update(1, "case", Update.builder().set("region", "south"));
    sites.update(1, "common", Update.builder().set("region", "north"));
    sites.awaitQuiescence();
    var image = sites.cluster.copySite(1);
    writeBranch(sites, !isSalvageAccessible);
    sites.awaitConvergence();
    sites.isolate(1);
    sites.cluster.restoreSite(1, image);
    assertThat(sites.cluster.startNodes()).isTrue();
    writeBranch(sites, isSalvageAccessible);
    sites.update(1, "common", Update.builder().set("note", 1));
    var backups = new Backups(sites.cluster, new AdminCalls(sites.cluster));
    Backups.Salvage salvage = backups.createSalvage(1);
    sites.cluster.wipeSite(1);
    sites.heal();
    assertThat(sites.cluster.startNodes()).isTrue();
    backups.rejoin(1, salvage);
    sites.runSeconds(20);

    assertThat(readNorthernHistory(sites, "case"))
        .flatMap(HistoryEntry::changes)
        .noneMatch(change -> change.field().equals(FieldPath.of("secret")))
        .as("all writes of the accessible branch after its move")
        .hasSize(11);
    assertThat(readNorthernHistory(sites, "common")).hasSize(2);
  }

  /** Both branches use the same dots, and only the accessible one moves the record. */
  private static void writeBranch(ScriptedCluster sites, boolean isAccessible) {
    for (int index = 0; index < 12; index++) {
      sites.update(
          1,
          "case",
          isAccessible && index % 5 == 0
              ? Update.builder().set("region", "north")
              : Update.builder().set(isAccessible ? "note" : "secret", index));
    }
  }

  private static List<HistoryEntry> readNorthernHistory(ScriptedCluster sites, String key) {
    var limit = new Restriction.Limit(FieldPath.of("region"), List.of(Value.of("north")));
    List<Response> responses = new ArrayList<>();
    sites.cluster.submit(
        0,
        new ReadHistory(TABLE, key, 1000, null),
        LocalCaller.NODE.withRestriction(new Restriction(List.of(limit), List.of())),
        responses::add);
    sites.cluster.awaitResponses();
    return ((HistoryPage) responses.getFirst()).entries();
  }

  @Test
  void tableThatVersion4CreatedAgainInheritsNoHistory() {
    String key = keys.getFirst();
    site.update(0, key, Update.builder().set("name", "Ada"));
    site.delete(0, key);
    write(keys.get(1), null, Update.builder().set("name", "Ada"));
    call(
        new Attribution(null, JOB)
            .applyTo(new Request.DeleteRecord(TABLE, keys.get(1), null, null)));
    write(keys.get(2), "reverted", Update.builder().set("name", "Ada"));
    call(new RevertJob(TABLE, "reverted", false, null, 100, null));
    new SiteOperator(site, 0).execute("table.drop", Map.of("table", TABLE));
    site.call(0, new Request.PutTable(TABLE, false, null, 30));
    convertToVersion4();

    assertThat(readHistory(key)).isEmpty();
    keys.forEach(each -> assertThat(readHistory(each)).isEmpty());
    SiteOperations.retireFormerIncarnations(site.cluster, 0);
    site.runSeconds(5);
    assertThat(revertJob().results()).isEmpty();
    write(key, null, Update.builder().set("name", "Eve"));
    site.delete(0, key);
    List<HistoryEntry> entries = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page = (HistoryPage) call(new ReadHistory(TABLE, key, 1, cursor));
      entries.addAll(page.entries());
      cursor = page.cursor();
    } while (cursor != null);
    assertThat(entries).hasSize(2);
  }

  @Test
  void recreationWithAFastClockHidesNoDeletionAfterTheUpgrade() {
    recreateWithAFastClock();
    convertToVersion4();
    write("case", null, Update.builder().set("name", "Ada"));
    site.delete(0, "case");

    assertThat(readHistory("case")).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "only times order a deletion and a creation of version 4",
      withExceptions = AssertionError.class)
  void recreationWithAFastClockHidesNoDeletionOfVersion4() {
    recreateWithAFastClock();
    write("case", null, Update.builder().set("name", "Ada"));
    site.delete(0, "case");
    convertToVersion4();

    assertThat(readHistory("case")).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "only the entry of a deletion marks writes as former",
      withExceptions = AssertionError.class)
  void tableThatVersion4CreatedAgainInheritsNoHistoryOfAnUnrecordedDeletion() {
    write("case", null, Update.builder().set("name", "Ada"));
    call(new Request.PutTable(TABLE, null, null, 0));
    site.runSeconds(5);
    site.delete(0, "case");
    new SiteOperator(site, 0).execute("table.drop", Map.of("table", TABLE));
    call(new Request.PutTable(TABLE, false, null, 30));
    convertToVersion4();
    write("case", null, Update.builder().set("name", "Eve"));

    assertThat(readHistory("case")).hasSize(1);
  }

  private void recreateWithAFastClock() {
    new SiteOperator(site, 0).execute("table.drop", Map.of("table", TABLE));
    setAllClocks(Duration.ofDays(1));
    call(new Request.PutTable(TABLE, false, null, 30));
    setAllClocks(Duration.ZERO);
  }

  /** Restores the site with the catalog and the history entries that 0.3.0 would have stored. */
  private void convertToVersion4() {
    var backups = new Backups(site.cluster, new AdminCalls(site.cluster));
    Backups.Image backup = backups.createBackup(0);
    var formerWritesKey = RecordKey.of(Limits.SYSTEM_TABLE, Catalog.getFormerWritesKey(TABLE));
    backup.partitions().get(Partitioner.SYSTEM_PARTITION).records().remove(formerWritesKey);
    for (Backups.PartitionImage image : backup.partitions()) {
      image
          .records()
          .replaceAll((key, row) -> HistoryRows.isRowKey(key) ? Version4Rows.convertRow(row) : row);
    }
    site.cluster.wipeSite(0);
    site.cluster.getNodes(0).forEach(SimulatedNode::start);
    backups.restore(0, backup);
    site.runSeconds(5);
  }

  @Test
  void eventTimeThatBothClocksAcceptIsWrittenIfOnlyTwoNodesStart() {
    for (SimulatedNode slowNode : nodes.subList(0, 2)) {
      nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::crash);
      nodes.forEach(
          node -> node.setClockOffset(Duration.ofMinutes(node.equals(slowNode) ? -20 : 0)));
      nodes.subList(0, 2).forEach(SimulatedNode::start);
      site.runSeconds(20);
      Instant time = Instant.ofEpochMilli(slowNode.getWallMillis()).plus(Duration.ofMinutes(10));
      Update update = Update.builder().set("status", 1).eventTime(time).build();

      for (String key : keys) {
        var write = new Request.UpdateRecord(TABLE, key, update, null);
        call(write);
        var batch = new Request.Bulk(TABLE, List.of(write), null, /* isAtomic= */ true);
        assertThat(site.call(slowNode, batch)).isNotInstanceOf(Response.Failure.class);
      }
    }
  }

  @Test
  void slowClockRefusesNoEventTimeIfOnlyTwoNodesStart() {
    Instant now = Instant.ofEpochMilli(nodes.getFirst().getWallMillis());
    for (SimulatedNode slowNode : nodes.subList(0, 2)) {
      nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::crash);
      nodes.forEach(node -> node.setClockOffset(Duration.ofDays(node.equals(slowNode) ? -40 : 0)));
      nodes.subList(0, 2).forEach(SimulatedNode::start);
      site.runSeconds(20);

      keys.forEach(key -> write(key, null, Update.builder().set("status", 1).eventTime(now)));
      assertThat(listEventTimeErrors(now.plus(Duration.ofHours(2))))
          .containsOnly(ErrorCode.INVALID_REQUEST);
      assertThat(listEventTimeErrors(now.minus(Duration.ofDays(1))))
          .isSubsetOf(ErrorCode.NO_QUORUM, ErrorCode.PRECONDITION_FAILED);
    }
  }

  /** Returns the errors of an update, and of a batch with it, for each key. */
  private List<ErrorCode> listEventTimeErrors(Instant time) {
    List<ErrorCode> errors = new ArrayList<>();
    for (String key : keys) {
      Update update = Update.builder().set("status", 2).eventTime(time).build();
      var write = new Request.UpdateRecord(TABLE, key, update, null);
      errors.add(((Response.Failure) site.call(0, write)).code());
      for (SimulatedNode node : nodes.subList(0, 2)) {
        var batch = new Request.Bulk(TABLE, List.of(write), null, /* isAtomic= */ true);
        errors.add(((Response.Failure) site.call(node, batch)).code());
      }
    }
    return errors;
  }

  private void incrementCounts(SimulatedNode gateway) {
    Update update = Update.builder().increment("count", 1).build();
    for (String key : keys) {
      assertThat(site.call(gateway, new Request.UpdateRecord(TABLE, key, update, null)))
          .isInstanceOf(Response.Written.class);
    }
  }

  private void setAllClocks(Duration offset) {
    nodes.forEach(node -> node.setClockOffset(offset));
    site.runSeconds(10);
  }

  private void callCredentials(
      SimulatedNode node, String operation, Map<String, ?> options, String token) {
    Map<String, Object> arguments = new HashMap<>(options);
    arguments.put("token_hash", Credential.hashToken(token));
    assertThat(site.call(node, new Request.Admin("credential." + operation, Value.from(arguments))))
        .isNotInstanceOf(Response.Failure.class);
  }

  private Response call(Request request) {
    Response response = site.call(0, request);
    assertThat(response).isNotInstanceOf(Response.Failure.class);
    return response;
  }

  private void write(String key, @Nullable String job, Update.Builder update) {
    call(
        new Attribution(null, job)
            .applyTo(new Request.UpdateRecord(TABLE, key, update.build(), null)));
  }

  private List<HistoryEntry> readHistory(String key) {
    return ((HistoryPage) call(new ReadHistory(TABLE, key, 1000, null))).entries();
  }

  private Report revertJob() {
    List<RevertResult> results = new ArrayList<>();
    byte[] cursor = null;
    do {
      Response response = site.call(0, new RevertJob(TABLE, JOB, false, null, 100, cursor));
      if (response instanceof Response.Failure failure) {
        return new Report(results, failure.code());
      }
      results.addAll(((RevertPage) response).results());
      cursor = ((RevertPage) response).cursor();
    } while (cursor != null);
    return new Report(results, null);
  }
}
