package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.Order;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexPrefix;
import io.curie.shard.bundle.QueryBundler.Statistics;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.FindRoute;
import io.curie.shard.rpc.ReplicaRequest.ReadTerms;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups and counts in a site of 30 nodes, of which ten cover all partitions. */
final class QueryBundleTest {
  private static final String INDEX = "by_patient";
  private static final String FIELD = "patient";
  private static final int NODE_COUNT = 30;
  private static final int COVER_SIZE = 10;
  private static final int PATIENT_COUNT = 200;
  private static final Duration INDEX_DELAY = Duration.ofSeconds(1);

  /** Enough for turns, which start at about three reads each. */
  private static final int BUSY_LOOKUPS_PER_MILLI = 4;

  private static final LocalCaller EVEN_WARD_CALLER = createWardCaller(0);

  private final FakeSite site = new FakeSite(NODE_COUNT, 1, 90, 1);

  @BeforeEach
  void loadPatients() {
    site.putIndex(INDEX, FIELD);
    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      site.update("case" + patient, Update.builder().set(FIELD, patient).set("ward", patient % 2));
    }
    buildFilters();
  }

  @Test
  void concurrentReadsOfOneGatewayShareOneCallPerShard() {
    site.callCount = 0;

    List<List<Response>> lookups = new ArrayList<>();
    List<List<Response>> counts = new ArrayList<>();
    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      lookups.add(site.submit(0, createLookup(patient)));
      counts.add(site.submit(0, createCount(patient)));
    }
    site.runFor(Duration.ofMillis(50));

    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      assertThat(getKeys(lookups.get(patient))).containsExactly("case" + patient);
      assertThat(((Response.Counts) counts.get(patient).getFirst()).count()).isOne();
    }
    assertThat(site.callCount).isLessThanOrEqualTo(COVER_SIZE);
  }

  @Test
  void busySiteCollectsTheLookupsOfAllGatewaysInTurns() {
    runLookups(Duration.ofMillis(1500));
    assertThat(getSchedule().hasTurns()).isTrue();
    site.callCount = 0;

    int lookupCount = runLookups(Duration.ofMillis(300));

    // One call passes a lookup on, and it has a share of its bundle's nine calls.
    assertThat(site.callCount).isLessThan(5 * lookupCount / 2);
    assertThat(sumStatistics(Statistics::deferredPartCount)).isZero();
  }

  @Test
  void idleSiteHoldsNoLookup() {
    runLookups(Duration.ofMillis(1500));
    site.runFor(Duration.ofSeconds(6));
    findKeys(7);

    assertThat(getSchedule().hasTurns()).isFalse();
    long bundleCount = sumStatistics(Statistics::bundleCount);
    site.submit(0, createLookup(7));
    site.scheduler.runTasks();
    assertThat(sumStatistics(Statistics::bundleCount)).isEqualTo(bundleCount + 1);
  }

  @Test
  void turnGrowsWithTheRoundTrip() {
    runLookups(Duration.ofMillis(1500));
    int fastTurnMicros = getSchedule().turnMicros();

    site.minLatency = Duration.ofMillis(10);
    runLookups(Duration.ofMillis(2000));

    assertThat(getSchedule().turnMicros()).isGreaterThan(2 * fastTurnMicros);
  }

  /** The running bundle has read the other shards, and waits for the one with partition 0. */
  @Test
  void lookupDoesNotJoinABundleThatHasLeft() {
    site.isSystemPartitionStalled = true;
    int gateway = NODE_COUNT / 2;
    List<Response> earlier = site.submit(gateway, createLookup(7));
    site.runFor(Duration.ofMillis(20));
    site.update("case7", Update.builder().set(FIELD, "moved"));

    List<Response> formerTerm = site.submit(gateway, createLookup(7));
    List<Response> newTerm = site.submit(gateway, createLookup("moved"));
    site.runFor(Duration.ofMillis(20));
    assertThat(earlier).isEmpty();
    site.isSystemPartitionStalled = false;
    site.runFor(Duration.ofMillis(50));

    assertThat(getKeys(earlier)).containsExactly("case7");
    assertThat(getKeys(formerTerm)).isEmpty();
    assertThat(getKeys(newTerm)).containsExactly("case7");
  }

  @Test
  void slowCallIsHedgedAndOnlyOneReplyCounts() {
    int gateway = NODE_COUNT / 2;
    var query = new Request.Query(TABLE, INDEX, Where.ALL, Order.ASCENDING, 1000, null, null);
    int hedgedNodeCount = 0;
    for (int slowNode = 3; slowNode < NODE_COUNT - 3; slowNode++) {
      if (slowNode == gateway) {
        continue;
      }
      // These earn the hedges, and open the channels.
      for (int round = 0; round < 3; round++) {
        site.execute(gateway, query);
      }
      site.sendDelaysByNode.put(slowNode, Duration.ofMillis(60));
      long hedgeCount = sumStatistics(Statistics::hedgedCallCount);

      List<Response> quick = site.submit(gateway, query);
      site.runFor(Duration.ofMillis(40));
      assertThat(getKeys(quick)).hasSize(PATIENT_COUNT);
      hedgedNodeCount += sumStatistics(Statistics::hedgedCallCount) > hedgeCount ? 1 : 0;

      // Another call outlasts both replies.
      site.isSystemPartitionStalled = true;
      List<Response> slow = site.submit(gateway, query);
      site.runFor(Duration.ofMillis(80));
      site.isSystemPartitionStalled = false;
      site.sendDelaysByNode.clear();
      site.runUntil(() -> !slow.isEmpty());
      assertThat(getKeys(slow)).hasSize(PATIENT_COUNT);
    }
    assertThat(hedgedNodeCount).isGreaterThanOrEqualTo(COVER_SIZE / 2);
  }

  /** Each replica applies the write while the lookup's barrier waits, as a slow follower does. */
  @Test
  void filterIsProbedAfterTheBarrier() {
    String key = findKeyInPartition(0);
    site.isSystemPartitionStalled = true;
    List<Response> lookup = site.submit(NODE_COUNT / 2, createLookup("late"));
    site.runFor(Duration.ofMillis(20));

    site.update(key, Update.builder().set(FIELD, "late"));
    site.isSystemPartitionStalled = false;
    site.runFor(Duration.ofMillis(50));

    assertThat(getKeys(lookup)).containsExactly(key);
  }

  @Test
  void lookupsAfterARestartOfAllNodesShareTheirCallsAtOnce() {
    IntStream.range(0, NODE_COUNT).forEach(site::startRouters);
    site.execute(0, createLookup(0));
    site.callCount = 0;

    List<List<Response>> lookups =
        IntStream.range(0, 50).mapToObj(patient -> site.submit(0, createLookup(patient))).toList();
    site.runFor(Duration.ofMillis(300));

    assertThat(lookups).allSatisfy(lookup -> assertThat(getKeys(lookup)).hasSize(1));
    assertThat(site.callCount).isLessThanOrEqualTo(3 * COVER_SIZE);
  }

  @Test
  void lookupThatIncludesConflictsFindsAHiddenValue() {
    byte[] context = site.get("case7").record().context();
    site.update("case7", Update.builder().set(FIELD, "first").context(context));
    site.update("case7", Update.builder().set(FIELD, "second").context(context));
    // New filters lack the value that was displayed at first.
    rebuildIndexes();
    site.runFor(Duration.ofMillis(100));
    buildFilters();

    assertThat(findKeys("first")).isEmpty();
    Where where = Where.equal(FIELD, "first").includeConflicts();
    var query = new Request.Query(TABLE, INDEX, where, Order.ANY, 9, null, null);
    assertThat(site.execute(query, Response.QueryPage.class).keys()).containsExactly("case7");
  }

  @Test
  void lookupFindsEveryKindOfTermAtOnceAndNoRemovedOne() {
    site.update("decimal", Update.builder().set(FIELD, new BigDecimal("7.0")));
    site.update("set", Update.builder().add(FIELD, 7, "7"));
    site.update("counter", Update.builder().increment(FIELD, 7));
    site.update("overflow", Update.builder().set(FIELD, List.of(7, "x".repeat(9000))));
    site.update("case7", Update.builder().set(FIELD, -1));

    assertThat(findKeys(7)).containsExactlyInAnyOrder("decimal", "set", "counter", "overflow");
    assertThat(findKeys("7")).containsExactly("set");
    assertThat(site.execute(createCount(7), Response.Counts.class).count()).isEqualTo(4);
  }

  @Test
  void requestWithAVersionMissesNothing() {
    for (int round = 1; round <= 20; round++) {
      byte[] version = site.update("new" + round, Update.builder().set(FIELD, "a")).version();

      var lookup = new Request.After(List.of(version), createLookup("a"));
      assertThat(site.execute(lookup, Response.QueryPage.class).keys()).hasSize(round);
      var count =
          new Request.After(List.of(version), new Request.Count(TABLE, INDEX, Where.ALL, null));
      assertThat(site.execute(count, Response.Counts.class).count())
          .isEqualTo(PATIENT_COUNT + round);
    }
  }

  @Test
  void lookupMissesNothingWhateverHappensToTheReplicas() {
    List<Runnable> events =
        List.of(
            () -> site.lossProbability = 0.02,
            () -> site.lossProbability = 0,
            () -> site.stoppedNodes.add(site.pickLiveNode()),
            site.stoppedNodes::clear,
            this::rebuildIndexes,
            () -> {});
    int patient = PATIENT_COUNT;
    for (Runnable event : events) {
      buildFilters();
      event.run();
      site.runFor(Duration.ofMillis(100));
      for (int endPatient = patient + 30; patient < endPatient; patient++) {
        site.update("case" + patient, Update.builder().set(FIELD, patient));
        assertThat(findKeys(patient)).containsExactly("case" + patient);
      }
    }
  }

  @Test
  void lookupsOfABusySiteSurviveTheLossOfACollector() {
    runLookups(Duration.ofMillis(1500));

    site.stoppedNodes.add(NODE_COUNT / 2);

    assertThat(runLookups(Duration.ofMillis(300))).isPositive();
  }

  @Test
  void eachItemOfABundleHasItsOwnRestriction() {
    for (boolean isBusy : List.of(false, true)) {
      if (isBusy) {
        runLookups(Duration.ofMillis(1500));
      }
      List<List<Response>> restricted = new ArrayList<>();
      List<List<Response>> unrestricted = new ArrayList<>();
      for (int patient = 0; patient < 20; patient++) {
        restricted.add(new ArrayList<>());
        site.getRouter(patient / 10)
            .submit(createLookup(patient), EVEN_WARD_CALLER, restricted.getLast()::add);
        unrestricted.add(site.submit(patient / 10, createLookup(patient)));
      }
      site.runFor(Duration.ofMillis(100));

      for (int patient = 0; patient < 20; patient++) {
        assertThat(getKeys(restricted.get(patient))).hasSize(1 - patient % 2);
        assertThat(getKeys(unrestricted.get(patient))).containsExactly("case" + patient);
      }
    }
    assertThat(sumStatistics(Statistics::forwardedReadCount)).isPositive();
    assertThat(sumStatistics(Statistics::deferredPartCount)).isZero();
  }

  @Test
  void onlyCountsWithEqualRestrictionsShareAResult() {
    var count = new Request.Count(TABLE, INDEX, Where.ALL.andRange(FIELD, 0, 5), null);
    List<LocalCaller> callers = List.of(LocalCaller.NODE, EVEN_WARD_CALLER, createWardCaller(1));

    for (int gateway : List.of(0, 0, 1, 2, 3)) {
      site.callCount = 0;
      List<Response> responses = new ArrayList<>();
      for (LocalCaller caller : callers) {
        site.getRouter(gateway).submit(count, caller, responses::add);
        site.runFor(Duration.ofMillis(50));
      }

      assertThat(responses)
          .map(response -> ((Response.Counts) response).count())
          .containsExactly(5L, 3L, 2L);
      if (gateway > 0) {
        assertThat(site.callCount).isLessThanOrEqualTo(callers.size());
      }
    }
  }

  @Test
  void cursorOfARestrictedTokenHasOneLengthWhateverItsHiddenMatches() {
    site.putIndex("by_visit", FIELD, "day");
    for (int day = 0; day < 2; day++) {
      site.update("own" + day, Update.builder().set(FIELD, "a").set("day", day).set("ward", 0));
    }
    var query =
        new Request.Query(
            TABLE, "by_visit", Where.equal(FIELD, "a"), Order.ASCENDING, 1, null, null);
    site.execute(0, query);
    site.runFor(Duration.ofMillis(100));
    List<Response> pages = new ArrayList<>();
    site.getRouter(0).submit(query, EVEN_WARD_CALLER, pages::add);
    site.runFor(Duration.ofMillis(100));

    for (int day = 2; day < 60; day++) {
      site.update("hidden" + day, Update.builder().set(FIELD, "a").set("day", day).set("ward", 1));
    }
    site.getRouter(0).submit(query, EVEN_WARD_CALLER, pages::add);
    site.runFor(Duration.ofMillis(100));

    assertThat(((Response.QueryPage) pages.getLast()).cursor())
        .hasSameSizeAs(((Response.QueryPage) pages.getFirst()).cursor());
  }

  @Test
  void hitWithAPendingChangeIsReadInACallOfItsOwn() {
    site.areAllKeysStaged = true;
    site.runFor(INDEX_DELAY);
    site.execute(0, createLookup(0));
    site.runFor(Duration.ofMillis(50));
    site.recordReadCount = 0;

    List<Response> lookup = site.submit(0, createLookup(7));
    site.runFor(Duration.ofMillis(50));

    assertThat(getKeys(lookup)).containsExactly("case7");
    assertThat(sumStatistics(Statistics::deferredPartCount)).isPositive();
    assertThat(site.recordReadCount).isPositive();
  }

  @Test
  void failingItemLeavesItsBundleIntact() {
    site.putIndex("dropped", "ward");
    var ofDroppedIndex =
        new Request.Query(TABLE, "dropped", Where.equal("ward", 5), Order.ASCENDING, 9, null, null);
    site.isSystemPartitionStalled = true;
    List<Response> failing = site.submit(NODE_COUNT / 2, ofDroppedIndex);
    List<Response> lookup = site.submit(NODE_COUNT / 2, createLookup(7));
    site.runFor(Duration.ofMillis(20));

    var kept = new IndexDefinition(TABLE, INDEX, List.of(FieldPath.of(FIELD)));
    IntStream.range(0, 3)
        .forEach(node -> site.getRecords(node, 0).getIndexes().setDefinitions(List.of(kept)));
    site.isSystemPartitionStalled = false;
    site.runFor(Duration.ofMillis(500));

    assertThat(((Response.Failure) failing.getFirst()).code()).isEqualTo(ErrorCode.INDEX_BUILDING);
    assertThat(getKeys(lookup)).containsExactly("case7");
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void pagesOfAPrefixListEachKeyOnce(Order order) {
    site.putIndex("by_visit", FIELD, "day");
    List<String> expectedKeys = IntStream.range(0, 7).mapToObj(day -> "visit" + day).toList();
    for (int day = 0; day < expectedKeys.size(); day++) {
      site.update(expectedKeys.get(day), Update.builder().set(FIELD, "a").set("day", day));
    }
    // The first pass builds the filters, so the second has parts of few shards.
    for (int pass = 0; pass < 2; pass++) {
      List<String> keys = new ArrayList<>();
      byte[] cursor = null;
      do {
        var query =
            new Request.Query(TABLE, "by_visit", Where.equal(FIELD, "a"), order, 2, cursor, null);
        var page = (Response.QueryPage) site.execute(0, query);
        keys.addAll(page.keys());
        cursor = page.cursor();
        site.runFor(Duration.ofMillis(20));
      } while (cursor != null);

      assertThat(order == Order.ANY ? keys.stream().sorted().toList() : keys)
          .isEqualTo(order == Order.DESCENDING ? expectedKeys.reversed() : expectedKeys);
    }
  }

  @Test
  void gatewaysShareACountForLessThanASecond() {
    var request = new Request.Count(TABLE, INDEX, Where.ALL, null);
    site.execute(0, request);
    site.callCount = 0;
    for (int round = 0; round < 3 * NODE_COUNT; round++) {
      assertThat(((Response.Counts) site.execute(round % NODE_COUNT, request)).count())
          .isEqualTo(PATIENT_COUNT);
    }
    assertThat(site.callCount).isLessThan(NODE_COUNT);

    site.update("new", Update.builder().set(FIELD, "a"));
    for (int step = 0; step < 100; step++) {
      site.submit(site.pickLiveNode(), request);
      site.runFor(INDEX_DELAY.dividedBy(100));
    }

    for (int node = 0; node < NODE_COUNT; node++) {
      assertThat(((Response.Counts) site.execute(node, request)).count())
          .isEqualTo(PATIENT_COUNT + 1);
    }
  }

  /** Its directory treats a refused poll as a source that each lookup must ask. */
  @Test
  void gatewayOfFormatVersion5IsToldToAskAllPartitions() {
    var prefix =
        new IndexPrefix(new IndexDefinition(TABLE, INDEX, List.of(FieldPath.of(FIELD))), 1);
    var partitions = new BitSet();
    partitions.set(0, 90);
    List<ReplicaReply> replies = new ArrayList<>();

    site.getRouter(0).execute(new FindRoute(prefix, 7, 0), () -> false, replies::add);
    site.getRouter(0)
        .execute(new ReadTerms(partitions, partitions, 0, null, 0), () -> false, replies::add);

    assertThat(((ReplicaReply.Route) replies.getFirst()).partitions()).isEqualTo(partitions);
    assertThat(replies.getLast()).isEqualTo(new ReplicaReply.Unreadable(partitions));
  }

  private void rebuildIndexes() {
    var definition = new IndexDefinition(TABLE, INDEX, List.of(FieldPath.of(FIELD)));
    IntStream.range(0, NODE_COUNT).forEach(node -> site.getRouter(node).rebuildIndex(definition));
  }

  private void buildFilters() {
    IntStream.range(0, NODE_COUNT)
        .filter(site::isLive)
        .forEach(node -> site.submit(node, createLookup(0)));
    site.runFor(Duration.ofMillis(100));
  }

  /** Sends lookups to random nodes, checks their answers, and returns their number. */
  private int runLookups(Duration duration) {
    List<List<Response>> lookups = new ArrayList<>();
    for (long millis = 0; millis < duration.toMillis(); millis++) {
      for (int count = 0; count < BUSY_LOOKUPS_PER_MILLI; count++) {
        lookups.add(site.submit(site.pickLiveNode(), createLookup(lookups.size() % PATIENT_COUNT)));
      }
      site.runFor(Duration.ofMillis(1));
    }
    site.runUntil(() -> lookups.reversed().stream().noneMatch(List::isEmpty));
    for (int index = 0; index < lookups.size(); index++) {
      assertThat(getKeys(lookups.get(index))).containsExactly("case" + index % PATIENT_COUNT);
    }
    return lookups.size();
  }

  private String findKeyInPartition(int partition) {
    return IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(id -> "key" + id)
        .filter(key -> site.getPartition(key) == partition)
        .findFirst()
        .orElseThrow();
  }

  private QuerySchedule getSchedule() {
    return (QuerySchedule) site.execute(0, new GetQuerySchedule());
  }

  private long sumStatistics(ToLongFunction<Statistics> counter) {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(node -> site.getRouter(node).getBundleStatistics())
        .mapToLong(counter)
        .sum();
  }

  private static List<String> getKeys(List<Response> responses) {
    assertThat(responses).singleElement().isInstanceOf(Response.QueryPage.class);
    return ((Response.QueryPage) responses.getFirst()).keys();
  }

  private static Request.Query createLookup(Object value) {
    return new Request.Query(TABLE, INDEX, Where.equal(FIELD, value), Order.ANY, 99, null, null);
  }

  private static LocalCaller createWardCaller(int ward) {
    var limit = new Restriction.Limit(FieldPath.of("ward"), List.of(Value.of(ward)));
    return LocalCaller.NODE.withRestriction(new Restriction(List.of(limit), List.of()));
  }

  private static Request.Count createCount(Object value) {
    return new Request.Count(TABLE, INDEX, Where.equal(FIELD, value), null);
  }

  private List<String> findKeys(Object value) {
    return site.execute(createLookup(value), Response.QueryPage.class).keys();
  }
}
