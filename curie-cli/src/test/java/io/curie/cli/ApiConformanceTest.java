package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Tests the documented HTTP API on a running site, with no code of the project's own clients. */
@Timeout(120)
final class ApiConformanceTest {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;
  private static ClusterFile addresses;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = DevCluster.create(directory, ClusterShape.of(1, 3));
    cluster.start(RunOptions.SMALL);
    addresses = cluster.describe();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @TestFactory
  Stream<DynamicTest> followsEachScript() throws IOException {
    try (InputStream input = ApiConformanceTest.class.getResourceAsStream("api-scripts.txt")) {
      return Stream.of(new String(input.readAllBytes(), UTF_8).split("\n\n"))
          .skip(1)
          .map(script -> script.lines().toList())
          .map(
              lines ->
                  DynamicTest.dynamicTest(
                      lines.getFirst(),
                      () -> runScript(lines.getFirst(), lines.subList(1, lines.size()))));
    }
  }

  @Test
  void refusesToGrowARecordPastItsLimit() throws Exception {
    String value = "x".repeat(3 << 20);
    runScript(
        "sizes",
        List.of(
            "PUT T {} -> 200",
            "PATCH T/records/k {'set':{'a':'" + value + "'}} -> 200",
            "PATCH T/records/k {'set':{'b':'" + value + "','c':1}} -> 413 too_large",
            "GET T/records/k?fields=c -> 200 'fields':{}",
            "POST T/multi-get {'keys':[" + "'k',".repeat(99) + "'k']} -> 413 too_large",
            "PATCH T/records/k {'set':{'a':1},'overwrite':true} -> 200"));
  }

  @Test
  void servesOtherClientsDuringStalledOversizedAndMalformedRequests() throws Exception {
    runScript("isolation", List.of("PUT T {} -> 200"));
    URI node = URI.create(getUrl(0));
    String head =
        "PATCH /v1/tables/isolation/records/stalled HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
            + addresses.token()
            + "\r\n";
    List<String> requests =
        List.of(
            head,
            head + "Content-Length: 16000000\r\n\r\n{\"set\": {\"a\": 1}}",
            head + "Content-Length: 99000000\r\n\r\n{",
            head + "Transfer-Encoding: chunked\r\n\r\nnot a chunk\r\n",
            "not HTTP\r\n\r\n");
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 100; index++) {
        sockets.add(new Socket(node.getHost(), node.getPort()));
        sockets
            .getLast()
            .getOutputStream()
            .write(requests.get(index % requests.size()).getBytes(UTF_8));
      }
      runScript(
          "isolation", Collections.nCopies(30, "PATCH T/records/k {'increment':{'n':1}} -> 200"));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    runScript(
        "isolation", List.of("GET T/records/k -> 200 'n':30", "GET T/records/stalled -> 404"));
  }

  /** Sends the steps to the nodes in turn. {@code api-scripts.txt} describes their format. */
  private static void runScript(String table, List<String> steps)
      throws IOException, InterruptedException {
    Map<String, String> tokens = new HashMap<>();
    for (int index = 0; index < steps.size(); index++) {
      String step = steps.get(index).replace('\'', '"');
      for (Map.Entry<String, String> token : tokens.entrySet()) {
        step = step.replace("$" + token.getKey(), token.getValue());
      }
      String[] exchange = step.split(" -> ");
      HttpResponse<String> response = send(getUrl(index) + "/v1/tables/" + table, exchange[0]);
      List<String> expected = List.of(exchange[1].split(" "));
      assertThat(response.statusCode())
          .as("%.200s: %s", step, response.body())
          .hasToString(expected.getFirst());
      for (String fragment : expected.subList(1, expected.size())) {
        assertThat(response.body()).as("%.200s", step).contains(fragment);
      }
      JsonNode body = Json.parse(response.body());
      response.headers().firstValue("ETag").ifPresent(tag -> tokens.put("etag", tag));
      body.findValuesAsText("id").forEach(id -> tokens.put("id", id));
      for (String name : List.of("context", "version", "cursor")) {
        if (body.hasNonNull(name)) {
          tokens.put(name, body.get(name).asText());
        }
      }
    }
  }

  private static HttpResponse<String> send(String tableUrl, String request)
      throws IOException, InterruptedException {
    String[] words = request.split(" ");
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(tableUrl + words[1].substring("T".length())))
            .header("Authorization", "Bearer " + addresses.token())
            .timeout(Duration.ofSeconds(60));
    String body = "";
    for (String word : List.of(words).subList(2, words.length)) {
      if (word.startsWith("{")) {
        body = word;
      } else {
        builder.headers(word.split(":", 2));
      }
    }
    return CLIENT.send(
        builder.method(words[0], HttpRequest.BodyPublishers.ofString(body)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static String getUrl(int requestIndex) {
    List<ClusterFile.Node> nodes = addresses.sites().getFirst().nodes();
    return nodes.get(requestIndex % nodes.size()).http();
  }
}
