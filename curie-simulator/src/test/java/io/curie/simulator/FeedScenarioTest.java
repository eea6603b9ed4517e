package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Segments of the change feed, shared waits, and consumers that continue in another site. */
final class FeedScenarioTest {
  private static final FeedOptions ANY_SITE = FeedOptions.DEFAULT.withAnySite();

  private final ScriptedCluster sites = new ScriptedCluster(1, 3, ScriptedCluster.SMALL_BOUNDS);

  private final class Consumer {
    final Map<String, RecordBody> records = new TreeMap<>();
    final FeedOptions options;
    byte[] cursor;

    Consumer(FeedOptions options) {
      this.options = options;
    }

    Response requestPage(int site, int limit) {
      return sites.call(site, new Request.ReadChanges(TABLE, limit, cursor, 0, options));
    }

    List<String> readPage(int site, int limit) {
      var page = (Response.ChangePage) requestPage(site, limit);
      cursor = page.cursor();
      for (Response.Change change : page.changes()) {
        records.compute(
            change.key(), (_, _) -> change.record() == null ? null : change.record().decodeBody());
      }
      return page.changes().stream().map(Response.Change::key).toList();
    }

    List<String> readAllPages(int site) {
      List<String> keys = new ArrayList<>();
      while (keys.addAll(readPage(site, 10))) {}
      return keys;
    }

    ErrorCode getErrorCode(int site) {
      return ((Response.Failure) requestPage(site, 10)).code();
    }
  }

