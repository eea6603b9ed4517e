package io.curie.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.curie.support.HttpClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the client against a scripted server. */
@Timeout(60)
final class ApiClientTest {
  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      # statuses of the attempts | expected status
      503 507                    | 507
      504 507                    | 504
      504 401                    | 504
      500                        | 504
      504 412                    | 412
      """)
  void refusalOfARetryDoesNotHideAnUnknownOutcome(String statuses, int expectedStatus)
      throws IOException {
    Iterator<Integer> replies = Arrays.stream(statuses.split(" ")).map(Integer::valueOf).iterator();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(replies.next(), 0);
            exchange.getResponseBody().write("{\"error\": {\"code\": \"any\"}}".getBytes(UTF_8));
          }
        });
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> client.send(ApiRequest.writeBulk("cases", List.of())))
        .satisfies(error -> assertThat(error.getStatus()).isEqualTo(expectedStatus));
  }

  @Test
  void lostResponseIsAnUnknownOutcomeOnlyForAChange() throws IOException {
    server.createContext("/", HttpExchange::close);
    var client = new ApiClient(List.of(url), "token", null, Duration.ZERO);

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> client.send(ApiRequest.dropIndex("cases", "by_status")))
        .withMessageStartingWith("outcome_unknown");
    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(
            () -> client.send(ApiRequest.countIndex("cases", "by_status", Json.createObject())))
        .withMessageStartingWith("unreachable");
  }

  @Test
  void writeOfUnknownOutcomeIsNotSentToAnotherSite() throws IOException {
    Iterator<String> sites = List.of("east", "west").iterator();
    var writeCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isStatus = exchange.getRequestMethod().equals("GET");
            exchange.sendResponseHeaders(
                isStatus || writeCount.incrementAndGet() > 1 ? 200 : 504, 0);
            exchange
                .getResponseBody()
                .write(
                    "{\"site\": \"%s\"}".formatted(isStatus ? sites.next() : "").getBytes(UTF_8));
          }
        });
    // A leading zero in the port gives the server a second URL.
    var client =
        new ApiClient(
            List.of(url, url.replace("1:", "1:0")), "token", null, ApiClient.DEFAULT_TIMEOUT);
    client.enableSiteCheck();

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> client.send(ApiRequest.writeBulk("cases", List.of())))
        .withMessageContainingAll("outcome_unknown", "must be of one site");
    assertThat(writeCount).hasValue(1);
  }

  @Test
  void writeIsNotRepeatedInAnotherSiteBehindALoadBalancer() throws IOException {
    var writeCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String site = writeCount.get() == 0 ? "east" : "west";
            String expectedSite = exchange.getRequestHeaders().getFirst("Curie-Site");
            int status = expectedSite == null || expectedSite.equals(site) ? 200 : 421;
            if (status == 200 && !exchange.getRequestMethod().equals("GET")) {
              status = writeCount.incrementAndGet() == 1 ? 504 : 200;
            }
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write("{\"site\": \"%s\"}".formatted(site).getBytes(UTF_8));
          }
        });
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
    client.enableSiteCheck();

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> client.send(ApiRequest.writeBulk("cases", List.of())))
        .withMessageStartingWith("outcome_unknown");
    assertThat(writeCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"true,east", "false,west"})
  void firstWriteFollowsALoadBalancer(boolean alternatesSites, String expectedSite)
      throws IOException {
    startLoadBalancer(index -> (alternatesSites ? index % 2 == 0 : index == 0) ? "east" : "west");
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
    client.enableSiteCheck();

    assertThat(client.send(ApiRequest.writeBulk("cases", List.of())).path("site").asText())
        .isEqualTo(expectedSite);
  }

  @Test
  void repeatedBulkDoesNotFollowALoadBalancer() throws IOException {
    startLoadBalancer(index -> index < 2 ? "east" : "west");
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
    client.enableSiteCheck();
    ApiRequest request = ApiRequest.writeBulk("cases", List.of());
    client.send(request);

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> client.send(request))
        .satisfies(error -> assertThat(error.getStatus()).isEqualTo(421));
  }

  private void startLoadBalancer(IntFunction<String> getSiteOfRequest) {
    var requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String site = getSiteOfRequest.apply(requestCount.getAndIncrement());
            String expectedSite = exchange.getRequestHeaders().getFirst("Curie-Site");
            exchange.sendResponseHeaders(
                expectedSite == null || expectedSite.equals(site) ? 200 : 421, 0);
            exchange.getResponseBody().write("{\"site\": \"%s\"}".formatted(site).getBytes(UTF_8));
          }
        });
  }

  @Test
  void writeIsNotResentAfterItsKeyMayHaveExpired() throws IOException {
    var attemptCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(attemptCount.incrementAndGet() < 4 ? 504 : 200, -1);
          }
        });
    var client = new ApiClient(List.of(url), "token", null, Duration.ofHours(1));
    InstantSource clock = () -> Instant.ofEpochSecond(240L * attemptCount.get());

    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> client.send(ApiRequest.deleteRecord("cases", "k"), clock))
        .withMessageStartingWith("outcome_unknown");
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void pageThatIsTooLargeIsRequestedWithALowerLimit() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            int limit = Json.parse(exchange.getRequestBody().readAllBytes()).path("limit").asInt();
            exchange.sendResponseHeaders(limit > 20 ? 413 : 200, -1);
          }
        });
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
    var pageCount = new AtomicInteger();

    client.forEachPage(
        ApiRequest.queryIndex("cases", "by_status", Json.createObject()),
        _ -> pageCount.incrementAndGet());

    assertThat(pageCount).hasValue(1);
  }

  @Test
  void parsesLongMemberName() {
    assertThat(Json.parse("{\"" + "x".repeat(60_000) + "\": 1}")).hasSize(1);
  }

  @Test
  void parameterKeepsTheTextOfNumbers() {
    String form = "{\"a\":40,\"b\":38.50,\"c\":1e3}";
    ApiRequest request = ApiRequest.updateRecord("cases", "k", Json.createObject());
    assertThat(request.withParameter("form", Json.parse(form)).body())
        .hasToString("{\"form\":" + form + "}");
    assertThat(Json.toTree(List.of(Json.parse(form)))).hasToString("[" + form + "]");
  }

  @Test
  void emptyPageDoesNotCountTowardTheLimit() throws IOException {
    Iterator<String> keyLists = List.of("[]", "[\"a\"]", "[]", "[\"b\"]", "[\"c\"]").iterator();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String page = "{\"keys\": " + keyLists.next() + ", \"cursor\": \"next\"}";
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(page.getBytes(UTF_8));
          }
        });
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
    List<String> keys = new ArrayList<>();

    client.forEachPage(
        ApiRequest.listConflicts("cases"),
        2,
        page -> page.path("keys").forEach(key -> keys.add(key.asText())));

    assertThat(keys).containsExactly("a", "b");
  }

  @Test
  void bodyThatStallsTimesOut() {
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        });
    var request = HttpClient.createRequest("GET", "/", Map.of(), "");

    assertThatExceptionOfType(SocketTimeoutException.class)
        .isThrownBy(() -> HttpClient.getShared(null).send(url, request, Duration.ofSeconds(1)));
  }
}
