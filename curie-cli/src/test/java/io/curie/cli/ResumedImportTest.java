package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.transfer.ColumnOptions;
import io.curie.cli.transfer.Exporter;
import io.curie.cli.transfer.Format;
import io.curie.cli.transfer.ImportOptions;
import io.curie.cli.transfer.Importer;
import io.curie.cli.transfer.Progress;
import io.curie.cli.transfer.WritePolicy;
import io.curie.client.CurieClient;
import io.curie.client.Table;
import io.curie.protocol.Update;
import io.curie.support.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** An import ends only for a cause that affects all rows, and its resume loses none of them. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ResumedImportTest extends TransferFixture {
  private static final String MALFORMED_ROW = "last,\"no\"rth\n";

  @Test
  void resumeNeedsTheSameJob() throws IOException {
    execute("table create jobs --history-days 1").assertSuccess();
    Path file = writeFile("jobs", formatRows("k", 3000, "north") + MALFORMED_ROW);
    String command = "import jobs " + file;
    execute(command + " --job first").assertFailure(2, "closing quote");
    replaceInFile(file, "\"", "");

    execute(command + " --job second").assertFailure(2, "--job first");
    execute(command).assertFailure(2, "--job first");

    assertThat(execute(command + " --job first").assertSuccess().output()).contains("3001 created");
  }

  @Test
  void resumeKeepsRejectedRowsThatWereCorrected() throws IOException {
    createTable("corrected");
    String rows = formatRows("bad", 5, "a,extra") + formatRows("k", 3000, "north");
    Path file = writeFile("corrected", rows + MALFORMED_ROW);
    String command = "import corrected " + file;
    execute(command).assertFailure(2, "closing quote");
    Path rejects = Path.of(file + ".rejected.csv");
    replaceInFile(rejects, "\"a\",\"extra\"", "\"a, and a longer correction\"");
    String expected = Files.readString(rejects);
    replaceInFile(file, "\"no\"rth", "north,extra");

    execute(command).assertFailure(2, "part2.corrected.csv.rejected.csv");

    assertThat(rejects).hasContent(expected);
    assertThat(directory.resolve("part2.corrected.csv.rejected.csv")).content().contains("last");
  }

  @Test
  void rowOutsideTheTokensWhereIsRejected() throws IOException {
    createTable("regional");
    Path file = writeFile("regional", "other,east\n" + formatRows("k", 3000, "north"));
    String command = "import regional " + file + " --token-file ";

    execute(command + createToken("regional", "read")).assertFailure(1, "forbidden");
    CommandResult result = execute(command + createToken("regional", "write"));

    result.assertFailure(2, "line 2: forbidden");
    assertThat(result.output()).contains("3000 created, 0 updated, 0 unchanged, 1 rejected");
  }

  @Test
  void resumeWithARegionalTokenWritesTheUnsentRows() throws IOException {
    createTable("crashed");
    String command = interruptRegionalImport("crashed");

    assertThat(execute(command).assertSuccess().output()).contains(" 0 rejected");
  }

  @Test
  void resumeWithARegionalTokenIgnoresOtherRegions() throws IOException {
    createTable("busy");
    String command = interruptRegionalImport("busy");
    client.getTable("busy").update("other", Update.builder().set("region", "east").build());

    assertThat(execute(command).output()).contains(" 0 rejected");
  }

  @Test
  void resumeWithARegionalTokenRevivesNoDeletedRecord() throws IOException {
    createTable("deleted");
    String command = interruptRegionalImport("deleted");
    Table table = client.getTable("deleted");
    table.update("other", Update.builder().set("region", "east").build());
    table.update("k2999", Update.builder().set("region", "north").overwrite(true).build());
    execute("delete deleted k2999 --overwrite").assertSuccess();

    assertThat(execute(command).output()).contains(" 1 rejected");
    assertThat(table.get("k2999")).isEmpty();
  }

  @Test
  void importWhoseTokenEndsSaysThatRowsWereWritten() throws IOException {
    createTable("ended");
    Path file = writeFile("ended", formatRows("k", 20_000, "north"));
    var options =
        new ImportOptions(
            "ended", Format.CSV, UTF_8, ColumnOptions.DEFAULT, WritePolicy.DEFAULT, false);
    var paths = new Importer.Paths(file, Path.of(file + ".rejected.csv"), null);
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    var token = new AtomicReference<>(Files.readString(createToken("ended", "write")).strip());
    var output =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void print(String text) {
            if (text.contains(" rows, ")) {
              token.set("ended");
            }
          }
        };
    var progress = new Progress(output, true);
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));

    try (CurieClient expiring = CurieClient.builder(url).tokenSupplier(token::get).build()) {
      assertThatThrownBy(() -> new Importer(expiring, options, paths, progress).importRows(1))
          .hasMessageContaining("only some rows were written");
    }
  }

  @Test
  void secondImportOfAFileIsRefusedWhileTheFirstRuns() throws IOException {
    createTable("locked");
    Path file = writeFile("locked", formatRows("k", 1, "north"));
    try (var channel = FileChannel.open(Path.of(file + ".checkpoint.lock"), CREATE, WRITE);
        var _ = channel.lock()) {
      execute("import locked " + file).assertFailure(2, "another import is using");
    }
    execute("import locked " + file).assertSuccess();
  }

  @Test
  void exportStartsOverWithAnotherRestriction() throws IOException {
    createTable("mixed");
    String rows = formatRows("n", 3000, "north") + formatRows("e", 3000, "east");
    execute("import mixed " + writeFile("mixed", rows)).assertSuccess();
    Path file = directory.resolve("mixed.jsonl");
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    String token = Files.readString(createToken("mixed", "read")).strip();
    try (CurieClient regional = CurieClient.builder(url).token(token).build()) {
      var exporter = new Exporter(regional, "mixed", null, Format.JSONL, createFailingProgress());
      assertThatThrownBy(() -> exporter.exportToFile(file))
          .isInstanceOf(CancellationException.class);
    }

    execute("export mixed " + file).assertSuccess();

    assertThat(Files.readAllLines(file).size()).isEqualTo(6000);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void resumeRejectsExactlyTheRowsThatARestoreHasRemoved() throws IOException {
    createTable("restored");
    String oldRows = formatRows("old", 4000, "north");
    execute("import restored " + writeFile("old", oldRows)).assertSuccess();
    Path backups = directory.resolve("backups");
    execute("backup create " + backups).assertSuccess();
    cluster.kill(cluster.listNodes(1));
    Path export = directory.resolve("restored.jsonl");
    var exporter = new Exporter(client, "restored", null, Format.JSONL, createFailingProgress());
    assertThatThrownBy(() -> exporter.exportToFile(export))
        .isInstanceOf(CancellationException.class);
    Path file = writeFile("restored", formatRows("new", 10, "north") + oldRows + MALFORMED_ROW);
    String command = "import restored " + file;
    execute(command).assertFailure(2, "closing quote");
    cluster.wipe(cluster.listNodes(0));
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    execute("backup restore --force " + backups + " --url " + url).assertSuccess();
    Polling.waitUntil(
        "the site opens", Duration.ofMinutes(2), () -> execute("scan restored").exitCode() == 0);
    assertThat(execute("export restored " + export).assertSuccess().errors())
        .doesNotContain("resuming");
    // The table now has most of the written rows, as if the backup had been taken between them.
    execute("import restored " + writeFile("most", formatRows("new", 9, "north"))).assertSuccess();
    replaceInFile(file, "\"", "");

    CommandResult result = execute(command);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).contains("1 created", "4009 unchanged", " 1 rejected");
    assertThat(Files.readAllLines(Path.of(file + ".rejected.csv")))
        .hasSize(2)
        .last()
        .asString()
        .contains("new9");
  }

  /** Returns the command that resumes the import. */
  private static String interruptRegionalImport(String table) throws IOException {
    Path file = writeFile(table, formatRows("k", 3000, "north"));
    Path tokenFile = createToken(table, "write");
    var options =
        new ImportOptions(
            table, Format.CSV, UTF_8, ColumnOptions.DEFAULT, WritePolicy.DEFAULT, false);
    var paths =
        new Importer.Paths(file, Path.of(file + ".rejected.csv"), Path.of(file + ".checkpoint"));
    String url = cluster.describe().sites().getFirst().nodes().getFirst().http();
    try (CurieClient regional =
        CurieClient.builder(url).token(Files.readString(tokenFile).strip()).build()) {
      assertThatThrownBy(
              () -> new Importer(regional, options, paths, createFailingProgress()).importRows(1))
          .isInstanceOf(CancellationException.class);
    }
    return "import %s %s --token-file %s".formatted(table, file, tokenFile);
  }

  private static Path createToken(String table, String role) throws IOException {
    String command = "token create %s-%s --role %2$s --table %1$s -w region=north";
    return Files.writeString(
        directory.resolve(table + "." + role),
        execute(command.formatted(table, role)).assertSuccess().output());
  }

  private static Path writeFile(String name, String rows) throws IOException {
    return Files.writeString(directory.resolve(name + ".csv"), "key,region\n" + rows);
  }

  private static String formatRows(String keyPrefix, int rowCount, String region) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> keyPrefix + index + "," + region + "\n")
        .collect(Collectors.joining());
  }
}
