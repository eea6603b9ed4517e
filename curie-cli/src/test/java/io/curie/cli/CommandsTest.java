package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.Json;
import io.curie.cli.dev.DevCluster;
import io.curie.client.CurieClient;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.Order;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the commands against two sites of three processes that use TLS. */
@Timeout(300)
final class CommandsTest extends TlsClusterFixture {
  @Test
  void editsAndDeletesARecord() {
    execute("table create edits").assertSuccess();
    String update =
        "update edits a/ü?%+ --set postcode=02134 --set dose:=1.50 --set mass:=1e3"
            + " --add symptoms=fever --increment contacts=2 --idempotency-key first";
    execute(update).assertSuccess();
    String version = execute(update).parseJson().path("version").asText();

    assertThat(
            execute("get edits a/ü?%+ --site site1 --after=" + version).parseJson().path("fields"))
        .hasToString(
            """
            {"contacts":2,"dose":1.50,"mass":1e3,"postcode":"02134","symptoms":["fever"]}""");
    execute("update edits a/ü?%+ --set a=b --require absent")
        .assertFailure(1, "precondition_failed");
    execute("delete edits a/ü?%+").assertFailure(1, "context_required");
    execute("delete edits a/ü?%+ --overwrite").assertSuccess();
    execute("get edits a/ü?%+").assertFailure(3, "not_found");
    execute("get missing k").assertFailure(3, "unknown_table");
    execute("erase edits mistyped --yes --wait").assertFailure(3, "nothing was erased");
    execute("update edits mistyped --set a=b").assertSuccess();
    execute("erase edits erased --yes --allow-absent --wait 0").assertSuccess();
    assertThat(execute("erase edits erased --yes").assertSuccess().output()).contains("purged");
    execute("update edits erased --set a=b").assertFailure(1, "erased");
  }

  @Test
  void appliesABatchWholeOrNotAtAll() {
    execute("table create batches").assertSuccess();
    String batch =
        "batch batches [{\"key\":\"a\",\"increment\":{\"n\":1}},{\"key\":\"b\",\"increment\":{\"n\":1},\"require\":\"%s\"}]";
    execute(batch.formatted("exists")).assertFailure(1, "operations[1]: require=exists");
    execute("get batches a").assertFailure(3, "not_found");
    execute("batch batches {}").assertFailure(2, "must be an array");

    String command = batch.formatted("absent") + " --idempotency-key first";
    String version = execute(command).parseJson().path("version").asText();
    assertThat(execute(command).parseJson().path("version").asText()).isEqualTo(version);
    for (String key : List.of("a", "b")) {
      assertThat(
              execute("get batches " + key + " --site site1 --after=" + version)
                  .parseJson()
                  .path("fields"))
          .hasToString("{\"n\":1}");
    }
  }

  @Test
  void administratorOfOneTableCanRepeatAnErasure() throws IOException {
    execute("table create private").assertSuccess();
    execute("update private k --set a=b").assertSuccess();
    String token =
        execute("token create privacy --role admin --table private").assertSuccess().output();
    String command =
        "erase private k --yes --wait 0 --token-file "
            + Files.writeString(directory.resolve("privacy-token"), token);

    execute(command).assertSuccess();
    execute(command).assertSuccess();
    execute("token revoke privacy").assertSuccess();
  }

  @Test
  void savesAStaleFormAndResolvesItsConflict() {
    execute("table create forms").assertSuccess();
    execute("update forms k --set lab=pending --set status=open").assertSuccess();
    String context = execute("get forms k").parseJson().path("context").asText();
    String newerEdit = "update forms k --set lab=positive --set status=closed";
    execute(newerEdit).assertFailure(1, "context_required");
    execute(newerEdit + " --overwrite").assertSuccess();

    execute("update forms k --form {\"lab\":\"negative\",\"status\":\"open\"} --context " + context)
        .assertSuccess();
    JsonNode record = execute("get forms k").parseJson();
    execute(
            "resolve forms k lab --discard %s --context %s"
                .formatted(
                    record.at("/conflicts/lab/0/id").asText(), record.path("context").asText()))
        .assertSuccess();

    assertThat(execute("get forms k").parseJson().path("fields"))
        .hasToString("{\"lab\":\"positive\",\"status\":\"closed\"}");
    assertThat(execute("conflicts forms").getLines()).isEmpty();
  }

