package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import io.curie.cli.transfer.Progress;
import io.curie.client.CurieClient;
import io.curie.client.Table;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two sites for each test class of imports and exports. */
abstract class TransferFixture {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  static DevCluster cluster;
  static CurieClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = DevCluster.create(directory, ClusterShape.of(2, 3));
    cluster.start(RunOptions.SMALL);
    ClusterFile description = cluster.describe();
    String url = description.sites().getFirst().nodes().getFirst().http();
    client = CurieClient.builder(url).token(description.token()).build();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try {
      client.close();
    } finally {
      cluster.close();
    }
  }

  static Table createTable(String name) {
    Table table = client.getTable(name);
    table.create();
    return table;
  }

  static void replaceInFile(Path file, String regex, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replaceAll(regex, replacement));
  }

  static RecordContent readRecord(String table, String key) {
    Response response = client.execute(new Request.MultiGet(table, List.of(key), null));
    assertThat(response).isInstanceOf(Response.Records.class);
    return ((Response.Records) response).records().getFirst().decodeContent();
  }

  static Path exportCase(String table, String format) {
    client
        .getTable(table)
        .update(
            "k",
            Update.builder()
                .set("name", "Ann")
                .set("lab", "pending")
                .set("phone", "111")
                .set("status", "open")
                .set("town", "Leeds")
                .add("symptoms", "cough", "fever")
                .increment("contacts", 2)
                .increment("visits", 70_000)
                .build());
    Path file = directory.resolve(table + "." + format);
    execute("export " + table + " " + file).assertSuccess();
    return file;
  }

  static Map<String, RecordContent> readTable(String table) {
    var page = (Response.RecordPage) client.execute(new Request.Scan(table, 1000, null, null));
    Map<String, RecordContent> contents = new TreeMap<>();
    page.records().forEach(record -> contents.put(record.key(), record.decodeContent()));
    return contents;
  }

  static CommandResult execute(String commandLine) {
    return CommandResult.execute(commandLine + " --directory " + directory);
  }

  /** Returns a progress bar that interrupts its job at the second report. */
  static Progress createFailingProgress() {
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
}
