package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.partition.state.BatchCommand;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Atomic bulks whose two-phase commit a fault interrupts. */
final class InterruptedBatchTest extends RejoinTestBase {
  /** The log entry whose replication a fault follows. */
  enum Step {
    FIRST_PREPARE,
    LAST_PREPARE,
    FIRST_COMMIT,
    DURABLE_COMMIT,
    FORGET
  }

  private final BatchScript script = new BatchScript(sites, 4);

  InterruptedBatchTest() {
    super(2);
  }

  @Test
  void batchAppliesOnceAfterACrashAtEachStep() {
    long expectedCount = 0;
    for (Step step : Step.values()) {
      for (int victimIndex = 0; victimIndex < 3; victimIndex++) {
        List<SimulatedNode> victims =
            victimIndex == 2
                ? cluster.getNodes(0)
                : List.of(script.getLeader(0, script.keys.get(victimIndex)));
        Request batch = script.createIncrements("batch-" + ++expectedCount);
        runBatchUntil(0, batch, step);
        victims.forEach(SimulatedNode::crash);
        for (int index = 0; index < 10; index++) {
          sites.runSeconds(0.2);
          assertThat(Set.copyOf(script.readCounts(1))).hasSize(1);
        }
        victims.forEach(SimulatedNode::start);
        sites.runSeconds(4);

        assertThat(Set.copyOf(script.readCounts(0))).hasSize(1);
        assertThat(sites.call(0, batch)).isInstanceOf(Response.BulkResults.class);
        assertThat(script.readCounts(0)).containsOnly(expectedCount);
      }
    }
    assertThat(sites.awaitTotalCount()).isEqualTo(4 * expectedCount);
  }

  /** The surviving node has each entry that was sent, and no later one. */
  @ParameterizedTest
  @CsvSource({"FIRST_PREPARE, 0", "LAST_PREPARE, 1", "FIRST_COMMIT, 1"})
  void salvageCompletesOnlyABatchThatAllPartitionsPrepared(Step step, long expectedCount) {
    assertThat(sites.call(1, script.createIncrements(null)))
        .isInstanceOf(Response.BulkResults.class);
    sites.awaitQuiescence();
    SimulatedNode survivor = script.getLeader(1, script.keys.getFirst());
    runBatchUntil(1, script.createIncrements(null), step);
    cluster.getNodes(1).stream()
        .filter(node -> !node.equals(survivor))
        .forEach(SimulatedNode::wipe);
    sites.runSeconds(5);

    salvageAndRejoin(1);
    sites.awaitConvergence();
    assertThat(script.readCounts(0)).containsOnly(1 + expectedCount);
  }

  /** The restored site completes a partly committed batch. That counts unless the original does. */
  @ParameterizedTest
  @CsvSource({
    "LAST_PREPARE, true, 3",
    "FIRST_COMMIT, true, 3",
    "FIRST_COMMIT, false, 2",
    "DURABLE_COMMIT, true, 3",
    "DURABLE_COMMIT, false, 3"
  })
  void batchThatRunsInTheImageOfARollbackAppliesOnce(
      Step step, boolean isReplicated, long expectedCount) {
    assertThat(sites.call(1, script.createIncrements(null)))
        .isInstanceOf(Response.BulkResults.class);
    sites.awaitQuiescence();
    if (!isReplicated) {
      sites.isolate(1);
    }
    runBatchUntil(1, script.createIncrements(null), step);
    var image = cluster.copySite(1);
    sites.runSeconds(5);
    cluster.restoreSite(1, image);
    cluster.getNodes(1).forEach(SimulatedNode::start);
    sites.runSeconds(5);
    assertThat(sites.call(1, script.createIncrements(null)))
        .isInstanceOf(Response.BulkResults.class);

    Backups.Salvage salvage = backups.createSalvage(1);
    rebuildSites(1);
    for (int count = 0; count < 2; count++) {
      backups.rejoin(1, salvage);
      sites.awaitConvergence();
      assertThat(script.readCounts(0)).containsOnly(expectedCount);
    }
  }

