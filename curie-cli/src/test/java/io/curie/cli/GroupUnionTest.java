package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.support.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user with several groups may do what any of them permits, and nothing else. */
@Timeout(300)
final class GroupUnionTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;
  private static MockProvider provider;

  @BeforeAll
  static void startCluster(@TempDir Path providerDirectory) throws Exception {
    provider = new MockProvider(providerDirectory);
    cluster = DevCluster.create(directory, ClusterShape.of(1, 1));
    execute(
            "provider %s --audience curie --provider-ca-file %s"
                .formatted(provider.issuer, provider.caCertificate))
        .assertSuccess();
    cluster.start(RunOptions.SMALL);
    for (String group :
        List.of(
            "clinic --role write -w region=south -w clinic=c12",
            "north --role write -w region=north",
            "clerks --role write -w region=north --hide hiv",
            "west --role read -w region=west --hide notes",
            "analysts --role read --hide hiv,notes",
            "readers --role read",
            "charts --role count -w region=west",
            "east-charts --role count -w region=east -w clinic=c12 --field status,region",
            "south-charts --role count -w region=south -w clinic=c12 --field status,region")) {
      execute("token create %s --group %s".formatted(group.split(" ", -1)[0], group))
          .assertSuccess();
    }
    createTable("cases");
    execute("index create cases by_status status").assertSuccess();
    execute("index create cases by_hiv region hiv").assertSuccess();
    Polling.waitUntil(
        "the indexes are ready",
        Duration.ofSeconds(60),
        () -> execute("index list cases").output().split("ready", -1).length == 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    provider.close();
    cluster.close();
  }

  private static void createTable(String table) {
    execute("table create " + table + " --history-days 3").assertSuccess();
    for (String region : List.of("north", "south", "west", "east")) {
      execute(
              "update %s %2$s --set region=%2$s --set clinic=c12 --set status=open --set hiv=secret --set notes=text"
                  .formatted(table, region))
          .assertSuccess();
    }
  }

  private static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }

  private static CommandResult execute(String groups, String commandLine) throws Exception {
    String token = provider.signClaims(provider.createClaims("u", groups.split(",", -1)));
    return execute(
        commandLine + " --token-file " + Files.writeString(directory.resolve("token"), token));
  }

  private static List<JsonNode> readLines(String groups, String commandLine) throws Exception {
    return execute(groups, commandLine).assertSuccess().getLines().stream()
        .map(Json::parse)
        .toList();
  }

  private static JsonNode scanRecord(String groups, String arguments, String key) throws Exception {
    return readLines(groups, "scan " + arguments).stream()
        .filter(record -> record.path("key").asText().equals(key))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void readsReachTheRecordsOfEachGroup() throws Exception {
    String groups = "clinic,clerks,west";

    assertThat(readLines(groups, "scan cases"))
        .map(
            each ->
                each.path("key").asText()
                    + each.path("fields").has("hiv")
                    + each.path("fields").has("notes"))
        .containsExactlyInAnyOrder("northfalsetrue", "southtruetrue", "westtruefalse");
    assertThat(execute(groups, "count cases by_status -w status=open").output()).contains("3");
    execute(groups, "get cases south").assertSuccess();
    execute(groups, "get cases east").assertFailure(3, "not_found");
    assertThat(execute(groups, "history cases south").output()).contains("secret", "text");
    assertThat(execute(groups, "history cases north").output())
        .contains("text")
        .doesNotContain("secret");
    assertThat(execute(groups, "history cases east").output()).doesNotContain("open");
  }

  @Test
  void conditionNeedsItsFieldInAllRecordsThatItCanMatch() throws Exception {
    assertThat(execute("north,analysts", "query cases by_hiv -w region=north").output())
        .contains("north");
    execute("north,analysts", "query cases by_hiv -w region=west").assertFailure(1, "forbidden");
    execute("clerks,west", "query cases by_hiv -w region=north").assertFailure(1, "forbidden");
    assertThat(execute("clerks,readers", "query cases by_hiv -w region=north").output())
        .contains("north");
  }

  @Test
  void countingGroupReplacesNoGroupWithOtherRecords() throws Exception {
    assertThat(
            execute("clinic,charts", "count cases by_status -w status=open")
                .assertSuccess()
                .output())
        .contains("1");
  }

  private static JsonNode countCases(String groups, String arguments) throws Exception {
    return execute(groups, "count cases " + arguments).assertSuccess().parseJson();
  }

  @Test
  void countHasTheRecordsOfEachGroupThatMayListItsFields() throws Exception {
    String arguments = "by_status -w status=open";

    assertThat(countCases("east-charts,south-charts", arguments).path("count").asInt())
        .isEqualTo(2);
    JsonNode counts = countCases("east-charts,south-charts,north", arguments);
    assertThat(counts.path("count").asInt()).isEqualTo(3);
    assertThat(counts.has("suppressed")).isFalse();
  }

  @Test
  void countRevealsNoSmallCountOfAGroupWithoutItsField() throws Exception {
    execute("east-charts,charts", "count cases by_status -w status=open")
        .assertFailure(1, "forbidden");
    execute("north,charts", "count cases by_hiv -w region=west").assertFailure(1, "forbidden");
    JsonNode counts = countCases("north,charts", "by_status -w status=open");
    assertThat(counts.path("count").asInt()).isEqualTo(1);
    assertThat(counts.path("suppressed").asBoolean()).isTrue();
    assertThat(countCases("north,charts", "by_hiv -w region=north").has("suppressed")).isFalse();
  }

  @Test
  void operationsOfABulkUseDifferentGroups() throws Exception {
    createTable("samples");
    String batch =
        """
        batch samples [{"key":"%s","set":{"hiv":"edited"},"overwrite":true},\
        {"key":"%s","set":{"status":"closed"},"overwrite":true}]\
        """;

    execute("clinic,clerks", batch.formatted("south", "north")).assertSuccess();
    execute("clinic,clerks", batch.formatted("north", "south")).assertFailure(1, "forbidden");

    assertThat(execute("get samples south").output()).contains("edited", "open");
    assertThat(execute("get samples north").output()).contains("secret", "closed");
  }

  @Test
  void bulkOfAUserWithManyGroupsEndsSoon() throws Exception {
    createTable("loads");
    List<String> groups = IntStream.range(0, 60).mapToObj(index -> "ward" + index).toList();
    for (String group : groups) {
      execute(
              "token create %s --group %1$s --role write -w region=north -w ward=%1$s --hide hiv"
                  .formatted(group))
          .assertSuccess();
    }
    String token = provider.signClaims(provider.createClaims("u", groups.toArray(String[]::new)));
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    String body =
        IntStream.range(0, 10_000)
            .mapToObj(
                "{\"key\":\"k%d\",\"set\":{\"region\":\"north\",\"ward\":\"ward7\"}}"::formatted)
            .collect(Collectors.joining(",", "{\"operations\":[", "]}"));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/tables/loads/bulk"))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .timeout(Duration.ofSeconds(60))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();

    try (HttpClient client = HttpClient.newHttpClient()) {
      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
    }
    execute("get loads k9999").assertSuccess();
  }

  @Test
  void scannedRecordHasTheFieldsAndContextOfItsWritingGroup() throws Exception {
    createTable("visits");

    assertThat(scanRecord("clerks,readers", "visits", "north").path("fields").has("hiv")).isFalse();
    assertThat(
            execute("clerks,readers", "get visits north --omit-context")
                .parseJson()
                .at("/fields/hiv")
                .asText())
        .isEqualTo("secret");
    assertThat(scanRecord("north,analysts", "visits", "west").path("fields").has("hiv")).isFalse();
    String context = scanRecord("north,analysts", "visits", "north").path("context").asText();
    execute("north,analysts", "delete visits north --context " + context).assertSuccess();
  }

  @Test
  void readWithoutAContextHidesOnlyWhatAllGroupsHide() throws Exception {
    execute("token create visitors --group visitors --role read -w region=west --hide hiv")
        .assertSuccess();

    assertThat(execute("west,visitors", "get cases west --omit-context").output())
        .contains("secret", "text");
    assertThat(execute("west,analysts", "get cases west --omit-context").output())
        .contains("secret")
        .doesNotContain("notes");
  }

  @Test
  void importClearsAFieldThatOnlyAnotherRecordsGroupHides() throws Exception {
    createTable("edits");
    Path file = directory.resolve("edits.csv");
    execute("north,west", "export edits " + file).assertSuccess();
    Files.writeString(file, Files.readString(file).replace("\"text\"", ""));

    execute("north,west", "import edits " + file);

    assertThat(execute("get edits north").parseJson().path("fields").has("notes")).isFalse();
  }

  @Test
  void conflictsOfAFieldAreListedBesideAGroupThatHidesIt() throws Exception {
    execute("north,west", "conflicts cases --field notes").assertSuccess();
  }

  @Test
  void exportHasTheFieldsOfAReadingGroup() throws Exception {
    Path file = directory.resolve("cases.jsonl");

    execute("clerks,readers", "export cases " + file).assertSuccess();

    assertThat(Files.readAllLines(file)).allMatch(line -> line.contains("secret"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"jsonl", "csv"})
  void importWritesNoExportedFieldThatItsContextHasNotRead(String format) throws Exception {
    createTable(format);
    Path file = directory.resolve("read-only." + format);
    execute("clerks,readers", "export %s %s --consistent".formatted(format, file)).assertSuccess();
    String text = Files.readString(file);
    assertThat(text.split("secret", -1)).hasSize(5);
    execute("update %s north --set hiv=newer --overwrite".formatted(format)).assertSuccess();

    String importLine = "import %s %s".formatted(format, file);
    Files.writeString(file, text.replace("open", "closed"));
    execute(importLine).assertSuccess();
    String cell = format.equals("csv") ? "\"secret\"" : "\"hiv\":\"secret\",";
    for (String edited : List.of(text.replace("secret", "edited"), text.replace(cell, ""))) {
      Files.writeString(file, edited);
      assertThat(execute(importLine).toString()).contains("could only read it");
    }

    JsonNode record = execute("get %s north".formatted(format)).parseJson();
    assertThat(record.at("/fields/status").asText()).isEqualTo("closed");
    assertThat(record.at("/fields/hiv").asText()).isEqualTo("newer");
    assertThat(record.path("conflicts")).isEmpty();
    Files.writeString(file, text);
    execute("table create copy" + format).assertSuccess();
    execute("import copy%s %s".formatted(format, file)).assertSuccess();
    assertThat(execute("get copy%s north".formatted(format)).output()).contains("secret");
  }

  @Test
  void exportOmitsAFieldThatAllGroupsOfItsRecordHide() throws Exception {
    Path file = directory.resolve("hidden.jsonl");

    execute("clerks,west,analysts", "export cases " + file).assertSuccess();

    assertThat(Files.readAllLines(file))
        .hasSize(4)
        .filteredOn(line -> line.contains("secret"))
        .singleElement()
        .asString()
        .contains("west");
  }

  @Test
  void eachWritingGroupWritesItsOwnRecords() throws Exception {
    createTable("tests");
    String groups = "clinic,clerks,west";

    execute(groups, "update tests north --set notes=edited --overwrite").assertSuccess();
    execute(groups, "update tests south --set notes=edited --overwrite").assertSuccess();
    execute(groups, "update tests south --set hiv=edited --overwrite").assertSuccess();
    execute(groups, "update tests new --set region=south --set clinic=c12").assertSuccess();
    for (String arguments :
        List.of(
            "north --set hiv=edited",
            "north --set region=south",
            "west --set status=closed",
            "other --set region=south")) {
      execute(groups, "update tests " + arguments + " --overwrite").assertFailure(1, "forbidden");
    }
  }
}
