package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each key matches throughout these paged queries, while its term moves across their cursors. */
final class MovedKeyTest {
  /** Follows the moves. */
  enum Event {
    NONE,
    RESTART_ALL_NODES,
    REFILL_TWO_NODES,
    ERASURE_OF_ANOTHER_KEY,
    NEW_INDEX
  }

  private static final List<String> KEYS =
      IntStream.range(100, 160).mapToObj(number -> "case-" + number).toList();

  private ScriptedCluster sites;
  private Random random;

  @ParameterizedTest
  @EnumSource
  void localMovesAreListedOnce(Event event) {
    startCluster(1, 1, 1 << 20);
    List<PagedQuery> queries = startQueries();

    reverseTerms(0);
    List<SimulatedNode> nodes = sites.cluster.getNodes(0);
    switch (event) {
      case NONE -> {}
      case RESTART_ALL_NODES -> {
        sites.runSeconds(35); // A checkpoint replaces the log entries.
        nodes.forEach(SimulatedNode::crash);
        startNodes();
      }
      case REFILL_TWO_NODES -> {
        for (SimulatedNode node : nodes.subList(0, 2)) {
          node.wipe();
          startNodes();
        }
      }
      case ERASURE_OF_ANOTHER_KEY -> sites.call(0, new Request.EraseRecord(TABLE, "other", null));
      case NEW_INDEX ->
          sites.call(0, new Request.PutIndex(TABLE, "other", List.of(FieldPath.of("status"))));
    }

    verifyOriginalOrder(queries);
  }

  @Test
  void movesOfACatchUpAreListedOnce() {
    startCluster(1, 2, 1 << 20);
    List<PagedQuery> queries = startQueries();
    AtomicBoolean hasCatchUp = observeCatchUps();
    sites.isolate(0);
    sites.runSeconds(5);
    reverseTerms(1);
    sites.runSeconds(2);

    sites.heal();
    sites.awaitQuiescence();

    assertThat(hasCatchUp).isTrue();
    verifyOriginalOrder(queries);
  }