  @Test
  void readWithoutContextCannotBeUsedForAWrite() throws Exception {
    try (CurieClient client = connectClient()) {
      // This table would let a write without any context overwrite.
      Table table = client.getTable("reports");
      table.create(/* requireContext= */ false);
      table.getIndex("by_status").create("status");
      table.getIndex("by_status").waitUntilReady(Duration.ofMinutes(1));
      table.update("k", Update.builder().set("status", "open").build());
      Table reader = table.withoutContext();
      List<CurieRecord> records = new ArrayList<>(List.of(reader.get("k").orElseThrow()));
      records.add(reader.multiGet(List.of("k"), null).getFirst().orElseThrow());
      reader.scan(10).forEach(records::add);
      reader
          .getIndex("by_status")
          .queryRecords(Where.ALL, Order.ANY, 10, List.of())
          .forEach(records::add);

      assertThat(records).hasSize(4);
      for (CurieRecord record : records) {
        assertThat(record.getField("status")).contains(Value.of("open"));
        assertThat(record.getContext()).isEmpty();
        assertThatThrownBy(record::delete).hasMessageContaining("context is empty");
        assertThatThrownBy(() -> record.edit().set("status", "closed").save())
            .hasMessageContaining("context is empty");
      }
      assertThat(table.get("k").orElseThrow().getContext()).isNotEmpty();
    }
    for (String command : List.of("get reports k", "query reports by_status --fields status")) {
      JsonNode record = execute(command + " --omit-context").parseJson();
      assertThat(record.at("/fields/status").asText()).isEqualTo("open");
      assertThat(record.path("context").textValue()).isEmpty();
    }
    execute("update reports k --set status=closed --context=").assertFailure(2, "invalid_request");
    execute("delete reports k --context=").assertFailure(2, "invalid_request");
  }

  private static CurieClient connectClient() throws IOException {
    var cluster = DevCluster.open(directory).describe();
    String url = cluster.sites().getFirst().nodes().getFirst().http();
    return CurieClient.builder(url)
        .token(cluster.token())
        .trustedCertificates(Path.of(cluster.caCertificate()))
        .build();
  }

  @Test
  void deleteAcceptsContextOfManyCounters() {
    var command = new StringBuilder("update counters k");
    for (int index = 0; index < 3000; index++) {
      command.append(" --increment c").append(index).append("=1");
    }
    execute("table create counters").assertSuccess();
    execute(command.toString()).assertSuccess();
    String context = execute("get counters k").parseJson().path("context").asText();

    execute("delete counters k --context=" + context).assertSuccess();
    execute("get counters k").assertFailure(3, "not_found");
  }

  @Test
  void queriesCountsAndLists() {
    execute("table create people").assertSuccess();
    for (int age : List.of(70, 9, 30)) {
      execute("update people p%d --set town=Leeds --set age:=%1$d".formatted(age)).assertSuccess();
    }
    execute("index create people by_town town age").assertSuccess();

    String query = "query people by_town -w town=Leeds --order desc";
    assertThat(execute(query).getLines()).containsExactly("p70", "p30", "p9");
    assertThat(
            execute(query + " -w age:={\"lt\":70} --limit 1 --fields age")
                .parseJson()
                .path("fields"))
        .hasToString("{\"age\":30}");
    assertThat(execute("count people by_town --group-by town").parseJson().path("groups"))
        .isEqualTo(Json.parse("[{\"value\": \"Leeds\", \"count\": 3}]"));
    assertThat(execute(query + " --filter age:=9 --include-conflicts").getLines())
        .containsExactly("p9");
    assertThat(
            execute("count people by_town --group-by town --group-by age:week")
                .parseJson()
                .path("groups"))
        .isEqualTo(Json.parse("[{\"value\": [\"Leeds\", null], \"count\": 3}]"));
    assertThat(execute("conflicts people --field age").assertSuccess().output()).isEmpty();
    assertThat(execute("scan people").getLines()).hasSize(3);
    assertThat(execute("changes people").assertSuccess().output()).contains("p70", "p30", "p9");
    assertThat(execute("changes people --cursor now").getLines()).hasSize(1);
    String segment = "changes people --fields age --any-site --segment-count 2 --segment ";
    assertThat(execute(segment + 0).output() + execute(segment + 1).output())
        .contains("p70", "p30", "p9")
        .doesNotContain("Leeds");
    execute("changes people --cursor=").assertFailure(2, "--cursor is empty");
    assertThat(execute("table list").assertSuccess().output()).contains("people");
    assertThat(execute("index list people").assertSuccess().output()).contains("by_town");
    execute("index drop people by_town").assertSuccess();
    execute(query).assertFailure(3, "unknown_index");
  }

