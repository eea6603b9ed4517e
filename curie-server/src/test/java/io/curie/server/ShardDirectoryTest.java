package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardDirectoryTest {
  @Test
  void fileIdentitySurvivesARenameButNotACopy(@TempDir Path root) throws IOException {
    var original = new ShardDirectory(root.resolve("original"), List.of(), 0);
    original.writeOwner();
    String identity = original.readFileIdentity();
    var copy = new ShardDirectory(root.resolve("copy"), List.of(), 0);
    Files.copy(
        original.getLogPath().resolve("owner"),
        Files.createDirectories(copy.getLogPath()).resolve("owner"));
    Files.move(root.resolve("original"), root.resolve("renamed"));

    assertThat(copy.readFileIdentity()).isNotEqualTo(identity);
    assertThat(new ShardDirectory(root.resolve("renamed"), List.of(), 0).readFileIdentity())
        .isEqualTo(identity);
  }

  @Test
  void fileIdentityChangesWhenOnlyTheChangedFilesAreRestored(@TempDir Path root)
      throws IOException {
    var shard = new ShardDirectory(root, List.of(), 0);
    shard.writeOwner();
    Path endMark = Files.writeString(shard.getLogPath().resolve("end1"), "mark");
    String identity = shard.readFileIdentity();
    Polling.sleep(Duration.ofMillis(50));
    shard.markIfRestored();
    assertThat(shard.readFileIdentity()).isEqualTo(identity);

    Files.setLastModifiedTime(endMark, FileTime.fromMillis(System.currentTimeMillis() - 5000));
    shard.markIfRestored();

    assertThat(shard.readFileIdentity()).isNotEqualTo(identity);
  }

  @Test
  void restoredStoreIsACopyButAReopenedOneIsNot(@TempDir Path root) throws IOException {
    var shard = new ShardDirectory(root, List.of(), 0);
    shard.writeOwner();
    Files.createFile(shard.getStorePath().resolve("IDENTITY"));
    long startMillis = System.currentTimeMillis();
    Polling.sleep(Duration.ofMillis(50));
    Path current = Files.createFile(shard.getStorePath().resolve("CURRENT"));
    assertThat(shard.readCopyTimes()).rejects(startMillis).accepts(startMillis - 60_000);

    Files.setLastModifiedTime(current, FileTime.fromMillis(startMillis));

    assertThat(shard.readCopyTimes()).accepts(startMillis);
  }

  @Test
  void fileIdentityChangesWhenACopyOverwritesTheFiles(@TempDir Path root) throws IOException {
    var shard = new ShardDirectory(root, List.of(), 0);
    shard.writeOwner();
    String identity = shard.readFileIdentity();
    Path owner = shard.getLogPath().resolve("owner");
    // File times have the resolution of a kernel tick.
    Polling.sleep(Duration.ofMillis(50));

    Files.write(owner, Files.readAllBytes(owner));

    assertThat(shard.readFileIdentity()).isNotEqualTo(identity);
  }
}
