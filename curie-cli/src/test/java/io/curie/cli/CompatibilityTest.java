package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.Json;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.server.NodeConfig.DialOverride;
import io.curie.server.Server;
import io.curie.support.FreePorts;
import io.curie.support.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories and backups that {@code bin/create-fixture} saved for each version.
 */
@Timeout(300)
final class CompatibilityTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures");
  private static final int NODE_COUNT = 3;
  private static final String EXPECTED_FIELDS =
      """
      {"status": "open", "patient_id": "p-1", "name": "Zoë", "weight": 61.50, "phone": null,
       "doses": [1, 2], "address": {"postcode": "02134", "geo": {"exact": true}},
       "symptoms": ["cough", "fever"], "contact_count": 5}
      """;

  private final List<Server> servers = new ArrayList<>();
  private String url = "";
  @TempDir private Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> fixtures = Files.list(FIXTURE_DIRECTORY)) {
      return fixtures.sorted().toList();
    }
  }

  static Stream<Path> listFixturesWithDiscards() throws IOException {
    return listFixtures().stream().filter(fixture -> !fixture.endsWith("curie-0.1.0.zip"));
  }

  static Stream<Path> listFixturesWithHistory() throws IOException {
    return listFixtures().stream()
        .filter(fixture -> fixture.getFileName().toString().compareTo("curie-0.3") > 0);
  }

  @AfterEach
  void stopServers() {
    servers.parallelStream().forEach(Server::close);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void opensDataDirectories(Path fixture) throws IOException {
    extractArchive(fixture);
    startSite("data");

    assertThat(getRecord("logged").at("/fields/specimen").asText()).isEqualTo("Hd3Fp8Rn5Cg1Ls0W");
    // The idempotency record survives, so this retry leaves contact_count unchanged.
    execute("update cases typed --increment contact_count=3 --idempotency-key third-visit")
        .assertSuccess();
    assertContent("conflicted", "logged", "typed");
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void unknownKeyIsRefusedOnlyIfItMayRepeatABulkOfTheFirstRelease(Path fixture) throws Exception {
    extractArchive(fixture);
    startSite("data");
    boolean isFirstRelease = fixture.toString().contains("0.1.0");
    String token = Files.readString(directory.resolve("admin-token")).strip();
    HttpRequest bulk =
        HttpRequest.newBuilder(URI.create(url + "/v1/tables/cases/bulk"))
            .header("Authorization", "Bearer " + token)
            .header("Idempotency-Key", "resent")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"operations\":[{\"key\":\"typed\",\"increment\":{\"contact_count\":1}}]}"))
            .build();

    try (HttpClient client = HttpClient.newHttpClient()) {
      assertThat(client.send(bulk, HttpResponse.BodyHandlers.ofString()).body())
          .contains(isFirstRelease ? "idempotency_key_reused" : "\"version\"");
    }
    CommandResult single =
        execute("update cases typed --increment contact_count=1 --idempotency-key resent");

    assertThat(single.errors().contains("0.1.0 may have applied")).isEqualTo(isFirstRelease);
    assertThat(getRecord("typed").at("/fields/contact_count").asInt())
        .isEqualTo(isFirstRelease ? 5 : 6);
  }

  @ParameterizedTest
  @MethodSource("listFixturesWithDiscards")
  void preservesConflictsDiscardsAndLoggedWrites(Path fixture) throws IOException {
    extractArchive(fixture);
    startSite("data");

    List<String> expectedRecords = Files.readAllLines(directory.resolve("merged.jsonl"));
    assertThat(execute("scan merged").getLines()).isNotEmpty().hasSameSizeAs(expectedRecords);
    for (JsonNode expected : expectedRecords.stream().map(Json::parse).toList()) {
      String key = expected.get("key").asText();
      JsonNode actual = execute("get merged " + key).parseJson();
      for (String member : List.of("fields", "deleted_concurrently")) {
        assertThat(actual.get(member)).as(key).isEqualTo(expected.get(member));
      }
      assertThat(actual.get("conflicts").findValues("value"))
          .as(key)
          .containsAll(expected.get("conflicts").findValues("value"));
    }
  }

  @ParameterizedTest
  @MethodSource("listFixturesWithHistory")
  void preservesHistoryFieldTypesEventTimesAndLargeRecords(Path fixture) throws IOException {
    extractArchive(fixture);
    startSite("data");

    assertThat(execute("scan audited").getLines()).hasSize(4);
    assertThat(execute("get audited large").parseJson().at("/fields/notes").asText())
        .startsWith("1,2,3,")
        .endsWith(",999,1000");
    assertThat(execute("query audited by_name -w name.$fold1=zoe").getLines())
        .containsExactly("person");
    assertThat(execute("history audited person").getLines()).hasSize(2);
    execute("update audited first --set age=old --overwrite").assertFailure(1, "type_mismatch");
    execute("update audited person --set name=Zoe --overwrite --event-time 2027-01-01T00:00:00Z")
        .assertFailure(1, "precondition_failed");
    execute("revert audited --job correction").assertSuccess();
    assertThat(execute("get audited person").parseJson().at("/fields/age").asInt()).isEqualTo(4);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresBackups(Path fixture) throws IOException {
    extractArchive(fixture);
    Path backups = directory.resolve("backups");
    CommandResult.execute("backup verify " + backups).assertSuccess();
    startSite("empty-data");

    execute("backup restore " + backups).assertSuccess();
    executeWith("reader-token", "get cases typed").assertFailure(1, "unauthenticated");
    execute("token enable reader").assertSuccess();
    assertContent("conflicted", "typed");
  }

  private void assertContent(String... expectedKeys) throws IOException {
    assertThat(execute("scan cases").getLines())
        .map(line -> Json.parse(line).path("key").asText())
        .containsExactlyInAnyOrder(expectedKeys);
    assertThat(getRecord("typed").get("fields")).isEqualTo(Json.parse(EXPECTED_FIELDS));
    assertThat(getRecord("typed").at("/fields/weight")).hasToString("61.50");
    assertThat(getRecord("conflicted").at("/conflicts/status").findValuesAsText("value"))
        .containsExactly("closed", "open");
    assertThat(execute("conflicts cases").getLines()).containsExactly("conflicted");
    execute("update cases erased --set status=open").assertFailure(1, "erased");

    Polling.waitUntil(
        "the indexes are ready",
        Duration.ofMinutes(1),
        () -> execute("index list cases").getLines().stream().allMatch(i -> i.contains("ready")));
    assertThat(execute("query cases by_area -w address.postcode=02134").getLines())
        .containsExactlyInAnyOrder(expectedKeys);
    assertThat(execute("query cases by_patient -w patient_id=p-1").getLines())
        .containsExactly("typed");

    executeWith("reader-token", "get cases typed").assertSuccess();
    executeWith("reader-token", "delete cases typed").assertFailure(1, "forbidden");

    // Only a counter accepts an increment, and only a set accepts an add.
    execute("update cases typed --increment contact_count=1 --add symptoms=rash").assertSuccess();
    assertThat(getRecord("typed").at("/fields/contact_count").asInt()).isEqualTo(6);
    execute("verify --scan --wait 60").assertSuccess();
  }

  private void extractArchive(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(entry.toString().substring(1));
        Files.createDirectories(target.getParent());
        Files.copy(entry, target);
      }
    }
  }

  /** Starts the nodes on free ports; the overrides replace the endpoints in the stored layout. */
  private void startSite(String dataDirectoryName) throws IOException {
    int basePort = FreePorts.findRange(2 * NODE_COUNT);
    List<ClusterConfig.Node> nodes =
        IntStream.range(0, NODE_COUNT).mapToObj(id -> createNode(id, basePort + 2 * id)).toList();
    List<DialOverride> overrides =
        nodes.stream().map(node -> new DialOverride(0, node.id(), node.peerEndpoint())).toList();
    for (ClusterConfig.Node node : nodes) {
      Path file = ClusterInitializer.getConfigFile(directory, "site0", node.id());
      NodeConfig stored = NodeConfig.read(file);
      var cluster =
          new ClusterConfig(
              List.of(new ClusterConfig.Site("site0", nodes)),
              stored.cluster().partitionCount(),
              stored.cluster().shardCount(),
              stored.cluster().secrets());
      NodeConfig config =
          stored
              .withCluster(cluster)
              .withNode(0, node, file.resolveSibling(dataDirectoryName))
              .withDialOverrides(overrides);
      servers.add(Server.start(config));
      url = config.getClientUrl();
    }
    Polling.waitUntil(
        "the site is healthy",
        Duration.ofMinutes(1),
        () -> execute("status").output().contains("healthy"));
  }

  private static ClusterConfig.Node createNode(int id, int port) {
    return new ClusterConfig.Node(id, "zone" + id, "127.0.0.1:" + (port + 1), "127.0.0.1:" + port);
  }

  private JsonNode getRecord(String key) {
    return execute("get cases " + key).parseJson();
  }

  private CommandResult execute(String commandLine) {
    return executeWith("admin-token", commandLine);
  }

  private CommandResult executeWith(String tokenFile, String commandLine) {
    return CommandResult.execute(
        "%s --url %s --token-file %s".formatted(commandLine, url, directory.resolve(tokenFile)));
  }
}
