package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.transfer.ColumnOptions;
import io.curie.cli.transfer.ContentWriter;
import io.curie.cli.transfer.Exporter;
import io.curie.cli.transfer.Format;
import io.curie.cli.transfer.ImportOptions;
import io.curie.cli.transfer.Importer;
import io.curie.cli.transfer.KeyedContent;
import io.curie.cli.transfer.Progress;
import io.curie.cli.transfer.WritePolicy;
import io.curie.client.CurieClient;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs import, export and table restores against two sites. */
@Timeout(300)
final class TransferTest extends TransferFixture {
  private static final List<String> DIFFICULT_STRINGS =
      List.of(
          "=1+1",
          "+44",
          "-x",
          "-5",
          "@a",
          "\t=1",
          " =1",
          "'=1",
          "''@",
          "'t Hart",
          "",
          " ",
          " a ",
          "a,\"b\"\r\nc;",
          "02134",
          "\uD83D\uDE00",
          "Total");

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void exportAndImportPreserveRecords(String format) {
    Path file = directory.resolve("source." + format);
    Map<String, RecordContent> expected = readTable("source");
    execute("export source " + file).assertSuccess();
    execute("table create " + format + " --require-context").assertSuccess();

    assertThat(execute("import " + format + " " + file).getLines())
        .containsExactly(expected.size() + " created, 0 updated, 0 unchanged, 0 rejected");
    assertThat(execute("import " + format + " " + file).getLines())
        .containsExactly("0 created, 0 updated, " + expected.size() + " unchanged, 0 rejected");
    assertThat(readTable(format)).isEqualTo(expected);
    assertThat(client.listTables()).contains(new Response.TableInfo(format, true));

    CurieRecord copy = client.getTable(format).get("typed").orElseThrow();
    assertThat(copy.getConflicts()).hasSize(3);
    copy.edit().increment("lab.count", 1).add("symptoms", "rash").set("status", "x").save();
    assertThat(client.getTable(format).get("typed").orElseThrow().getField("lab.count"))
        .contains(Value.of(-6));
    assertThat(client.getTable(format).get("survivor").orElseThrow().isDeletedConcurrently())
        .isTrue();
  }

  @Test
  void exportedCellsAreNotFormulas() throws IOException {
    String text = execute("export source - --format csv").assertSuccess().output();
    List<String> cells =
        CSVParser.parse(text, CSVFormat.RFC4180).stream().flatMap(CSVRecord::stream).toList();
    assertThat(cells)
        .contains("'=1+1", "'=header:string")
        .noneMatch(cell -> cell.matches("(?s)\\s*[=+@-].*") && !cell.matches("-[0-9]+"));
  }

  @Test
  void rejectedRowsCanBeCorrectedAndImported() throws IOException {
    client.getTable("rejects").create();
    Path file = Files.writeString(directory.resolve("r.csv"), "key;n\na;1\nb;one\na;3\n");
    String command = "import rejects " + file + " -t n=counter";

    execute(command + " --dry-run").assertFailure(2, "line 3: column n: not a number");
    assertThat(readTable("rejects")).isEmpty();
    execute(command).assertFailure(2, "line 4: the key already exists");
    Path rejects = Path.of(file + ".rejected.csv");
    Files.writeString(rejects, Files.readString(rejects).replace("\"one\"", "2"));

    assertThat(execute("import rejects " + rejects + " -t n=counter --overwrite").getLines())
        .containsExactly("1 created, 1 updated, 0 unchanged, 0 rejected");
    assertThat(execute("export rejects - --format csv").getLines())
        .map(line -> line.replaceFirst("(?<=,)c[\\w-]+", "BASE"))
        .containsExactlyInAnyOrder(
            "\uFEFF\"key\",\"n:counter\",\"_base\",\"_extra\"",
            "\"a\",\"3\",BASE,",
            "\"b\",\"2\",BASE,");
  }

  @Test
  void oversizedRowRejectsOnlyItself() throws IOException {
    client.getTable("large").create();
    List<String> lines = List.of("key,text", "a,x", "b," + "x".repeat(17 << 20), "c,x");
    Path file = Files.write(directory.resolve("large.csv"), lines);

    execute("import large " + file).assertFailure(2, "line 3: too_large");
    assertThat(readTable("large")).containsOnlyKeys("a", "c");
  }

