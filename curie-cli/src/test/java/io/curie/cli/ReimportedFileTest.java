package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.client.Table;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Update;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports of edited exports and of corrected rejected rows. */
final class ReimportedFileTest extends TransferFixture {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          spaces  | jsonl | ":                   | '": '     | 3 | ''
          emptied | jsonl | line 2[^"]*          | ''        | 3 | ''
          split   | jsonl | "3"}                 | "3"}/{}   | 3 | no saved _key
          removed | jsonl | .*_error.*           | ''        | 2 | no saved _key
          columns | csv   | (?m)^"[^"]*","[^"]*", | ''       | 2 | no saved _key
          """)
  void correctedRejectsChangeNoOtherRecord(
      String name, String format, String regex, String replacement, int recordCount, String error)
      throws IOException {
    createTable(name);
    Path file =
        Files.writeString(
            directory.resolve(name + "." + format),
            format.equals("csv")
                ? "name,age\nAnn,1\nBo,three\nCy,5\n"
                : "{\"age\":1}\n{\"age\":\"three\"}\n{\"age\":5}\n");
    String options = " --generate-keys w- -t age=number --replace";
    execute("import " + name + " " + file + options).assertFailure(2, "age");
    Map<String, RecordContent> expected = readTable(name);
    Path rejects = Path.of(file + ".rejected." + format);
    replaceInFile(rejects, "three", "3");
    replaceInFile(rejects, regex, replacement.replace('/', '\n'));

    CommandResult result = execute("import " + name + " " + rejects + options);

    assertThat(readTable(name)).containsAllEntriesOf(expected).hasSize(recordCount);
    if (error.isEmpty()) {
      result.assertSuccess();
    } else {
      result.assertFailure(2, error);
      if (format.equals("jsonl")) {
        execute("import " + name + " " + rejects + ".rejected.jsonl" + options)
            .assertFailure(2, error);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "the merge compares values, not writes",
      withExceptions = AssertionError.class)
  void removalKeepsAnElementThatWasAddedAgain() throws IOException {
    Table table = createTable("readded");
    Path file = exportCase("readded", "jsonl");
    replaceInFile(file, ",\"fever\"", "");
    table.get("k").orElseThrow().edit().remove("symptoms", "fever").save();
    table.update("k", Update.builder().add("symptoms", "fever").build());

    execute("import readded " + file);

    assertThat(execute("get readded k").output()).contains("fever");
  }

  @Test
  @ExpectedToFail(
      value = "the merge compares values, not writes",
      withExceptions = AssertionError.class)
  void counterEditCountsOnceAroundADecrement() throws IOException {
    Table table = createTable("decremented");
    Path file = exportCase("decremented", "jsonl");
    replaceInFile(file, "\"contacts\":2", "\"contacts\":3");
    execute("import decremented " + file).assertSuccess();
    table.update("k", Update.builder().increment("contacts", -1).build());

    execute("import decremented " + file);

    assertThat(execute("get decremented k").parseJson().at("/fields/contacts").asInt())
        .isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "_base lacks the conflict around a selected member",
      withExceptions = AssertionError.class)
  void editOfASelectedMemberReplacesItsValueInAConflict() throws IOException {
    Table table = createTable("selected");
    table.update("k", Update.builder().set("name", "Ann").build());
    var read = table.get("k").orElseThrow();
    read.edit().set("address", Map.of("street", "Elm")).save();
    read.edit().set("address", Map.of("city", "Bostn", "street", "Oak")).save();
    Path file = directory.resolve("selected.csv");
    execute("export selected " + file + " --fields address.city").assertSuccess();
    replaceInFile(file, "Bostn", "Boston");

    execute("import selected " + file).assertSuccess();

    assertThat(execute("get selected k").output()).contains("Boston").doesNotContain("Bostn");
  }

  @Test
  void pipedTotalWithoutALineEndIsReportedAsATotal() {
    createTable("total");
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream("key,n\nc1,3\nc2,4\nTotal,7".getBytes(UTF_8)));
    try {
      execute("import total - --format csv --rejects " + directory.resolve("total.csv"))
          .assertFailure(2, "a row of totals");
    } finally {
      System.setIn(standardInput);
    }
  }
}
