package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Attribution;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Both histories of site 2 commit a batch that ran in its image. A rejoin must keep one commit. */
final class RolledBackBatchTest extends RejoinTestBase {
  /** Where the two commits are when the rejoins start. */
  enum Sources {
    BOTH_SALVAGED_ORIGINAL_FIRST,
    BOTH_SALVAGED_ORIGINAL_LAST,
    REPETITION_IN_CLUSTER
  }

  private static final String JOB = "recount";

  private final BatchScript script = new BatchScript(sites, 4);
  private final List<RecordKey> inexactKeys = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void batchCountsOnceIfItsOriginalArrivesInAnotherSalvage(Sources sources) {
    runBatch(2);
    sites.awaitQuiescence();
    sites.isolate(0);
    SimulatedNode home = script.getLeader(2, script.keys.getFirst());
    home.submit(script.createIncrements(null), _ -> {});
    script.runUntilPartlyCommitted(2, home.getId());
    var image = cluster.copySite(2);
    sites.runSeconds(5);
    // The original history continues the counters' runs.
    runBatch(2);
    sites.runSeconds(5);
    assertThat(script.readCounts(1)).containsOnly(3L);
    cluster.restoreSite(2, image);
    sites.heal();
    sites.isolate(1);
    if (sources != Sources.REPETITION_IN_CLUSTER) {
      sites.isolate(0);
    }
    assertThat(cluster.startNodes()).isTrue();
    runBatch(2);
    sites.runSeconds(5);
    assertThat(script.readCounts(2)).containsOnly(3L);
    assertThat(script.readCounts(0))
        .containsOnly(sources == Sources.REPETITION_IN_CLUSTER ? 3L : 1L);
    Map<Integer, Backups.Salvage> salvages =
        Map.of(1, backups.createSalvage(1), 2, backups.createSalvage(2));
    rebuildSites(1, 2);

    for (int site :
        sources == Sources.BOTH_SALVAGED_ORIGINAL_FIRST ? List.of(1, 2, 1) : List.of(2, 1, 2)) {
      backups.rejoin(site, salvages.get(site));
    }

    sites.awaitConvergence();
    assertThat(script.readCounts(0)).containsOnly(4L);
  }

  /** Each key has a register, a set and a counter of the batch. */
  @ParameterizedTest
  @EnumSource
  void removalsAfterTheRepetitionApplyToTheOriginal(Sources sources) {
    runBatch(2);
    sites.awaitQuiescence();
    sites.isolate(0);
    Update.Builder update =
        Update.builder().set("status", "batch").add("tags", "batch").increment("count", 1);
    SimulatedNode home = script.getLeader(2, script.keys.getFirst());
    home.submit(
        BatchScript.createBatch(
            null, script.keys.stream().map(key -> BatchScript.createUpdate(key, update)).toList()),
        _ -> {});
    script.runUntilPartlyCommitted(2, home.getId());
    var image = cluster.copySite(2);
    sites.runSeconds(5);
    cluster.restoreSite(2, image);
    sites.heal();
    sites.isolate(1);
    if (sources != Sources.REPETITION_IN_CLUSTER) {
      sites.isolate(0);
    }
    assertThat(cluster.startNodes()).isTrue();
    sites.runSeconds(3);
    sites.delete(2, script.keys.get(0));
    sites.delete(2, script.keys.get(1));
    sites.update(2, script.keys.get(2), Update.builder().set("status", "later").unset("count"));
    sites.update(2, script.keys.get(3), Update.builder().remove("tags", "batch"));
    sites.runSeconds(5);
    Map<String, RecordBody> expected = sites.scan(2);
    Map<Integer, Backups.Salvage> salvages =
        Map.of(1, backups.createSalvage(1), 2, backups.createSalvage(2));
    rebuildSites(1, 2);

    for (int site :
        sources == Sources.BOTH_SALVAGED_ORIGINAL_FIRST ? List.of(1, 2, 1) : List.of(2, 1, 2)) {
      backups.rejoin(site, salvages.get(site));
    }

    assertThat(expected).hasSize(2);
    assertThat(sites.awaitConvergence()).isEqualTo(expected);
  }

