package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.cli.api.Json;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.RunOptions;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restores backups of earlier releases. Those of 0.3.0 are two chains of three sites with a history
 * and batches. Each has a full backup, and an incremental one of another site whose history rows
 * lack their dots. The second chain follows a rejoin, which has renamed some of those dots.
 */
@Timeout(300)
final class ReleasedBackupTest {
  @TempDir private Path directory;
  private Path backups;

  private void extractFixture(String name) throws IOException {
    backups = directory.resolve("backups");
    try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/backups", name));
        Stream<Path> files = Files.walk(archive.getPath("/"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(file.toString().substring(1));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }

  @Test
  void everyBackupIsIntact() throws IOException {
    extractFixture("history-0.3.0.zip");
    List<String> ids = new BackupDirectory(backups).listIds();

    assertThat(ids).hasSize(4);
    for (String id : ids) {
      CommandResult.execute("backup verify " + backups + " --id " + id).assertSuccess();
    }
    assertThat(CommandResult.execute("backup list " + backups).output()).doesNotContain("damaged");
  }

  @Test
  void incrementalBackupRestoresItsRecordsAndHistory() throws IOException {
    extractFixture("history-0.3.0.zip");
    Path root = directory.resolve("cluster");
    var shape = new ClusterShape(3, 1, 2, 1, /* tls= */ false, ClusterShape.ANY_PORT);
    try (DevCluster cluster = DevCluster.create(root, shape)) {
      restoreFixture(cluster);

      CommandResult.execute("verify --wait 120 -d " + root).assertSuccess();
      assertThat(CommandResult.execute("scan cases -s 1 -d " + root).getLines())
          .map(line -> Json.parse(line).withObject("").retain("key", "fields").toString())
          .containsExactlyInAnyOrderElementsOf(
              Files.readAllLines(directory.resolve("records.jsonl")));
      assertThat(CommandResult.execute("history cases shared -s 1 -d " + root).getLines())
          .map(line -> Json.parse(line).at("/changes/0/after").asInt())
          .containsExactly(5, 4, 3, 2, 1);
    }
  }

  /** Release 0.2.0 copied {@code cases} to {@code cases-before}; {@code visits} is unrelated. */
  @Test
  void erasureChecksTheTablesOfAnEarlierReleaseUntilTheirOriginsAreDeclared() throws IOException {
    extractFixture("copy-0.2.0.zip");
    var shape = new ClusterShape(1, 1, 2, 1, /* tls= */ false, ClusterShape.ANY_PORT);
    try (DevCluster cluster = DevCluster.create(directory.resolve("cluster"), shape)) {
      restoreFixture(cluster);
      execute("backup restore-table " + backups + " cases-before review").assertSuccess();
      execute("table create invoices").assertSuccess();
      execute("update invoices 17 --set amount=1").assertSuccess();
      execute("table create visits --require-context").assertSuccess();

      CommandResult erasure = execute("erase cases 17 --yes --wait 120");

      erasure.assertFailure(1, "declare-origin");
      assertThat(erasure.output())
          .contains("possible copy cases-before", "possible copy review", "possible copy visits")
          .doesNotContain("invoices");
      execute("erase invoices 17 --yes --wait 120").assertSuccess();
      execute("table declare-origin cases visits --original").assertSuccess();
      execute("table declare-origin cases-before --copy-of missing").assertFailure(3, "missing");
      execute("table declare-origin cases-before --copy-of cases").assertSuccess();
      assertThat(execute("erasure-status cases 17").output())
          .contains("copy cases-before: holds the record", "copy review: holds the record")
          .doesNotContain("possible");
      execute("erase cases-before 17 --yes --wait 0").assertSuccess();
      execute("erase review 17 --yes --wait 0").assertSuccess();
      execute("erasure-status cases 17 --wait 120").assertSuccess();
      assertThat(ClusterFiles.findText(cluster, "~Qx7#Vk2@Zp9!Jw4")).isEmpty();
      execute("get visits 17").assertSuccess();
    }
  }

  @Test
  void erasureNeedsNoDeclarationIfNoEarlierTableHasItsKey() throws IOException {
    extractFixture("copy-0.2.0.zip");
    var shape = new ClusterShape(1, 1, 2, 1, /* tls= */ false, ClusterShape.ANY_PORT);
    try (DevCluster cluster = DevCluster.create(directory.resolve("cluster"), shape)) {
      restoreFixture(cluster);
      execute("site retire site0 --yes").assertSuccess();
      execute("delete cases-before 17 --overwrite").assertSuccess();
      execute("delete visits 17 --overwrite").assertSuccess();

      execute("erase cases 17 --yes --wait 120").assertSuccess();

      assertThat(ClusterFiles.findText(cluster, "~Qx7#Vk2@Zp9!Jw4")).isEmpty();
    }
  }

  @Test
  void erasureChecksTheHistoryOfATableOfAnEarlierReleaseUntilItsDrop() throws IOException {
    extractFixture("copy-0.2.0.zip");
    var shape = new ClusterShape(1, 1, 2, 1, /* tls= */ false, ClusterShape.ANY_PORT);
    try (DevCluster cluster = DevCluster.create(directory.resolve("cluster"), shape)) {
      restoreFixture(cluster);
      execute("site retire site0 --yes").assertSuccess();
      execute("table declare-origin visits --original").assertSuccess();
      execute("table create cases-before --history-days 30").assertSuccess();
      execute("delete cases-before 17 --overwrite").assertSuccess();

      CommandResult erasure = execute("erase cases 17 --yes --wait 120");

      erasure.assertFailure(1, "declare-origin");
      assertThat(erasure.output()).contains("possible copy cases-before");
      execute("table drop cases-before --delete-all-records").assertSuccess();
      execute("erasure-status cases 17 --wait 120").assertSuccess();
      assertThat(ClusterFiles.findText(cluster, "~Qx7#Vk2@Zp9!Jw4")).isEmpty();
    }
  }

  @Test
  void erasureInADroppedTableOfAnEarlierReleaseChecksItsCopy() throws IOException {
    extractFixture("copy-0.2.0.zip");
    var shape = new ClusterShape(1, 1, 2, 1, /* tls= */ false, ClusterShape.ANY_PORT);
    try (DevCluster cluster = DevCluster.create(directory.resolve("cluster"), shape)) {
      restoreFixture(cluster);
      execute("table drop cases --delete-all-records").assertSuccess();

      CommandResult erasure = execute("erase cases 17 --yes --allow-absent --wait 120");

      erasure.assertFailure(1, "declare-origin");
      assertThat(erasure.output()).contains("possible copy cases-before");
      execute("table declare-origin cases-before --copy-of cases").assertSuccess();
      assertThat(execute("erasure-status cases 17").output())
          .contains("copy cases-before: holds the record");
    }
  }

  private void restoreFixture(DevCluster cluster) throws IOException {
    String secret = Files.readString(directory.resolve("secret"));
    for (Path file : cluster.describe().listConfigFiles(cluster.getDirectory())) {
      Files.writeString(
          file, Files.readString(file).replaceFirst(" secret: .*", " secret: " + secret));
    }
    cluster.start(RunOptions.SMALL);
    execute("backup restore " + backups).assertSuccess();
  }

  private CommandResult execute(String command) {
    return CommandResult.execute(command + " -d " + directory.resolve("cluster"));
  }
}
