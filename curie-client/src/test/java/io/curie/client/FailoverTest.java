package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class FailoverTest {
  private static final Update UPDATE = Update.builder().increment("count", 1).build();

  private final MockSite firstSite = new MockSite(2);
  private final MockSite secondSite = new MockSite(2);
  private final List<FailoverEvent> events = new CopyOnWriteArrayList<>();
  private final CurieClient client =
      firstSite
          .createClientBuilder()
          .addFailoverSite(secondSite.getUrls())
          .failoverDelay(Duration.ofMillis(100))
          .onFailover(events::add)
          .build();
  private final Table table = client.getTable("cases");

  FailoverTest() throws IOException {}

  @AfterEach
  void closeAll() throws IOException {
    client.close();
    firstSite.close();
    secondSite.close();
  }

  @Test
  void carriesGreatestAndLastWrittenVersionUntilNewSiteConfirmsThem() {
    for (int version : new int[] {5, 200, 7}) {
      firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(version));
      table.update("a", UPDATE);
    }
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    table.update("a", UPDATE);
    table.update("a", UPDATE);
    assertThat(client.getCurrentSiteIndex()).isOne();
    List<Request> requests = secondSite.getRequests();
    assertThat(((Request.After) requests.get(0)).versions())
        .containsExactly(new byte[] {(byte) 200}, new byte[] {7});
    assertThat(requests.get(requests.size() - 1)).isInstanceOf(Request.UpdateRecord.class);
  }

  @Test
  void writesInSiteThatLacksItsLastWritesAndReportsThat() {
    firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(5));
    table.update("unreplicated", UPDATE);
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    secondSite.handler =
        exchange ->
            exchange.respond(
                exchange.request() instanceof Request.After
                    ? new Response.Failure(ErrorCode.SITE_BEHIND, "injected")
                    : MockSite.createWritten(6));

    List<CompletableFuture<byte[]>> writes =
        List.of(table.updateAsync("a", UPDATE), table.updateAsync("b", UPDATE));

    assertThat(writes).allSatisfy(write -> assertThat(write.join()).containsExactly(6));
    assertThat(events)
        .containsExactly(
            new FailoverEvent(FailoverEvent.Type.SITE_CHANGED, 1),
            new FailoverEvent(FailoverEvent.Type.CHANGES_MISSING, 1));
  }

  @Test
  void staysInSiteThatLacksOnlyOneContext() {
    firstSite.handler =
        exchange ->
            exchange.respond(
                firstSite.exchanges.size() < 8
                    ? new Response.Failure(ErrorCode.SITE_BEHIND, "injected")
                    : MockSite.createWritten(1));
    table.delete("a", new byte[] {1});
    assertThat(events).isEmpty();
  }

  @Test
  void endsWriteOfUnknownOutcomeAtFailoverAndNeverResendsIt() throws InterruptedException {
    firstSite.handler = exchange -> firstSite.nodes.forEach(MockNode::kill);
    CompletableFuture<byte[]> unknownWrite = table.updateAsync("unknown", UPDATE);
    MockSite.waitUntil(() -> client.getCurrentSiteIndex() == 1);
    table.update("later", UPDATE);
    assertThat(unknownWrite)
        .failsWithin(Duration.ofSeconds(10))
        .withThrowableThat()
        .havingCause()
        .isInstanceOfSatisfying(
            CurieException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(secondSite.getRequests())
        .map(request -> ((Request.RecordRequest) request.unwrap()).key())
        .containsOnly("later");
  }

  @Test
  void keepsPartlyAppliedBulkAndCallerKeyInFirstSite() throws InterruptedException {
    var partial =
        new Response.BulkResults(
            List.of(
                MockSite.createWritten(1), new Response.Failure(ErrorCode.NO_QUORUM, "injected")));
    firstSite.handler =
        exchange ->
            exchange.respond(firstSite.exchanges.size() == 1 ? partial : partial.results().get(1));
    var bulk = table.createBulk().delete("a").delete("b").executeAsync();
    MockSite.waitUntil(() -> client.getCurrentSiteIndex() == 1);
    var keyedWrite = table.updateAsync("a", UPDATE, "caller-key");
    int attemptCount = firstSite.exchanges.size();
    MockSite.waitUntil(() -> firstSite.exchanges.size() > attemptCount + 5);
    client.close();
    assertThat(bulk.join().countFailures()).isOne();
    assertThat(keyedWrite).isCompletedExceptionally();
    assertThat(secondSite.exchanges).isEmpty();
  }

  @Test
  void staysInOverloadedSite() {
    firstSite.handler =
        exchange ->
            exchange.respond(
                firstSite.exchanges.size() < 8
                    ? new Response.Failure(ErrorCode.OVERLOADED, "injected")
                    : MockSite.createWritten(1));
    table.update("a", UPDATE);
    assertThat(secondSite.exchanges).isEmpty();
  }
}