  @Test
  void removedCounterWithLaterIncrementsLosesTheBatch() {
    SimulatedNode home = script.getLeader(2, script.keys.getFirst());
    home.submit(script.createIncrements(null), _ -> {});
    script.runUntilPartlyCommitted(2, home.getId());
    var image = cluster.copySite(2);
    sites.runSeconds(5);
    script.keys.forEach(key -> increment(2, key, 10));
    sites.runSeconds(5);
    cluster.restoreSite(2, image);
    sites.isolate(2);
    assertThat(cluster.startNodes()).isTrue();
    sites.runSeconds(3);
    script.keys.forEach(key -> sites.update(2, key, Update.builder().unset("count")));

    salvageAndRejoin(2);

    sites.awaitConvergence();
    assertThat(script.readCounts(0)).containsOnly(10L);
  }

  @ParameterizedTest
  @EnumSource
  void removedCounterLosesTheBatchInTheMiddleOfARun(Sources sources) {
    script.keys.forEach(key -> increment(2, key, 100));

    rejoinBothHistories(
        sources,
        Update.builder().increment("count", 1),
        /* isBusy= */ true,
        key -> increment(2, key, 10),
        key -> sites.update(2, key, Update.builder().unset("count")));

    assertThat(script.readCounts(0)).containsOnly(10L);
  }

  @ParameterizedTest
  @EnumSource
  void revertedBatchLeavesTheEarlierIncrements(Sources sources) {
    rejoinRevertedBatch(sources, _ -> {});

    assertThat(script.readCounts(0)).containsOnly(100L);
  }

  @ParameterizedTest
  @EnumSource
  void revertedBatchLeavesTheIncrementsAroundIt(Sources sources) {
    rejoinRevertedBatch(sources, key -> increment(2, key, 10));
    assertThat(script.readCounts(0)).containsOnly(110L);

    revertJob(0);
    sites.awaitConvergence();
    assertThat(script.readCounts(0)).containsOnly(110L);

    script.keys.forEach(key -> sites.update(0, key, Update.builder().unset("count")));
    assertThat(sites.awaitConvergence().values())
        .noneMatch(body -> body.fields().get("count") != null);
  }

  @ParameterizedTest
  @EnumSource
  void batchThatBothHistoriesRevertIsSubtractedOnce(Sources sources) {
    rejoinRevertedBatch(sources, _ -> revertJob(2));

    assertThat(script.readCounts(0)).containsOnly(100L);
  }

  @ParameterizedTest
  @EnumSource
  void repeatedRevertKeepsAFormThatFollowedTheRejoin(Sources sources) {
    rejoinRevertedBatch(sources, _ -> {});
    script.keys.forEach(this::saveForm);

    revertJob(2);

    sites.awaitConvergence();
    assertThat(script.readCounts(0)).containsOnly(500L);
  }

  /** The revert subtracts 1 from the two forms that precede it. */
  @ParameterizedTest
  @EnumSource
  void formsAroundTheRevertCountTheBatchOnce(Sources sources) {
    rejoinBatchOfJob(
        sources,
        key -> increment(2, key, 10),
        key -> {
          saveForm(key);
          if (key.equals(script.keys.get(1))) {
            revertJob(2);
          }
        });

    assertThat(script.readCounts(0)).containsExactly(509L, 509L, 510L, 510L);
  }

  private void saveForm(String key) {
    sites.update(
        2, key, Update.builder().form(Map.of("count", 500)).context(readRecord(key).context()));
  }

  private void rejoinRevertedBatch(Sources sources, Consumer<String> originalEdit) {
    rejoinBatchOfJob(sources, originalEdit, _ -> revertJob(2));
  }

  /** The batch adds 1 to counters of 100. */
  private void rejoinBatchOfJob(
      Sources sources, Consumer<String> originalEdit, Consumer<String> restoredEdit) {
    sites.call(2, new Request.PutTable(Schema.TABLE, null, null, 30));
    script.keys.forEach(key -> increment(2, key, 100));
    rejoinBothHistories(
        sources,
        new Attribution(null, JOB).applyTo(script.createIncrements(null)),
        /* isBusy= */ true,
        originalEdit,
        restoredEdit);
    sites.runSeconds(10);
  }