  @Test
  void refusalDuringAHandoffOfTheHomeIsNoUnknownOutcome() {
    String key = script.keys.getLast();
    sites.isolate(1);
    sites.update(1, key, Update.builder().set("status", "open"));
    var found = (Response.Found) sites.call(1, new Request.Get(ScriptedCluster.TABLE, key, null));
    Update.Builder edit = Update.builder().set("status", "closed");
    List<Request.RecordWrite> operations =
        new ArrayList<>(script.createIncrements(null).operations());
    operations.set(3, BatchScript.createUpdate(key, edit.context(found.record().context())));
    List<Response> responses = new ArrayList<>();

    for (int index = 0; index < 3; index++) {
      SimulatedNode home = script.getLeader(0, script.keys.getFirst());
      home.submit(BatchScript.createBatch(null, operations), responses::add);
      script.runUntilReplicated(0, BatchCommand.Prepare.class::isInstance);
      home.handOffLeaderships();
      sites.runSeconds(2);
      home.restartGracefully(Duration.ZERO);
    }

    assertThat(responses)
        .hasSize(3)
        .extracting(response -> ((Response.Failure) response).code())
        .containsOnly(ErrorCode.SITE_BEHIND);
  }

  @Test
  void backupHasEachBatchWholeOrNotAtAll() {
    List<Response> responses = new ArrayList<>();
    sites.isolate(1);
    for (int index = 0; index < 400; index++) {
      cluster
          .getEvents()
          .schedule(
              Duration.ofMillis(7L * index),
              () -> cluster.submit(1, script.createIncrements(null), responses::add));
    }
    sites.runSeconds(0.5);
    Backups.Image backup = backups.createBackup(1);
    sites.runSeconds(3);
    cluster.awaitResponses();
    cluster.wipeSite(1);
    cluster.getNodes(1).forEach(SimulatedNode::start);
    backups.restore(1, backup);

    assertThat(responses).hasSize(400).noneMatch(Response.Failure.class::isInstance);
    assertThat(Set.copyOf(script.readCounts(1)))
        .singleElement()
        .satisfies(count -> assertThat(count).isBetween(1L, 399L));
  }

  @Test
  void partitionWithoutAMajorityRefusesBatchesAndLeavesOtherKeysAvailable() {
    var large = new ScriptedCluster(1, ClusterSettings.of(1, 5, 8, 1, Tuning.DEFAULT));
    List<SimulatedNode> stoppedNodes = large.cluster.getNodes(0).subList(3, 5);
    stoppedNodes.forEach(SimulatedNode::crash);
    large.runSeconds(4);
    List<String> availableKeys =
        IntStream.range(0, 8)
            .mapToObj(large::findKey)
            .filter(
                key ->
                    large.call(0, BatchScript.createUpdate(key, Update.builder().set("n", 1)))
                        instanceof Response.Written)
            .toList();
    assertThat(availableKeys).hasSizeBetween(2, 7);

    Request batch = BatchScript.createIncrements(null, availableKeys);
    assertThat(((Response.Failure) large.call(0, batch)).code()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(large.call(0, BatchScript.createIncrements(null, availableKeys.subList(0, 1))))
        .isInstanceOf(Response.BulkResults.class);
    assertThat(large.get(0, availableKeys.getLast()).fields().get("count")).isNull();
    stoppedNodes.forEach(SimulatedNode::start);
    large.runSeconds(5);
    assertThat(large.call(0, batch)).isInstanceOf(Response.BulkResults.class);
  }

  private void runBatchUntil(int site, Request batch, Step step) {
    SimulatedNode home = script.getLeader(site, script.keys.getFirst());
    home.submit(batch, _ -> {});
    switch (step) {
      case FIRST_PREPARE -> script.runUntilReplicated(site, BatchCommand.Prepare.class::isInstance);
      case LAST_PREPARE -> script.runUntilPrepared(site);
      case FIRST_COMMIT -> script.runUntilReplicated(site, BatchCommand.Commit.class::isInstance);
      case DURABLE_COMMIT -> script.runUntilPartlyCommitted(site, home.getId());
      case FORGET -> script.runUntilReplicated(site, BatchCommand.Forget.class::isInstance);
    }
  }
}
