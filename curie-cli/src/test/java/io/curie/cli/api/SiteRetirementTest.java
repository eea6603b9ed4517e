package io.curie.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.curie.support.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SiteRetirementTest {
  @ParameterizedTest(name = "incarnation={0}")
  @CsvSource({"2, false,", "a, true,", "2, false, 4"})
  void incarnationThatServesBehindACutIsNotRetired(
      String incarnation, boolean isRebuilt, String retiredActor) throws IOException {
    byte[] body =
        "{\"actors\": [2], \"incarnation\": \"%s\", \"retired_actors\": [%s]}"
            .formatted(incarnation, retiredActor == null ? "" : retiredActor)
            .getBytes(UTF_8);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);

      Map<String, ApiClient> sites = Map.of("east", client, "north", client);
      if (!isRebuilt) {
        assertThatIOException()
            .isThrownBy(() -> SiteRetirement.plan(sites, "north", _ -> {}))
            .withMessageContainingAll("no former incarnation left", "stop that site first");
        return;
      }
      var retirement = SiteRetirement.plan(sites, "north", _ -> {});

      assertThat(retirement.isRebuilt()).isTrue();
      assertThat(retirement.actors()).containsExactly(2);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest(name = "status={0}")
  @CsvSource({"401, unauthorized", "403, forbidden"})
  void siteThatRefusesTheTokenIsNotRetired(int refusalStatus, String code) throws IOException {
    byte[] body =
        "{\"actors\": [2], \"error\": {\"code\": \"%s\"}}".formatted(code).getBytes(UTF_8);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean isKnown = exchange.getRequestHeaders().getFirst("Authorization").endsWith("old");
          exchange.sendResponseHeaders(isKnown ? 200 : refusalStatus, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
      Map<String, ApiClient> sites =
          Map.of(
              "east", new ApiClient(urls, "old", null, ApiClient.DEFAULT_TIMEOUT),
              "north", new ApiClient(urls, "new", null, ApiClient.DEFAULT_TIMEOUT));

      assertThatIOException()
          .isThrownBy(() -> SiteRetirement.plan(sites, "north", _ -> {}))
          .withMessageContaining("north answers, but refuses the token");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void lossTimeDoesNotIncludeTheWaitForLaterSites() throws IOException {
    byte[] body =
        "{\"actors\": [2], \"peers\": [{\"site\": \"north\", \"lag_ms\": 5000}]}".getBytes(UTF_8);
    var responseTime = new AtomicReference<Instant>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          responseTime.set(Instant.now());
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
      var retirement = SiteRetirement.plan(Map.of("east", client), "north", _ -> {});
      Polling.sleep(Duration.ofMillis(1100));

      Instant reported = Instant.parse(retirement.describeLoss().replaceAll(".*after | may.*", ""));

      assertThat(reported).isBeforeOrEqualTo(responseTime.get().minusSeconds(5));
    } finally {
      server.stop(0);
    }
  }
}
