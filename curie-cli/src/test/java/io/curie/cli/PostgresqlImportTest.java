package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports what a real server prints, and compares the records with that server's own JSON. */
final class PostgresqlImportTest extends TransferFixture {
  private static final int ROW_COUNT = 400;

  private static final List<String> TEXT_PARTS =
      List.of(
          "fever", "NULL", "null", "NA", "Total", "\\N", "\\.", "\\", "\"", "'", ",", ";", "|", "{",
          "}", "[", "=1", "-", " ", "\t", "\n", "\r", "\r\n", "\b", "\f", "\013", "\u00a0", "Łódź",
          "😷", "007");

  private static final String TYPES =
      "-t weight=number -t is_confirmed=boolean -t onset=date -t symptoms=set -t notes=array"
          + " -t doses=array(number) -t lab=json";

  private static PostgresqlServer server;

  @BeforeAll
  static void startServer() throws IOException {
    assumeTrue(PostgresqlServer.isInstalled(), "Debian's package postgresql is not installed");
    server = new PostgresqlServer();
    var random = new Random(1);
    var rows = new StringJoiner(",\n");
    for (int index = 0; index < ROW_COUNT; index++) {
      rows.add(
          "('c%d', %s, %s, %s, %s, %s, %s, %s, %s, %s)"
              .formatted(
                  index,
                  drawText(random),
                  drawLiteral(random, "3.125", "-0.5", "12", "12345678901234567890.5"),
                  drawLiteral(random, "true", "false"),
                  drawLiteral(random, "2026-03-04"),
                  drawArray(random, /* hasNulls= */ false),
                  drawArray(random, /* hasNulls= */ true),
                  drawLiteral(random, "{1.125,NULL,1.125}", "{{1,2},{3,4}}", "{}"),
                  drawLiteral(random, "{\"a\": [\"\\\\\", \"\"]}", "\"\"", "[]"),
                  drawText(random)));
    }
    server.executeScript(
        """
        create table legacy(id text, name text, weight numeric, is_confirmed boolean, onset date,
          symptoms text[], notes text[], doses numeric[], lab jsonb, remark text);
        insert into legacy values %s;
        """
            .formatted(rows));
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  private static String drawLiteral(Random random, String... texts) {
    int index = random.nextInt(texts.length + 1);
    return index == texts.length ? "null" : "'" + texts[index] + "'";
  }

  private static String drawText(Random random) {
    return random.nextInt(5) == 0 ? "null" : drawString(random);
  }

  private static String drawString(Random random) {
    var literal = new StringBuilder("U&'");
    for (int count = random.nextInt(4); count > 0; count--) {
      TEXT_PARTS
          .get(random.nextInt(TEXT_PARTS.size()))
          .codePoints()
          .forEach(point -> literal.append("\\+%06X".formatted(point)));
    }
    return literal + "'";
  }

  private static String drawArray(Random random, boolean hasNulls) {
    var elements = new StringJoiner(",", "array[", "]::text[]");
    for (int count = random.nextInt(4); count > 0; count--) {
      elements.add(hasNulls ? drawText(random) : drawString(random));
    }
    return elements.toString();
  }

  private static Path copyToFile(String name, String source, String options) throws IOException {
    return Files.writeString(
        directory.resolve(name),
        server.executeScript("copy %s to stdout (%s);".formatted(source, options)));
  }

  /**
   * Returns the fields by key, with each set as a {@link Set}, and without NULLs and empty sets.
   */
  private static Map<String, Map<String, Object>> collectFields(
      List<String> lines, String keyName) {
    Map<String, Map<String, Object>> records = new TreeMap<>();
    for (String line : lines) {
      var row = (ObjectNode) Json.parse(line);
      String key = row.remove(keyName).asText();
      Map<String, Object> fields = new TreeMap<>();
      for (Map.Entry<String, JsonNode> field :
          (row.has("fields") ? row.get("fields") : row).properties()) {
        if (field.getKey().equals("symptoms")) {
          Set<JsonNode> elements = new HashSet<>();
          field.getValue().forEach(elements::add);
          if (!elements.isEmpty()) {
            fields.put(field.getKey(), elements);
          }
        } else if (!field.getValue().isNull() || row.has("fields")) {
          fields.put(field.getKey(), field.getValue());
        }
      }
      records.put(key, fields);
    }
    return records;
  }

  private static void assertEqualsSource(String table) throws IOException {
    List<String> expected =
        server.executeScript("select to_jsonb(legacy) from legacy;").lines().toList();
    assertThat(collectFields(execute("scan " + table).getLines(), "key"))
        .hasSize(ROW_COUNT)
        .containsExactlyEntriesOf(collectFields(expected, "id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "text"})
  void importsEveryValueExactly(String format) throws IOException {
    String table = "exact_" + format;
    createTable(table);
    Path file = copyToFile(table, "legacy", "header, format " + format);

    execute("import %s %s --format postgresql-%s --key id %s".formatted(table, file, format, TYPES))
        .assertSuccess();

    assertEqualsSource(table);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "text"})
  void rejectedRowsKeepEveryValue(String format) throws IOException {
    String table = "rejected_" + format;
    createTable(table);
    Path file = copyToFile(table, "legacy", "header, format " + format);
    String command =
        "import %s %%s --format postgresql-%s --key id %s".formatted(table, format, TYPES);

    execute(command.formatted(file) + " -t remark=set -t name=date")
        .assertFailure(2, "the rejected rows are in");
    Path rejects = Path.of(file + ".rejected.csv");
    assertThat(Files.readString(rejects)).doesNotContain(",\"=1").contains(",\"'=1");
    execute(command.formatted(rejects)).assertSuccess();

    assertThat(execute(command.formatted(file)).assertSuccess().output())
        .contains(ROW_COUNT + " unchanged");
    assertEqualsSource(table);
  }

  @Test
  @ExpectedToFail
  void anotherNullMarkerIsNotStoredAsText() throws IOException {
    createTable("marker");
    String query = "(select 1 as id, null as name)";
    Path file = copyToFile("marker.csv", query, "header, format csv, null '\\N'");

    execute("import marker %s --format postgresql-csv --key id".formatted(file));

    assertThat(execute("scan marker").assertSuccess().output()).doesNotContain("\\N");
  }

  @Test
  void readsForcedQuotesAndAnotherDelimiter() throws IOException {
    createTable("quoted");
    Path file = copyToFile("quoted", "legacy", "header, format csv, force_quote *, delimiter ';'");

    execute(
            "import quoted %s --format postgresql-csv --separator ; --key id %s"
                .formatted(file, TYPES))
        .assertSuccess();

    assertEqualsSource("quoted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "set(,)"})
  void plainCsvRejectsArrays(String type) throws IOException {
    String table = "plain" + type.length();
    createTable(table);
    String query =
        "(select * from (values (1, '{fever}'), (2, '{fever,cough}')) as t(id, symptoms))";
    Path file = copyToFile(table + ".csv", query, "header, format csv");

    execute("import %s %s --key id -t symptoms=%s".formatted(table, file, type))
        .assertFailure(2, "--format postgresql-csv");

    assertThat(readTable(table)).isEmpty();
  }

  @Test
  void plainCsvRejectsNullsOfTheTextFormat() throws IOException {
    createTable("plain_text");
    Path file = copyToFile("plain.tsv", "(select 1 as id, null as name)", "header");

    execute("import plain_text %s --key id".formatted(file))
        .assertFailure(2, "--format postgresql-text");

    assertThat(readTable("plain_text")).isEmpty();
  }

  @Test
  void refusesOutputWithoutHeaderAndDoesNotQuoteIt() throws IOException {
    createTable("headless");
    Path file = copyToFile("headless", "(select 'c1' as id, 'Ann' as name)", "format csv");
    String command = "import headless %s --format postgresql-csv ".formatted(file);

    for (String keyOption : List.of("--key id", "--generate-keys p-")) {
      CommandResult result = execute(command + keyOption);
      result.assertFailure(2, "run COPY with the option HEADER");
      assertThat(result.errors()).doesNotContain("Ann");
    }
  }

  @Test
  void rejectsRowsThatItCannotStoreExactly() throws IOException {
    createTable("inexact");
    Path file =
        copyToFile(
            "inexact",
            """
            (select * from (values
              ('valid', '{a}'::text[], 1::numeric), ('bounds', '[0:0]={a}', 1), ('nan', '{a}', 'NaN'),
              ('nested', '{{a},{b}}', 1), ('null', '{a,NULL}', 1), ('', '{a}', 1), (null, '{a}', 1),
              ('id', '{a}', 1), ('truncated', '{a}', 12)) as t(id, symptoms, weight))
            """,
            "header, format csv");
    replaceInFile(file, "2\n\\z", "");

    execute(
            "import inexact %s --format postgresql-csv --key id -t symptoms=set -t weight=number"
                .formatted(file))
        .assertFailure(2, "the rejected rows are in");

    assertThat(readTable("inexact")).containsOnlyKeys("valid");
    assertThat(Files.readAllLines(Path.of(file + ".rejected.csv"))).hasSize(9);
  }
}
