package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.cli.transfer.ContentWriter;
import io.curie.cli.transfer.Exporter;
import io.curie.cli.transfer.Format;
import io.curie.cli.transfer.ImportOptions;
import io.curie.cli.transfer.Importer;
import io.curie.cli.transfer.KeyedContent;
import io.curie.cli.transfer.Progress;
import io.curie.client.CurieClient;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs import and export against two sites. */
@Timeout(300)
final class TransferTest {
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

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static DevCluster cluster;
  private static CurieClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = DevCluster.create(directory, ClusterShape.of(2, 3));
    cluster.start(RunOptions.SMALL);
    ClusterFile description = cluster.describe();
    String url = description.sites().getFirst().nodes().getFirst().http();
    client = CurieClient.builder(url).token(description.token()).build();
    writeSourceTable();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try {
      client.close();
    } finally {
      cluster.close();
    }
  }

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
        .containsExactlyInAnyOrder(
            "\uFEFF\"key\",\"n:counter\",\"_extra\"", "\"a\",\"3\",", "\"b\",\"2\",");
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
    var options = new ImportOptions("resumed", Format.CSV, UTF_8, null, List.of(), false, false);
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
    assertThat(execute("export resumed " + output).assertSuccess().errors())
        .contains("resuming after ");
    assertThat(Files.readAllLines(output))
        .hasSize(6998)
        .doesNotHaveDuplicates()
        .allMatch(line -> line.contains("{\"n\":5}"));
  }

  @Test
  void partlyWrittenConflictsAreCompleted() throws IOException {
    Table table = client.getTable("partial");
    table.create(false);
    RecordContent expected = readTable("source").get("typed");
    expected.toUpdates(null).subList(0, 2).forEach(update -> table.update("typed", update));

    new ContentWriter(client, "partial", false, false)
        .write(List.of(new KeyedContent("typed", expected)), true);

    assertThat(readTable("partial")).containsExactly(Map.entry("typed", expected));
  }

  private static void writeSourceTable() {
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
  private static Progress createFailingProgress() {
    var output =
        new PrintWriter(Writer.nullWriter()) {
          private int barCount;

          @Override
          public void print(String text) {
            if (text.contains(" rows, ")) {
              if (++barCount == 2) {
                throw new CancellationException();
              }
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));
            }
          }
        };
    var progress = new Progress(output, true);
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
    return progress;
  }

  private static Map<String, RecordContent> readTable(String table) {
    var page = (Response.RecordPage) client.execute(new Request.Scan(table, 100, null, null));
    Map<String, RecordContent> contents = new TreeMap<>();
    page.records().forEach(record -> contents.put(record.key(), record.decodeContent()));
    return contents;
  }

  private static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }
}
