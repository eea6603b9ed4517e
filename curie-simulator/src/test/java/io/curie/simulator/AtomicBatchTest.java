package io.curie.simulator;

import static io.curie.simulator.BatchScript.createBatch;
import static io.curie.simulator.BatchScript.createUpdate;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.RequestMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The results of atomic bulks, without faults in a site. */
final class AtomicBatchTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 2, ScriptedCluster.SMALL_BOUNDS);
  private final BatchScript script = new BatchScript(sites, 3);
  private final List<String> keys = script.keys;

  @Test
  void failedCheckOfAnyOperationAppliesNothingAndIsFinal() {
    for (int index = 0; index < keys.size(); index++) {
      Request batch = createCheckedIncrements("refused-" + index, index, Requirement.EXISTS);
      assertThat(sites.call(0, batch))
          .isEqualTo(
              new Response.Failure(
                  ErrorCode.PRECONDITION_FAILED,
                  "operations[%d]: require=exists, but the record is absent".formatted(index)));
    }
    assertThat(sites.scan(0)).isEmpty();

    assertSucceeds(0, script.createIncrements(null));
    assertFails(
        createCheckedIncrements("refused-2", 2, Requirement.EXISTS), ErrorCode.PRECONDITION_FAILED);
    assertThat(script.readCounts(0)).containsOnly(1L);
  }

  @Test
  void retryReturnsTheFirstResultAlthoughItsCheckNowFails() {
    Request batch = createCheckedIncrements("once", 2, Requirement.ABSENT);
    assertSucceeds(0, batch);
    assertSucceeds(0, batch);
    assertSucceeds(0, script.createIncrements("twice"));
    assertSucceeds(0, script.createIncrements("twice"));
    assertFails(
        BatchScript.createIncrements("twice", keys.reversed()), ErrorCode.IDEMPOTENCY_KEY_REUSED);
    assertThat(script.readCounts(0)).containsOnly(2L);
  }

  @Test
  void operationsThatOnlyCheckChangeNothing() {
    sites.call(0, new Request.PutTable(TABLE, /* requireContext= */ true));
    assertSucceeds(0, BatchScript.createIncrements(null, keys.subList(0, 2)));
    var found = (Response.Found) sites.call(0, new Request.Get(TABLE, keys.get(0), null));
    Update.Builder unchanged =
        Update.builder().require(Requirement.UNCHANGED).context(found.record().context());
    Request checks =
        createBatch(
            null,
            List.of(
                createUpdate(keys.get(0), unchanged),
                createUpdate(keys.get(1), Update.builder().require(Requirement.EXISTS)),
                createUpdate(keys.get(2), Update.builder().require(Requirement.ABSENT))));

    assertSucceeds(0, checks);
    assertSucceeds(0, checks);
    assertThat(script.readCounts(0)).containsExactly(1L, 1L, 0L);
    assertThat(sites.get(0, keys.get(2))).isNull();
    sites.update(1, keys.get(2), Update.builder());
    assertThat(sites.awaitConvergence().get(keys.get(2)).deletedConcurrently()).isFalse();
    assertFails(checks, ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void batchOfOnePartitionIsAtomicToo() {
    List<String> neighbors =
        IntStream.range(0, 40)
            .mapToObj(index -> "k" + index)
            .filter(key -> script.getPartition(key) == 1)
            .toList();
    List<Request.RecordWrite> operations =
        new ArrayList<>(BatchScript.createIncrements(null, neighbors).operations());
    operations.set(
        operations.size() - 1,
        createUpdate(neighbors.getLast(), Update.builder().require(Requirement.EXISTS)));
    assertFails(createBatch(null, operations), ErrorCode.PRECONDITION_FAILED);
    assertSucceeds(0, BatchScript.createIncrements("once", neighbors));
    assertSucceeds(0, BatchScript.createIncrements("once", neighbors));
    assertThat(sites.awaitTotalCount()).isEqualTo(neighbors.size());
  }

  /** With 200 other writes, the split overflows the backlog and heals by a catch-up. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void concurrentBatchesDisplayOneWinnerOnEveryKey(int otherWriteCount) {
    // No timestamp of a leader's own clock would order the parts in the same way.
    for (SimulatedNode node : sites.cluster.getNodes(0)) {
      node.setClockOffset(Duration.ofSeconds(60L * (node.getId() - 1)));
    }
    sites.isolate(1);
    for (int site = 0; site < 2; site++) {
      String status = "site" + site;
      assertSucceeds(
          site,
          createBatch(
              null,
              keys.stream()
                  .map(key -> createUpdate(key, Update.builder().set("status", status)))
                  .toList()));
    }
    for (int index = 0; index < otherWriteCount; index++) {
      sites.update(index % 2, "other" + index, Update.builder().set("note", "n".repeat(900)));
    }
    sites.heal();

    Map<String, RecordBody> records = sites.awaitConvergence();
    assertThat(keys.stream().map(key -> records.get(key).fields().get("status")).distinct())
        .hasSize(1);
    assertThat(keys).allMatch(key -> records.get(key).conflicts().size() == 1);
  }

  @Test
  void contendedBatchesAllSucceedAndNoSiteShowsAPart() {
    List<Response> responses = new ArrayList<>();
    List<Response> reads = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      // The extra key varies the home, and its plain writes meet the locks.
      String extraKey = "a" + index % 5;
      List<String> batchKeys = Stream.concat(keys.stream(), Stream.of(extraKey)).toList();
      sites.cluster.submit(0, BatchScript.createIncrements(null, batchKeys), responses::add);
      sites.cluster.submit(
          0, createUpdate(extraKey, Update.builder().increment("count", 1)), responses::add);
      sites.cluster.submit(index % 2, new Request.MultiGet(TABLE, keys, null), reads::add);
      sites.runSeconds(index % 10 == 0 ? 0.08 : 0.001);
    }
    sites.cluster.awaitResponses();

    assertThat(responses).hasSize(300).noneMatch(Response.Failure.class::isInstance);
    assertThat(reads)
        .hasSize(150)
        .allSatisfy(read -> assertThat(Set.copyOf(BatchScript.listCounts(read))).hasSize(1));
    assertThat(sites.awaitTotalCount()).isEqualTo(150 * 5);
  }

  /** An aborted attempt that still waited for a lock would take it later, and delay the others. */
  @Test
  void burstsOfOverlappingBatchesOnSlowDisksLeaveNoBacklog() {
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(13_000_000));
    var random = new Random(1);
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      List<String> batchKeys =
          random.ints(0, 6).distinct().limit(3).mapToObj(id -> "k" + id).toList();
      sites.cluster.submit(0, BatchScript.createIncrements(null, batchKeys), responses::add);
      sites.runSeconds(index % 25 == 24 ? 0.5 : 0.001);
    }
    sites.runSeconds(2);

    assertThat(responses).hasSize(200).noneMatch(Response.Failure.class::isInstance);
  }

  /** Attempts that retry blindly spend the keys' time on aborts, and multi-gets starve them. */
  @Test
  void batchesAndMultiGetsTakeTurnsOnHotKeys() {
    var run = new BatchContentionBenchmark(/* syncMillis= */ 13, /* batchesPerSecond= */ 45);

    assertThat(List.of(run.batches, run.reads, run.writes))
        .allSatisfy(outcomes -> assertThat(outcomes.failureCount).isZero());
    assertThat(run.maxLagNanos).isLessThan(500_000_000);
  }

  @Test
  void fastClockDelaysNoBatchOrMultiGet() {
    var run =
        new BatchContentionBenchmark(
            /* syncMillis= */ 13, /* batchesPerSecond= */ 45, Duration.ofSeconds(10));

    assertThat(List.of(run.batches, run.reads))
        .allSatisfy(outcomes -> assertThat(outcomes.maxNanos).isLessThan(2_000_000_000));
  }

  @Test
  void waitingBatchKeepsItsPriorityAcrossChangesOfTheCatalog() {
    sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(60_000_000));
    Map<RecordKey, Long> prioritiesByOwnKey = new HashMap<>();
    List<RecordKey> changedKeys = new ArrayList<>();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof RequestMessage.Call call
                  && call.request() instanceof ReplicaRequest.ClaimKeys claim) {
                for (RecordKey key : claim.keys()) {
                  if (key.getKey().startsWith("own")
                      && prioritiesByOwnKey.merge(key, claim.priority(), Math::min)
                          != claim.priority()) {
                    changedKeys.add(key);
                  }
                }
              }
            });
    for (int index = 0; index < 30; index++) {
      List<String> batchKeys = List.of("a", "b", "own" + index);
      sites.cluster.submit(0, BatchScript.createIncrements(null, batchKeys), _ -> {});
    }

    for (int index = 0; index < 5; index++) {
      sites.call(1, new Request.PutTable("other" + index, false));
    }
    sites.cluster.awaitResponses();

    assertThat(prioritiesByOwnKey).hasSizeGreaterThan(5);
    assertThat(changedKeys).isEmpty();
  }

  @Test
  void backlogOfBatchesStarvesNoSingleWrite() {
    var run = new BatchContentionBenchmark(/* syncMillis= */ 60, /* batchesPerSecond= */ 40);

    assertThat(run.writes.failureCount).isZero();
    assertThat(run.writes.maxNanos).isLessThan(1_000_000_000);
  }

  @Test
  void backlogOfBatchesDelaysNoMultiGet() {
    var run = new BatchContentionBenchmark(/* syncMillis= */ 60, /* batchesPerSecond= */ 20);

    assertThat(run.reads.maxNanos).isLessThan(2_000_000_000);
  }

  @Test
  void backlogOfBatchesFailsNoBatch() {
    var run = new BatchContentionBenchmark(/* syncMillis= */ 60, /* batchesPerSecond= */ 20);

    assertThat(run.batches.failureCount).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "batches that share a key commit one at a time, and each takes a sync",
      withExceptions = AssertionError.class)
  void backlogOfBatchesOnSlowerDisksFailsNoBatch() {
    var run = new BatchContentionBenchmark(/* syncMillis= */ 100, /* batchesPerSecond= */ 14);

    assertThat(run.batches.failureCount).isZero();
  }

  @Test
  void erasedKeyRefusesTheBatchAndAConcurrentErasureRemovesOnlyItsOwnPart() {
    sites.isolate(1);
    sites.call(0, new Request.EraseRecord(TABLE, keys.get(1), null));
    assertFails(script.createIncrements(null), ErrorCode.ERASED);
    assertSucceeds(1, script.createIncrements(null));
    sites.heal();
    assertThat(sites.awaitConvergence()).containsOnlyKeys(keys.get(0), keys.get(2));
  }

  @Test
  void fieldTypesAndRestrictionsApplyToEachOperation() {
    sites.call(
        0, new Request.PutTable(TABLE, null, Map.of(FieldPath.of("age"), FieldType.INTEGER), null));
    Request.RecordWrite valid = createUpdate(keys.get(0), Update.builder().set("status", "open"));
    assertFails(
        createBatch(
            null, List.of(valid, createUpdate(keys.get(1), Update.builder().set("age", "old")))),
        ErrorCode.TYPE_MISMATCH);

    var restriction =
        new Restriction(
            List.of(new Restriction.Limit(Schema.STATUS, List.of(Value.of("open")))), List.of());
    Request.RecordWrite closing =
        createUpdate(keys.get(1), Update.builder().set("status", "closed"));
    List<Response> responses = new ArrayList<>();
    sites.cluster.submit(
        0,
        createBatch(null, List.of(valid, closing)),
        LocalCaller.NODE.withRestriction(restriction),
        responses::add);
    sites.cluster.awaitResponses();
    assertThat(((Response.Failure) responses.getFirst()).code()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(sites.scan(0)).isEmpty();
  }

  private Request createCheckedIncrements(String id, int checkedIndex, Requirement requirement) {
    List<Request.RecordWrite> operations =
        new ArrayList<>(script.createIncrements(null).operations());
    operations.set(
        checkedIndex,
        createUpdate(
            keys.get(checkedIndex), Update.builder().increment("count", 1).require(requirement)));
    return createBatch(id, operations);
  }

  private void assertSucceeds(int site, Request batch) {
    assertThat(sites.call(site, batch))
        .isInstanceOfSatisfying(
            Response.BulkResults.class, results -> assertThat(results.countFailures()).isZero());
  }

  private void assertFails(Request batch, ErrorCode expectedCode) {
    assertThat(sites.call(0, batch))
        .isInstanceOfSatisfying(
            Response.Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