  /** A key matches throughout if one admission has both its delete and its creation. */
  @ParameterizedTest(name = "splitSeconds={0}")
  @ValueSource(ints = {0, 5})
  void keysThatAnotherSiteRecreatesInASplitAreListedOnce(int splitSeconds) {
    startCluster(1, 2, 1 << 20);
    List<PagedQuery> queries = startQueries();
    AtomicBoolean hasCatchUp = observeCatchUps();
    sites.isolate(0);
    sites.runSeconds(splitSeconds);
    KEYS.forEach(key -> sites.call(1, new Request.DeleteRecord(TABLE, key, null, null)));
    reverseTerms(1);
    sites.runSeconds(0.2);

    sites.heal();
    Set<String> presentKeys = new HashSet<>(KEYS);
    for (int step = 0; step < 1000; step++) {
      var read = (Response.Records) sites.call(0, new Request.MultiGet(TABLE, KEYS, null));
      IntStream.range(0, KEYS.size())
          .filter(index -> read.records().get(index) == null)
          .forEach(index -> presentKeys.remove(KEYS.get(index)));
      sites.runSeconds(0.001);
    }
    sites.awaitQuiescence();

    assertThat(hasCatchUp.get()).isEqualTo(splitSeconds > 0);
    assertThat(presentKeys).isNotEmpty();
    for (PagedQuery query : queries) {
      assertThat(query.readRest(0)).containsOnlyOnceElementsOf(presentKeys);
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2})
  void concurrentMovesAreListedOnceUnderFaults(int seed) {
    startCluster(seed, 2, 16 << 20);
    List<PagedQuery> queries = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      switch (step) {
        case 100 -> sites.isolate(0);
        case 120, 200 -> sites.runSeconds(4);
        case 210 -> sites.heal();
        default -> {}
      }
      if (random.nextInt(300) == 0) {
        drawNode(0).crash();
        startNodes();
      }
      for (int count = random.nextInt(6); count > 0; count--) {
        Object status = random.nextBoolean() ? drawTerm() : List.of(drawTerm(), drawTerm(), 0);
        Update update = Update.builder().set("status", status).build();
        String key = KEYS.get(random.nextInt(KEYS.size()));
        drawNode(random.nextInt(2))
            .submit(new Request.UpdateRecord(TABLE, key, update, null), _ -> {});
      }
      if (queries.size() < 8) {
        queries.add(new PagedQuery(Order.values()[random.nextInt(3)], random.nextBoolean()));
      }
      PagedQuery query = queries.get(random.nextInt(queries.size()));
      query.readPage(0, 1 + random.nextInt(20));
      if (query.cursor == null) {
        queries.remove(query);
        assertThat(query.keys).containsExactlyInAnyOrderElementsOf(KEYS);
      }
      sites.runSeconds(random.nextDouble(0.04));
    }
  }

  @Test
  void newQueryIsOrderedByTheCurrentTerms() {
    startCluster(1, 1, 1 << 20);
    reverseTerms(0);

    assertThat(new PagedQuery(Order.ASCENDING, false).readRest(0)).isEqualTo(KEYS.reversed());
  }

  @Test
  void cursorExpiresWithTheBoundedHistory() {
    startCluster(1, 1, 256);
    List<PagedQuery> queries = startQueries();
    for (int count = 0; count < 100; count++) {
      setStatus(0, "other", drawTerm());
    }

    queries.forEach(query -> query.verifyExpired(0));
    sites.runSeconds(35); // A checkpoint writes the buffered changes.
    List<String> blocks = listRows().stream().filter(row -> row.startsWith("H", 2)).toList();
    // Each of three replicas has about 1 KiB of changes, which name their key once in 24 bytes.
    assertThat(Pattern.compile("other").matcher(String.join("", blocks)).results())
        .hasSizeBetween(3 * 30, 3 * 50);
  }

  @Test
  void changesOfAnotherIndexDoNotAffectAnUnchangedOne() {
    startCluster(1, 1, 256);
    sites.call(0, new Request.PutIndex(TABLE, "by_count", List.of(FieldPath.of("count"))));
    sites.runSeconds(3);
    List<PagedQuery> queries = startQueries();
    for (int count = 0; count < 100; count++) {
      sites.update(0, KEYS.getFirst(), Update.builder().increment("count", 1));
    }

    verifyOriginalOrder(queries);
  }

  @Test
  void cursorOfAnotherSiteIsRefusedAndStaysValidInItsOwn() {
    startCluster(1, 2, 1 << 20);
    List<PagedQuery> queries = startQueries();
    reverseTerms(1);
    sites.awaitQuiescence();

    queries.forEach(query -> query.verifyExpired(1));
    verifyOriginalOrder(queries);
  }

  @Test
  void movesBeyondTheHistoryExpireTheCursorButNoNewOne() {
    startCluster(1, 1, 256);
    var query = new PagedQuery(Order.ASCENDING, false);
    query.readPage(0, KEYS.size() / 3);
    KEYS.forEach(key -> setStatus(0, key, drawTerm()));
    reverseTerms(0);

    query.verifyExpired(0);
    assertThat(new PagedQuery(Order.ASCENDING, false).readRest(0)).isEqualTo(KEYS.reversed());
  }

  @Test
  void orderedQueryListsAMovedOverflowingRecordOnce() {
    startCluster(1, 1, 1 << 20);
    setStatus(0, KEYS.getLast(), "z".repeat(9000));
    var query = new PagedQuery(Order.ASCENDING, false);
    query.readPage(0, KEYS.size() / 3);
    setStatus(0, KEYS.getLast(), "a".repeat(9000));

    assertThat(query.readRest(0)).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3})
  void overflowingRecordsKeepTheirOrderThroughACatchUp(int seed) {
    startCluster(seed, 2, 16 << 20);
    writeOverflowingTerms(100);
    sites.awaitQuiescence();
    List<PagedQuery> queries = new ArrayList<>();
    List<List<String>> expectedKeys = new ArrayList<>();
    for (Order order : List.of(Order.ASCENDING, Order.DESCENDING)) {
      for (boolean includesConflicts : List.of(false, true)) {
        expectedKeys.add(new PagedQuery(order, includesConflicts).readRest(0));
        queries.add(new PagedQuery(order, includesConflicts));
        queries.getLast().readPage(0, KEYS.size() / 3);
      }
    }
    AtomicBoolean hasCatchUp = observeCatchUps();

    writeOverflowingTerms(30);
    sites.isolate(0);
    sites.runSeconds(5);
    writeOverflowingTerms(100);
    sites.heal();
    writeOverflowingTerms(150);
    sites.awaitQuiescence();

    assertThat(hasCatchUp).isTrue();
    assertThat(queries).map(query -> query.readRest(0)).isEqualTo(expectedKeys);
  }

  @ParameterizedTest(name = "hasManyValues={0}")
  @ValueSource(booleans = {false, true})
  void moveBeyondTheLimitsOfAChangeExpiresTheCursor(boolean hasManyValues) {
    startQueryBeforeHugeMove(hasManyValues).verifyExpired(0);

    assertThat(new PagedQuery(Order.ASCENDING, false).readRest(0))
        .containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @Test
  void erasureDeletesFormerOverflowingValues() {
    startCluster(1, 2, 1 << 20);
    setStatus(0, "erased", "a".repeat(9000));
    setStatus(0, "erased", "c".repeat(9000));
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.runSeconds(5);
    setStatus(1, "erased", "x".repeat(9000));
    reverseTerms(1);
    sites.heal();
    sites.awaitQuiescence();
    assertThat(listRows()).anyMatch(row -> row.contains("bbbbbb"));
    assertThat(listRows()).anyMatch(row -> row.contains("yyyyyy"));

    sites.call(0, new Request.EraseRecord(TABLE, "erased", null));
    awaitPurge("erased");

    assertThat(listRows()).noneMatch(row -> row.contains("bbbbbb") || row.contains("yyyyyy"));
  }

  @Test
  void erasureAndIndexDropDeleteFormerTerms() {
    startCluster(1, 1, 1 << 20);
    for (String status : List.of("aaaaaa", "closed")) {
      setStatus(0, "erased", status);
      setStatus(0, "kept", status.replace('a', 'x'));
    }
    sites.delete(0, "erased");
    sites.runSeconds(35); // A checkpoint writes the buffered changes.
    // A term has each byte of its string plus one.
    assertThat(listRows()).anyMatch(row -> row.contains("bbbbbb"));

    sites.call(0, new Request.EraseRecord(TABLE, "erased", null));
    awaitPurge("erased");
    assertThat(listRows()).noneMatch(row -> row.contains("bbbbbb"));
    assertThat(listRows()).anyMatch(row -> row.contains("yyyyyy"));

    sites.call(0, new Request.DropIndex(TABLE, INDEX));
    sites.runSeconds(3);
    assertThat(listRows()).noneMatch(row -> row.contains("yyyyyy"));
  }

  @Test
  void erasureInACatchUpDeletesFormerTerms() {
    startCluster(1, 2, 1 << 20);
    List<String> erasedKeys = List.of("deleted", "present");
    for (String key : erasedKeys) {
      setStatus(0, key, "aaaaaa");
      setStatus(0, key, "closed");
    }
    sites.delete(0, "deleted");
    sites.awaitQuiescence();
    sites.isolate(0);
    sites.runSeconds(5);
    erasedKeys.forEach(key -> sites.call(1, new Request.EraseRecord(TABLE, key, null)));
    reverseTerms(1);
    sites.runSeconds(2);

    sites.heal();
    sites.awaitQuiescence();
    erasedKeys.forEach(this::awaitPurge);

    assertThat(listRows()).noneMatch(row -> row.contains("bbbbbb"));
  }

  /** Each index retains four times {@code changeFeedBytes} of changes per partition. */
  private void startCluster(int seed, int siteCount, long changeFeedBytes) {
    random = new Random(seed);
    var tuning =
        new Tuning(
            32 << 10,
            16 << 10,
            512,
            1 << 20,
            changeFeedBytes,
            256,
            2000,
            128 << 20,
            Duration.ofDays(1));
    sites = new ScriptedCluster(seed, siteCount, tuning);
    for (int index = 0; index < KEYS.size(); index++) {
      setStatus(0, KEYS.get(index), "s" + (100 + index));
    }
    sites.awaitConvergence();
    sites.runSeconds(1);
  }

  private AtomicBoolean observeCatchUps() {
    var hasCatchUp = new AtomicBoolean();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) ->
                hasCatchUp.compareAndSet(false, Traffic.CATCH_UP_ROWS.includes(message)));
    return hasCatchUp;
  }

  /** Writes in both sites. Some values overflow by their length or count, and others do not. */
  private void writeOverflowingTerms(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      String term = drawTerm();
      Object status =
          switch (random.nextInt(8)) {
            case 0 -> IntStream.range(0, 1100).mapToObj(number -> term + number).toList();
            case 1, 2 -> List.of(term, drawTerm().repeat(2100));
            case 3, 4, 5 -> term.repeat(2100);
            default -> term;
          };
      String key = KEYS.get(random.nextInt(KEYS.size()));
      sites.update(random.nextInt(2), key, Update.builder().set("status", status));
      sites.runSeconds(random.nextDouble(0.06));
    }
  }

  private PagedQuery startQueryBeforeHugeMove(boolean hasManyValues) {
    startCluster(1, 1, 16 << 20);
    Object status =
        hasManyValues
            ? IntStream.rangeClosed(0, 10_000).mapToObj(number -> "z" + number).toList()
            : "z".repeat(257 << 10);
    sites.update(0, KEYS.getLast(), Update.builder().set("status", status));
    var query = new PagedQuery(Order.ASCENDING, false);
    query.readPage(0, KEYS.size() / 3);
    setStatus(0, KEYS.getLast(), "a");
    return query;
  }

  private void awaitPurge(String key) {
    Map<String, ?> arguments = Map.of("table", TABLE, "key", key);
    new SiteOperator(sites, 0)
        .waitUntil(
            site ->
                site.execute("erasure.status", arguments).get("state").equals(Value.of("purged")));
  }

  private void startNodes() {
    assertThat(sites.cluster.startNodes()).isTrue();
    sites.runSeconds(5);
  }

  /** Returns a query of each order, after a third of the keys. */
  private List<PagedQuery> startQueries() {
    List<PagedQuery> queries =
        Arrays.stream(Order.values()).map(order -> new PagedQuery(order, false)).toList();
    queries.forEach(query -> query.readPage(0, KEYS.size() / 3));
    return queries;
  }

  private void reverseTerms(int site) {
    for (int index = 0; index < KEYS.size(); index++) {
      setStatus(site, KEYS.get(index), "s" + (159 - index));
    }
  }

  private static void verifyOriginalOrder(List<PagedQuery> queries) {
    for (PagedQuery query : queries) {
      assertThat(query.readRest(0)).containsExactlyInAnyOrderElementsOf(KEYS);
      if (query.order != Order.ANY) {
        assertThat(query.keys).isEqualTo(query.order == Order.ASCENDING ? KEYS : KEYS.reversed());
      }
    }
  }

  private void setStatus(int site, String key, String status) {
    sites.update(site, key, Update.builder().set("status", status));
  }

  private String drawTerm() {
    return "s" + random.nextInt(100, 160);
  }

  private SimulatedNode drawNode(int site) {
    return sites.cluster.getNodes(site).get(random.nextInt(3));
  }

  private List<String> listRows() {
    return sites.listRows(0, StoreTable.STREAMS);
  }

  /** A query of all strings, each page of which goes to a random node. */
  private final class PagedQuery {
    final Order order;
    final Where where;
    final List<String> keys = new ArrayList<>();
    byte[] cursor;

    PagedQuery(Order order, boolean includesConflicts) {
      this.order = order;
      Where strings = Where.ALL.andRange("status", "", null);
      where = includesConflicts ? strings.includeConflicts() : strings;
    }

    List<String> readRest(int site) {
      do {
        readPage(site, 7);
      } while (cursor != null);
      return keys;
    }

    Response requestPage(int site, int limit) {
      List<FieldPath> fields = random.nextBoolean() ? List.of(FieldPath.of("status")) : null;
      return sites.call(
          drawNode(site), new Request.Query(TABLE, INDEX, where, order, limit, cursor, fields));
    }

    void verifyExpired(int site) {
      assertThat(requestPage(site, 7))
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }

    void readPage(int site, int limit) {
      Response response = requestPage(site, limit);
      assertThat(response).isInstanceOf(Response.QueryPage.class);
      var page = (Response.QueryPage) response;
      keys.addAll(page.keys());
      cursor = page.cursor();
      assertThat(page.indexing()).isFalse();
      if (cursor != null) {
        assertThat(page.keys()).hasSize(limit);
      }
    }
  }
}
