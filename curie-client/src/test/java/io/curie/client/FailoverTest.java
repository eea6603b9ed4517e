package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  void leavesSiteWithoutMajorityThatShedsLoadAndAnswersStatus() {
    var attemptCount = new AtomicInteger();
    firstSite.handler =
        exchange -> {
          if (exchange.request() instanceof Request.Admin) {
            exchange.respond(new Response.Admin(Value.TRUE));
          } else {
            exchange.fail(
                attemptCount.getAndIncrement() == 0 ? ErrorCode.NO_QUORUM : ErrorCode.OVERLOADED);
          }
        };
    CompletableFuture<byte[]> write = table.updateAsync("a", UPDATE);
    while (!write.isDone()) {
      client.getStatus();
    }
    assertThat(write.join()).containsExactly(1);
  }

  @Test
  void leavesSiteThatRefusesEveryOperationOfABulk() {
    firstSite.handler =
        exchange ->
            exchange.respond(
                new Response.BulkResults(
                    List.of(new Response.Failure(ErrorCode.NO_QUORUM, "injected"))));
    secondSite.handler =
        exchange -> exchange.respond(new Response.BulkResults(List.of(MockSite.createWritten(1))));
    assertThat(table.createBulk().delete("a").executeAsync().join().countFailures()).isZero();
  }

  @Test
  void leavesSiteAlthoughEachRequestEndsWithinTheFailoverDelay() {
    firstSite.handler = exchange -> {};
    for (int count = 0; count < 20 && events.isEmpty(); count++) {
      client.executeAsync(new Request.Get("cases", "a", null), Duration.ofMillis(40)).join();
    }
    assertThat(client.getCurrentSiteIndex()).isOne();
  }

  @Test
  void abandonsVersionsAlthoughEachRequestEndsBeforeSiteBehind() {
    table.update("a", UPDATE);
    firstSite.handler = exchange -> exchange.fail(ErrorCode.OUTCOME_UNKNOWN);
    secondSite.handler = handleAwaitingRequests(exchange -> {});
    ClientAssertions.assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> table.update("a", UPDATE));

    for (int count = 0; count < 4; count++) {
      client.executeAsync(new Request.Get("cases", "a", null), Duration.ofSeconds(1)).join();
    }

    assertThat(events).endsWith(new FailoverEvent(FailoverEvent.Type.CHANGES_MISSING, 1));
    assertThat(table.update("a", UPDATE)).containsExactly(1);
  }

  @Test
  void abandonsVersionsOnlyIfTheyMakeARequestInvalid() {
    table.update("a", UPDATE);
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    secondSite.handler = exchange -> exchange.fail(ErrorCode.INVALID_REQUEST);
    ClientAssertions.assertFails(ErrorCode.INVALID_REQUEST, () -> table.update("a", UPDATE));
    assertThat(events).hasSize(1);

    secondSite.handler = handleAwaitingRequests(secondSite.handler);

    assertThat(table.update("a", UPDATE)).containsExactly(1);
    assertThat(events).endsWith(new FailoverEvent(FailoverEvent.Type.CHANGES_MISSING, 1));
  }

  @Test
  void reportsChangesMissingInFirstSiteAfterStatusCallAndWritesThereWithCallerKey() {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    table.update("unreplicated", UPDATE);
    firstSite.handler = exchange -> exchange.respond(new Response.Admin(Value.TRUE));
    client.getStatus();
    firstSite.handler = handleAwaitingRequests(exchange -> exchange.fail(ErrorCode.SITE_BEHIND));

    assertThat(table.update("a", UPDATE, "caller-key")).containsExactly(1);
    assertThat(events).endsWith(new FailoverEvent(FailoverEvent.Type.CHANGES_MISSING, 0));
  }

  @Test
  void writeWithCallerKeyFailsUntilTheFirstSiteReturns() {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    table.update("a", UPDATE);

    assertThatThrownBy(() -> table.update("b", UPDATE, "caller-key"))
        .hasMessageContaining("Omit the key to fail over")
        .isInstanceOfSatisfying(
            CurieException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NO_QUORUM));

    firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(9));
    assertThat(table.update("b", UPDATE, "caller-key")).containsExactly(9);
    assertThat(secondSite.getRequests())
        .noneMatch(
            request ->
                request.unwrap() instanceof Request.RecordRequest record
                    && record.key().equals("b"));
  }

  @Test
  void reportsAMissingWriteRightAfterAnotherReport() throws InterruptedException {
    table.update("unreplicated", UPDATE);
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    secondSite.handler = handleAwaitingRequests(exchange -> exchange.fail(ErrorCode.SITE_BEHIND));
    table.update("a", UPDATE);
    assertThat(events).hasSize(2);
    firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(9));

    table.update("b", UPDATE, "caller-key");
    table.update("c", UPDATE);

    for (int count = 0; count < 300 && events.size() == 2; count++) {
      Thread.sleep(50);
    }
    assertThat(events)
        .hasSize(3)
        .endsWith(new FailoverEvent(FailoverEvent.Type.CHANGES_MISSING, 1));
  }

  @Test
  void definitionWithCallerKeyStaysInFirstSite() {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    table.update("a", UPDATE);
    firstSite.handler = exchange -> exchange.fail(ErrorCode.FORBIDDEN);

    assertThat(client.execute(new Request.Keyed("caller-key", new Request.DropIndex("cases", "i"))))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN));
  }

  @Test
  void leavesSiteThatRefusesEveryWriteAsFull() throws InterruptedException {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.DISK_FULL);
    assertRepeatedWriteSucceeds();
  }

  private void assertRepeatedWriteSucceeds() throws InterruptedException {
    var write = new Request.UpdateRecord("cases", "a", UPDATE, null);
    int siteIndex = client.getCurrentSiteIndex();
    for (int index = 0; index < 30 && client.getCurrentSiteIndex() == siteIndex; index++) {
      client.execute(write);
      Thread.sleep(100);
    }
    assertThat(client.execute(write)).isInstanceOf(Response.Written.class);
  }

  @Test
  void neverResendsWriteToSeedOfAnotherSite() {
    secondSite.name = "other";
    List<MockSite> sites = List.of(firstSite, secondSite);
    sites.forEach(site -> site.handler = exchange -> site.nodes.forEach(MockNode::kill));
    List<String> urls = sites.stream().flatMap(site -> site.getUrls().stream()).toList();
    try (var mixed =
        CurieClient.builder(urls)
            .token(MockSite.TOKEN)
            .requestTimeout(Duration.ofSeconds(3))
            .build()) {
      ClientAssertions.assertFails(
          ErrorCode.OUTCOME_UNKNOWN, () -> mixed.getTable("cases").update("a", UPDATE));
    }
    assertThat(sites).filteredOn(site -> site.exchanges.isEmpty()).hasSize(1);
  }

  @Test
  void reportsResultsOfBulkFromTheSiteThatAppliedIt() {
    var refused =
        new Response.BulkResults(
            List.of(
                new Response.Failure(ErrorCode.PRECONDITION_FAILED, "injected"),
                new Response.Failure(ErrorCode.NO_QUORUM, "injected")));
    firstSite.handler =
        exchange ->
            exchange.respond(firstSite.exchanges.size() == 1 ? refused : refused.results().get(1));
    secondSite.handler =
        exchange ->
            exchange.respond(
                new Response.BulkResults(
                    List.of(MockSite.createWritten(1), MockSite.createWritten(1))));
    assertThat(table.createBulk().delete("a").delete("b").executeAsync().join().countFailures())
        .isZero();
  }

  @Test
  void leavesFailoverSiteThatLacksItsToken() {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    secondSite.handler = exchange -> exchange.fail(ErrorCode.UNAUTHENTICATED);
    ClientAssertions.assertFails(ErrorCode.UNAUTHENTICATED, () -> table.update("a", UPDATE));
    firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(2));
    assertThat(table.update("a", UPDATE)).containsExactly(2);
  }

  @Test
  void staysInSiteThatHeldItsLongPollBetweenFailures() {
    var holdMillis = List.of(100, 100, 100).iterator();
    firstSite.handler =
        exchange -> {
          if (((Request.ReadChanges) exchange.request()).waitMillis() > 0 && holdMillis.hasNext()) {
            CompletableFuture.delayedExecutor(holdMillis.next(), TimeUnit.MILLISECONDS)
                .execute(() -> exchange.fail(ErrorCode.NO_QUORUM));
          } else {
            exchange.respond(new Response.ChangePage(List.of(), new byte[1]));
          }
        };
    client.execute(new Request.ReadChanges("cases", 1, null, 300_000));
    assertThat(holdMillis).isExhausted();
    assertThat(events).isEmpty();
  }

  @Test
  void leavesSiteThatHoldsLongPollsAndRefusesOtherReads() {
    firstSite.handler =
        exchange -> {
          if (firstSite.exchanges.size() == 1
              || ((Request.ReadChanges) exchange.request()).waitMillis() == 0) {
            exchange.fail(ErrorCode.NO_QUORUM);
          }
        };
    secondSite.handler = exchange -> exchange.fail(ErrorCode.CURSOR_EXPIRED);
    client.execute(new Request.ReadChanges("cases", 1, null, 30_000));
    assertThat(client.getCurrentSiteIndex()).isOne();
  }

  @Test
  void leavesClosedSiteAlthoughSomeRequestsHaveAContext() {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.SITE_BEHIND);
    var read = client.executeAsync(new Request.Get("cases", "a", null));
    while (!read.isDone()) {
      client
          .executeAsync(
              new Request.DeleteRecord("cases", "a", new byte[] {1}, null), Duration.ofMillis(20))
          .join();
    }
    assertThat(client.getCurrentSiteIndex()).isOne();
  }

  @Test
  void staysInSiteThatLacksOneContextOfABulk() {
    firstSite.handler =
        exchange ->
            exchange.respond(
                new Response.BulkResults(
                    List.of(
                        firstSite.exchanges.size() < 8
                            ? new Response.Failure(ErrorCode.SITE_BEHIND, "injected")
                            : MockSite.createWritten(1))));
    var delete = new Request.DeleteRecord("cases", "a", new byte[] {1}, null);
    client.execute(new Request.Bulk("cases", List.of(delete), null));
    assertThat(events).isEmpty();
  }

  @Test
  void leavesFailoverSiteThatLacksItsTable() throws InterruptedException {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    secondSite.handler = exchange -> exchange.fail(ErrorCode.UNKNOWN_TABLE);
    ClientAssertions.assertFails(ErrorCode.UNKNOWN_TABLE, () -> table.update("a", UPDATE));
    firstSite.handler = exchange -> exchange.respond(MockSite.createWritten(2));
    assertRepeatedWriteSucceeds();
  }

  @Test
  void awaitsNoFurtherVersionsUntilTheSplitEnds() throws InterruptedException {
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    table.update("a", UPDATE);
    firstSite.handler = handleAwaitingRequests(exchange -> exchange.fail(ErrorCode.SITE_BEHIND));
    secondSite.handler = firstSite.handler;
    Predicate<Request> isAwaitingWrite =
        request -> request instanceof Request.After && request.unwrap() instanceof Request.Write;

    for (int index = 0; index < 5; index++) {
      table.update("a", UPDATE, "key-" + index);
      table.update("b", UPDATE);
    }

    assertThat(firstSite.getRequests()).filteredOn(isAwaitingWrite).hasSize(1);
    assertThat(secondSite.getRequests()).filteredOn(isAwaitingWrite).hasSize(1);
    secondSite.handler = exchange -> exchange.respond(MockSite.createWritten(1));
    secondSite.exchanges.clear();
    MockSite.waitUntil(
        () -> {
          table.update("b", UPDATE);
          return secondSite.getRequests().stream().anyMatch(isAwaitingWrite);
        });
  }

  /** Returns a handler that accepts the writes which await no version. */
  private static Consumer<MockSite.Exchange> handleAwaitingRequests(
      Consumer<MockSite.Exchange> handler) {
    return exchange -> {
      if (exchange.request() instanceof Request.After) {
        handler.accept(exchange);
      } else {
        exchange.respond(MockSite.createWritten(1));
      }
    };
  }

  @Test
  void returnsAlthoughARotationMadeItsVersionsInvalid() throws InterruptedException {
    firstSite.refusesVersions = true;
    firstSite.availability = SiteAvailability.DRAINED;
    try (CurieClient reader =
        firstSite
            .createClientBuilder()
            .addFailoverSite(secondSite.getUrls())
            .failbackDelay(Duration.ofMillis(100))
            .onFailover(events::add)
            .build()) {
      MockSite.waitUntil(() -> reader.getCurrentSiteIndex() == 1);
      for (int version : new int[] {9, 7}) {
        secondSite.handler = exchange -> exchange.respond(MockSite.createWritten(version));
        reader.getTable("cases").update("a", UPDATE);
      }
      var missing = new FailoverEvent(FailoverEvent.Type.CHANGES_MISSING, 0);
      MockSite.waitUntil(() -> events.contains(missing));

      firstSite.availability = SiteAvailability.READY;

      MockSite.waitUntil(() -> reader.getCurrentSiteIndex() == 0);
    }
  }

  @Test
  void carriesVersionOfARevert() {
    firstSite.handler =
        exchange -> exchange.respond(new RevertPage(List.of(), null, new byte[] {5}));
    client.execute(new RevertJob("cases", "job", /* isDryRun= */ false, null, 10, null));
    firstSite.handler = exchange -> exchange.fail(ErrorCode.NO_QUORUM);
    table.update("a", UPDATE);
    assertThat(secondSite.getRequests().get(0))
        .isInstanceOfSatisfying(
            Request.After.class,
            after -> assertThat(after.versions()).containsExactly(new byte[] {5}));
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