  private void revertJob(int site) {
    byte[] cursor = null;
    do {
      var request = new RevertJob(Schema.TABLE, JOB, false, null, 100, cursor);
      Response response = sites.call(site, request);
      assertThat(response).isInstanceOf(RevertPage.class);
      cursor = ((RevertPage) response).cursor();
    } while (cursor != null);
  }

  @ParameterizedTest
  @EnumSource
  void removedValueWithAnEventTimeStaysRemoved(Sources sources) {
    rejoinBothHistories(
        sources,
        Update.builder().set("status", "batch").eventTime(Instant.EPOCH.plusSeconds(1000)),
        /* isBusy= */ false,
        _ -> {},
        key -> sites.delete(2, key));

    assertThat(sites.scan(0)).isEmpty();
  }

  @Test
  void salvagedFormAfterTheRepetitionCountsTheBatchOnce() {
    assertFormCountsTheBatchOnce(Sources.BOTH_SALVAGED_ORIGINAL_FIRST);
  }

  @Test
  void replicatedFormAfterTheRepetitionCountsTheBatchOnce() {
    assertFormCountsTheBatchOnce(Sources.REPETITION_IN_CLUSTER);
  }

  private void assertFormCountsTheBatchOnce(Sources sources) {
    script.keys.forEach(key -> increment(2, key, 100));

    rejoinBothHistories(
        sources,
        Update.builder().increment("count", 1),
        /* isBusy= */ true,
        key -> increment(2, key, 10),
        key -> {
          var found = (Response.Found) sites.call(2, new Request.Get(Schema.TABLE, key, null));
          sites.update(
              2,
              key,
              Update.builder().form(Map.of("count", 500)).context(found.record().context()));
        });

    assertThat(script.readCounts(0)).containsOnly(510L);
  }

  @ParameterizedTest
  @EnumSource
  void removedCounterLosesTheBatchThatStartedItInABusyPartition(Sources sources) {
    script.keys.forEach(key -> sites.update(2, key, Update.builder().set("status", "open")));

    rejoinBothHistories(
        sources,
        Update.builder().increment("count", 1),
        /* isBusy= */ true,
        key -> increment(2, key, 10),
        key -> sites.update(2, key, Update.builder().unset("count")));

    assertThat(script.readCounts(0)).containsOnly(10L);
  }

  @ParameterizedTest
  @EnumSource
  void runThatFollowedTheOriginalsRemovalKeepsItsIncrements(Sources sources) {
    rejoinBothHistories(
        sources,
        Update.builder().increment("count", 1),
        /* isBusy= */ true,
        key -> {
          sites.update(2, key, Update.builder().unset("count"));
          increment(2, key, 10);
          increment(2, key, 10);
        },
        key -> sites.update(2, key, Update.builder().unset("count")));

    assertThat(script.readCounts(0)).containsOnly(20L);
  }

  @ParameterizedTest
  @EnumSource
  void removedValueWithAnEventTimeStaysRemovedInABusyPartition(Sources sources) {
    rejoinBothHistories(
        sources,
        Update.builder().set("status", "batch").eventTime(Instant.EPOCH.plusSeconds(1000)),
        /* isBusy= */ true,
        _ -> {},
        key -> sites.delete(2, key));

    assertThat(sites.scan(0)).doesNotContainKeys(script.keys.toArray(String[]::new));
  }

  @ParameterizedTest
  @EnumSource
  void discardedValueStaysDiscarded(Sources sources) {
    assertDiscardApplies(sources, Update.builder().set("status", "batch"), Value.of("batch"));
  }

  @ParameterizedTest
  @EnumSource
  void discardedCounterStaysDiscarded(Sources sources) {
    assertDiscardApplies(sources, Update.builder().increment("status", 1), Value.of(1));
  }

