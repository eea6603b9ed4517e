package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Grouping;
import io.curie.protocol.Order;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.records.IndexQuery;
import io.curie.shard.rpc.ReplicaReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class QueryTest {
  private static final int RECORD_COUNT = 600;
  private static final Where OPEN = Where.equal("status", "open");
  private static final IntPredicate IS_OPEN = id -> id % 3 != 0;

  private static FakeSite createSite(int nodeCount, int shardCount, int partitionCount) {
    var site = new FakeSite(nodeCount, shardCount, partitionCount, nodeCount);
    site.putIndex("by_status", "status", "day");
    site.putIndex("by_tag", "tags");
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (int id = 0; id < RECORD_COUNT; id++) {
      Update.Builder update = Update.builder().set("status", IS_OPEN.test(id) ? "open" : "closed");
      update.set("day", id % 7).add("tags", "all", "tag" + id % 2);
      writes.add(new Request.UpdateRecord(TABLE, getKey(id), update.build(), null));
    }
    site.execute(new Request.Bulk(TABLE, writes, null), Response.BulkResults.class);
    return site;
  }

  private static String getKey(int id) {
    return "case-%04d".formatted(id);
  }

  private static List<String> listKeysInIndexOrder(IntPredicate filter) {
    return IntStream.range(0, RECORD_COUNT)
        .filter(filter)
        .boxed()
        .sorted(Comparator.comparing(id -> id % 7))
        .map(QueryTest::getKey)
        .toList();
  }

  private static Request.Query createQuery(Where where, Order order, int limit, byte[] cursor) {
    return new Request.Query(TABLE, "by_status", where, order, limit, cursor, null);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, 8, ANY, 50",
    "3, 1, 8, ASCENDING, 400",
    "7, 2, 32, ANY, 1",
    "7, 2, 32, ANY, 37",
    "7, 2, 32, ANY, 10000",
    "7, 2, 32, ASCENDING, 37",
    "7, 2, 32, DESCENDING, 100"
  })
  void pagesGiveEachKeyOnceWhileNodesFail(
      int nodeCount, int shardCount, int partitionCount, Order order, int limit) {
    FakeSite site = createSite(nodeCount, shardCount, partitionCount);
    site.duplicateProbability = 0.2;
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      site.stoppedNodes.clear();
      site.stoppedNodes.add(site.random.nextInt(nodeCount));
      var page = site.execute(createQuery(OPEN, order, limit, cursor), Response.QueryPage.class);
      cursor = page.cursor();
      assertThat(page.keys().size()).isBetween(cursor == null ? 1 : limit, limit);
      assertThat(page.asOfMillis()).isEqualTo(Map.of("west", 1234L));
      keys.addAll(page.keys());
    } while (cursor != null);

    List<String> expected = listKeysInIndexOrder(IS_OPEN);
    switch (order) {
      case ANY -> assertThat(keys).containsExactlyInAnyOrderElementsOf(expected);
      case ASCENDING -> assertThat(keys).isEqualTo(expected);
      case DESCENDING -> assertThat(keys).isEqualTo(expected.reversed());
    }
  }

  @Test
  void pageDoesNotReadTheRecordsOfAllHitsWhileEveryKeyIsStaged() {
    FakeSite site = createSite(3, 1, 1024);
    site.areAllKeysStaged = true;

    // A gateway's first query always waits for the current epoch.
    for (int queryIndex = 0; queryIndex < 3; queryIndex++) {
      site.recordReadCount = 0;
      var page = (Response.QueryPage) site.execute(0, createQuery(OPEN, Order.ANY, 100, null));

      assertThat(page.keys()).hasSize(100).isSubsetOf(listKeysInIndexOrder(IS_OPEN));
      assertThat(site.recordReadCount).isLessThanOrEqualTo(16);
      site.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void queryWithFieldsFillsAPageFromSeveralSlices() {
    FakeSite site = createSite(3, 1, 8);
    List<FieldPath> fields = List.of(FieldPath.of("day"));
    var query = new Request.Query(TABLE, "by_tag", Where.ALL, Order.ASCENDING, 1000, null, fields);

    var page = site.execute(query, Response.QueryPage.class);

    assertThat(page.keys()).hasSize(RECORD_COUNT).isSorted().doesNotHaveDuplicates();
    assertThat(page.records()).extracting(RecordData::key).isEqualTo(page.keys());
    assertThat(page.records().get(9).decodeBody().fields()).isEqualTo(Value.from(Map.of("day", 2)));
  }

  @ParameterizedTest
  @CsvSource({"3, 8", "20, 60"})
  void firstPageOfAFrequentTermAsksNoOtherShard(int nodeCount, int partitionCount) {
    FakeSite site = createSite(nodeCount, 1, partitionCount);
    site.callCount = 0;

    site.execute(createQuery(OPEN, Order.ANY, 20, null), Response.QueryPage.class);

    assertThat(site.callCount).isZero();
  }

  @Test
  void countsGroupAndCountEachKeyOnce() {
    FakeSite site = createSite(7, 2, 32);
    site.stoppedNodes.add(2);
    var count = new Request.Count(TABLE, "by_tag", Where.ALL, FieldPath.of("tags"));

    var counts = site.execute(count, Response.Counts.class);

    assertThat(counts.count()).isEqualTo(RECORD_COUNT);
    assertThat(counts.groups())
        .containsExactly(
            new Response.Group(Value.of("all"), 600),
            new Response.Group(Value.of("tag0"), 300),
            new Response.Group(Value.of("tag1"), 300));
    assertThat(
            site.executeFailing(new Request.Count(TABLE, "by_tag", Where.ALL, FieldPath.of("day"))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void countThatExceedsALimitInItsFirstStepIsRefused() {
    FakeSite site = createSite(3, 1, 8);
    site.putIndex("pairs", "first", "second");
    List<Integer> values = IntStream.range(0, 400).boxed().toList();
    site.update("wide", Update.builder().set("first", values).set("second", values));
    List<Grouping> groupings = List.of(Grouping.of("first"), Grouping.of("second"));

    assertThat(site.executeFailing(new Request.Count(TABLE, "pairs", groupings, Where.ALL)))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void readsCombineNodesThatEachLackAReplica() {
    FakeSite site = createSite(3, 1, 8);
    IntStream.range(0, 3).forEach(node -> site.damagedReplicas.add(List.of(node, node + 1)));

    var count = new Request.Count(TABLE, "by_status", OPEN, null);
    assertThat(site.execute(count, Response.Counts.class).count()).isEqualTo(400);
    IntStream.range(0, 50).forEach(id -> site.get(getKey(id)));
  }

  @Test
  void queryWaitsForSilentReplicasWhileOneLacksTheIndex() {
    FakeSite site = createSite(4, 1, 1);
    site.getRecords(2, 0).getIndexes().setDefinitions(List.of());
    site.cutLinks.addAll(List.of(List.of(3, 0), List.of(3, 1)));
    site.scheduler.schedule(Duration.ofSeconds(2), site.cutLinks::clear);

    assertThat(site.execute(3, new Request.Count(TABLE, "by_status", OPEN, null)))
        .isInstanceOf(Response.Counts.class);
  }

  @Test
  void onlyTheFirstReadWaitsForALaggingReplica() {
    FakeSite site = createSite(3, 1, 8);
    var count = new Request.Count(TABLE, "by_status", OPEN, null);
    site.damagedReplicas.add(List.of(0, 5));
    site.execute(0, count);

    long startMillis = site.getWallMillis();
    assertThat(((Response.Counts) site.execute(0, count)).count()).isEqualTo(400);
    assertThat(site.getWallMillis() - startMillis).as("simulated milliseconds").isLessThan(100);

    site.damagedReplicas.clear();
    site.runFor(Duration.ofSeconds(2));
    site.callCount = 0;
    site.execute(0, count);
    assertThat(site.callCount).isZero();
  }

  @Test
  void unreachablePartitionFailsTheWholeRead() {
    FakeSite site = createSite(7, 1, 14);
    site.stoppedNodes.addAll(List.of(4, 5));

    assertThat(site.executeFailing(createQuery(OPEN, Order.ANY, 1000, null)))
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(site.executeFailing(new Request.Count(TABLE, "by_status", OPEN, null)))
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(site.executeFailing(new Request.Scan(TABLE, 1000, null, null)))
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void cursorIsBoundToItsQuery() {
    FakeSite site = createSite(3, 1, 8);
    byte[] cursor =
        site.execute(createQuery(OPEN, Order.ANY, 5, null), Response.QueryPage.class).cursor();
    byte[] altered = cursor.clone();
    altered[3] ^= 1;

    assertThat(
            List.of(
                createQuery(Where.ALL, Order.ANY, 5, cursor),
                createQuery(OPEN, Order.ASCENDING, 5, cursor),
                createQuery(OPEN, Order.ANY, 5, altered),
                createQuery(OPEN, Order.ANY, 5, new byte[0]),
                createQuery(Where.equal("day", 1), Order.ANY, 5, null),
                new Request.Scan(TABLE, 5, cursor, null),
                new Request.ReadChanges(TABLE, 5, cursor, 0)))
        .allMatch(request -> site.executeFailing(request) == ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 2, 1000", "7, 2, 32, 41"})
  void scanListsEachPresentRecordOnce(
      int nodeCount, int shardCount, int partitionCount, int limit) {
    FakeSite site = createSite(nodeCount, shardCount, partitionCount);
    site.execute(new Request.EraseRecord(TABLE, getKey(0), null), Response.Written.class);
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page =
          site.execute(new Request.Scan(TABLE, limit, cursor, null), Response.RecordPage.class);
      page.records().forEach(record -> keys.add(record.key()));
      cursor = page.cursor();
    } while (cursor != null);

    assertThat(keys).containsExactlyInAnyOrderElementsOf(listKeysInIndexOrder(id -> id > 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void segmentsOfAScanListEachRecordOnce(int segmentCount) {
    FakeSite site = createSite(7, 2, 32);
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < segmentCount; index++) {
      var segment = new ScanSegment(index, segmentCount);
      byte[] cursor = null;
      do {
        var request = new Request.Scan(TABLE, 41, cursor, null, segment);
        var page = site.execute(request, Response.RecordPage.class);
        page.records().forEach(record -> keys.add(record.key()));
        cursor = page.cursor();
      } while (cursor != null);
    }

    assertThat(keys).containsExactlyInAnyOrderElementsOf(listKeysInIndexOrder(_ -> true));
  }

  @Test
  void pageOfASelectiveFilterEndsEarlyWithACursor() {
    var site = new FakeSite(3, 1, 4, 1);
    site.putIndex("by_status", "status", "day");
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (int id = 0; id < 10_000; id++) {
      Update update = Update.builder().set("status", "open").set("day", id).set("age", id).build();
      writes.add(new Request.UpdateRecord(TABLE, getKey(id), update, null));
    }
    site.execute(new Request.Bulk(TABLE, writes, null), Response.BulkResults.class);
    Where where = OPEN.andFilter(Where.equal("age", 9999));

    List<List<String>> pages = new ArrayList<>();
    byte[] cursor = null;
    do {
      var page = site.execute(createQuery(where, Order.ANY, 5, cursor), Response.QueryPage.class);
      pages.add(page.keys());
      cursor = page.cursor();
    } while (cursor != null);

    assertThat(pages).containsExactly(List.of(), List.of(), List.of(getKey(9999)));
  }

  @Test
  void conflictListNamesRecordsWithConcurrentValues() {
    FakeSite site = createSite(5, 1, 8);
    for (int id : new int[] {1, 2, 3}) {
      byte[] context = site.get(getKey(id)).record().context();
      site.update(getKey(id), Update.builder().set("note", "first").context(context));
      site.update(getKey(id), Update.builder().set("note", "second").context(context));
    }

    var first = site.execute(new Request.ListConflicts(TABLE, 2, null), Response.KeyPage.class);
    var second =
        site.execute(new Request.ListConflicts(TABLE, 2, first.cursor()), Response.KeyPage.class);

    assertThat(second.cursor()).isNull();
    assertThat(List.of(first.keys().get(0), first.keys().get(1), second.keys().getFirst()))
        .containsExactlyInAnyOrder(getKey(1), getKey(2), getKey(3));
  }

  @Test
  void largeRecordsShortenAScanAndFailAQuery() {
    var site = new FakeSite(3, 1, 4, 1);
    site.putIndex("by_status", "status");
    String text = "x".repeat(3 << 20);
    for (int id = 0; id < 24; id++) {
      site.update(getKey(id), Update.builder().set("status", "open").set("text", text));
    }
    List<FieldPath> fields = List.of(FieldPath.of("text"));

    var first = site.execute(new Request.Scan(TABLE, 100, null, null), Response.RecordPage.class);
    var second =
        site.execute(new Request.Scan(TABLE, 100, first.cursor(), null), Response.RecordPage.class);

    assertThat(List.of(first.records().size(), second.records().size())).containsExactly(21, 3);
    assertThat(
            site.executeFailing(
                new Request.Query(TABLE, "by_status", OPEN, Order.ANY, 100, null, fields)))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void pageWaitsForBusyReplicasIfOneNodeLacksTheHistory() {
    FakeSite site = createSite(4, 1, 1); // Node 3 has no replica.
    var first = (Response.QueryPage) site.execute(3, createQuery(OPEN, Order.ASCENDING, 1, null));
    var partitions = new BitSet();
    partitions.set(0);
    var refusal = new ReplicaReply.Unreadable(partitions);
    var missing = new ReplicaReply.Failed(IndexQuery.HISTORY_MISSING);
    site.pageRepliesByNode.putAll(Map.of(0, refusal, 1, missing, 2, refusal));

    List<Response> responses =
        site.submit(3, createQuery(OPEN, Order.ASCENDING, 1, first.cursor()));
    site.runFor(Duration.ofSeconds(1));
    assertThat(responses).isEmpty();
    site.pageRepliesByNode.remove(2);
    site.runFor(Duration.ofSeconds(1));

    assertThat(responses).singleElement().isInstanceOf(Response.QueryPage.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void pageComesFromTheThirdReplicaIfTwoNodesLackTheHistory(int firstNode) {
    // A larger site bundles its replies, which pageRepliesByNode does not replace.
    FakeSite site = createSite(6, 1, 32);
    var missing = new ReplicaReply.Failed(IndexQuery.HISTORY_MISSING);
    var first = (Response.QueryPage) site.execute(0, createQuery(OPEN, Order.ASCENDING, 1, null));

    for (int secondNode = firstNode + 1; secondNode < 6; secondNode++) {
      site.pageRepliesByNode.clear();
      site.pageRepliesByNode.putAll(Map.of(firstNode, missing, secondNode, missing));

      assertThat(site.execute(0, createQuery(OPEN, Order.ASCENDING, 1000, first.cursor())))
          .isInstanceOfSatisfying(
              Response.QueryPage.class,
              page -> assertThat(page.keys()).hasSize(listKeysInIndexOrder(IS_OPEN).size() - 1));
    }
  }
}