  /** The resumed command has new idempotency keys, as if the old ones had expired. */
  @Test
  void interruptedImportAndExportResume() throws IOException {
    client.getTable("resumed").create();
    List<String> lines = new ArrayList<>(List.of("key,n:counter"));
    for (int index = 0; index < 7000; index++) {
      lines.add("k" + index + (index % 3500 == 0 ? ",x" : ",5"));
    }
    Path file = Files.write(directory.resolve("resumed.csv"), lines);
    var options =
        new ImportOptions(
            "resumed", Format.CSV, UTF_8, ColumnOptions.DEFAULT, WritePolicy.DEFAULT, false);
    var paths =
        new Importer.Paths(file, Path.of(file + ".rejected.csv"), Path.of(file + ".checkpoint"));
    assertThatThrownBy(
            () -> new Importer(client, options, paths, createFailingProgress()).importRows(8))
        .isInstanceOf(CancellationException.class);

    execute("import resumed " + file + " --site 1").assertFailure(2, "resume it there");
    execute("import resumed " + file).assertFailure(2, "resuming after line ");
    assertThat(Files.readAllLines(paths.rejects())).hasSize(3);
    assertThat(paths.checkpoint()).doesNotExist();

    Path output = directory.resolve("resumed.jsonl");
    var exporter = new Exporter(client, "resumed", null, Format.JSONL, createFailingProgress());
    assertThatThrownBy(() -> exporter.exportToFile(output))
        .isInstanceOf(CancellationException.class);
    assertThat(output).doesNotExist();
    Path otherOutput = directory.resolve("other-site.jsonl");
    Files.copy(Path.of(output + ".checkpoint"), Path.of(otherOutput + ".checkpoint"));
    Files.copy(Path.of(output + ".partial"), Path.of(otherOutput + ".partial"));
    Path rotatedOutput = directory.resolve("rotated.jsonl");
    Files.copy(Path.of(output + ".partial"), Path.of(rotatedOutput + ".partial"));
    replaceInFile(
        Files.copy(Path.of(output + ".checkpoint"), Path.of(rotatedOutput + ".checkpoint")),
        "\"cursor\" : \"",
        "$0AAAA");
    assertThat(execute("export resumed " + rotatedOutput).assertSuccess().errors())
        .contains("6998 exported");
    execute("table create resumed --site 1").assertSuccess();
    assertThat(execute("export resumed --site 1 " + otherOutput).assertSuccess().errors())
        .doesNotContain("resuming");
    assertThat(execute("export resumed " + output).assertSuccess().errors())
        .contains("resuming after ");
    assertThat(Files.readAllLines(output))
        .hasSize(6998)
        .doesNotHaveDuplicates()
        .allMatch(line -> line.contains("{\"n\":5}"));

    var outdated = new Exporter(client, "resumed", null, Format.JSONL, createFailingProgress());
    assertThatThrownBy(() -> outdated.exportToFile(output))
        .isInstanceOf(CancellationException.class);
    execute("table drop resumed --delete-all-records").assertSuccess();
    client.getTable("resumed").create();
    execute("export resumed " + output).assertSuccess();
    assertThat(output).isEmptyFile();
  }

