package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBodyWriter;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class CurieClientTest {
  private static final Update UPDATE = Update.builder().increment("count", 1).build();
  private static final byte[] CONTEXT = {7};

  private final MockSite site = new MockSite(3);
  private final CurieClient client = site.createClientBuilder().build();
  private final Table table = client.getTable("cases");

  CurieClientTest() throws IOException {}

  @AfterEach
  void closeAll() throws IOException {
    client.close();
    site.close();
  }

  @Test
  void pipelinesSmallAndLargeFrames() {
    ClientAssertions.assertEchoes(site, client);
  }

  @Test
  void matchesResponsesThatArriveOutOfOrder() throws InterruptedException {
    site.handler = exchange -> {};
    List<CompletableFuture<byte[]>> versions =
        IntStream.range(0, 100).mapToObj(index -> table.updateAsync("" + index, UPDATE)).toList();
    MockSite.waitUntil(() -> site.exchanges.size() == 100);
    List<MockSite.Exchange> exchanges = new ArrayList<>(site.exchanges);
    Collections.reverse(exchanges);
    exchanges.forEach(
        exchange -> exchange.respond(MockSite.createWritten(Integer.parseInt(getKey(exchange)))));
    for (int index = 0; index < 100; index++) {
      assertThat(versions.get(index).join()).containsExactly(index);
    }
    assertThat(site.getRequests())
        .map(request -> ((Request.Write) request).idempotencyKey())
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }

  @Test
  void eraseSendsAnErasureWithAnIdempotencyKey() {
    site.handler = exchange -> exchange.respond(MockSite.createWritten(7));

    assertThat(table.erase("a")).containsExactly(7);
    var erasure = (Request.EraseRecord) site.exchanges.element().request();
    assertThat(erasure.key()).isEqualTo("a");
    assertThat(erasure.idempotencyKey()).isNotNull();
  }

  @Test
  void sendsEachOperationOfABulkToItsLeader() throws InterruptedException {
    site.waitUntilTopologyIsApplied();
    site.handler =
        exchange -> {
          if (exchange.node() == site.nodes.get(0)) {
            exchange.fail(ErrorCode.TOO_LARGE);
            return;
          }
          List<Response.WriteResult> results = new ArrayList<>();
          for (Request.RecordWrite write : ((Request.Bulk) exchange.request()).operations()) {
            results.add(MockSite.createWritten(Integer.parseInt(write.key())));
          }
          exchange.respond(new Response.BulkResults(results));
        };
    BulkWriter bulk = table.createBulk();
    IntStream.range(0, 100).forEach(index -> bulk.update("" + index, UPDATE));

    List<Response.WriteResult> results = bulk.execute().results();

    assertThat(site.getRequests())
        .map(request -> ((Request.Bulk) request).idempotencyKey())
        .hasSize(3)
        .doesNotHaveDuplicates();
    for (int index = 0; index < 100; index++) {
      if (site.getLeader("cases", "" + index) == site.nodes.get(0)) {
        assertThat(((Response.Failure) results.get(index)).code()).isEqualTo(ErrorCode.TOO_LARGE);
      } else {
        assertThat(((Response.Written) results.get(index)).version()).containsExactly(index);
      }
    }
    site.handler = exchange -> exchange.fail(ErrorCode.UNKNOWN_TABLE);
    assertThatThrownBy(bulk::execute).isInstanceOf(CurieException.class);
  }

  @Test
  void sendsAnAtomicBulkWholeToTheLeaderOfItsSmallestKey() throws InterruptedException {
    site.waitUntilTopologyIsApplied();
    site.handler =
        exchange ->
            exchange.respond(
                new Response.BulkResults(Collections.nCopies(100, MockSite.createWritten(7))));
    BulkWriter bulk = table.createBulk();
    IntStream.range(0, 100).forEach(index -> bulk.update("" + (99 - index), UPDATE));

    assertThat(bulk.executeAtomically()).containsExactly(7);

    assertThat(site.exchanges)
        .singleElement()
        .satisfies(
            exchange -> {
              assertThat(((Request.Bulk) exchange.request()).isAtomic()).isTrue();
              assertThat(exchange.node()).isSameAs(site.getLeader("cases", "0"));
            });
  }

  @Test
  void routesToCurrentLeaderAndShard() throws InterruptedException {
    for (int leaderOffset = 0; leaderOffset < 2; leaderOffset++) {
      site.leaderOffset = leaderOffset;
      site.waitUntilTopologyIsApplied();
      site.exchanges.clear();
      IntStream.range(0, 50).forEach(index -> table.update("case-" + index, UPDATE));
      assertThat(site.exchanges)
          .hasSize(50)
          .allSatisfy(
              exchange -> {
                assertThat(exchange.node()).isSameAs(site.getLeader("cases", getKey(exchange)));
                assertThat(exchange.shardIndex())
                    .isEqualTo(
                        Partitioner.getPartition(
                                "cases", getKey(exchange), MockSite.PARTITION_COUNT)
                            % MockSite.SHARD_COUNT);
              });
    }
  }

  @Test
  void discoversNodesAndSpreadsUnkeyedRequests() throws InterruptedException {
    client.close();
    site.handler = exchange -> exchange.respond(new Response.Tables(List.of()));
    try (var seeded = CurieClient.builder(site.getUrls().get(0)).token(MockSite.TOKEN).build()) {
      MockSite.waitUntil(
          () ->
              seeded.listTables().isEmpty()
                  && site.exchanges.stream()
                          .map(exchange -> List.of(exchange.node(), exchange.shardIndex()))
                          .distinct()
                          .count()
                      == 3 * MockSite.SHARD_COUNT);
    }
    assertThat(site.exchanges).map(MockSite.Exchange::node).containsAll(site.nodes);
  }

  @Test
  void returnsEmptyOnlyForAbsentRecord() {
    site.handler = exchange -> exchange.fail(ErrorCode.NOT_FOUND);
    assertThat(table.get("a")).isEmpty();
    site.handler = exchange -> exchange.fail(ErrorCode.UNKNOWN_TABLE);
    ClientAssertions.assertFails(ErrorCode.UNKNOWN_TABLE, () -> table.get("a"));
  }

  @Test
  void savesOnlyChangedInputsButEverySetWithContext() {
    site.handler =
        exchange ->
            exchange.respond(
                exchange.request() instanceof Request.Get
                    ? new Response.Found(createRecord("a"))
                    : MockSite.createWritten(2));
    CurieRecord record = table.get("a").orElseThrow();
    assertThat(record.edit().setAll(Map.of("name", "x")).save()).isEqualTo(record.getVersion());
    assertThat(
            record
                .edit()
                .setAll(Map.of("name", "x", "status", "open", "lab.result", 1))
                .set("status", "open")
                .set("name", "x")
                .add("tags", "t")
                .save())
        .containsExactly(2);
    assertThat(site.getRequests()).hasSize(2);
    assertThat(((Request.UpdateRecord) site.getRequests().get(1)).update())
        .usingRecursiveComparison()
        .isEqualTo(
            Update.builder()
                .set("status", "open")
                .set("name", "x")
                .form(Map.of("lab.result", 1))
                .add("tags", "t")
                .context(CONTEXT)
                .build());
  }

  @Test
  void refusesUnchangedValueAfterAnEditOfItsPath() {
    site.handler = exchange -> exchange.respond(new Response.Found(createRecord("a")));
    CurieRecord record = table.get("a").orElseThrow();
    site.handler = exchange -> exchange.respond(MockSite.createWritten(2));

    ClientAssertions.assertFails(
        ErrorCode.INVALID_REQUEST, () -> record.edit().set("name", "y").set("name", "x").save());
    ClientAssertions.assertFails(
        ErrorCode.INVALID_REQUEST,
        () -> record.edit().unset("name").setAll(Map.of("name", "x")).save());
  }

  @Test
  void refusesTreeNodeButNoOtherIterable() {
    class TreeNode implements Iterable<TreeNode> {
      @Override
      public Iterator<TreeNode> iterator() {
        return Collections.emptyIterator();
      }
    }
    var scalarNode = new TreeNode();
    Iterable<String> names = List.of("Ann")::iterator;
    assertThat(Value.from(names)).isEqualTo(Value.from(List.of("Ann")));
    ClientAssertions.assertFails(
        ErrorCode.INVALID_REQUEST, () -> Update.builder().set("name", scalarNode));
  }

  @Test
  void setInsideMapOfFormNeverBecomesRegister() {
    site.handler = exchange -> exchange.respond(new Response.Found(createRecord("a")));
    CurieRecord record = table.get("a").orElseThrow();
    site.handler = exchange -> exchange.respond(MockSite.createWritten(2));
    Map<String, ?> inputs = Map.of("lab", Map.of("tests", Set.of("pcr"), "id", 1));

    record.edit().setAll(inputs).save();

    assertThat(((Request.UpdateRecord) site.getRequests().get(1)).update().edits())
        .containsExactly(
            new FieldEdit.FormInput(
                FieldPath.of("lab"),
                TypedValue.plain(Value.from(inputs.get("lab"))),
                List.of(FieldPath.of("lab", "tests"))));
  }

  @Test
  void filterKeepsIncludeConflicts() {
    Where filter = Where.equal("status", "open");
    assertThat(Where.ALL.andFilter(filter.includeConflicts()))
        .isEqualTo(Where.ALL.andFilter(filter).includeConflicts());
  }

  @Test
  void refusesParallelScanInCallback() throws InterruptedException {
    site.handler = exchange -> {};
    var scan =
        new ParallelScan(
            request -> CompletableFuture.completedFuture(new Response.RecordPage(List.of(), null)),
            "cases",
            null,
            ParallelScan.START);
    var page = table.updateAsync("a", UPDATE).thenApply(version -> scan.next());
    MockSite.waitUntil(() -> !site.exchanges.isEmpty());
    site.exchanges.element().respond(MockSite.createWritten(1));
    MockSite.waitUntil(page::isDone);
    assertThatThrownBy(page::join).hasCauseInstanceOf(IllegalStateException.class);
  }

  /** Version 0.1.0 reads any flag as {@code keep}, but refuses an unknown requirement. */
  @Test
  void overwriteIsUnreadableForFirstRelease() {
    Update update = Update.builder().set("a", 1).overwrite(true).build();
    var writer = new ByteWriter();
    update.encode(writer);
    byte[] bytes = writer.toByteArray();

    assertThat((int) bytes[bytes.length - 1]).isGreaterThanOrEqualTo(Requirement.values().length);
    assertThat(Update.decode(new ByteReader(bytes))).isEqualTo(update);
  }

  @Test
  void iteratesOverPagesIncludingEmptyOnes() {
    List<List<RecordData>> pages =
        List.of(
            List.of(createRecord("a"), createRecord("b")), List.of(), List.of(createRecord("c")));
    site.handler =
        exchange -> {
          byte[] cursor = ((Request.Scan) exchange.request()).cursor();
          int pageIndex = cursor == null ? 0 : cursor[0];
          exchange.respond(
              new Response.RecordPage(
                  pages.get(pageIndex),
                  pageIndex == 2 ? null : new byte[] {(byte) (pageIndex + 1)}));
        };
    assertThat(table.scan(2)).map(CurieRecord::getKey).containsExactly("a", "b", "c");
  }

  @Test
  void iteratesOverTheKeysOrRecordsOfAQuery() {
    site.handler =
        exchange -> {
          var query = (Request.Query) exchange.request();
          boolean isFirstPage = query.cursor() == null;
          String key = isFirstPage ? "a" : "b";
          exchange.respond(
              new Response.QueryPage(
                  List.of(key),
                  query.fields() == null ? null : List.of(createRecord(key)),
                  isFirstPage ? new byte[] {1} : null,
                  false,
                  Map.of()));
        };
    Index index = table.getIndex("by_status");
    Where where = Where.equal("status", "open");

    assertThat(index.queryKeys(where, Order.ANY, 1)).containsExactly("a", "b");
    assertThat(index.queryRecords(where, Order.ANY, 1, List.of("status")))
        .map(CurieRecord::getKey)
        .containsExactly("a", "b");
  }

  @Test
  void iteratorRepeatsQueryWhoseCursorIsRefused() {
    Queue<Response> responses =
        new ArrayDeque<>(
            List.of(
                new Response.QueryPage(List.of("a"), null, new byte[] {1}, false, Map.of()),
                new Response.Failure(ErrorCode.CURSOR_EXPIRED, "cursor is from another site"),
                new Response.QueryPage(List.of("b", "a", "c"), null, null, false, Map.of())));
    site.handler = exchange -> exchange.respond(responses.remove());

    List<String> keys = new ArrayList<>();
    table.getIndex("i").queryKeys(Where.ALL, Order.ANY, 3).forEach(keys::add);

    assertThat(keys).containsExactly("a", "b", "c");
  }

  @Test
  void iteratorThrowsOnceItsCursorHasExpiredThreeTimes() {
    site.handler =
        exchange ->
            exchange.respond(
                ((Request.Query) exchange.request()).cursor() == null
                    ? new Response.QueryPage(List.of("a"), null, new byte[] {1}, false, Map.of())
                    : new Response.Failure(ErrorCode.CURSOR_EXPIRED, "cursor has expired"));
    Iterator<String> keys = table.getIndex("i").queryKeys(Where.ALL, Order.ANY, 1).iterator();

    assertThat(keys.next()).isEqualTo("a");
    ClientAssertions.assertFails(ErrorCode.CURSOR_EXPIRED, keys::hasNext);
    assertThat(site.getRequests()).hasSize(6);
    ClientAssertions.assertFails(ErrorCode.CURSOR_EXPIRED, keys::hasNext);
  }

  @Test
  void writeExpiresDuringASuspensionOfTheMachine() {
    var call = new Call(new Request.UpdateRecord("cases", "a", UPDATE, null), 1, response -> {});
    long nowMillis = System.currentTimeMillis();

    assertThat(call.isExpired(0, nowMillis)).isFalse();
    assertThat(call.isExpired(0, nowMillis + Duration.ofMinutes(10).toMillis())).isTrue();
  }

  @Test
  void blocksCallersAtInFlightLimit() throws InterruptedException {
    site.handler = exchange -> {};
    try (var limited = site.createClientBuilder().maxInFlightRequests(2).build()) {
      Table limitedTable = limited.getTable("cases");
      var pending =
          List.of(limitedTable.updateAsync("a", UPDATE), limitedTable.updateAsync("b", UPDATE));
      Response rejection =
          limited.executeAsync(new Request.ListTables(), Duration.ofMillis(50)).join();
      assertThat(((Response.Failure) rejection).code()).isEqualTo(ErrorCode.OVERLOADED);
      MockSite.waitUntil(() -> site.exchanges.size() == 2);
      site.handler = exchange -> exchange.respond(MockSite.createWritten(3));
      site.exchanges.forEach(site.handler);
      pending.forEach(CompletableFuture::join);
      assertThat(limitedTable.update("c", UPDATE)).containsExactly(3);
    }
  }

  @Test
  void allowsOnlyAsynchronousCallsInCallbacks() throws InterruptedException {
    site.handler = exchange -> {};
    CompletableFuture<byte[]> first = table.updateAsync("a", UPDATE);
    var blocking = first.thenApply(version -> table.update("b", UPDATE));
    var chained = first.thenCompose(version -> table.updateAsync("c", UPDATE));
    MockSite.waitUntil(() -> !site.exchanges.isEmpty());
    site.handler = exchange -> exchange.respond(MockSite.createWritten(1));
    site.handler.accept(site.exchanges.element());
    MockSite.waitUntil(() -> blocking.isDone() && chained.isDone());
    assertThatThrownBy(blocking::join).hasCauseInstanceOf(IllegalStateException.class);
    assertThat(chained.join()).containsExactly(1);
  }

  @Test
  void failsUnfinishedRequestsOnClose() throws InterruptedException {
    site.handler = exchange -> {};
    var write = client.executeAsync(new Request.UpdateRecord("cases", "a", UPDATE, null));
    MockSite.waitUntil(() -> !site.exchanges.isEmpty());
    client.close();
    assertThat(((Response.Failure) write.join()).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThatThrownBy(() -> table.get("a")).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void reportsRejectedToken() {
    try (var rejected = site.createClientBuilder().token("other").build()) {
      ClientAssertions.assertFails(
          ErrorCode.UNAUTHENTICATED, () -> rejected.getTable("cases").update("a", UPDATE));
    }
  }

  @Test
  void rejectsInvalidSettings() {
    assertThatThrownBy(() -> CurieClient.builder("127.0.0.1"))
        .hasMessageContaining("http://host:port");
    assertThatThrownBy(() -> site.createClientBuilder().requestTimeout(Duration.ofHours(1)))
        .hasMessageContaining("exceeds");
    assertThatThrownBy(
            () ->
                site.createClientBuilder()
                    .addFailoverSite(List.of("https://" + site.nodes.get(0).getEndpoint()))
                    .build())
        .hasMessageContaining("mix");
  }

  private static String getKey(MockSite.Exchange exchange) {
    return ((Request.RecordRequest) exchange.request()).key();
  }

  /** Returns {@code {"name": "x", "status": "open"}} with a conflict in status. */
  private static RecordData createRecord(String key) {
    var writer = new RecordBodyWriter(64);
    Map.of("name", "x", "status", "open")
        .forEach(
            (name, value) -> {
              writer.writeName(name);
              writer.writeValue(Value.of(value));
            });
    writer.endFields();
    writer.beginConflict(FieldPath.of("status"));
    for (String status : List.of("open", "closed")) {
      writer.beginCandidate("site0", 1);
      writer.writeValue(Value.of(status));
    }
    writer.endConflict();
    return new RecordData(key, writer.finish(false), CONTEXT, new byte[] {1});
  }
}
