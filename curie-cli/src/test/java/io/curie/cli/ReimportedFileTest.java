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
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void editOfASelectedMemberKeepsTheOtherMembersInConflict() throws IOException {
    Path file = exportAndCorrectCity("equal", Map.of("city", "Bostn", "street", "Elm"));

    execute("import equal " + file).assertSuccess();
    Map<String, RecordContent> expected = readTable("equal");
    execute("import equal " + file).assertSuccess();

    assertThat(readTable("equal")).isEqualTo(expected);
    assertThat(execute("get equal k").output())
        .contains("Boston", "Elm", "Oak")
        .doesNotContain("Bostn");
  }

  @ParameterizedTest
  @CsvSource({"member, true", "scalar, false"})
  void editOfASelectedMemberKeepsAHiddenValue(String name, boolean isObject) throws IOException {
    Path file = exportAndCorrectCity(name, isObject ? Map.of("city", "Salem") : "Salem");

    execute("import " + name + " " + file).assertSuccess();

    assertThat(execute("get " + name + " k").output()).contains("Boston", "Salem");
  }

  @Test
  void editOfASelectedMemberKeepsALaterValue() throws IOException {
    Path file = exportAndCorrectCity("later", Map.of("street", "Elm"));
    execute("update later k --overwrite --set address.city=Salem").assertSuccess();

    execute("import later " + file).assertSuccess();

    assertThat(execute("get later k").output()).contains("Boston", "Salem");
  }

  @Test
  void editOfASelectedMemberReplacesItsValueBesideAHiddenOne() throws IOException {
    Path file = exportAndCorrectCity("hidden", Map.of("city", "Salem"));

    execute("import hidden " + file).assertSuccess();

    assertThat(execute("get hidden k").output())
        .contains("Boston", "Salem")
        .doesNotContain("Bostn");
  }

  @Test
  void clearingASelectedMemberKeepsAHiddenOne() throws IOException {
    Path file = exportAndCorrectCity("cleared", Map.of("city", "Salem"));
    replaceInFile(file, "Boston", "");

    execute("import cleared " + file).assertSuccess();

    assertThat(execute("get cleared k").output()).contains("Oak", "Salem").doesNotContain("Bostn");
  }

  @Test
  void removalOfAMemberRevivesNoObject() throws IOException {
    Table table = createTable("unset");
    table.update("k", Update.builder().set("address", Map.of("city", "Leeds", "zip", 1)).build());
    Path file = directory.resolve("unset.jsonl");
    execute("export unset " + file + " --fields address.city").assertSuccess();
    replaceInFile(file, "\"city\":\"Leeds\"", "");
    table.get("k").orElseThrow().edit().unset("address").save();

    execute("import unset " + file).assertSuccess();

    assertThat(readRecord("unset", "k").fields()).isEmpty();
  }

  private Path exportAndCorrectCity(String tableName, Object hiddenAddress) throws IOException {
    Table table = createTable(tableName);
    table.update("k", Update.builder().set("name", "Ann").build());
    var read = table.get("k").orElseThrow();
    read.edit().set("address", hiddenAddress).save();
    read.edit().set("address", Map.of("city", "Bostn", "street", "Oak")).save();
    Path file = directory.resolve(tableName + ".csv");
    execute("export " + tableName + " " + file + " --fields address.city").assertSuccess();
    replaceInFile(file, "Bostn", "Boston");
    return file;
  }

  @Test
  void pipedTotalWithoutALineEndIsReportedAsATotal() {
    createTable("total");
    assertPipeIsRejected(
        "key,n\nc1,3\nc2,4\nTotal,7",
        "total --rejects " + directory.resolve("total.csv"),
        "a row of totals");
  }

  @Test
  void lastRowsOfATruncatedPipeAreNoFooter() {
    createTable("footer");
    Path rejects = directory.resolve("footer.csv");

    assertPipeIsRejected(
        "key,n\nc1,3\nc2,4\nc3,1", "footer --skip-footer 2 --rejects " + rejects, "truncated");

    execute("import footer --skip-footer 2 " + rejects).assertFailure(2, "or the footer");
    assertThat(readTable("footer")).containsOnlyKeys("c1");
  }

  private void assertPipeIsRejected(String text, String arguments, String expectedMessage) {
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(text.getBytes(UTF_8)));
    try {
      execute("import " + arguments + " - --format csv").assertFailure(2, expectedMessage);
    } finally {
      System.setIn(standardInput);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void rowRejectedForAMissingKeyGetsAGeneratedKey(String format) throws IOException {
    String name = "keyless-" + format;
    createTable(name);
    Path file =
        Files.writeString(
            directory.resolve(name + "." + format),
            format.equals("csv")
                ? "id,name,age\nc1,Ann,three\n,Bo,4\nc3,Cy,5\n"
                : "{\"id\":\"c1\",\"age\":\"three\"}\n{\"age\":4}\n{\"id\":\"c3\",\"age\":5}\n");
    String command = "import " + name + " -t age=number " + file;
    String suffix = ".rejected." + format;
    execute(command + " --key id").assertFailure(2, "empty");

    execute(command + suffix + " --generate-keys new-").assertFailure(2, "not a number");

    assertThat(readTable(name)).containsOnlyKeys("new-2", "c3");
    replaceInFile(Path.of(file + suffix + suffix), "three", "3");
    execute(command + suffix + suffix + " --generate-keys new-").assertSuccess();
    assertThat(readTable(name)).containsOnlyKeys("new-1", "new-2", "c3");
  }

  @Test
  void rowRejectedThreeTimesTakesNoOtherRowsGeneratedKey() throws IOException {
    createTable("thrice");
    Path file =
        Files.writeString(
            directory.resolve("thrice.jsonl"),
            "{\"id\":\"c1\",\"age\":3}\n{\"age\":4}\n{\"phone\":\"555\",extra}\n");
    String command = "import thrice " + file;
    String suffix = ".rejected.jsonl";
    execute(command + " --key id");
    execute(command + suffix + " --generate-keys new-");
    replaceInFile(Path.of(file + suffix.repeat(2)), ",extra", "");
    execute(command + suffix.repeat(2) + " --key id").assertFailure(2, "--generate-keys");

    execute(command + suffix.repeat(3) + " --generate-keys new-");

    assertThat(execute("get thrice new-1").parseJson().get("fields")).hasToString("{\"age\":4}");
  }

  @Test
  void savedKeySurvivesAnImportWithoutGeneratedKeys() throws IOException {
    createTable("retained");
    Path file =
        Files.writeString(directory.resolve("retained.jsonl"), "{\"age\":1}\n{\"age\":\"two\"}\n");
    String command = "import retained --overwrite " + file;
    execute(command + " --generate-keys w- -t age=number").assertFailure(2, "age");
    execute(command + ".rejected.jsonl").assertFailure(2, "set --generate-keys");

    execute(command + ".rejected.jsonl.rejected.jsonl --generate-keys w-").assertSuccess();

    assertThat(readTable("retained")).containsOnlyKeys("w-1", "w-2");
  }

  @Test
  void rowRejectedForADuplicateKeyGetsAGeneratedKey() throws IOException {
    createTable("duplicate");
    Path file = Files.writeString(directory.resolve("duplicate.csv"), "id,name\nc1,Ann\nc1,Bo\n");
    execute("import duplicate " + file + " --key id").assertFailure(2, "already exists");

    execute("import duplicate " + file + ".rejected.csv --generate-keys new-");

    assertThat(readTable("duplicate")).containsOnlyKeys("c1", "new-1");
  }

  @Test
  void equalCounterEditOfASecondExportCountsOrIsRejected() throws IOException {
    createTable("separate").update("k", Update.builder().increment("n", 5).build());
    List<Path> files = List.of(directory.resolve("first.jsonl"), directory.resolve("second.jsonl"));
    for (Path file : files) {
      execute("export separate " + file).assertSuccess();
      replaceInFile(file, "\"n\":5", "\"n\":6");
    }

    files.forEach(file -> execute("import separate " + file).assertSuccess());

    assertThat(execute("get separate k").parseJson().at("/fields/n").asInt()).isEqualTo(7);
  }

  @Test
  void replaceRestoresTheMarkOfAKeptRecord() throws IOException {
    Table table = createTable("marked");
    Path file =
        Files.writeString(
            directory.resolve("marked.jsonl"),
            "{\"key\":\"k\",\"fields\":{\"a\":1},\"deleted_concurrently\":true}");
    execute("import marked " + file).assertSuccess();
    table.get("k").orElseThrow().edit().keep().save();

    execute("import marked " + file + " --replace");

    assertThat(table.get("k").orElseThrow().isDeletedConcurrently()).isTrue();
  }

  @Test
  void repeatedImportDoesNotAddBackARemovedEdit() throws IOException {
    Table table = createTable("withdrawn");
    Path file = exportCase("withdrawn", "jsonl");
    replaceInFile(file, "\"fever\"", "\"fever\",\"rash\"");
    execute("import withdrawn " + file).assertSuccess();
    table.get("k").orElseThrow().edit().remove("symptoms", "rash").save();

    execute("import withdrawn " + file);

    assertThat(execute("get withdrawn k").parseJson().at("/fields/symptoms"))
        .hasToString("[\"cough\",\"fever\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void repeatedImportRejectsAReplacedEditButNotThatOfANewExport(String format) throws IOException {
    String name = "replaced-" + format;
    Table table = createTable(name);
    Path file = exportCase(name, format);
    replaceInFile(file, "\"open\"", "\"closed\"");
    execute("import " + name + " " + file).assertSuccess();
    replaceInFile(file, "\"Leeds\"", "\"York\"");
    execute("import " + name + " " + file).assertSuccess();
    assertThat(execute("get " + name + " k").parseJson().at("/fields/town").asText())
        .isEqualTo("York");
    table.get("k").orElseThrow().edit().set("status", "open").save();
    Map<String, RecordContent> expected = readTable(name);

    execute("import " + name + " " + file).assertFailure(2, "an earlier import has written");
    execute("import " + name + " " + file + " --skip status").assertSuccess();

    assertThat(readTable(name)).isEqualTo(expected);
    execute("export " + name + " " + file).assertSuccess();
    replaceInFile(file, "\"open\"", "\"closed\"");
    execute("import " + name + " " + file).assertSuccess();
    assertThat(execute("get " + name + " k").parseJson().at("/fields/status").asText())
        .isEqualTo("closed");
  }

  @Test
  void importAfterItsRevertWritesTheEditsAgain() throws IOException {
    execute("table create reverted --history-days 1").assertSuccess();
    Path file = exportCase("reverted", "jsonl");
    Map<String, RecordContent> exported = readTable("reverted");
    replaceInFile(file, "\"open\"", "\"closed\"");
    replaceInFile(file, "\"contacts\":2", "\"contacts\":3");
    execute("import reverted " + file + " --job first").assertSuccess();
    execute("revert reverted --job first").assertSuccess();
    assertThat(readTable("reverted")).isEqualTo(exported);

    execute("import reverted " + file + " --job second").assertSuccess();

    assertThat(execute("get reverted k").parseJson().at("/fields").toString())
        .contains("\"status\":\"closed\"", "\"contacts\":3");
  }

  @Test
  void resolutionBelowANewConflictIsRejected() throws IOException {
    Table table = createTable("nested");
    table.update("k", Update.builder().set("status", "open").build());
    var stale = table.get("k").orElseThrow();
    stale.edit().set("lab", Map.of("result", "positive", "method", "pcr")).save();
    stale.edit().set("lab.result", "negative").save();
    Path file = directory.resolve("nested.jsonl");
    execute("export nested " + file).assertSuccess();
    replaceInFile(file, "\"conflicts\":\\{.*?]},", "");
    stale.edit().set("lab", Map.of()).save();
    Map<String, RecordContent> expected = readTable("nested");

    execute("import nested " + file).assertFailure(2, "changed both in the file and in the table");

    assertThat(readTable("nested")).isEqualTo(expected);
  }

  @Test
  void columnThatAFormatHasRoundedChangesNoRecord() throws IOException {
    Table table = createTable("rounded");
    for (double temperature : List.of(36.62, 37.81, 38.54, 39.23)) {
      table.update(
          "k" + (int) temperature, Update.builder().set("temperature", temperature).build());
    }
    Map<String, RecordContent> expected = readTable("rounded");
    Path file = directory.resolve("rounded.csv");
    execute("export rounded " + file).assertSuccess();
    replaceInFile(file, "(,\"?3[6-9]\\.[0-9])[0-9]", "$1");

    execute("import rounded " + file);

    assertThat(readTable("rounded")).isEqualTo(expected);
  }

  @Test
  void repeatedCounterEditIsUnchanged() throws IOException {
    createTable("repeated");
    Path file = exportCase("repeated", "jsonl");
    replaceInFile(file, "\"contacts\":2", "\"contacts\":3");
    execute("import repeated " + file).assertSuccess();

    execute("import repeated " + file).assertSuccess();

    assertThat(execute("get repeated k").parseJson().at("/fields/contacts").asInt()).isEqualTo(3);
  }
}
