package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.curie.client.Table;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cell format's rounding of an exported column is no edit. */
final class RoundedColumnTest extends TransferFixture {
  private static final String ERROR = "may have rounded value";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tenths   | true  | 36.62 37.81 38.5        | 36.6 37.8 38.5
          integers | true  | 36.6 -37.5 38           | 37 -38 38
          long     | true  | 23.4567891 24.1234567   | 23.46 24.12
          padded   | true  | 36.62 38                | 36.6 38.0
          zeros    | true  | 0.0004 0.0021           | 0.00 0.00
          text     | false | 36.62 37.81             | 36.6 37.8
          comma    | false | 36.62 37.81             | 36,6 37,8
          """)
  void roundedColumnIsRefused(String name, boolean isTyped, String exported, String saved)
      throws IOException {
    Path file = exportAndSave(name, isTyped, exported, saved);
    Map<String, RecordContent> expected = readTable(name);

    for (String options : List.of("", " --replace", " --dry-run", " --rename value=other")) {
      execute("import " + name + " " + file + options).assertFailure(2, ERROR);
    }
    execute("import " + name + " " + file + " --skip value").assertSuccess();

    assertThat(readTable(name)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          single   | 36.62 37.8 38.5   | 36.6 37.8 38.5   | ''
          refuted  | 36.62 37.81 38.54 | 36.6 37.8 38.54  | ''
          others   | 36.62 37.81       | 36.9 39.1        | ''
          accepted | 36.62 37.81       | 36.6 37.8        | ' --accept-rounding'
          """)
  void editsAreWritten(String name, String exported, String saved, String options)
      throws IOException {
    Path file = exportAndSave(name, /* isTyped= */ true, exported, saved);

    execute("import " + name + " " + file + options).assertSuccess();

    assertThat(readTable(name).values())
        .map(content -> content.fields().get(FieldPath.of("value")).getFirst().value())
        .containsExactlyElementsOf(
            Splitter.on(' ').splitToStream(saved).<Value>map(Value.NumberValue::new).toList());
  }

  @Test
  @ExpectedToFail(
      value = "the rejected rows lack the cell that has more decimals",
      withExceptions = AssertionError.class)
  void rejectedRowsOfAnAcceptedFileAreNotRefused() throws IOException {
    Table table = createTable("subset");
    table.update("a", Update.builder().set("value", 36.62).set("zip", "02134").build());
    table.update("b", Update.builder().set("value", 37.14).set("zip", "02135").build());
    table.update("c", Update.builder().set("value", 36.55).set("zip", "x").build());
    Path file = directory.resolve("subset.csv");
    execute("export subset " + file).assertSuccess();
    replaceInFile(file, "\"(36\\.6|37\\.1)[24]\",\"0", "\"$1\",\"");
    execute("import subset " + file);

    execute("import subset " + file + ".rejected.csv --skip zip").assertSuccess();
  }

  @Test
  void roundedCopyToAnotherTableIsRefused() throws IOException {
    Path file = exportAndSave("source", /* isTyped= */ true, "36.62 37.8125", "36.6 37.8");
    createTable("copy");

    execute("import copy " + file).assertFailure(2, ERROR);

    assertThat(readTable("copy")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "pandas,0.010213888065407066,0.0102138881,true",
    "tiny,0.000000012345,1.23e-08,true",
    "jsonlite,0.123456,0.1235,true",
    "double,0.10000000000000000001,0.1000000000000000000,false",
    "manual,38.54,38.5,false"
  })
  void jsonLinesThatALibraryHasRoundedIsRefused(
      String name, String exported, String saved, boolean isRefused) throws IOException {
    Table table = createTable(name);
    for (String key : List.of("a", "b", "c")) {
      table.update(key, Update.builder().set("value", new Value.NumberValue(exported)).build());
    }
    Path file = directory.resolve(name + ".jsonl");
    execute("export " + name + " " + file).assertSuccess();
    replaceInFile(file, ":\\Q" + exported + "\\E", ":" + saved);
    table.get("a").orElseThrow().edit().set("value", 0.9).save();
    Map<String, RecordContent> expected = readTable(name);

    CommandResult result = execute("import " + name + " " + file);

    if (isRefused) {
      result.assertFailure(2, ERROR);
      assertThat(readTable(name)).isEqualTo(expected);
    } else {
      result.assertSuccess();
    }
  }

  @Test
  @ExpectedToFail(
      value = "only a field's own number is checked",
      withExceptions = AssertionError.class)
  void arrayThatALibraryHasRoundedChangesNoRecord() throws IOException {
    createTable("array")
        .update("k", Update.builder().set("value", List.of(0.010213888065407066)).build());
    Map<String, RecordContent> expected = readTable("array");
    Path file = directory.resolve("array.jsonl");
    execute("export array " + file).assertSuccess();
    replaceInFile(file, "0\\.010213888065407066", "0.0102138881");

    execute("import array " + file);

    assertThat(readTable("array")).isEqualTo(expected);
  }

  @Test
  void roundedPipeIsRefused() throws IOException {
    Path file = exportAndSave("piped", /* isTyped= */ true, "36.62 37.81", "36.6 37.8");
    Map<String, RecordContent> expected = readTable("piped");
    InputStream standardInput = System.in;

    try (InputStream input = Files.newInputStream(file)) {
      System.setIn(input);
      execute("import piped - --format csv --rejects " + file + ".rejects").assertFailure(2, ERROR);
    } finally {
      System.setIn(standardInput);
    }

    assertThat(readTable("piped")).isEqualTo(expected);
  }

  /** Exports one record for each of the {@code exported} cells, and writes {@code saved} there. */
  private static Path exportAndSave(String name, boolean isTyped, String exported, String saved)
      throws IOException {
    Table table = createTable(name);
    List<String> cells = Splitter.on(' ').splitToList(exported);
    for (int index = 0; index < cells.size(); index++) {
      Value value = isTyped ? new Value.NumberValue(cells.get(index)) : Value.of(cells.get(index));
      table.update("k" + index, Update.builder().set("value", value).build());
    }
    Path file = directory.resolve(name + ".csv");
    execute("export " + name + " " + file).assertSuccess();
    List<String> savedCells = Splitter.on(' ').splitToList(saved);
    for (int index = 0; index < cells.size(); index++) {
      replaceInFile(
          file,
          "(?m)^(\"k" + index + "\",.*?\")'?\\Q" + cells.get(index) + "\\E\"",
          "$1" + savedCells.get(index) + "\"");
    }
    return file;
  }
}