  /**
   * The restored site writes with a context from before the batch, and discards the batch's value.
   */
  private void assertDiscardApplies(Sources sources, Update.Builder update, Value value) {
    Map<String, byte[]> contexts = new HashMap<>();
    for (String key : script.keys) {
      sites.update(2, key, Update.builder().set("other", 1));
      contexts.put(key, readRecord(key).context());
    }

    rejoinBothHistories(
        sources,
        update,
        /* isBusy= */ true,
        _ -> {},
        key -> {
          sites.update(2, key, Update.builder().set("status", "later").context(contexts.get(key)));
          RecordData record = readRecord(key);
          List<String> ids =
              record.decodeBody().conflicts().get(FieldPath.of("status")).stream()
                  .filter(candidate -> candidate.value().equals(value))
                  .map(RecordBody.Candidate::id)
                  .toList();
          sites.update(
              2,
              key,
              Update.builder().discard(FieldPath.of("status"), ids).context(record.context()));
        });

    assertThat(sites.scan(0).entrySet())
        .filteredOn(entry -> script.keys.contains(entry.getKey()))
        .hasSameSizeAs(script.keys)
        .extracting(Map.Entry::getValue)
        .allSatisfy(
            body -> {
              assertThat(body.conflicts()).isEmpty();
              assertThat(body.fields().get("status")).isEqualTo(Value.of("later"));
            });
  }

  private RecordData readRecord(String key) {
    return ((Response.Found) sites.call(2, new Request.Get(Schema.TABLE, key, null))).record();
  }

  /**
   * Runs a batch of {@code update} in the image of site 2, and edits each key in both histories.
   *
   * @param isBusy whether other writes come between the image and the original's commits
   */
  private void rejoinBothHistories(
      Sources sources,
      Update.Builder update,
      boolean isBusy,
      Consumer<String> originalEdit,
      Consumer<String> restoredEdit) {
    Request batch =
        BatchScript.createBatch(
            null, script.keys.stream().map(key -> BatchScript.createUpdate(key, update)).toList());
    rejoinBothHistories(sources, batch, isBusy, originalEdit, restoredEdit);
  }

  private void rejoinBothHistories(
      Sources sources,
      Request batch,
      boolean isBusy,
      Consumer<String> originalEdit,
      Consumer<String> restoredEdit) {
    sites.awaitQuiescence();
    sites.isolate(0);
    SimulatedNode home = script.getLeader(2, script.keys.getFirst());
    home.submit(batch, _ -> {});
    script.runUntilPartlyCommitted(2, home.getId());
    var image = cluster.copySite(2);
    for (int index = 0; isBusy && index < 40; index++) {
      cluster.submit(
          2, BatchScript.createUpdate("other" + index, Update.builder().set("n", 1)), _ -> {});
    }
    sites.runSeconds(5);
    script.keys.forEach(originalEdit);
    sites.runSeconds(5);
    cluster.restoreSite(2, image);
    sites.heal();
    sites.isolate(1);
    if (sources != Sources.REPETITION_IN_CLUSTER) {
      sites.isolate(0);
    }
    assertThat(cluster.startNodes()).isTrue();
    sites.runSeconds(3);
    script.keys.forEach(restoredEdit);
    sites.runSeconds(15);
    Map<Integer, Backups.Salvage> salvages =
        Map.of(1, backups.createSalvage(1), 2, backups.createSalvage(2));
    rebuildSites(1, 2);
    for (int site :
        sources == Sources.BOTH_SALVAGED_ORIGINAL_FIRST ? List.of(1, 2, 1) : List.of(2, 1, 2)) {
      backups.rejoin(site, salvages.get(site), inexactKeys::add);
    }
    sites.awaitConvergence();
    assertThat(inexactKeys).isEmpty();
  }

  /** The restored site must not commit what the original history has aborted and reported so. */
  @Test
  void batchThatNoPartitionHadCommittedIsAbortedAfterARestart() {
    runBatch(2);
    script.getLeader(2, script.keys.getFirst()).submit(script.createIncrements(null), _ -> {});
    script.runUntilPrepared(2);
    Runnable passVotes = cluster.getNetwork().drop(Traffic.CALL_REPLIES, (_, _) -> true);
    sites.runSeconds(0.02);
    passVotes.run();
    cluster.restoreSite(2, cluster.copySite(2));
    assertThat(cluster.startNodes()).isTrue();
    sites.runSeconds(5);

    assertThat(script.readCounts(2)).containsOnly(1L);
  }

  private void runBatch(int site) {
    assertThat(sites.call(site, script.createIncrements(null)))
        .isInstanceOf(Response.BulkResults.class);
  }
}
