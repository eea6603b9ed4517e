package io.curie.cli.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants faults in a mock site, because a real one does not have them. */
final class VerifierTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicInteger scanCount = new AtomicInteger();
  private String replicaReport = "{}";
  private Map<String, ?> tableDefinition = Map.of("name", "cases");

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  /** The first site has the records and postings {@code a=x b=y}, written as key=status. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # second site     | records     | postings    | count error | keys reported (- for none)
          identical         | b=y a=x     | a=x b=y     | 0 | ''
          other value       | a=x b=z     | a=x b=z     | 0 | b
          missing record    | b=y         | b=y         | 0 | a
          extra record      | a=x b=y c=x | a=x b=y c=x | 0 | c
          duplicate in scan | a=x a=x b=y | a=x b=y     | 0 | a
          missing posting   | a=x b=y     | a=x         | 0 | b -
          dangling posting  | a=x b=y     | a=x b=y c=z | 0 | c -
          swapped postings  | a=x b=y     | a=y b=x     | 0 | a b
          wrong count       | a=x b=y     | a=x b=y     | 1 | -
          """)
  void reportsExactlyTheFaultyKeys(
      String scenario, String records, String postings, int countError, String expectedKeys)
      throws IOException {
    List<Verifier.Site> sites =
        List.of(startSite("a=x b=y", "a=x b=y", 0), startSite(records, postings, countError));
    Report report = new Verifier(sites, List.of(), Verifier.Method.CLIENT_SCAN).verifyOnce();
    assertThat(report.differences().stream().map(Difference::key).distinct())
        .map(key -> key == null ? "-" : key)
        .containsExactlyInAnyOrder(
            expectedKeys.isEmpty() ? new String[0] : expectedKeys.split(" "));
  }

  @Test
  void reportsTheFindingsOfEachSiteAboutItsReplicas() throws IOException {
    replicaReport =
        """
        {"partition_digests": [], "diverged_partitions": [7], "unverified_partitions": [1, 2],
         "index_mismatches": [{"node": 2, "table": "cases", "index": "i", "keys": ["a"]}]}""";
    Report report =
        new Verifier(List.of(startSite("a=x", "a=x", 0)), List.of(), Verifier.Method.CLIENT_SCAN)
            .verifyOnce();
    assertThat(report.differences())
        .map(Difference::toString)
        .contains(
            "the replicas of partition 7 differ in site1",
            "cases/a: index i on node 2 of site1 disagrees with the node's records");
    assertThat(report.warnings()).singleElement().asString().startsWith("2 partitions of site1");
  }

  @Test
  void failsIfNoReplicaOfAPartitionWasChecked() throws IOException {
    replicaReport = "{\"partition_digests\": [null, {}], \"unverified_partitions\": [0, 1]}";

    Report report =
        new Verifier(List.of(startSite("a=x", "a=x", 0)), List.of(), Verifier.Method.NODE_DIGESTS)
            .verifyOnce();

    assertThat(report.differences())
        .map(Difference::toString)
        .containsExactly(
            "no replica of 1 partitions of site1 was readable, so their indexes were not checked");
  }

  /** Both sites send {@code digests}, and the records of partition 0 differ. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"cases": {"digest": "1", "record_count": 7}}, {}]   | 7 | 0
          [null, {"cases": {"digest": "1", "record_count": 7}}] | 9 | 1
          """)
  void scansOnlyPartitionsWithoutEqualDigests(
      String digests, int expectedRecordCount, int expectedDifferenceCount) throws IOException {
    replicaReport = "{\"partition_digests\": " + digests + "}";
    List<Verifier.Site> sites = List.of(startSite("a=x b=y", "", 0), startSite("a=x b=z", "", 0));
    Report report = new Verifier(sites, List.of(), Verifier.Method.NODE_DIGESTS).verifyOnce();
    assertThat(report.recordCount()).isEqualTo(expectedRecordCount);
    assertThat(report.differences()).hasSize(expectedDifferenceCount);
  }

  @ParameterizedTest
  @EnumSource
  void reportsDigestsThatDifferAlthoughTheScansAgree(Verifier.Method method) throws IOException {
    replicaReport = "{\"partition_digests\": [{\"cases\": {\"digest\": \"1\"}}]}";
    Verifier.Site first = startSite("a=x", "a=x", 0);
    replicaReport = replicaReport.replace('1', '2');
    List<Verifier.Site> sites = List.of(first, startSite("a=x", "a=x", 0));

    Report report = new Verifier(sites, List.of(), method).verifyOnce();

    assertThat(report.differences()).singleElement().asString().contains("partition 0 differ");
  }

  /**
   * A scan of all records of a lagging site can last far longer than the site needs to catch up.
   */
  @Test
  void waitScansOnlyAfterItsTimeout() throws IOException {
    replicaReport = "{\"partition_digests\": [{\"cases\": {\"digest\": \"1\"}}]}";
    Verifier.Site first = startSite("a=x", "a=x", 0);
    replicaReport = replicaReport.replace('1', '2');
    List<Verifier.Site> sites = List.of(first, startSite("a=y", "a=y", 0));

    Report report =
        new Verifier(sites, List.of(), Verifier.Method.NODE_DIGESTS)
            .verifyUntilConsistent(Duration.ofSeconds(2));

    assertThat(report.differences()).map(Difference::key).containsExactly("a");
    assertThat(scanCount).hasValue(sites.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"_system", "dropped", "_history.dropped", "_floors"})
  void reportsATableThatNoSiteLists(String table) throws IOException {
    replicaReport = "{\"partition_digests\": [{\"%s\": {\"digest\": \"1\"}}]}".formatted(table);
    Verifier.Site first = startSite("a=x", "a=x", 0);
    replicaReport = "{\"partition_digests\": [{}]}";
    List<Verifier.Site> sites = List.of(first, startSite("a=x", "a=x", 0));

    Report report = new Verifier(sites, List.of(), Verifier.Method.NODE_DIGESTS).verifyOnce();

    assertThat(report.differences()).hasSize(1);
  }

  @Test
  void scanOfATableComparesItsOptionsAndHistory() throws IOException {
    Verifier.Site first = startSite("a=x", "a=x", 0);
    tableDefinition = Map.of("name", "cases", "field_types", Map.of("age", "integer"));
    List<Verifier.Site> sites = List.of(first, startSite("a=x", "a=x", 0));
    assertThat(scanCases(sites).differences()).singleElement().asString().contains("options");

    replicaReport = "{\"partition_digests\": [{\"_history.cases\": {\"digest\": \"1\"}}]}";
    first = startSite("a=x", "a=x", 0);
    replicaReport = replicaReport.replace('1', '2');
    sites = List.of(first, startSite("a=x", "a=x", 0));
    assertThat(scanCases(sites).differences()).singleElement().asString().contains("histories");
  }

  private static Report scanCases(List<Verifier.Site> sites) throws IOException {
    return new Verifier(sites, List.of("cases"), Verifier.Method.CLIENT_SCAN).verifyOnce();
  }

  @Test
  void reportsARevocationThatHasNotReplicated() throws IOException {
    replicaReport = "{\"partition_digests\": [], \"credentials\": []}";
    Verifier.Site first = startSite("a=x", "a=x", 0);
    replicaReport = "{\"partition_digests\": [], \"credentials\": [{\"name\": \"clinic\"}]}";
    List<Verifier.Site> sites = List.of(first, startSite("a=x", "a=x", 0));

    Report report = new Verifier(sites, List.of(), Verifier.Method.NODE_DIGESTS).verifyOnce();

    assertThat(report.differences()).singleElement().asString().contains("other tokens");
  }

  @Test
  void reportsAnotherTokenOfTheSameName() throws IOException {
    replicaReport =
        "{\"partition_digests\": [], \"credentials\": [{\"name\": \"clinic\"}], \"digest\": \"1\"}";
    Verifier.Site first = startSite("a=x", "a=x", 0);
    replicaReport = replicaReport.replace('1', '2');
    List<Verifier.Site> sites = List.of(first, startSite("a=x", "a=x", 0));

    Report report = new Verifier(sites, List.of(), Verifier.Method.NODE_DIGESTS).verifyOnce();

    assertThat(report.differences()).singleElement().asString().contains("other tokens");
  }

  @Test
  void progressNamesTheSlowNodesAndTheResultsSoFar() throws IOException {
    replicaReport =
        """
        {"partial_result": {"partition_digests": [{"cases": 1}, {"cases": 2}, {"cases": 3}]}}""";
    Verifier.Site finished = startSite("", "", 0);
    replicaReport =
        """
        {"remaining_replica_count": 4, "remaining_index_count": 3, "silent_nodes": [9],
         "unfinished_nodes": [{"node": 2, "remaining_index_count": 1},
                              {"node": 5, "remaining_replica_count": 4, "remaining_index_count": 2}],
         "partial_result": {"partition_digests": [{"cases": 1}, {"cases": 7}, null],
                            "diverged_partitions": [1], "unverified_partitions": [2]}}""";
    List<String> lines = new ArrayList<>();

    try (var poller = new ProgressPoller(List.of(finished, startSite("", "", 0)), lines::add)) {
      poller.reportProgress();
    }

    assertThat(lines)
        .startsWith(
            "site2: 4 replicas and 3 shard indexes remain to be checked, on node 5 (6), node 2 (1);"
                + " no answer from nodes [9]",
            "So far: the replicas of partition 1 differ in site2",
            "So far: 1 of 3 partitions have equal hashes in 2 sites, and 1 differ");
  }

  private Verifier.Site startSite(String records, String postings, int countError)
      throws IOException {
    String report = replicaReport;
    Map<String, ?> table = tableDefinition;
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith("/records")) {
            scanCount.incrementAndGet();
          }
          Object response = createResponse(exchange, report, table, records, postings, countError);
          byte[] body = Json.toTree(response).toString().getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    servers.add(server);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var client = new ApiClient(List.of(url), "token", null, ApiClient.DEFAULT_TIMEOUT);
    return new Verifier.Site("site" + servers.size(), client);
  }

  private static Object createResponse(
      HttpExchange exchange,
      String report,
      Map<String, ?> table,
      String records,
      String postings,
      int countError)
      throws IOException {
    return switch (exchange.getRequestURI().getPath().replaceAll(".*/", "")) {
      case "verify", "verify.progress", "credential.list" -> Json.parse(report);
      case "tables" -> Map.of("tables", List.of(table));
      case "indexes" ->
          Map.of("indexes", List.of(Map.of("name", "i", "fields", List.of("status"))));
      case "records" ->
          Map.of(
              "records",
              parsePairs(records)
                  .filter(_ -> exchange.getRequestURI().getQuery().contains("segment=0"))
                  .map(pair -> Map.of("key", pair[0], "fields", Map.of("status", pair[1])))
                  .toList());
      default -> {
        JsonNode statuses =
            Json.parse(exchange.getRequestBody().readAllBytes()).at("/where/status/in");
        var terms = statuses.valueStream().map(JsonNode::asText).collect(Collectors.toSet());
        List<String> keys =
            parsePairs(postings)
                .filter(pair -> terms.isEmpty() || terms.contains(pair[1]))
                .map(pair -> pair[0])
                .toList();
        yield Map.of("keys", keys, "count", keys.size() + countError);
      }
    };
  }

  private static Stream<String[]> parsePairs(String text) {
    return Stream.of(text.split(" ")).map(pair -> pair.split("="));
  }
}
