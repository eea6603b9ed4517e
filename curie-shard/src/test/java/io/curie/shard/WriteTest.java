package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.overload.LoadShedder;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.Tokens;
import io.curie.shard.replica.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteTest {
  private final FakeSite site = new FakeSite(5, 2, 16, 1);

  private static Request.UpdateRecord increment(String key, long amount, String idempotencyKey) {
    Update update = Update.builder().increment("count", amount).build();
    return new Request.UpdateRecord(TABLE, key, update, IdempotencyKey.of(idempotencyKey));
  }

  private static Request.UpdateRecord update(String key, Update.Builder update) {
    return new Request.UpdateRecord(TABLE, key, update.build(), null);
  }

  private static Value getField(FakeSite site, String key, String name) {
    return site.get(key).record().decodeBody().fields().get(name);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void outcomesAreTruthfulUnderLossDuplicationAndCrashes(long seed) {
    var faulty = new FakeSite(5, 2, 16, seed);
    faulty.lossProbability = 0.1;
    faulty.duplicateProbability = 0.5;
    faulty.leadershipLossProbability = 0.1;
    List<List<Response>> responses = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      if (index % 80 == 0) {
        faulty.stoppedNodes.clear();
        faulty.stoppedNodes.addAll(faulty.random.ints(2, 1, 5).boxed().toList());
      }
      responses.add(faulty.submit(0, increment("key" + index, 1, null)));
      faulty.runFor(Duration.ofMillis(100));
    }
    faulty.stoppedNodes.clear();
    faulty.lossProbability = 0;
    faulty.runFor(Duration.ofSeconds(20));

    int writtenCount = 0;
    for (int index = 0; index < responses.size(); index++) {
      assertThat(responses.get(index)).hasSize(1);
      Response outcome = responses.get(index).getFirst();
      Response read = faulty.execute(0, new Request.Get(TABLE, "key" + index, null));
      if (read instanceof Response.Found found) {
        assertThat(found.record().decodeBody().fields().get("count")).isEqualTo(Value.of(1));
      }
      if (!(outcome instanceof Response.Failure failure)) {
        assertThat(read).isInstanceOf(Response.Found.class);
        writtenCount++;
      } else if (failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
        assertThat(failure.code()).isEqualTo(ErrorCode.NO_QUORUM);
        assertThat(read).isEqualTo(RecordExecutor.NOT_FOUND);
      }
    }
    assertThat(writtenCount).isGreaterThan(200);
  }

  @ParameterizedTest(name = "overloadSeconds={0}")
  @ValueSource(ints = {1, 7})
  void refusedRetryIsRepeatedUntilItsDeadlineToLearnTheOutcome(int overloadSeconds) {
    site.leadershipLossProbability = 1;
    int proposalCount = site.proposalCount;
    List<Response> responses = site.submit(0, increment("key", 1, null));
    site.runUntil(() -> site.proposalCount > proposalCount);
    site.areLogsFull = true;
    site.runFor(Duration.ofSeconds(overloadSeconds));
    site.leadershipLossProbability = 0;
    site.areLogsFull = false;
    site.runFor(Duration.ofSeconds(1));

    if (overloadSeconds == 1) {
      assertThat(responses).singleElement().isInstanceOf(Response.Written.class);
    } else {
      assertThat(((Response.Failure) responses.getFirst()).code())
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
    assertThat(getField(site, "key", "count")).isEqualTo(Value.of(1));
  }

  @Test
  void writesSurviveTheLossOfAnyOneNode() {
    for (int node = 0; node < 5; node++) {
      site.stoppedNodes.clear();
      site.stoppedNodes.add(node);
      IntStream.range(0, 40)
          .forEach(key -> site.update("k" + key, Update.builder().increment("n", 1)));
    }
    IntStream.range(0, 40)
        .forEach(key -> assertThat(getField(site, "k" + key, "n")).isEqualTo(Value.of(5)));
  }

  @Test
  void writeWithoutMajorityIsRefusedOnEveryLiveNode() {
    IntStream.range(0, 5).forEach(node -> site.execute(node, increment("key", 1, null)));
    site.stoppedNodes.addAll(site.groups.get(site.getPartition("key")).nodes.subList(0, 2));
    site.runFor(Duration.ofMillis(300));

    for (int node : IntStream.range(0, 5).filter(site::isLive).toArray()) {
      assertThat(((Response.Failure) site.execute(node, increment("key", 1, null))).code())
          .isEqualTo(ErrorCode.NO_QUORUM);
    }
    assertThat(site.executeFailing(new Request.Get(TABLE, "key", null)))
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "after", "definition", "unkeyed definition"})
  void writeThatWaitedThroughLongPauseIsNeverProposed(String kind) {
    for (int step = 0; step < 100; step++) {
      byte[] version = site.update("other", Update.builder().set("step", step)).version();
      Request write = increment("key" + step, 1, "paused");
      List<Response> responses =
          site.submit(
              0,
              switch (kind) {
                case "after" -> new Request.After(List.of(version), write);
                case "definition" ->
                    new Request.Keyed("paused", new Request.PutTable("table" + step, true));
                case "unkeyed definition" -> new Request.PutTable("table" + step, true);
                default -> write;
              });
      site.runFor(Duration.ofNanos(50_000L * step));
      int proposalCount = site.proposalCount;
      site.pauseFor(Duration.ofMinutes(11));
      site.runFor(Duration.ofSeconds(5));

      assertThat(responses).hasSize(1);
      assertThat(site.proposalCount).as("step=%d", step).isEqualTo(proposalCount);
    }
  }

  @Test
  void serialKeyOfBulkGivesEachOperationItsOwnNumber() {
    var source = new UUID(1, 2);
    List<Request.RecordWrite> operations =
        List.of(increment("key", 1, null), increment("key", 10, null));
    for (long number : new long[] {0, 2, 0, 2}) {
      site.execute(
          new Request.Bulk(TABLE, operations, new IdempotencyKey.Serial(source, number)),
          Response.BulkResults.class);
    }
    assertThat(getField(site, "key", "count")).isEqualTo(Value.of(22));
  }

  @Test
  void idempotencyKeyAppliesOnceAcrossGateways() {
    IntStream.range(0, 5).forEach(node -> site.execute(node, increment("key", 2, "once")));

    assertThat(getField(site, "key", "count")).isEqualTo(Value.of(2));
    assertThat(site.executeFailing(increment("key", 3, "once")))
        .isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED);
  }

  @Test
  void bulkKeepsTheOrderOfEachKeyAndAppliesOnce() {
    site.leadershipLossProbability = 0.2;
    List<Request.RecordWrite> operations = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      operations.add(
          update("k" + index % 150, Update.builder().set("last", index).increment("n", 1)));
    }
    operations.add(update("absent", Update.builder().set("a", 1).require(Requirement.EXISTS)));
    var bulk = new Request.Bulk(TABLE, operations, IdempotencyKey.of("bulk"));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(site.execute(bulk, Response.BulkResults.class).countFailures()).isOne();
    }

    for (int key = 0; key < 150; key++) {
      assertThat(getField(site, "k" + key, "last")).isEqualTo(Value.of(2850 + key));
      assertThat(getField(site, "k" + key, "n")).isEqualTo(Value.of(20));
    }
    assertThat(
            site.executeFailing(
                new Request.Bulk(TABLE, operations.subList(0, 9), IdempotencyKey.of("bulk"))))
        .isEqualTo(ErrorCode.IDEMPOTENCY_KEY_REUSED);
    assertThat(
            site.execute(new Request.Bulk(TABLE, List.of(), null), Response.BulkResults.class)
                .results())
        .isEmpty();
  }

  @Test
  void bulkDoesNotOvertakeAWriteOfUnknownOutcome() {
    site.leadershipLossProbability = 1;
    var bulk =
        new Request.Bulk(TABLE, List.of(increment("k", 1, null), increment("k", 10, null)), null);

    assertThat(site.execute(bulk, Response.BulkResults.class).results())
        .extracting(result -> ((Response.Failure) result).code())
        .containsExactly(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.NO_QUORUM);
    assertThat(getField(site, "k", "count")).isEqualTo(Value.of(1));
  }

  @Test
  void tableWithRequiredContextRefusesBlindWrites() {
    site.execute(new Request.PutTable(TABLE, true), Response.Done.class);
    site.update("key", Update.builder().set("a", 1).require(Requirement.ABSENT));
    byte[] context = site.get("key").record().context();

    assertThat(site.executeFailing(update("key", Update.builder().set("a", 2))))
        .isEqualTo(ErrorCode.CONTEXT_REQUIRED);
    assertThat(site.executeFailing(new Request.DeleteRecord(TABLE, "key", null, null)))
        .isEqualTo(ErrorCode.CONTEXT_REQUIRED);
    assertThat(site.executeFailing(new Request.DeleteRecord(TABLE, "other", context, null)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    site.update("key", Update.builder().set("a", 2).context(context));
    site.execute(new Request.EraseRecord(TABLE, "key", null), Response.Written.class);
  }

  @Test
  void declarationWithoutRequireContextKeepsTheSetting() {
    for (boolean requireContext : List.of(true, false)) {
      site.execute(new Request.PutTable(TABLE, requireContext), Response.Done.class);
      site.execute(new Request.PutTable(TABLE, null), Response.Done.class);

      assertThat(
              site.execute(new Request.GetTable(TABLE), Response.TableInfo.class).requireContext())
          .isEqualTo(requireContext);
    }
  }

  @Test
  void simultaneousFirstDeclarationDoesNotWeakenRequireContext() {
    for (int index = 0; index < 20; index++) {
      String table = "table" + index;
      List<Response> strict = site.submit(0, new Request.PutTable(table, true));
      List<Response> plain = site.submit(1, new Request.PutTable(table, null));
      site.runUntil(() -> strict.size() + plain.size() == 2);

      assertThat(List.of(strict, plain)).containsOnly(List.of(new Response.Done()));
      assertThat(
              site.execute(new Request.GetTable(table), Response.TableInfo.class).requireContext())
          .isTrue();
    }
  }

  @Test
  void afterWaitsForTheTermsOfAnEpochThatArrivesJustInTime() {
    VersionVector remote = VersionVector.EMPTY.with(1 << 27, 7);
    var version =
        new Version(
            remote,
            0,
            new BranchTip(1 << 27, 0, 0),
            List.of(new CoordinatorTermMark(1 << 27, 7, 1)));
    byte[] token = new Tokens(site.cluster.secrets().current()).signVersion(version);
    site.termMatch = CoordinatorTermMark.Match.UNDECIDED;
    site.scheduler.schedule(Duration.ofMillis(2950), () -> site.remoteEpochs = remote);
    site.scheduler.schedule(
        Duration.ofMillis(3500), () -> site.termMatch = CoordinatorTermMark.Match.SAME_BRANCH);

    assertThat(
            site.executeFailing(
                new Request.After(List.of(token), new Request.Get(TABLE, "key", null))))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void afterWaitsForTheVersion() {
    site.update("key", Update.builder().set("a", 1));
    VersionVector remote = VersionVector.EMPTY.with(1 << 27, 7);
    var version = new Version(remote, 0, null);
    var get = new Request.Get(TABLE, "key", null);
    var after =
        new Request.After(
            List.of(new Tokens(site.cluster.secrets().current()).signVersion(version)), get);
    var foreign = new Request.After(List.of(new Tokens(new byte[32]).signVersion(version)), get);

    assertThat(site.executeFailing(foreign)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(site.executeFailing(new Request.After(List.of(new byte[0]), get)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(site.executeFailing(after)).isEqualTo(ErrorCode.SITE_BEHIND);
    site.scheduler.schedule(Duration.ofSeconds(1), () -> site.remoteEpochs = remote);
    site.execute(after, Response.Found.class);
  }

  @Test
  void versionsOfOneSiteOrderByTheirBytes() {
    byte[] previous = {};
    for (int index = 0; index < 30; index++) {
      site.runFor(Duration.ofMillis(200));
      byte[] version = site.update("key", Update.builder().set("a", index)).version();
      assertThat(Arrays.compareUnsigned(version, previous)).isPositive();
      previous = version;
    }
  }

  @Test
  void shedWritesAreNotApplied() {
    var small = new FakeSite(3, 1, 4, 1);
    List<List<Response>> responses = new ArrayList<>();
    for (int index = 0; index < LoadShedder.MAX_COUNT_LIMIT + 100; index++) {
      responses.add(small.submit(0, increment("key", 1, null)));
    }
    small.runFor(Duration.ofSeconds(10));

    assertThat(responses.stream().map(List::getFirst).filter(Response.Failure.class::isInstance))
        .hasSize(100)
        .allMatch(response -> ((Response.Failure) response).code() == ErrorCode.OVERLOADED);
    assertThat(getField(small, "key", "count")).isEqualTo(Value.of(LoadShedder.MAX_COUNT_LIMIT));
  }
}
