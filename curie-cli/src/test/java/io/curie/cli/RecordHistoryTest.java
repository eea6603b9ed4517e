package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.Json;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.client.BulkWriter;
import io.curie.client.CurieClient;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.Update;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** History, reverts and what backups keep, through the commands and Java, on two single nodes. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RecordHistoryTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = DevCluster.create(directory.resolve("cluster"), ClusterShape.of(2, 1));
    cluster.start(RunOptions.SMALL);
    execute("table create cases --history-days 30").assertSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void revertOfAnImportKeepsEarlierAndLaterEdits() throws IOException {
    execute("table create imported --history-days 1").assertSuccess();
    execute("update imported a --set status=open --set phone=1 --increment visits=2")
        .assertSuccess();
    execute("update imported b --set status=open").assertSuccess();
    Path file =
        Files.writeString(
            directory.resolve("wrong.csv"),
            "id,status,visits\na,wrong,9\nb,wrong,9\nnew,wrong,9\n");
    execute(
            "import imported "
                + file
                + " --key id -t visits=counter --overwrite --job recode --user Zoë")
        .assertSuccess();
    execute(
            "batch imported [{\"key\":\"a\",\"add\":{\"tags\":[\"x\"]}},{\"key\":\"b\",\"increment\":{\"visits\":1}}] --job recode")
        .assertSuccess();
    execute("update imported b --set status=closed --overwrite --user ann").assertSuccess();

    JsonNode entry = Json.parse(execute("history imported a --limit 2").getLines().getLast());
    assertThat(entry.path("user").asText()).isEqualTo("Zoë");
    assertThat(entry.path("changes").toString().replace('"', '\''))
        .isEqualTo(
            "[{'field':'status','before':'open','after':'wrong'},{'field':'visits','before':2,'after':9}]");
    assertThat(execute("revert imported --job recode --dry-run").assertSuccess().errors())
        .contains("dry run: 3 reverted, 0 unchanged, 0 failed; 1 keep later edits");
    assertThat(execute("revert imported --job recode").assertSuccess().errors())
        .contains("3 reverted");
    execute("verify --wait 60").assertSuccess();
    assertThat(execute("revert imported --job recode -s 1").assertSuccess().errors())
        .contains("0 reverted, 3 unchanged");

    assertThat(execute("get imported a -s 1").parseJson().path("fields"))
        .hasToString("{\"phone\":\"1\",\"status\":\"open\",\"visits\":2}");
    assertThat(execute("get imported b").parseJson().path("fields"))
        .hasToString("{\"status\":\"closed\"}");
    execute("get imported new").assertFailure(3, "does not exist");
    execute("revert imported --job mistyped").assertFailure(3, "no write of job mistyped");
  }

  @Test
  void revertedEditOfAnExportedCounterIsImportedAgain() throws IOException {
    execute("table create edited --history-days 1").assertSuccess();
    execute("update edited a --increment visits=2").assertSuccess();
    Path file = directory.resolve("edited.jsonl");
    execute("export edited " + file).assertSuccess();
    Files.writeString(file, Files.readString(file).replace("\"visits\":2", "\"visits\":7"));
    execute("import edited " + file + " --job first").assertSuccess();
    execute("revert edited --job first").assertSuccess();

    execute("import edited " + file + " --job second").assertSuccess();

    assertThat(execute("get edited a").parseJson().path("fields")).hasToString("{\"visits\":7}");
  }

  @Test
  void tableWithoutHistoryRefusesJobsAndReads() {
    execute("table create plain").assertSuccess();
    execute("update plain a --set x=1 --user ann").assertSuccess();

    for (String command :
        List.of("update plain a --set y=1 --job j", "history plain a", "revert plain --job j")) {
      execute(command).assertFailure(2, "table plain has no history");
    }
    execute("table create plain --history-days 40000").assertFailure(2, "from 0 to 36500");
    execute("update cases a --set x=1 --job a/b").assertFailure(2, "job must match");
  }

  @Test
  void javaClientNamesUsersAndRevertsBulks() throws IOException {
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    try (CurieClient client = CurieClient.builder(url).token(cluster.describe().token()).build()) {
      Table table = client.getTable("java");
      table.getHistory().setRetentionDays(7);
      table.update("k0", Update.builder().set("status", "open").build());
      table.withUser("ann").get("k0").orElseThrow().edit().set("status", "closed").save();
      BulkWriter bulk = table.withJob("visits").createBulk();
      for (int index = 0; index < 1200; index++) {
        bulk.update("k" + index, Update.builder().increment("visits", 1).build());
      }
      assertThat(bulk.execute().countFailures()).isZero();

      assertThat(table.getHistory().listEntries("k0", 2))
          .extracting(entry -> entry.user() + "/" + entry.job())
          .containsExactly("null/visits", "ann/null", "null/null");
      assertThat(table.getHistory().previewRevert("visits")).hasSize(1200);
      assertThat(table.withUser("bob").getHistory().revertJob("visits", _ -> {})).isZero();

      assertThat(table.scan(100)).extracting(CurieRecord::getKey).containsExactly("k0");
      HistoryEntry revert = table.getHistory().readPage("k0", 1, null).entries().getFirst();
      assertThat(revert.operation()).isEqualTo(HistoryEntry.Operation.REVERT);
      assertThat(revert.user()).isEqualTo("bob");
    }
  }

  @Test
  void erasurePurgesTheHistoryAndNamesCopies() throws IOException {
    // Block compression cannot shorten these.
    String marker = "~Qx7#Vk2@Zp9!Jw4";
    String large = marker + new BigInteger(12_000, new Random(1)).toString(36);
    // With these, the value file has too little garbage to be collected without the purge.
    for (int index = 0; index < 10; index++) {
      execute("update cases live" + index + " --set scan=" + large.substring(marker.length()))
          .assertSuccess();
    }
    execute("update cases erased --set name=" + marker + " --set scan=" + large).assertSuccess();
    execute("update cases erased --unset name --unset scan --set x=1 --overwrite").assertSuccess();
    // The checkpoint of this purge writes the large history entries to a value file.
    execute("erase cases other --yes --allow-absent").assertSuccess();
    Path backups = directory.resolve("copied");
    execute("backup create " + backups).assertSuccess();
    execute("backup restore-table " + backups + " cases before").assertSuccess();
    execute("verify --wait 60").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, marker)).anyMatch(file -> file.endsWith(".values"));

    CommandResult erasure = execute("erase cases erased --yes");
    erasure.assertFailure(1, "a copy of the table still holds the record");
    assertThat(erasure.output()).contains("copy before: holds the record");
    assertThat(execute("history cases erased -s 1").assertSuccess().output()).isEmpty();
    assertThat(execute("history before erased -s 1").assertSuccess().output()).contains(marker);

    execute("erase before erased --yes").assertSuccess();
    assertThat(ClusterFiles.findText(cluster, marker)).isEmpty();
    assertThat(execute("erasure-status cases erased").assertSuccess().output())
        .contains("copy before: purged");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void backupKeepsHistoryRestrictionsEventTimesAndFieldTypes() throws IOException {
    Path backups = directory.resolve("backups");
    execute("table create cases --field-types {\"age\":\"integer\"}").assertSuccess();
    String token =
        execute("token create nurse --role read -w region=north --hide hiv").output().strip();
    String asNurse = " --token-file " + Files.writeString(directory.resolve("token"), token);
    execute("update cases north --set region=north --set hiv=positive").assertSuccess();
    execute("update cases south --set region=south").assertSuccess();
    execute("backup create " + backups).assertSuccess();
    execute("update cases north --set result=positive --event-time 2027-01-02T00:00:00Z")
        .assertSuccess();
    execute("backup create " + backups).assertSuccess();
    CommandResult.execute("backup verify " + backups).assertSuccess();
    List<String> history = execute("history cases north").getLines();
    assertThat(history).hasSize(2);

    cluster.wipe(cluster.listNodes(0));
    cluster.wipe(cluster.listNodes(1));
    cluster.start(RunOptions.SMALL);
    execute("backup restore " + backups).assertSuccess();
    execute("verify --wait 120").assertSuccess();

    assertThat(execute("history cases north -s 1").getLines()).isEqualTo(history);
    execute("update cases north --set age=old").assertFailure(1, "integer");
    execute("update cases north --set result=negative --event-time 2027-01-01T00:00:00Z");
    assertThat(execute("get cases north").parseJson().at("/fields/result").asText())
        .isEqualTo("positive");
    execute("token enable nurse");
    assertThat(execute("history cases north" + asNurse).assertSuccess().output())
        .contains("region", "result")
        .doesNotContain("hiv");
    assertThat(execute("history cases south" + asNurse).assertSuccess().output()).isEmpty();
    execute("get cases south" + asNurse).assertFailure(3, "does not exist");
  }

  private static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + cluster.getDirectory());
  }
}