  @Test
  void secondExportToOneFileIsRefused() throws IOException {
    Path file = directory.resolve("locked.jsonl");
    List<CommandResult> results = new ArrayList<>();
    var output =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void print(String text) {
            results.add(execute("export source " + file));
          }
        };
    var progress = new Progress(output, true);
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));

    new Exporter(client, "source", null, Format.JSONL, progress).exportToFile(file);

    results.getFirst().assertFailure(2, "another export");
  }

  @Test
  void resumedImportKeepsChoiceOfDisplayedValue() throws IOException {
    assertResumeKeepsChoice("displayed", "=closed");
  }

  @Test
  void resumedImportKeepsChoiceOfHiddenValue() throws IOException {
    assertResumeKeepsChoice("hidden", "open");
  }

  private static void assertResumeKeepsChoice(String name, String status) throws IOException {
    Table table = createTable(name);
    String rows =
        """
        {"invalid":true}
        {"key":"k","fields":{"status":"=closed"},"conflicts":{"status":[{"value":"=closed"},{"value":"open"}]}}
        """;
    Path file = Files.writeString(directory.resolve(name + ".jsonl"), rows);
    // The import fails after its writes and before it records them, as if it had crashed.
    String command = "import " + name + " " + file;
    assertThat(execute(command + " --rejects " + directory.resolve("absent/rejects")).exitCode())
        .isNotZero();
    assertThat(table.get("k").orElseThrow().getConflicts()).hasSize(1);
    table.get("k").orElseThrow().edit().set("status", status).save();
    RecordContent expected = readRecord(name, "k");

    execute(command).assertFailure(2, "resuming after line 0");

    assertThat(readRecord(name, "k")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"csv,false,true", "csv,true,false", "jsonl,true,true", "jsonl,false,false"})
  void reimportKeepsEditsMadeSinceExport(String format, boolean overwrite, boolean requiresContext)
      throws IOException {
    String name = "stale-" + format + "-" + requiresContext;
    execute("table create %s --%srequire-context".formatted(name, requiresContext ? "" : "no-"))
        .assertSuccess();
    Table table = client.getTable(name);
    Path file = exportCase(name, format);
    editCase(table);
    String command = "import " + name + " " + file + (overwrite ? " --overwrite" : "");
    assertThat(execute(command).getLines())
        .containsExactly("0 created, 0 updated, 0 unchanged, 0 rejected, 1 outdated");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("\"Ann\"", "\"Anne\"")
            .replace("pending", "negative")
            .replace("cough", "chills")
            .replace("70000", "70002")
            .replace("\"town\":\"Leeds\",", "")
            .replace("\"Leeds\"", ""));

    String summary = "0 created, 0 updated, 0 unchanged, 0 rejected, 1 conflicted";
    assertThat(execute(command + " --dry-run").getLines()).containsExactly("dry run: " + summary);
    assertThat(execute(command).getLines()).containsExactly(summary);
    Map<String, RecordContent> merged = readTable(name);
    execute(command).assertSuccess();

    assertThat(readTable(name)).isEqualTo(merged);
    JsonNode record = execute("get " + name + " k").parseJson();
    assertThat(record.path("fields"))
        .hasToString(
            """
            {"contacts":3,"lab":"negative","name":"Anne","outcome":{"code":"died"},"status":"closed","symptoms":["chills","rash"],"visits":70002}""");
    assertThat(record.path("conflicts").findValuesAsText("value"))
        .containsExactly("negative", "positive");

    table.update("k", Update.builder().increment("visits", 1).build());
    Map<String, RecordContent> incremented = readTable(name);
    Files.writeString(
        file, Files.readString(file).replace("Anne", "Annie").replace("70002", "70005"));
    execute(command).assertFailure(2, "the counter visits changed both");
    assertThat(readTable(name)).isEqualTo(incremented);
    execute("import %s %s.rejected.%s --skip visits".formatted(name, file, format)).assertSuccess();
    assertThat(execute("get " + name + " k").parseJson().path("fields").toString())
        .contains("\"name\":\"Annie\"", "\"visits\":70003");
    execute("delete " + name + " k --overwrite").assertSuccess();
    execute(command).assertFailure(2, "deleted since the export");
    assertThat(readTable(name)).isEmpty();
  }

  @Test
  void exportWithoutIntactBaselineRevertsNothing() throws IOException {
    Table table = client.getTable("unversioned");
    table.create();
    Path file = exportCase("unversioned", "csv");
    editCase(table);
    Map<String, RecordContent> expected = readTable("unversioned");
    String command = "import unversioned " + file + " --overwrite";

    Files.writeString(file, Files.readString(file).replaceFirst(",c[\\w-]{8}", ",c"));
    execute(command).assertFailure(2, "_base was changed or truncated");
    Files.writeString(file, "key,phone:string,status:string,_extra\nk,111,open,\n");
    execute(command).assertFailure(2, "does not show which of them is newer");

    assertThat(readTable("unversioned")).isEqualTo(expected);
    execute(command + " --skip _base").assertSuccess();
    assertThat(table.get("k").orElseThrow().getField("status")).contains(Value.of("open"));
  }

  @Test
  void emptyCellClearsFieldOnlyOnRequest() throws IOException {
    client.getTable("cleared").create();
    Path file =
        Files.writeString(directory.resolve("cleared.csv"), "key,outcome,phone\nk,died,111");
    String command = "import cleared " + file;
    execute(command).assertSuccess();
    Files.writeString(file, "key,outcome,status\nk,,closed");

    execute(command + " --overwrite").assertFailure(2, "outcome is empty in the row");
    execute(command).assertSuccess();
    execute(command + " --overwrite --empty keep").assertSuccess();
    assertThat(execute("get cleared k").parseJson().path("fields")).hasSize(3);
    execute(command + " --overwrite --empty clear").assertSuccess();
    assertThat(execute("get cleared k").parseJson().path("fields"))
        .hasToString("{\"phone\":\"111\",\"status\":\"closed\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void backupUndoesWrongWrites(String format) {
    String name = "undo-" + format;
    Table table = client.getTable(name);
    table.create();
    Path file = exportCase(name, format);
    Map<String, RecordContent> expected = readTable(name);
    Path backups = directory.resolve(name);
    execute("backup create " + backups).assertSuccess();
    editCase(table);
    execute("backup restore-table %s %s %2$s-before".formatted(backups, name)).assertSuccess();

    execute("export " + name + "-before " + file + " --fields outcome").assertSuccess();
    execute("import " + name + " " + file + " --replace").assertSuccess();
    assertThat(table.get("k").orElseThrow().getField("outcome")).isEmpty();
    assertThat(table.get("k").orElseThrow().getField("status")).contains(Value.of("closed"));

    execute("export " + name + "-before " + file).assertSuccess();
    execute("import " + name + " " + file + " --replace").assertSuccess();
    assertThat(readTable(name)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"csv|n/1/one/3", "jsonl|{\"n\":1}/{\"n\":\"one\"}/{\"n\":3}"})
  void rejectedRowKeepsItsGeneratedKey(String format, String lines) throws IOException {
    Table table = client.getTable("generated-" + format);
    table.create();
    Path file =
        Files.writeString(directory.resolve("generated." + format), lines.replace('/', '\n'));
    String command = "import generated-" + format + " --generate-keys r -t n=number ";
    execute(command + file + " --dry-run --skip mistyped").assertFailure(2, "names mistyped");
    execute(command + file).assertFailure(2, "not a number");
    Path rejects = Path.of(file + ".rejected." + format);
    Files.writeString(rejects, Files.readString(rejects).replace("\"one\"", "2"));

    execute(command + rejects).assertSuccess();

    for (int number = 1; number <= 3; number++) {
      assertThat(table.get("r" + number).orElseThrow().getField("n")).contains(Value.of(number));
    }
  }

  @ParameterizedTest
  @CsvSource({"csv,1", "jsonl,2"})
  void randomRecordsAreRevertedOnlyByReplace(String format, long seed) {
    String name = "random-" + format;
    var random = new Random(seed);
    execute("table create --no-require-context " + name).assertSuccess();
    RandomEdits.editRecords(client, name, random);
    Map<String, RecordContent> exported = readTable(name);
    Path file = directory.resolve(name + "." + format);
    execute("export " + name + " " + file).assertSuccess();
    RandomEdits.editRecords(client, name, random);
    Map<String, RecordContent> edited = readTable(name);
    assertThat(edited).isNotEqualTo(exported);
    execute("table create --require-context " + name).assertSuccess();

    execute("import " + name + " " + file + " --overwrite").assertSuccess();
    assertThat(Maps.difference(readTable(name), edited)).hasToString("equal");
    execute("import " + name + " " + file + " --replace").assertSuccess();
    assertThat(Maps.difference(readTable(name), exported)).hasToString("equal");
  }

  @Test
  void restoredConflictReplacesNoLiveValue() throws IOException {
    createTable("live").update("typed", Update.builder().set("status", "deceased").build());
    Map<String, RecordContent> expected = readTable("live");

    new ContentWriter(client, "live", WritePolicy.DEFAULT, false)
        .write(List.of(new KeyedContent("typed", readRecord("source", "typed"))), Set.of());

    assertThat(readTable("live")).isEqualTo(expected);
  }

  @Test
  void resumedImportUndoesNoLaterEditAndNeedsItsOwnTable() throws IOException {
    Table table = createTable("crashed");
    List<String> lines = new ArrayList<>(List.of("key,status"));
    IntStream.range(0, 2000).forEach(index -> lines.add("k" + index + ",open"));
    Path file = Files.write(directory.resolve("crashed.csv"), lines);
    var policy = new WritePolicy(RecordImport.Mode.OVERWRITE, null);
    var options =
        new ImportOptions("crashed", Format.CSV, UTF_8, ColumnOptions.DEFAULT, policy, false);
    var paths =
        new Importer.Paths(file, Path.of(file + ".rejected.csv"), Path.of(file + ".checkpoint"));
    assertThatThrownBy(
            () -> new Importer(client, options, paths, createFailingProgress()).importRows(1))
        .isInstanceOf(CancellationException.class);
    String checkpoint = Files.readString(paths.checkpoint());
    // The state after rows that were written, but not recorded, and then changed by a user.
    table.update("k1900", Update.builder().set("status", "open").build());
    table.forceDelete("k1900");
    table.update("k1901", Update.builder().set("status", "closed").build());

    CommandResult result = execute("import crashed " + file + " --overwrite");

    assertThat(result.output()).contains("1998 created, 0 updated, 0 unchanged, 2 rejected");
    assertThat(table.get("k1900")).isEmpty();
    assertThat(table.get("k1901").orElseThrow().getField("status")).contains(Value.of("closed"));

    Files.writeString(paths.checkpoint(), checkpoint);
    execute("table drop crashed --delete-all-records").assertSuccess();
    table.create();
    execute("import crashed " + file + " --overwrite").assertFailure(2, "no longer has");
    Path otherFile =
        Files.writeString(
            directory.resolve("refill.csv"), Files.readString(file).replace("open", "new"));
    execute("import crashed " + otherFile).assertSuccess();
    execute("import crashed " + file + " --overwrite").assertFailure(2, "no longer has");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"undone-edit|\"status\":\"closed\",", "undone-removal|''"})
  void resumedImportOfAnExportNeedsItsEarlierEdits(String name, String edit) throws IOException {
    createTable(name);
    List<String> lines = new ArrayList<>(List.of("key,status,town"));
    IntStream.range(0, 2000)
        .forEach(
            index -> lines.add("k%d,%s,Leeds".formatted(index, index % 10 == 0 ? "open" : "new")));
    execute("import " + name + " " + Files.write(directory.resolve(name + ".csv"), lines))
        .assertSuccess();
    Path original = directory.resolve(name + "-original.jsonl");
    execute("export " + name + " " + original).assertSuccess();
    Path file = Files.copy(original, directory.resolve(name + ".jsonl"));
    replaceInFile(file, "\"status\":\"open\",", edit);
    var options =
        new ImportOptions(
            name,
            Format.JSONL,
            UTF_8,
            ColumnOptions.DEFAULT,
            new WritePolicy(RecordImport.Mode.MERGE, null),
            false);
    var paths =
        new Importer.Paths(file, Path.of(file + ".rejected.jsonl"), Path.of(file + ".checkpoint"));
    assertThatThrownBy(
            () -> new Importer(client, options, paths, createFailingProgress()).importRows(1))
        .isInstanceOf(CancellationException.class);
    String checkpoint = Files.readString(paths.checkpoint());
    assertThat(execute("import " + name + " " + file).assertSuccess().errors())
        .contains("resuming");

    execute("import " + name + " " + original + " --replace").assertSuccess();
    Files.writeString(paths.checkpoint(), checkpoint);

    execute("import " + name + " " + file).assertFailure(2, "no longer has");
  }

  @Test
  void interruptedPipeWritesNoTruncatedRow() {
    Table table = createTable("truncated");
    var policy = new WritePolicy(RecordImport.Mode.MERGE, null);
    var options =
        new ImportOptions("truncated", Format.CSV, UTF_8, ColumnOptions.DEFAULT, policy, false);
    var paths = new Importer.Paths(null, directory.resolve("truncated.rejected.csv"), null);
    var progress = new Progress(new PrintWriter(Writer.nullWriter()), false);
    var importer = new Importer(client, options, paths, progress);
    var text = new StringBuilder("key,postcode\n");
    IntStream.range(0, 600).forEach(index -> text.append("k" + index + ",30019\n"));
    InputStream standardInput = System.in;
    System.setIn(
        new ByteArrayInputStream((text + "k600,300").getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            if (available() == 0) {
              importer.requestStop();
            }
            return super.read(buffer, offset, length);
          }
        });
    try {
      assertThatThrownBy(() -> importer.importRows(1)).hasMessageContaining("interrupted");
    } finally {
      System.setIn(standardInput);
    }

    assertThat(table.get("k0")).isPresent();
    assertThat(table.get("k600")).isEmpty();
  }

  @Test
  void tableRestoreCopiesRecordsThatMergeMadeOversized() {
    execute("table create grown").assertSuccess();
    execute("table create grown --site 1").assertSuccess();
    execute("dev cut 0").assertSuccess();
    try {
      for (int site = 0; site < 2; site++) {
        String padding = "x".repeat(10_000) + site;
        List<String> elements =
            IntStream.range(0, 250).mapToObj(index -> "\"" + index + padding + "\"").toList();
        execute("update grown fields -s %d --set text%1$d=%s".formatted(site, padding.repeat(250)))
            .assertSuccess();
        execute("update grown conflict -s %d --set text=%s".formatted(site, padding.repeat(250)))
            .assertSuccess();
        execute("update grown object -s %d {\"set\":{\"note\":{\"site\":%1$d}}}".formatted(site))
            .assertSuccess();
        execute(
                "update grown object -s %d --set note.text%1$d=%s"
                    .formatted(site, padding.repeat(250)))
            .assertSuccess();
        execute(
                "update grown set -s %d {\"add\":{\"tags\":[%s]}}"
                    .formatted(site, String.join(",", elements)))
            .assertSuccess();
      }
    } finally {
      execute("dev heal").assertSuccess();
    }
    execute("verify --scan grown --wait 60").assertSuccess();
    Path backups = directory.resolve("grown");
    execute("backup create " + backups).assertSuccess();

    for (int attempt = 0; attempt < 2; attempt++) {
      execute("backup restore-table " + backups + " grown grown-copy").assertSuccess();
      for (String key : List.of("fields", "conflict", "object", "set")) {
        assertThat(readRecord("grown-copy", key).equals(readRecord("grown", key))).as(key).isTrue();
      }
    }
    execute("update grown-copy fields --set text0=short --overwrite").assertSuccess();
    execute("backup restore-table " + backups + " grown grown-copy")
        .assertFailure(1, "has 1 records that differ");
  }

  @Test
  void onlyAdministratorMayExceedRecordLimit() throws IOException {
    String token = execute("token create clinic --role write").getLines().getFirst();
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    var write =
        new Request.UpdateRecord(
            "source", "refused", Update.builder().set("a", 1).build().asRestore(), null);
    try (CurieClient clinic = CurieClient.builder(url).token(token).build()) {
      assertThat(
              List.of(
                  clinic.execute(write),
                  clinic.execute(new Request.Bulk("source", List.of(write), null))))
          .allMatch(
              response ->
                  response instanceof Response.Failure failure
                      && failure.code() == ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void damagedBackupDoesNotHideOthers() throws IOException {
    Path backups = directory.resolve("listed");
    List<String> ids = new ArrayList<>();
    for (String option : List.of("", "", " --full")) {
      ids.add(execute("backup create " + backups + option).getLines().getFirst());
    }
    Files.delete(backups.resolve(ids.getFirst()).resolve("manifest.sha256"));

    assertThat(CommandResult.execute("backup list " + backups).getLines())
        .map(line -> line.split(" +", -1)[1])
        .containsExactly("KIND", "damaged", "damaged", "full");
  }

  private static void editCase(Table table) {
    table
        .get("k")
        .orElseThrow()
        .edit()
        .set("lab", "positive")
        .set("status", "closed")
        .set("outcome", Map.of("code", "died"))
        .unset("phone")
        .add("symptoms", "rash")
        .remove("symptoms", "fever")
        .increment("contacts", 1)
        .save();
  }

  @BeforeAll
  static void writeSourceTable() {
    Table source = client.getTable("source");
    source.create(false);
    for (String text : DIFFICULT_STRINGS) {
      source.update(text.isEmpty() ? "empty" : text, Update.builder().set("Text", text).build());
    }
    source.update("mixed", Update.builder().set("Text", 1.234).set("lab", 0.125).build());
    source.update(
        "typed",
        Update.builder()
            .set("=header", "x")
            .set("dotted\\.name", List.of(2, 1))
            .set("key", null)
            .set("empty", Map.of())
            .set("odd", Map.of("", true))
            .add("symptoms", "fever", 38.5)
            .increment("lab.count", -7)
            .build());
    CurieRecord typed = source.get("typed").orElseThrow();
    typed.edit().set("status", "open").set("address", Map.of("a", 1)).increment("n", 2).save();
    typed.edit().set("status", "=closed").set("address", Map.of("b", 2)).set("n", 2).save();
    source.update("typed", Update.builder().add("address.tags", "home").build());
    source.update("survivor", Update.builder().set("a", 1).build());
    CurieRecord survivor = source.get("survivor").orElseThrow();
    source.delete("survivor");
    survivor.edit().set("b", 2).save();
  }

  /** Stalls at its first bar, so that a checkpoint becomes due, and fails at its second. */
}
