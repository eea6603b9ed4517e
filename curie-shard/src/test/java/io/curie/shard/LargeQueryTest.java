package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.CallClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries and counts whose terms, lists or groups are large. */
final class LargeQueryTest {
  private final FakeSite site = new FakeSite(5, 1, 8, 1);

  @BeforeEach
  void defineIndex() {
    site.putIndex("ab", "a", "b");
  }

  /** The longer prefix is under the overflow term; its ranges would take 10 GB. */
  @ParameterizedTest
  @CsvSource({"8000", "500000"})
  void longPrefixCombinesWithALongList(int prefixLength) {
    String prefix = "x".repeat(prefixLength);
    for (int value : new int[] {0, 9_999, 10_000}) {
      site.update("k" + value, Update.builder().set("a", prefix).set("b", value));
    }
    Where where = Where.equal("a", prefix).andIn("b", IntStream.range(0, 10_000).boxed().toList());

    var counts = site.execute(new Request.Count(TABLE, "ab", where, null), Response.Counts.class);

    assertThat(counts.count()).isEqualTo(2);
    assertThat(listKeys(where, Order.DESCENDING, 100)).containsExactly("k9999", "k0");
  }

  @ParameterizedTest
  @CsvSource({"8000, 900, 700", "300000, 40, 25"})
  void pagesOfLongTermsAreComplete(int termLength, int recordCount, int limit) {
    List<String> keys = writeTerms(termLength, recordCount);

    assertThat(listKeys(Where.ALL, Order.ASCENDING, limit)).isEqualTo(keys);
    assertThat(listKeys(Where.ALL, Order.DESCENDING, limit)).isEqualTo(keys.reversed());
    assertThat(listKeys(Where.ALL, Order.ANY, limit)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void termsBeyondTheResponseLimitDoNotRefuseAPageOfKeys() {
    List<String> keys = writeTerms(3 << 20, 23);

    assertThat(listKeys(Where.ALL, Order.ASCENDING, 22)).isEqualTo(keys);
    assertThat(listKeys(Where.ALL, Order.DESCENDING, 22)).isEqualTo(keys.reversed());
    assertThat(listKeys(Where.ALL, Order.ANY, 22)).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void groupsBeyondTheResponseLimitAreTooLarge() {
    writeTerms(1 << 20, 70);
    var all = new Request.Count(TABLE, "ab", Where.ALL, FieldPath.of("a"));
    var some =
        new Request.Count(TABLE, "ab", Where.ALL.andRange("a", null, "0060"), FieldPath.of("a"));

    // A failed count that kept its memory would make a later one fail as overloaded.
    for (int round = 0; round < 2; round++) {
      assertThat(((Response.Failure) site.execute(0, all)).code()).isEqualTo(ErrorCode.TOO_LARGE);
      assertThat(((Response.Counts) site.execute(0, some)).groups().size()).isEqualTo(60);
    }
  }

  @Test
  void burstOfLongCountsWaitsOrIsRefused() {
    List<Integer> codes = IntStream.range(0, 1000).boxed().toList();
    for (int index = 0; index < 8; index++) {
      site.update(
          "k" + index,
          Update.builder()
              .set("a", codes)
              .set("b", List.of(1, 2))
              .set("note", "x".repeat(1 << 20)));
    }
    var count = new Request.Count(TABLE, "ab", Where.equal("a", 7), null);

    List<List<Response>> calls =
        IntStream.range(0, 1000).mapToObj(_ -> site.submit(0, count)).toList();
    site.runUntil(() -> calls.stream().noneMatch(List::isEmpty));

    assertThat(calls)
        .extracting(
            call ->
                call.getFirst() instanceof Response.Counts counts
                    ? (Object) counts.count()
                    : ((Response.Failure) call.getFirst()).code())
        .containsOnly(8L, ErrorCode.OVERLOADED);
    assertThat(site.execute(count, Response.Counts.class).count()).isEqualTo(8);
  }

  @ParameterizedTest(name = "isCount={0}")
  @ValueSource(booleans = {false, true})
  void readIsCancelledWhenItsClientCloses(boolean isCount) {
    Request read = prepareLongRead(isCount);
    site.storeTaskCount = 0;
    assertThat(site.execute(0, read)).isNotInstanceOf(Response.Failure.class);
    int readStepCount = site.storeTaskCount;

    site.storeTaskCount = 0;
    site.storeTaskDuration = Duration.ofSeconds(1);
    List<Response> responses = new ArrayList<>();
    site.getRouter(0).submit(read, LocalCaller.NODE.withClosedCheck(() -> true), responses::add);
    site.runFor(Duration.ofMinutes(1));

    // Each of up to three shards finishes the step that it started after 2 s.
    assertThat(site.storeTaskCount).isBetween(4, 9).isLessThan(readStepCount / 2);
    assertThat(responses).containsExactly(CallClient.CANCELLED);
  }

  @Test
  void clientThatClosesItsSendingHalfGetsAPageOfUnderTwoSeconds() {
    Request query = prepareLongRead(/* isCount= */ false);
    site.storeTaskDuration = Duration.ofMillis(20);
    List<Response> responses = new ArrayList<>();

    site.getRouter(0).submit(query, LocalCaller.NODE.withClosedCheck(() -> true), responses::add);
    site.runUntil(() -> !responses.isEmpty());

    assertThat(((Response.QueryPage) responses.getFirst()).keys()).hasSize(400);
  }

  private Request prepareLongRead(boolean isCount) {
    List<Integer> codes = IntStream.range(0, 1000).boxed().toList();
    for (int index = 0; index < 400; index++) {
      site.update("k" + index, Update.builder().set("a", codes));
    }
    return isCount
        ? new Request.Count(TABLE, "ab", Where.ALL.andRange("a", 1, null), FieldPath.of("a"))
        : new Request.Query(TABLE, "ab", Where.ALL, Order.ASCENDING, 1000, null, null);
  }

  private List<String> writeTerms(int termLength, int recordCount) {
    List<String> keys = IntStream.range(0, recordCount).mapToObj("%04d"::formatted).toList();
    keys.forEach(key -> site.update(key, Update.builder().set("a", key + "x".repeat(termLength))));
    return keys;
  }

  private List<String> listKeys(Where where, Order order, int limit) {
    List<String> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      var query = new Request.Query(TABLE, "ab", where, order, limit, cursor, null);
      var page = site.execute(query, Response.QueryPage.class);
      cursor = page.cursor();
      assertThat(page.keys().size()).isBetween(cursor == null ? 1 : limit, limit);
      keys.addAll(page.keys());
    } while (cursor != null);
    return keys;
  }

  @Test
  void burstOfMultiGetsIsRenderedInBoundedSteps() {
    List<String> keys = IntStream.range(0, 10).mapToObj(index -> "k" + index).toList();
    keys.forEach(key -> site.update(key, Update.builder().set("notes", "x".repeat(20_000))));
    List<List<Response>> calls =
        IntStream.range(0, 100)
            .mapToObj(_ -> site.submit(0, new Request.MultiGet(TABLE, keys, null)))
            .toList();
    List<Integer> readCounts = new ArrayList<>();

    // A busy node finds several milliseconds of messages in each iteration.
    for (int iteration = 0;
        iteration < 1000 && calls.stream().anyMatch(List::isEmpty);
        iteration++) {
      site.recordReadCount = 0;
      site.pauseFor(Duration.ofMillis(3));
      site.scheduler.runTasks();
      readCounts.add(site.recordReadCount);
    }

    // That allows each of the five nodes a whole multi-get of 200 KB in one event.
    assertThat(Collections.max(readCounts)).isLessThanOrEqualTo(5 * keys.size());
  }

  @Test
  void burstOfQueriesWithFieldsIsRenderedInBoundedSteps() {
    List<String> keys = IntStream.range(0, 10).mapToObj(index -> "k" + index).toList();
    keys.forEach(
        key -> site.update(key, Update.builder().set("a", 1).set("notes", "x".repeat(20_000))));
    var query =
        new Request.Query(
            TABLE,
            "ab",
            Where.equal("a", 1),
            Order.ASCENDING,
            10,
            null,
            List.of(FieldPath.of("notes")));
    List<List<Response>> calls =
        IntStream.range(0, 100).mapToObj(_ -> site.submit(0, query)).toList();

    for (int iteration = 0; iteration < 1000; iteration++) {
      site.recordReadCount = 0;
      site.pauseFor(Duration.ofMillis(3));
      site.scheduler.runTasks();
      assertThat(site.recordReadCount).isLessThanOrEqualTo(5 * keys.size());
    }

    assertThat(calls)
        .allSatisfy(
            call -> assertThat(((Response.QueryPage) call.getFirst()).keys()).isEqualTo(keys));
  }
}