  @Test
  void verifyNamesTheKeysThatDifferUntilTheHeal() {
    execute("table create split").assertSuccess();
    execute("index create split by_status status").assertSuccess();
    execute("update split same --set status=open").assertSuccess();
    execute("verify split --wait 60").assertSuccess();

    execute("dev cut 0 1").assertSuccess();
    try {
      execute("update split edited --site 0 --set status=open").assertSuccess();
      execute("update split edited --site 1 --set status=closed").assertSuccess();
      CommandResult result = execute("verify split");
      result.assertFailure(1, "verification failed");
      assertThat(result.output())
          .contains("split/edited: the record differs")
          .doesNotContain("same");
      assertThat(execute("dev status").assertSuccess().output()).containsPattern("0:1 +cut");
    } finally {
      execute("dev heal").assertSuccess();
    }
    execute("verify split --wait 60").assertSuccess();
    assertThat(execute("conflicts split --site 1").getLines()).containsExactly("edited");
    assertThat(execute("status").assertSuccess().output()).contains("site0", "site1");
  }

  @Test
  void tokenIsScopedAndRevocable() throws IOException {
    execute("table create scoped").assertSuccess();
    Path tokenFile = directory.resolve("reader-token");
    Files.writeString(
        tokenFile,
        execute("token create reader --role read --table scoped").assertSuccess().output());
    String target =
        " --url %s --token-file %s --ca-file %s"
            .formatted(readFirstNode().http(), tokenFile, directory.resolve("ca.pem"));

    CommandResult.execute("scan scoped" + target).assertSuccess();
    CommandResult.execute("update scoped k --set a=b" + target).assertFailure(1, "forbidden");
    assertThat(execute("token list").assertSuccess().output()).contains("reader");
    execute("token revoke reader").assertSuccess();
    CommandResult.execute("scan scoped" + target).assertFailure(1, "unauthenticated");
  }

  @Test
  void forbiddenDropDeletesNoRecord() throws IOException {
    execute("table create protected").assertSuccess();
    execute("update protected k --set a=b").assertSuccess();
    Path tokenFile = directory.resolve("writer-token");
    Files.writeString(
        tokenFile, execute("token create writer --role write").assertSuccess().output());

    execute("table drop protected --delete-all-records --token-file " + tokenFile)
        .assertFailure(1, "forbidden");
    execute("get protected k").assertSuccess();
    execute("table drop protected --delete-all-records").assertSuccess();
    execute("get protected k").assertFailure(3, "unknown_table");
  }

  @Test
  void successorOfExpiringTokenNeedsALifetime() {
    execute("token create locum --role read --expires-in-days 7").assertSuccess();
    execute("token rotate locum").assertFailure(2, "--expires-in-days");
    execute("token rotate locum --expires-in-days 7").assertSuccess();
  }

  @Test
  void downAndUpKeepTheDataAndUpdateTheClusterFile() throws IOException {
    execute("table create kept").assertSuccess();
    execute("update kept k --set a=b").assertSuccess();
    Long previousPid = readFirstNode().pid();

    execute("dev down").assertSuccess();
    assertThat(readFirstNode().running()).isFalse();
    execute("dev up").assertSuccess();

    assertThat(readFirstNode().pid()).isNotEqualTo(previousPid);
    JsonNode record = execute("get kept k").parseJson();
    assertThat(record.at("/fields/a").asText()).isEqualTo("b");
  }

  @Test
  void replacingANodeKeepsTheData() throws IOException {
    execute("table create moved --site 1").assertSuccess();
    execute("update moved k --site 1 --set a=b").assertSuccess();
    execute("dev remove-node --site 1").assertFailure(1, "add a node first");

    execute("dev add-node --site 1").assertSuccess();
    execute("dev remove-node --site 1 --node 1").assertSuccess();

    assertThat(ClusterFile.read(directory).sites().get(1).nodes())
        .extracting(ClusterFile.Node::id)
        .containsExactly(0, 2, 3);
    execute("update moved k --site 1 --set c=d").assertSuccess();
    execute("verify moved --wait 60").assertSuccess();
    assertThat(execute("get moved k").parseJson().path("fields").size()).isEqualTo(2);
  }

  private static ClusterFile.Node readFirstNode() throws IOException {
    return ClusterFile.read(directory).sites().getFirst().nodes().getFirst();
  }
}
