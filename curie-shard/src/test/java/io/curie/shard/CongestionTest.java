package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All shards of a {@link FakeSite} share one scheduler, so they are congested together. */
final class CongestionTest {
  private static final int WRITE_COUNT = 600;
  private static final Duration LONG_BATCH = Duration.ofMillis(200);

  private final FakeSite site = new FakeSite(6, 1, 12, 1);

  @BeforeEach
  void openChannels() {
    awaitResponses(submitWrites("first"));
    site.callCount = 0;
  }

  @Test
  void callsBeyondTheWindowWaitAndSucceed() {
    startCongestion();

    List<List<Response>> responses = submitWrites("second");
    site.runFor(Duration.ofMillis(2));

    assertThat(site.callCount).isLessThan(WRITE_COUNT / 10);
    assertThat(awaitResponses(responses)).hasOnlyElementsOfType(Response.Written.class);
  }

  @Test
  void writeThatWaitsTooLongIsRefusedAndNotApplied() {
    startCongestion();
    site.minLatency = Duration.ofMillis(80);

    List<Response> responses = awaitResponses(submitWrites("second"));

    site.minLatency = Duration.ZERO;
    assertThat(responses).hasAtLeastOneElementOfType(Response.Failure.class);
    for (int index = 0; index < WRITE_COUNT; index++) {
      Response read = site.execute(0, new Request.Get(TABLE, "second" + index, null));
      if (responses.get(index) instanceof Response.Failure failure) {
        assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(((Response.Failure) read).code()).isEqualTo(ErrorCode.NOT_FOUND);
      } else {
        assertThat(read).isInstanceOf(Response.Found.class);
      }
    }
  }

  @Test
  void pastCongestionLimitsNoCall() {
    startCongestion();
    awaitResponses(submitWrites("second"));
    site.scheduler.recordIdleTime(LONG_BATCH.toNanos());
    site.runFor(Duration.ofSeconds(4));

    verifyBurstIsSentAtOnce();
  }

  @Test
  void pauseLimitsNoCall() {
    site.scheduler.recordBatch(Duration.ofSeconds(10).toNanos());

    verifyBurstIsSentAtOnce();
  }

  @Test
  void largeBulksAreNotRefused() {
    startCongestion();
    site.minLatency = Duration.ofMillis(80);
    List<List<Response>> responses =
        IntStream.range(0, 4).mapToObj(index -> site.submit(0, createBulk("b" + index))).toList();

    site.runFor(Duration.ofSeconds(10));

    assertThat(responses).noneMatch(List::isEmpty);
    assertThat(awaitResponses(responses))
        .allSatisfy(each -> assertThat(((Response.BulkResults) each).countFailures()).isZero());
  }

  @Test
  void lightLoadOfASmallSiteIsNotRefused() {
    var smallSite = new FakeSite(3, 1, 12, 1);
    IntStream.range(0, 3).forEach(_ -> smallSite.scheduler.recordBatch(LONG_BATCH.toNanos()));
    smallSite.minLatency = Duration.ofMillis(90);
    List<List<Response>> responses =
        IntStream.range(0, 60).mapToObj(id -> smallSite.submit(0, createWrite("k" + id))).toList();

    smallSite.runUntil(() -> responses.stream().noneMatch(List::isEmpty));

    assertThat(responses).map(List::getFirst).hasOnlyElementsOfType(Response.Written.class);
  }

  @Test
  void heldReadDoesNotWaitBehindOtherReads() {
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "first" + index).toList();
    site.areEpochsPaused = true; // The reads of one hold must share an epoch.
    startWriteChain(keys.getFirst());
    startCongestion();
    site.minLatency = Duration.ofMillis(30);
    List<List<Response>> responses =
        IntStream.range(0, 60)
            .mapToObj(_ -> site.submit(0, new Request.MultiGet(TABLE, keys, null)))
            .toList();

    assertThat(awaitResponses(responses)).hasOnlyElementsOfType(Response.Records.class);
  }

  private void startWriteChain(String key) {
    site.getRouter(1).submit(createWrite(key), LocalCaller.NODE, _ -> startWriteChain(key));
  }

  private static Request.RecordWrite createWrite(String key) {
    return new Request.UpdateRecord(TABLE, key, Update.builder().increment("n", 1).build(), null);
  }

  private static Request createBulk(String keyPrefix) {
    return new Request.Bulk(
        TABLE, IntStream.range(0, 500).mapToObj(id -> createWrite(keyPrefix + id)).toList(), null);
  }

  private void verifyBurstIsSentAtOnce() {
    site.minLatency = Duration.ofMillis(20);
    site.callCount = 0;
    submitWrites("burst");
    site.runFor(Duration.ofMillis(55));
    assertThat(site.callCount).isGreaterThan(WRITE_COUNT / 2);
  }

  private void startCongestion() {
    IntStream.range(0, 3).forEach(_ -> site.scheduler.recordBatch(LONG_BATCH.toNanos()));
  }

  private List<List<Response>> submitWrites(String keyPrefix) {
    Update update = Update.builder().set("status", "open").build();
    return IntStream.range(0, WRITE_COUNT)
        .mapToObj(
            index ->
                site.submit(0, new Request.UpdateRecord(TABLE, keyPrefix + index, update, null)))
        .toList();
  }

  private List<Response> awaitResponses(List<List<Response>> responses) {
    site.runUntil(() -> responses.stream().noneMatch(List::isEmpty));
    assertThat(responses).allMatch(each -> each.size() == 1);
    return responses.stream().map(List::getFirst).toList();
  }
}
