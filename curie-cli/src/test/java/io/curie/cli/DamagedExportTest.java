package io.curie.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.client.Table;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an export lacks or has lost is no edit, but what a user has removed from it is. */
@Timeout(300)
final class DamagedExportTest extends TransferFixture {
  @ParameterizedTest
  @CsvSource({"question,?,''", "dropped,'',''", "underscore,_,''", "marker,?,' --missing ?'"})
  void legacyEncodingChangesNoRecord(String name, String replacement, String options)
      throws IOException {
    Table table = createTable(name);
    table.update("set", Update.builder().add("symptoms", "kaszel", "świąd").build());
    table.update("equal", Update.builder().add("symptoms", "озноб", "отёки").build());
    table.update("padded", Update.builder().set("name", "Иван Петров ").build());
    table.update("word", Update.builder().set("name", "李").build());
    table.update("title", Update.builder().set("płeć", "f").build());
    Map<String, RecordContent> expected = readTable(name);
    Path file = directory.resolve(name + ".csv");
    execute("export " + name + " " + file).assertSuccess();
    String text = Files.readString(file).substring(1).replaceAll("[^\\x00-\\xFF]", replacement);
    Files.writeString(file, text, ISO_8859_1);
    createTable(name + "-copy");

    for (String target : new String[] {name, name + "-copy"}) {
      execute("import %s %s --encoding windows-1252%s".formatted(target, file, options))
          .assertFailure(2, "may have converted");
    }
    execute("import %s %s.rejected.csv --encoding windows-1252%s".formatted(name, file, options))
        .assertFailure(2, "may have converted");

    assertThat(readTable(name)).isEqualTo(expected);
    assertThat(readTable(name + "-copy")).isEmpty();
  }

  @Test
  void nonAsciiTextCanBeClearedInUtf8() throws IOException {
    createTable("cleared").update("k", Update.builder().set("a", "Иван").set("b", "x").build());
    Path file = directory.resolve("cleared.csv");
    execute("export cleared " + file).assertSuccess();
    replaceInFile(file, "\"Иван\"", "");

    execute("import cleared " + file).assertSuccess();

    assertThat(readRecord("cleared", "k").fields()).containsOnlyKeys(FieldPath.of("b"));
  }

  @Test
  void markersThatADataFrameHasEmptiedClearNoField() throws IOException {
    Table table = createTable("markers");
    table.update("a", Update.builder().set("country", "NA").set("ward", "x").build());
    table.update("b", Update.builder().set("country", "None").set("ward", "x").build());
    Map<String, RecordContent> expected = readTable("markers");
    Path file = directory.resolve("markers.csv");
    execute("export markers " + file).assertSuccess();
    replaceInFile(file, "\"(NA|None)\"|\"", "");
    createTable("markers-copy");

    execute("import markers " + file).assertFailure(2, "may have converted country");
    execute("import markers-copy " + file).assertFailure(2, "may have converted country");

    assertThat(readTable("markers")).isEqualTo(expected);
    assertThat(readTable("markers-copy")).isEmpty();
  }

  @Test
  void titlesWithoutTypesTurnNoValueIntoAString() throws IOException {
    Table table = createTable("untyped");
    table.update("number", Update.builder().set("age", 70).build());
    table.update("edited", Update.builder().set("age", 50).build());
    table.update("changed", Update.builder().set("age", 60).build());
    table.update("boolean", Update.builder().set("ill", true).build());
    table.update("set", Update.builder().add("signs", "rash").build());
    table.update("counter", Update.builder().increment("visits", 3).build());
    Path file = directory.resolve("untyped.csv");
    execute("export untyped " + file).assertSuccess();
    replaceInFile(file, ":(number\\(\\.\\)|boolean|set|counter)\"", "\"");
    replaceInFile(file, "\"50\"", "\"51\"");
    table.get("changed").orElseThrow().edit().set("age", 17).save();
    Map<String, RecordContent> expected = readTable("untyped");

    CommandResult result = execute("import untyped " + file);

    result.assertFailure(2, "has lost its type");
    assertThat(result.output()).contains("6 rejected");
    assertThat(readTable("untyped")).isEqualTo(expected);
    execute(
            "import untyped "
                + file
                + " -t age=number -t ill=boolean -t signs=set -t visits=counter")
        .assertSuccess();
    assertThat(readTable("untyped")).containsEntry("changed", expected.get("changed"));
  }

  @Test
  void titleWithoutItsTypeNamesNoSecondField() throws IOException {
    createTable("normalized").update("k", Update.builder().set("caseStatus", "open").build());
    Map<String, RecordContent> expected = readTable("normalized");
    Path file = directory.resolve("normalized.csv");
    execute("export normalized " + file).assertSuccess();
    replaceInFile(file, ":string", "");

    execute("import normalized " + file).assertFailure(2, "another spelling of caseStatus");
    execute("import normalized " + file + " -t caseStatus=string").assertSuccess();

    assertThat(readTable("normalized")).isEqualTo(expected);
  }

