package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.RecordContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No record with a generated key holds values of two rows. */
final class GeneratedKeysTest extends TransferFixture {

  @Test
  void rowThatDiffersFromItsRecordIsRejected() throws IOException {
    createTable("reused");
    execute(createCommand("reused", "first.csv", "name,town\nAnn,Leeds\n")).assertSuccess();
    Map<String, RecordContent> expected = readTable("reused");

    for (String text :
        List.of("result\npositive\n", "name\nAnn\n", "name,town,result\nAnn,Leeds,positive\n")) {
      for (String option : List.of("", " --overwrite", " --replace", " --dry-run")) {
        execute(createCommand("reused", "second.csv", text) + option)
            .assertFailure(2, "use a new prefix");
      }
    }

    assertThat(readTable("reused")).isEqualTo(expected);
  }

  @Test
  void repeatedFileIsUnchanged() throws IOException {
    createTable("repeated");
    String text =
        """
        {"n": 1.50, "e": 1e3, "tags": ["b", "a", "b"], "visits": 3, "lab": {"site": {}, "x": null}}
        {"tags": [], "visits": 0, "list": [2, {"a": 1}], "text": ""}
        {}
        """;
    String command =
        createCommand("repeated", "repeated.jsonl", text) + " -t tags=set -t visits=counter";
    execute(command).assertSuccess();

    assertThat(execute(command).getLines())
        .containsExactly("0 created, 0 updated, 3 unchanged, 0 rejected");
  }

  @Test
  void concurrentImportsMergeNoRows() throws IOException {
    createTable("racing");
    String names = createCommand("racing", "names.jsonl", "{\"name\":\"Ann\"}\n".repeat(900));
    String results = createCommand("racing", "results.jsonl", "{\"result\":1}\n".repeat(900));

    var first = CompletableFuture.supplyAsync(() -> execute(names));
    String errors = execute(results).errors() + first.join().errors();

    assertThat(errors).contains("use a new prefix");
    assertThat(readTable("racing").values())
        .hasSize(900)
        .allMatch(record -> record.fields().size() == 1);
  }

  @Test
  void sitesOfASplitGenerateDifferentKeys() throws IOException {
    createTable("split");
    execute("table create split --site 1").assertSuccess();
    String site = cluster.describe().sites().get(1).name();
    String names = createCommand("split", "split-names.csv", "name\nAnn\n");
    String results = createCommand("split", "split-results.csv", "result\npositive\n");
    String prefixedResults = results.replace("keys lab-", "keys " + site + ":lab-");
    execute("dev cut 0").assertSuccess();
    try {
      execute(names).assertSuccess();
      execute(results + " --site 1").assertFailure(2, "--generate-keys " + site + ":PREFIX");
      execute(prefixedResults).assertFailure(2, "only site " + site);
      execute(prefixedResults + " --site 1").assertSuccess();
    } finally {
      execute("dev heal").assertSuccess();
    }

    execute("verify --scan split --wait 60").assertSuccess();
    assertThat(readTable("split")).containsOnlyKeys("lab-1", site + ":lab-1");
    assertThat(readTable("split").values()).allMatch(record -> record.fields().size() == 1);
  }

  private static String createCommand(String table, String fileName, String text)
      throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), text);
    return "import " + table + " " + file + " --generate-keys lab-";
  }
}
