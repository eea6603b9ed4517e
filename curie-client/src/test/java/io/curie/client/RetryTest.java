package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class RetryTest {
  private static final Update UPDATE = Update.builder().increment("count", 1).build();

  private final MockSite site = new MockSite(3);
  private final CurieClient client = site.createClientBuilder().build();
  private final Table table = client.getTable("cases");

  RetryTest() throws IOException {}

  @AfterEach
  void closeAll() throws IOException {
    client.close();
    site.close();
  }

  @Test
  void repeatedLongPollWaitsOnlyForTheRemainingTime() {
    site.handler =
        exchange ->
            exchange.fail(
                site.exchanges.size() == 1 ? ErrorCode.NO_QUORUM : ErrorCode.CURSOR_EXPIRED);
    client.execute(new Request.ReadChanges("cases", 1, null, 30_000));
    assertThat(((Request.ReadChanges) site.getRequests().get(1)).waitMillis()).isLessThan(30_000);
  }

  @Test
  void pausedClientSendsNoRetryAfterItsDeadline() throws InterruptedException {
    site.waitUntilTopologyIsApplied();
    site.handler = exchange -> {};
    var write = new Request.UpdateRecord("cases", "a", UPDATE, null);
    var retried = client.executeAsync(write, Duration.ofSeconds(2));
    var pause =
        client
            .executeAsync(write)
            .thenRun(
                () -> new CompletableFuture<>().completeOnTimeout(0, 2, TimeUnit.SECONDS).join());
    MockSite.waitUntil(() -> site.exchanges.size() == 2);
    List<MockSite.Exchange> attempts = List.copyOf(site.exchanges);
    var lateRetry = new CompletableFuture<Request>();
    site.handler =
        exchange -> {
          if (pause.isDone() && exchange.request() instanceof Request.Write) {
            lateRetry.complete(exchange.request());
          }
          exchange.fail(ErrorCode.NOT_FOUND);
        };

    attempts.get(0).fail(ErrorCode.OVERLOADED);
    attempts.get(1).respond(MockSite.createWritten(1));
    MockSite.waitUntil(() -> retried.isDone() && pause.isDone());

    assertThat(table.get("a")).isEmpty();
    assertThat(lateRetry).isNotDone();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      # response to each attempt                       | expected outcome
      OVERLOADED OVERLOADED NO_QUORUM SITE_BEHIND OK   | OK
      OUTCOME_UNKNOWN NO_QUORUM OK                     | OK
      DISK_FULL                                        | DISK_FULL
      INTERNAL                                         | INTERNAL
      NO_QUORUM FORBIDDEN                              | FORBIDDEN
      OUTCOME_UNKNOWN NO_QUORUM DISK_FULL              | OUTCOME_UNKNOWN
      OUTCOME_UNKNOWN IDEMPOTENCY_KEY_REUSED           | OUTCOME_UNKNOWN
      OUTCOME_UNKNOWN PRECONDITION_FAILED              | PRECONDITION_FAILED
      """)
  void retriesWriteWithOneIdempotencyKey(String attempts, String expected) {
    List<Response> responses =
        Stream.of(attempts.split(" ")).<Response>map(RetryTest::parseResult).toList();
    respondInOrder(responses);
    assertThat(formatResult(client.execute(new Request.UpdateRecord("cases", "a", UPDATE, null))))
        .isEqualTo(expected);
    assertThat(site.exchanges).hasSameSizeAs(responses);
    assertOneIdempotencyKey();
  }

  @Test
  void failureOfALaterPageOfARevertDoesNotDenyTheEarlierPages() {
    respondInOrder(List.of(new RevertPage(List.of(), new byte[] {1}), parseResult("FORBIDDEN")));

    ClientAssertions.assertFails(
        ErrorCode.OUTCOME_UNKNOWN, () -> table.getHistory().revertJob("job", result -> {}));
  }

  @Test
  void mergesResultsOfBulkAttempts() {
    respondInOrder(
        List.of(
            parseBulk("OK OVERLOADED OUTCOME_UNKNOWN ERASED"),
            parseResult("NO_QUORUM"),
            parseBulk("NO_QUORUM OK DISK_FULL ERASED"),
            parseResult("FORBIDDEN")));
    var results =
        table.createBulk().update("a", UPDATE).delete("b").delete("c").delete("d").execute();
    assertThat(results.results())
        .map(RetryTest::formatResult)
        .containsExactly("OK", "OK", "OUTCOME_UNKNOWN", "ERASED");
    assertOneIdempotencyKey();
  }

  @Test
  void reportsRefusedOperationThatBulkRetryApplied() {
    respondInOrder(
        List.of(
            parseBulk("DISK_FULL DISK_FULL DISK_FULL OVERLOADED"),
            parseBulk("OK OUTCOME_UNKNOWN NO_QUORUM OK"),
            parseResult("FORBIDDEN")));

    var results = table.createBulk().delete("a").delete("b").delete("c").delete("d").execute();

    assertThat(results.results())
        .map(RetryTest::formatResult)
        .containsExactly("OK", "OUTCOME_UNKNOWN", "DISK_FULL", "OK");
  }

  @Test
  void reportsPreviousFailureWhenTheDeadlineEndsAnAttempt() {
    site.handler =
        exchange -> {
          if (site.exchanges.size() == 1) {
            exchange.fail(ErrorCode.SITE_BEHIND);
          }
        };

    Response response =
        client.executeAsync(new Request.Get("cases", "a", null), Duration.ofSeconds(3)).join();

    assertThat(formatResult(response)).isEqualTo("SITE_BEHIND");
  }

  @Test
  void neverRepeatsAdministrativeOperationOfUnknownOutcome() {
    site.handler = exchange -> exchange.node().kill();
    ClientAssertions.assertFails(
        ErrorCode.OUTCOME_UNKNOWN, () -> client.administer("node.add", Map.of()));
    assertThat(site.exchanges).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "corrupt", "no_quorum"})
  void retriesOnAnotherNode(String fault) {
    site.handler =
        exchange -> {
          if (exchange.node() != site.exchanges.element().node()) {
            exchange.respond(MockSite.createWritten(5));
            return;
          }
          switch (fault) {
            case "kill" -> exchange.node().kill();
            case "pause" -> exchange.node().pause();
            case "corrupt" -> exchange.node().injectBytes(new byte[] {0, 0, 0, 1, 9});
            default -> exchange.fail(ErrorCode.NO_QUORUM);
          }
        };
    assertThat(table.update("a", UPDATE)).containsExactly(5);
    assertThat(site.exchanges).hasSize(2);
    assertOneIdempotencyKey();
  }

  @Test
  void doesNotResendBulkWhileItsNodeMissesOneProbe() throws InterruptedException {
    site.handler = exchange -> exchange.node().pause();
    var delete = new Request.DeleteRecord("cases", "a", null, null);
    CompletableFuture<Response> response =
        client.executeAsync(new Request.Bulk("cases", List.of(delete), null));
    MockSite.waitUntil(() -> !site.exchanges.isEmpty());
    Thread.sleep(1000);

    assertThat(site.exchanges).hasSize(1);
    site.exchanges.element().node().resume();
    site.exchanges.element().respond(new Response.BulkResults(List.of(MockSite.createWritten(1))));
    assertThat(response.join()).isInstanceOf(Response.BulkResults.class);
  }

  @Test
  void waitsForAdministrativeOperationOnPausedNode() throws InterruptedException {
    site.waitUntilTopologyIsApplied();
    site.handler = exchange -> {};
    CompletableFuture<Value> result = client.administerAsync("node.add", Map.of());
    MockSite.waitUntil(() -> !site.exchanges.isEmpty());
    MockSite.Exchange exchange = site.exchanges.element();

    exchange.node().pause();
    Thread.sleep(1500);
    exchange.node().resume();
    exchange.respond(new Response.Admin(Value.TRUE));

    assertThat(result.join()).isEqualTo(Value.TRUE);
    assertThat(site.exchanges).hasSize(1);
  }

  @Test
  void largeWriteSucceedsAlthoughItDelaysEachProbe() {
    site.handler =
        exchange -> {
          new CompletableFuture<>().completeOnTimeout(0, 1, TimeUnit.SECONDS).join();
          exchange.respond(MockSite.createWritten(6));
        };
    assertThat(table.update("a", Update.builder().set("scan", "x".repeat(1 << 20)).build()))
        .containsExactly(6);
  }

  @Test
  void returnsToLeaderAfterItResumes() throws InterruptedException {
    site.waitUntilTopologyIsApplied();
    MockNode leader = site.getLeader("cases", "a");
    leader.pause();
    table.update("a", UPDATE);
    assertThat(site.exchanges.element().node()).isNotSameAs(leader);
    leader.resume();
    site.handler =
        exchange -> exchange.respond(MockSite.createWritten(exchange.node() == leader ? 2 : 1));
    MockSite.waitUntil(() -> table.update("a", UPDATE)[0] == 2);
  }

  @Test
  void leavesASlowNodeOnceItHasLostItsLeaderships() throws InterruptedException {
    site.waitUntilTopologyIsApplied();
    MockNode slowNode = site.getLeader("cases", "a");
    site.handler =
        exchange -> {
          if (exchange.node() == slowNode) {
            site.unloadedNode = slowNode;
          } else {
            exchange.respond(MockSite.createWritten(3));
          }
        };
    assertThat(table.update("a", UPDATE)).containsExactly(3);
    assertOneIdempotencyKey();

    site.exchanges.clear();
    site.handler = exchange -> exchange.respond(new Response.Tables(List.of()));
    for (int index = 0; index < 30; index++) {
      assertThat(client.listTables()).isEmpty();
    }
    assertThat(site.exchanges).map(MockSite.Exchange::node).doesNotContain(slowNode);
  }

  @Test
  void waitsForSlowRequestWhileNodeAnswersProbes() throws InterruptedException {
    site.handler = exchange -> {};
    CompletableFuture<byte[]> version = table.updateAsync("a", UPDATE);
    Thread.sleep(2000);
    assertThat(site.exchanges).hasSize(1);
    site.exchanges.element().respond(MockSite.createWritten(4));
    assertThat(version.join()).containsExactly(4);
  }

  @Test
  void reportsUnknownOutcomeOnlyForWriteThatWasSent() {
    site.handler = exchange -> {};
    Request write = new Request.UpdateRecord("cases", "a", UPDATE, null);
    assertThat(formatResult(client.executeAsync(write, Duration.ofSeconds(2)).join()))
        .isEqualTo("OUTCOME_UNKNOWN");
    assertThat(
            formatResult(
                client
                    .executeAsync(new Request.Get("cases", "a", null), Duration.ofMillis(200))
                    .join()))
        .isEqualTo("NO_QUORUM");
    site.nodes.forEach(MockNode::pause);
    try (var unconnected = site.createClientBuilder().build()) {
      assertThat(formatResult(unconnected.executeAsync(write, Duration.ofMillis(200)).join()))
          .isEqualTo("NO_QUORUM");
    }
  }

  @Test
  void reportsRefusedConnection() throws IOException {
    try (var boundSocket = new Socket()) {
      boundSocket.bind(new InetSocketAddress("127.0.0.1", 0));
      try (var refused =
          CurieClient.builder("http://127.0.0.1:" + boundSocket.getLocalPort())
              .requestTimeout(Duration.ofSeconds(1))
              .build()) {
        assertThatThrownBy(refused::listTables)
            .isInstanceOf(CurieException.class)
            .hasMessageContaining("ConnectException");
      }
    }
  }

  @Test
  void recoversAfterAllNodesRestart() throws InterruptedException {
    table.update("a", UPDATE);
    site.nodes.forEach(MockNode::kill);
    CompletableFuture<byte[]> version = table.updateAsync("a", UPDATE);
    Thread.sleep(300);
    site.nodes.forEach(MockNode::resume);
    assertThat(version.join()).containsExactly(1);
  }

  private void respondInOrder(List<Response> responses) {
    site.handler = exchange -> exchange.respond(responses.get(site.exchanges.size() - 1));
  }

  private void assertOneIdempotencyKey() {
    assertThat(
            site.getRequests().stream()
                .map(request -> ((Request.Write) request).idempotencyKey())
                .distinct())
        .singleElement()
        .isNotNull();
  }

  private static Response parseBulk(String names) {
    return new Response.BulkResults(
        Stream.of(names.split(" ")).map(RetryTest::parseResult).toList());
  }

  private static Response.WriteResult parseResult(String name) {
    return name.equals("OK")
        ? MockSite.createWritten(1)
        : new Response.Failure(ErrorCode.valueOf(name), "injected");
  }

  private static String formatResult(Response response) {
    return response instanceof Response.Failure failure ? failure.code().name() : "OK";
  }
}
