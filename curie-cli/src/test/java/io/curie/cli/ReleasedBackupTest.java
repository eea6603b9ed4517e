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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restores two chains that release 0.3.0 wrote of three sites with a history and batches. Each has
 * a full backup, and an incremental one of another site whose history rows lack their dots. The
 * second chain follows a rejoin, which has renamed some of those dots.
 */
@Timeout(300)
final class ReleasedBackupTest {
  @TempDir private Path directory;
  private Path backups;

  @BeforeEach
  void extractFixture() throws IOException {
    backups = directory.resolve("backups");
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/backups/history-0.3.0.zip"));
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
    List<String> ids = new BackupDirectory(backups).listIds();

    assertThat(ids).hasSize(4);
    for (String id : ids) {
      CommandResult.execute("backup verify " + backups + " --id " + id).assertSuccess();
    }
    assertThat(CommandResult.execute("backup list " + backups).output()).doesNotContain("damaged");
  }

  @Test
  void incrementalBackupRestoresItsRecordsAndHistory() throws IOException {
    Path root = directory.resolve("cluster");
    var shape = new ClusterShape(3, 1, 2, 1, /* tls= */ false, ClusterShape.ANY_PORT);
    try (DevCluster cluster = DevCluster.create(root, shape)) {
      String secret = Files.readString(directory.resolve("secret"));
      for (Path file : cluster.describe().listConfigFiles(root)) {
        Files.writeString(
            file, Files.readString(file).replaceFirst(" secret: .*", " secret: " + secret));
      }
      cluster.start(RunOptions.SMALL);

      CommandResult.execute("backup restore " + backups + " -d " + root).assertSuccess();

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
}