  @Test
  void cellThatWasExportedEmptyHasLostNoMarker() throws IOException {
    Table table = createTable("extra");
    for (String key : List.of("a", "b", "c")) {
      table.update(key, Update.builder().set("age", 30).build());
    }
    table.update("edited", Update.builder().set("age", "NA").set("status", "open").build());
    table.update("cleared", Update.builder().set("age", "None").set("status", "x").build());
    Path file = directory.resolve("extra.csv");
    execute("export extra " + file).assertSuccess();
    replaceInFile(file, "\"open\"", "closed");
    replaceInFile(file, "\"x\"", "x");
    replaceInFile(file, "\"\"age\"\":\"\"None\"\"", "");

    execute("import extra " + file + " --missing NA").assertSuccess();

    assertThat(readRecord("extra", "edited").fields())
        .containsEntry(FieldPath.of("age"), List.of(TypedValue.plain(Value.of("NA"))))
        .containsEntry(FieldPath.of("status"), List.of(TypedValue.plain(Value.of("closed"))));
    assertThat(readRecord("extra", "cleared").fields()).containsOnlyKeys(FieldPath.of("status"));
  }

  @Test
  void stringReplacesANumberInAStringColumn() throws IOException {
    Table table = createTable("mixed");
    table.update("a", Update.builder().set("zip", "02134").build());
    table.update("b", Update.builder().set("zip", "10001").build());
    table.update("c", Update.builder().set("zip", 90210).build());
    Path file = directory.resolve("mixed.csv");
    execute("export mixed " + file).assertSuccess();
    replaceInFile(file, "(?m)^\"c\",(\"\")?,", "c,90211,");
    replaceInFile(file, "\"\"zip\"\":90210", "");

    execute("import mixed " + file).assertSuccess();

    assertThat(readRecord("mixed", "c").fields())
        .containsEntry(FieldPath.of("zip"), List.of(TypedValue.plain(Value.of("90211"))));
  }

  @Test
  void renamedColumnIsChecked() throws IOException {
    createTable("renamed").update("k", Update.builder().set("zip", "02134").build());
    Path file = directory.resolve("renamed.csv");
    execute("export renamed " + file).assertSuccess();
    String command = "import renamed " + file + " --replace --rename zip=postcode";

    replaceInFile(file, "\"02134\"", "\"2134\"");
    execute(command).assertFailure(2, "may have converted zip");
    replaceInFile(file, "\"2134\"", "\"02134\"");
    execute(command).assertSuccess();

    assertThat(readRecord("renamed", "k").fields()).containsOnlyKeys(FieldPath.of("postcode"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void replaceKeepsFieldsThatWereHiddenFromTheExport(String format) throws IOException {
    String name = "hidden-" + format;
    Table table = createTable(name);
    table.update("k", Update.builder().set("lab", Map.of("hiv", "yes")).set("age", 7).build());
    Map<String, RecordContent> expected = readTable(name);
    CommandResult token =
        execute("token create %s --role read --table %1$s --hide lab".formatted(name));
    Path tokenFile =
        Files.writeString(directory.resolve(name + ".token"), token.assertSuccess().output());
    Path file = directory.resolve(name + "." + format);
    execute("export %s %s --token-file %s".formatted(name, file, tokenFile)).assertSuccess();
    table.update("k", Update.builder().set("added", 1).build());

    execute("import %s %s --replace".formatted(name, file)).assertSuccess();

    assertThat(readTable(name)).isEqualTo(expected);
  }

  @Test
  void memberThatIsRemovedFromExtraIsCleared() throws IOException {
    Update.Builder update = Update.builder().set("y", "kept").set("z", "removed");
    IntStream.range(0, 1000).forEach(index -> update.set("f" + index, "x"));
    createTable("extra").update("k", update.build());
    Path file = directory.resolve("extra.csv");
    execute("export extra " + file).assertSuccess();
    replaceInFile(file, ",\"\"z\"\":\"\"removed\"\"", "");

    execute("import extra " + file).assertSuccess();

    assertThat(readRecord("extra", "k").fields())
        .hasSize(1001)
        .doesNotContainKey(FieldPath.of("z"));
  }

  @Test
  void emptiedExtraClearsNoField() throws IOException {
    Update.Builder update = Update.builder().set("z", "kept");
    IntStream.range(0, 1000).forEach(index -> update.set("f" + index, "x"));
    createTable("emptied").update("k", update.build());
    Path file = directory.resolve("emptied.csv");
    execute("export emptied " + file).assertSuccess();
    replaceInFile(file, "\"\\{.*}\"", "");

    execute("import emptied " + file).assertFailure(2, "held the field z");
    assertThat(readRecord("emptied", "k").fields()).hasSize(1001);

    replaceInFile(file, "(?m),$", ",\"{\"\"fields\"\":{}}\"");
    execute("import emptied " + file).assertSuccess();
    assertThat(readRecord("emptied", "k").fields()).hasSize(1000);
  }
}