  private void writeRecords(int site, String prefix, int count) {
    for (int index = 0; index < count; index++) {
      sites.update(
          site, prefix + index, Update.builder().set("status", "open").increment("count", 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void segmentsDivideTheScanAndTheChanges(int segmentCount) {
    writeRecords(0, "old", 30);
    List<Consumer> consumers =
        IntStream.range(0, segmentCount)
            .mapToObj(
                index ->
                    new Consumer(
                        FeedOptions.DEFAULT.withSegment(index, segmentCount).withFields("status")))
            .toList();
    List<String> keys = new ArrayList<>();
    consumers.forEach(consumer -> keys.addAll(consumer.readAllPages(0)));
    writeRecords(0, "new", 30);
    consumers.forEach(consumer -> keys.addAll(consumer.readAllPages(0)));

    assertThat(keys).containsExactlyInAnyOrderElementsOf(sites.scan(0).keySet());
    assertThat(consumers)
        .flatMap(consumer -> consumer.records.values())
        .map(body -> (Value) body.fields())
        .containsOnly(Value.from(Map.of("status", "open")));
  }

  @Test
  void anotherSiteContinuesWithoutTheOldRecords() {
    writeRecords(0, "old", 40);
    sites.runSeconds(8);
    var consumer = new Consumer(ANY_SITE);
    consumer.readAllPages(0);
    writeRecords(0, "new", 5);
    sites.delete(2, "old0");
    sites.runSeconds(2);
    sites.isolate(0);

    assertThat(consumer.readAllPages(1))
        .containsOnly("new0", "new1", "new2", "new3", "new4", "old0");
    assertThat(consumer.records).isEqualTo(sites.scan(1));
  }

  @Test
  void laggingConsumerRepeatsOnlyItsLastChanges() {
    var consumer = new Consumer(ANY_SITE.withSegment(1, 4));
    consumer.readAllPages(0);
    for (int batch = 0; batch < 3; batch++) {
      writeRecords(0, "batch" + batch + "-", 40);
      sites.runSeconds(3);
    }
    while (!consumer.readPage(0, 1).getFirst().startsWith("batch2")) {}
    sites.runSeconds(12);
    consumer.readPage(0, 1);

    assertThat(consumer.readAllPages(1)).isNotEmpty().noneMatch(key -> key.startsWith("batch0"));
    var reference = new Consumer(consumer.options);
    reference.readAllPages(1);
    assertThat(consumer.records).isEqualTo(reference.records);
  }

  @Test
  void catchUpRepeatsAKeyWhoseChangeWasUndone() {
    writeRecords(0, "case", 1);
    sites.runSeconds(4);
    sites.isolate(0);
    sites.update(0, "case0", Update.builder().set("note", "undone"));
    var consumer = new Consumer(ANY_SITE);
    consumer.readAllPages(0);
    sites.update(0, "case0", Update.builder().unset("note"));
    sites.runSeconds(5);
    writeRecords(0, "filler", 200);
    assertThat(consumer.readAllPages(1)).isEmpty();
    sites.runSeconds(2);
    sites.heal();
    Map<String, RecordBody> expected = sites.awaitConvergence();

    consumer.readAllPages(1);
    assertThat(consumer.records).isEqualTo(expected);
  }

  @Test
  void rebuiltSiteRefusesACursorFromBeforeItsFirstSync() {
    writeRecords(0, "case", 5);
    var lagging = new Consumer(ANY_SITE);
    lagging.readAllPages(0);
    sites.delete(0, "case0");
    sites.awaitQuiescence();
    sites.cluster.wipeSite(1);
    sites.cluster.getNodes(1).forEach(SimulatedNode::start);
    sites.awaitConvergence();
    sites.runSeconds(5);
    var current = new Consumer(ANY_SITE);
    current.readAllPages(0);

    assertThat(lagging.getErrorCode(1)).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(current.readAllPages(1)).isEmpty();
  }

  @Test
  void retirementExpiresOnlyTheCursorThatHasDeliveredALostWrite() {
    writeRecords(0, "replicated", 3);
    var exact = new Consumer(ANY_SITE);
    exact.readAllPages(0);
    sites.runSeconds(4);
    exact.readAllPages(0);
    sites.isolate(0);
    writeRecords(0, "lost", 1);
    var ahead = new Consumer(ANY_SITE);
    assertThat(ahead.readAllPages(0)).contains("lost0");
    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    sites.runSeconds(5);
    ahead.readAllPages(1);
    exact.readAllPages(1);

    retireFirstSite();

    assertThat(ahead.requestPage(1, 10))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    exact.readAllPages(1);
    assertThat(exact.records).isEqualTo(sites.scan(1));
  }

  @Test
  @ExpectedToFail(
      value = "the cursor continues until the retirement",
      withExceptions = AssertionError.class)
  void movedFeedIsRefusedOrCorrectsALostWriteBeforeTheRetirement() {
    writeRecords(0, "replicated", 3);
    sites.runSeconds(4);
    sites.isolate(0);
    writeRecords(0, "lost", 1);
    var consumer = new Consumer(ANY_SITE);
    consumer.readAllPages(0);
    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    sites.runSeconds(60);

    if (consumer.requestPage(1, 10) instanceof Response.ChangePage) {
      consumer.readAllPages(1);
      assertThat(consumer.records).isEqualTo(sites.scan(1));
    }
  }

  @Test
  void retirementExpiresACursorWhoseEmptyScanHasShownALostDelete() {
    writeRecords(0, "replicated", 1);
    sites.runSeconds(4);
    sites.isolate(0);
    sites.cluster.call(
        0, new Request.DeleteRecord(TABLE, "replicated0", null, Requirement.NONE, true, null));
    var consumer = new Consumer(ANY_SITE);
    assertThat(consumer.readAllPages(0)).isEmpty();
    sites.cluster.getNodes(0).forEach(SimulatedNode::wipe);
    sites.runSeconds(5);
    consumer.readAllPages(1);

    retireFirstSite();

    assertThat(consumer.getErrorCode(1)).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  private void retireFirstSite() {
    Value actors =
        new SiteOperator(sites, 1).execute("site.describe", Map.of("name", "site0")).get("actors");
    for (int site : List.of(1, 2)) {
      new SiteOperator(sites, site)
          .execute("site.retire", Map.of("name", "site0", "actors", actors));
    }
    sites.runSeconds(30);
  }

  @Test
  void anotherSiteNeedsTheOption() {
    var consumer = new Consumer(FeedOptions.DEFAULT);
    consumer.readAllPages(0);
    assertThat(consumer.getErrorCode(1)).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void currentPositionIsReturnedWithoutWaiting() {
    var request =
        new Request.ReadChanges(TABLE, 10, Request.ReadChanges.getCurrentPositionCursor(), 60_000);
    List<Response> responses = new ArrayList<>();
    sites.cluster.getNodes(0).getFirst().submit(request, responses::add);
    sites.runSeconds(1);
    assertThat(responses).hasSize(1);

    writeRecords(0, "case", 1);
    byte[] cursor = ((Response.ChangePage) responses.getFirst()).cursor();
    assertThat(((Response.ChangePage) sites.call(0, request.withCursor(cursor))).changes())
        .map(Response.Change::key)
        .containsExactly("case0");
  }

  @Test
  void waitingConsumersShareOnePoll() {
    var consumer = new Consumer(FeedOptions.DEFAULT);
    consumer.readAllPages(0);
    var request = new Request.ReadChanges(TABLE, 10, consumer.cursor, 60_000);
    SimulatedNode node = sites.cluster.getNodes(0).getFirst();
    List<Response> responses = new ArrayList<>();
    node.submit(request, responses::add);
    long singleEventCount = countIdleEvents();
    for (int index = 1; index < 200; index++) {
      node.submit(request, responses::add);
    }

    assertThat(countIdleEvents()).isLessThan(singleEventCount * 11 / 10);
    writeRecords(1, "case", 1);
    sites.runSeconds(1);
    assertThat(responses)
        .hasSize(200)
        .allSatisfy(
            response ->
                assertThat(((Response.ChangePage) response).changes())
                    .map(Response.Change::key)
                    .containsExactly("case0"));
  }

  private long countIdleEvents() {
    sites.runSeconds(1);
    long initialCount = sites.cluster.getEvents().getEventCount();
    sites.runSeconds(5);
    return sites.cluster.getEvents().getEventCount() - initialCount;
  }
}
