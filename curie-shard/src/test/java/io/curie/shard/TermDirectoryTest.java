package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.ShardWeight;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import io.curie.shard.routing.TermDirectory.Statistics;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups and counts in a site of 30 nodes, of which ten cover all partitions. */
final class TermDirectoryTest {
  private static final String INDEX = "by_patient";
  private static final String FIELD = "patient";
  private static final int NODE_COUNT = 30;
  private static final int PATIENT_COUNT = 200;
  private static final Duration INDEX_DELAY = Duration.ofSeconds(1);

  private final FakeSite site = new FakeSite(NODE_COUNT, 1, 90, 1);

  @BeforeEach
  void loadPatients() {
    site.putIndex(INDEX, FIELD);
    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      site.update("case" + patient, Update.builder().set(FIELD, patient));
    }
    warmDirectories();
  }

  @Test
  void lookupAsksTheDirectoryAndTheRecordsPartition() {
    site.callCount = 0;

    List<List<Response>> responses = new ArrayList<>();
    // Three seconds are several times as long as a directory stays fresh without polls.
    for (int index = 0; index < 3000; index++) {
      responses.add(site.submit(site.pickLiveNode(), createLookup(index % PATIENT_COUNT)));
      site.runFor(Duration.ofMillis(1));
    }
    site.runUntil(() -> responses.stream().noneMatch(List::isEmpty));

    for (int index = 0; index < responses.size(); index++) {
      assertThat(((Response.QueryPage) responses.get(index).getFirst()).keys())
          .containsExactly("case" + index % PATIENT_COUNT);
    }
    assertThat(site.callCount).isLessThanOrEqualTo(2 * responses.size());
  }

  @Test
  void lookupsAfterARestartOfAllNodesAskFewShards() {
    IntStream.range(0, NODE_COUNT).forEach(site::startRouters);
    site.runFor(Duration.ofSeconds(10));
    site.callCount = 0;

    IntStream.range(0, 10).forEach(this::findKeys);

    assertThat(site.callCount).isLessThanOrEqualTo(2 * 10);
  }

  @Test
  void restoredDirectoryFindsLaterWrites() {
    IntStream.range(0, NODE_COUNT).forEach(site::startRouters);
    site.runFor(Duration.ofSeconds(10));

    site.update("new", Update.builder().set(FIELD, "a"));
    site.runFor(INDEX_DELAY);

    assertThat(findKeys("a")).containsExactly("new");
    assertThat(findKeys(7)).containsExactly("case7");
  }

  @Test
  void restartScansNoDroppedIndex() {
    site.execute(new Request.DropIndex(TABLE, INDEX), Response.Done.class);
    site.runFor(Duration.ofSeconds(15));
    site.termScanCount = 0;

    IntStream.range(0, NODE_COUNT).forEach(site::startRouters);
    site.runFor(Duration.ofSeconds(3));

    assertThat(site.termScanCount).isZero();
  }

  @Test
  void lookupThatIncludesConflictsIsRoutedByAHiddenValue() {
    byte[] context = site.get("case7").record().context();
    site.update("case7", Update.builder().set(FIELD, "first").context(context));
    site.update("case7", Update.builder().set(FIELD, "second").context(context));
    warmDirectories();

    assertThat(findKeys("first")).isEmpty();
    Where where = Where.equal(FIELD, "first").includeConflicts();
    var query = new Request.Query(TABLE, INDEX, where, Order.ANY, 9, null, null);
    site.callCount = 0;
    assertThat(site.execute(query, Response.QueryPage.class).keys()).containsExactly("case7");
    assertThat(site.callCount).isLessThanOrEqualTo(2);
  }

  @Test
  void lookupFindsEveryKindOfTermAfterASecondAndNoRemovedOne() {
    site.update("decimal", Update.builder().set(FIELD, new BigDecimal("7.0")));
    site.update("set", Update.builder().add(FIELD, 7, "7"));
    site.update("counter", Update.builder().increment(FIELD, 7));
    site.update("overflow", Update.builder().set(FIELD, List.of(7, "x".repeat(9000))));
    site.update("case7", Update.builder().set(FIELD, -1));
    assertThat(findKeys(7)).doesNotContain("case7");

    warmDirectories();

    site.callCount = 0;
    assertThat(findKeys(7)).containsExactlyInAnyOrder("decimal", "set", "counter", "overflow");
    assertThat(site.callCount).isLessThanOrEqualTo(5);
    assertThat(findKeys("7")).containsExactly("set");
    assertThat(count(7)).isEqualTo(4);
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
  void lookupMissesNothingOlderThanASecondWhateverHappensToItsSources() {
    List<Runnable> events =
        List.of(
            () -> site.lossProbability = 0.02,
            () -> site.lossProbability = 0,
            () -> site.stoppedNodes.add(site.pickLiveNode()),
            site.stoppedNodes::clear,
            () ->
                IntStream.range(0, NODE_COUNT)
                    .forEach(
                        node ->
                            site.getRouter(node)
                                .rebuildIndex(
                                    new IndexDefinition(
                                        TABLE, INDEX, List.of(FieldPath.of(FIELD))))),
            () -> {});
    int patient = PATIENT_COUNT;
    for (Runnable event : events) {
      warmDirectories();
      event.run();
      site.runFor(Duration.ofMillis(100));
      int firstPatient = patient;
      for (; patient < firstPatient + 30; patient++) {
        site.update("case" + patient, Update.builder().set(FIELD, patient));
      }
      runLookups(INDEX_DELAY);
      for (int added = firstPatient; added < patient; added++) {
        assertThat(findKeys(added)).containsExactly("case" + added);
      }
    }
  }

  @Test
  void indexThatIsFirstUsedDuringAPollIsStillScanned() {
    site.putIndex("second", FIELD);
    IntFunction<Request> secondLookup =
        patient ->
            new Request.Query(
                TABLE, "second", Where.equal(FIELD, patient), Order.ANY, 99, null, null);
    // One result per gateway makes the index selective, and uses no directory yet.
    IntStream.range(0, NODE_COUNT).forEach(node -> site.execute(node, secondLookup.apply(0)));
    site.runFor(INDEX_DELAY);
    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      site.submit(site.pickLiveNode(), createLookup(patient));
      site.submit(site.pickLiveNode(), secondLookup.apply(patient));
    }
    site.runFor(Duration.ofMillis(20));

    for (int patient = 0; patient < PATIENT_COUNT; patient++) {
      assertThat(site.execute(secondLookup.apply(patient), Response.QueryPage.class).keys())
          .containsExactly("case" + patient);
    }
  }

  /** Until it ends, each lookup scatters, so the load that would drive it can overload a site. */
  @Test
  void scanOfSeveralStepsGoesOnBetweenLookups() {
    site.putIndex("large", "codes");
    site.update("match", Update.builder().set("codes", "a"));
    int largePartition = (Partitioner.getPartition(TABLE, "match", 90) + 45) % 90;
    IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(id -> "large" + id)
        .filter(key -> Partitioner.getPartition(TABLE, key, 90) == largePartition)
        .limit(60)
        .forEach(
            key ->
                site.update(
                    key, Update.builder().set("codes", IntStream.range(0, 500).boxed().toList())));
    var lookup =
        new Request.Query(TABLE, "large", Where.equal("codes", "a"), Order.ANY, 9, null, null);
    // The first result makes the index selective, and the second lookup starts the scans.
    site.execute(0, lookup);
    site.execute(0, lookup);
    site.runFor(Duration.ofMillis(400));

    site.callCount = 0;
    assertThat(((Response.QueryPage) site.execute(0, lookup)).keys()).containsExactly("match");
    assertThat(site.callCount).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest(name = "pollMillis={0}")
  @ValueSource(ints = {260, 380})
  void lookupsDoNotScatterWhilePollsAreSlow(int pollMillis) {
    site.minLatency = Duration.ofMillis(pollMillis / 2);
    runLookups(Duration.ofSeconds(2));
    Statistics before = site.getRouter(0).getTermStatistics();

    runLookups(Duration.ofSeconds(2));

    Statistics after = site.getRouter(0).getTermStatistics();
    assertThat(after.routeCount()).isGreaterThan(before.routeCount());
    assertThat(after.routedPartitionCount() - before.routedPartitionCount())
        .isLessThan(3 * (after.routeCount() - before.routeCount()));
  }

  @ParameterizedTest(name = "weightPercent={0}")
  @ValueSource(ints = {50, 100})
  void lookupWaitsOnlyForThePollsOfSourcesWithFullWeight(int weightPercent) {
    site.reducedWeights =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node -> new ShardWeight(node, 0, weightPercent, /* isSlow= */ true))
            .toList();
    site.runFor(INDEX_DELAY);
    site.dropsTermPolls = true;

    List<Response> responses = site.submit(0, createLookup(7));
    site.runFor(Duration.ofMillis(50));

    assertThat(responses).hasSize(weightPercent < ShardWeight.FULL ? 1 : 0);
    site.runFor(INDEX_DELAY);
    assertThat(((Response.QueryPage) responses.getFirst()).keys()).containsExactly("case7");
  }

  @Test
  void directoryKeepsItsScansThroughAFailureOfAllSources() {
    site.dropsTermPolls = true;
    for (int second = 0; second < 15; second++) {
      runLookups(Duration.ofMillis(100));
      site.runFor(Duration.ofMillis(900));
    }
    site.dropsTermPolls = false;
    site.termScanCount = 0;

    runLookups(Duration.ofSeconds(3));

    site.runFor(Duration.ofMillis(40));
    site.callCount = 0;
    assertThat(findKeys(7)).containsExactly("case7");
    assertThat(site.callCount).isLessThanOrEqualTo(2);
    assertThat(site.termScanCount).isZero();
  }

  @Test
  void unpolledDirectoryIsNotTrusted() {
    site.update("new", Update.builder().set(FIELD, "a"));
    site.runFor(INDEX_DELAY);

    assertThat(findKeys("a")).containsExactly("new");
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

  private void warmDirectories() {
    runLookups(Duration.ofSeconds(1));
    site.runFor(Duration.ofMillis(40));
  }

  /** Sends each node 50 lookups a second. */
  private void runLookups(Duration duration) {
    Duration interval = Duration.ofMillis(20);
    for (long step = duration.dividedBy(interval); step > 0; step--) {
      for (int node = 0; node < NODE_COUNT; node++) {
        if (site.isLive(node)) {
          site.submit(node, createLookup(site.random.nextInt(PATIENT_COUNT)));
        }
      }
      site.runFor(interval);
    }
  }

  private static Request.Query createLookup(Object value) {
    return new Request.Query(TABLE, INDEX, Where.equal(FIELD, value), Order.ANY, 99, null, null);
  }

  private List<String> findKeys(Object value) {
    return site.execute(createLookup(value), Response.QueryPage.class).keys();
  }

  private long count(Object value) {
    var request = new Request.Count(TABLE, INDEX, Where.equal(FIELD, value), null);
    return site.execute(request, Response.Counts.class).count();
  }
}
