package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.cli.transfer.ExportSnapshot;
import io.curie.cli.transfer.Exporter;
import io.curie.cli.transfer.Format;
import io.curie.client.Index;
import io.curie.client.Snapshot;
import io.curie.client.Table;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Snapshots over HTTP, in the Java client and on the command line, with real stores. */
@Timeout(300)
final class SnapshotCommandsTest extends TransferFixture {
  private static Table writeCases(String name, int count, String status) {
    Table table = client.getTable(name);
    table.create(false);
    for (int first = 0; first < count; first += 500) {
      List<Request.RecordWrite> writes =
          IntStream.range(first, Math.min(count, first + 500))
              .<Request.RecordWrite>mapToObj(
                  index ->
                      new Request.UpdateRecord(
                          name, "k" + index, Update.builder().set("status", status).build(), null))
              .toList();
      assertThat(
              ((Response.BulkResults) client.execute(new Request.Bulk(name, writes, null)))
                  .countFailures())
          .isZero();
    }
    return table;
  }

  @Test
  void commandsReadTheSnapshotUntilItIsClosed() throws InterruptedException {
    Index index = writeCases("reported", 5, "old").getIndex("by_status");
    index.create("status");
    index.waitUntilReady(Duration.ofSeconds(30));
    String token = execute("snapshot open --lease 60").assertSuccess().getLines().getFirst();
    String option = " --snapshot " + token;
    writeCases("reported", 8, "new");

    assertThat(
            execute("get reported k1" + option)
                .assertSuccess()
                .parseJson()
                .at("/fields/status")
                .asText())
        .isEqualTo("old");
    assertThat(execute("scan reported" + option).assertSuccess().getLines()).hasSize(5);
    assertThat(
            execute("query reported by_status -w status=old" + option).assertSuccess().getLines())
        .hasSize(5);
    assertThat(
            execute("count reported by_status -w status=old" + option)
                .assertSuccess()
                .getLines()
                .getFirst())
        .contains("5");
    assertThat(execute("export reported - --format jsonl" + option).assertSuccess().getLines())
        .hasSize(5)
        .allMatch(line -> line.contains("\"old\""));
    String version = execute("get reported k1").parseJson().path("version").asText();
    assertThat(execute("get reported k1 --after " + version + option).errors())
        .contains("cannot wait for a version");
    assertThat(execute("snapshot open --lease 9").errors())
        .contains("lease_s must be from 10 to 3600");

    execute("snapshot close " + token).assertSuccess();
    execute("snapshot close " + execute("snapshot open").getLines().getFirst()).assertSuccess();
    assertThat(execute("scan reported" + option).errors()).contains("snapshot_expired");
  }

  @Test
  void exportReadsATableThatWasDroppedAfterItsSnapshot() throws IOException {
    writeCases("former", 1, "old");
    String token = execute("snapshot open --lease 60").assertSuccess().getLines().getFirst();
    execute("delete former k0 --overwrite").assertSuccess();
    execute("table drop former").assertSuccess();
    Path file = directory.resolve("former.jsonl");

    execute("export former " + file + " --snapshot " + token).assertSuccess();

    assertThat(file).content().contains("k0");
  }

  @Test
  void editOfASnapshotsRecordKeepsALaterEditAsAConflict() {
    Table table = writeCases("edited", 2, "old");
    try (Snapshot snapshot = client.openSnapshot()) {
      writeCases("edited", 3, "later");
      Table frozen = snapshot.getTable("edited");

      assertThat(frozen.multiGet(List.of("k0", "k2"), null))
          .map(Optional::isPresent)
          .containsExactly(true, false);
      assertThat(frozen.withoutContext().scan(1)).hasSize(2);
      assertThatThrownBy(() -> frozen.listConflicts(10).iterator().hasNext())
          .hasMessageContaining("serves only");
      frozen.get("k0").orElseThrow().edit().set("status", "mine").save();
    }
    assertThat(table.listConflicts(10)).containsExactly("k0");
  }

  @Test
  void interruptedConsistentExportResumesOnItsSnapshot() throws IOException {
    writeCases("consistent", 7000, "old");
    Path file = directory.resolve("consistent.jsonl");
    var exporter = new Exporter(client, "consistent", null, Format.JSONL, createFailingProgress());
    exporter.setSnapshot(ExportSnapshot.fromOptions(client, null, true));
    assertThatThrownBy(() -> exporter.exportToFile(file)).isInstanceOf(CancellationException.class);
    Path restarted = directory.resolve("restarted.jsonl");
    for (String suffix : List.of(".checkpoint", ".partial")) {
      Files.copy(Path.of(file + suffix), Path.of(restarted + suffix));
    }
    writeCases("consistent", 7100, "new");

    assertThat(execute("export consistent --consistent " + file).assertSuccess().errors())
        .contains("resuming after");
    assertThat(Files.readAllLines(file)).hasSize(7000).allMatch(line -> line.contains("\"old\""));

    client.openSnapshot().close(); // A later epoch has ended the export's snapshot on every node.
    assertThat(execute("export consistent --consistent " + restarted).assertSuccess().errors())
        .doesNotContain("resuming");
    assertThat(Files.readAllLines(restarted))
        .hasSize(7100)
        .allMatch(line -> line.contains("\"new\""));
  }

  @Test
  void exportThatEndsBeforeItsFirstPageLeavesOneSnapshot() throws IOException {
    writeCases("early", 1, "old");
    Path file = directory.resolve("early.jsonl");
    Path obstacle = Files.createDirectories(Path.of(file + ".partial", "obstacle"));
    for (int count = 0; count < 9; count++) {
      execute("export early --consistent " + file).assertFailure(1, ".partial");
    }
    Files.delete(obstacle);

    execute("export early --consistent " + file).assertSuccess();
  }
}
