package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardDirectoryTest {
  @Test
  void fileIdentitySurvivesARenameButNotACopy(@TempDir Path root) throws IOException {
    var original = new ShardDirectory(root.resolve("original"), List.of(), 0, "");
    original.writeOwner();
    String identity = original.readFileIdentity();
    var copy = new ShardDirectory(root.resolve("copy"), List.of(), 0, "");
    Files.copy(
        original.getLogPath().resolve("owner"),
        Files.createDirectories(copy.getLogPath()).resolve("owner"));
    Files.move(root.resolve("original"), root.resolve("renamed"));

    assertThat(copy.readFileIdentity()).isNotEqualTo(identity);
    assertThat(new ShardDirectory(root.resolve("renamed"), List.of(), 0, "").readFileIdentity())
        .isEqualTo(identity);
  }

  @Test
  void restoredStoreIsACopyButAReopenedOneIsNot(@TempDir Path root) throws IOException {
    var shard = new ShardDirectory(root, List.of(), 0, "");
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
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);
    Path marker = shard.getLogPath().resolve("marker");
    byte[] copy = Files.readAllBytes(marker);
    assertThat(startShard(shard)).isEqualTo(identity);

    Files.write(marker, copy);

    assertThat(startShard(shard)).isNotEqualTo(identity);
  }

  @Test
  void fileIdentityChangesWhenOnlyTheChangedFilesAreReplaced(@TempDir Path root)
      throws IOException {
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);

    Files.move(
        Files.createFile(root.resolve("copy")),
        shard.getLogPath().resolve("end1"),
        StandardCopyOption.ATOMIC_MOVE);

    assertThat(startShard(shard)).isNotEqualTo(identity);
  }

  @Test
  void copyFromJustBeforeACrashIsRecognized(@TempDir Path root) throws Exception {
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);

    runCommand(root, "cp", "-a", "shard0", "copy");
    runCommand(root, "cp", "-a", "copy/.", "shard0");

    assertThat(startShard(shard)).isNotEqualTo(identity);
  }

  @Test
  void endMarkThatWasRewrittenInPlaceIsRecognizedButARecursiveChmodAfterAStopIsNot(
      @TempDir Path root) throws Exception {
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);
    Path endMark = Files.writeString(shard.getLogPath().resolve("end0"), "first");
    shard.getRestoreMarker().writeFinalFile();
    Polling.sleep(Duration.ofMillis(150));
    runCommand(root, "chmod", "-R", "go-rwx", "shard0");
    assertThat(startShard(shard)).isEqualTo(identity);

    FileTime copyTime = Files.getLastModifiedTime(Files.writeString(endMark, "copied"));
    Polling.sleep(Duration.ofMillis(150));
    Files.setLastModifiedTime(Files.writeString(endMark, "copied"), copyTime);

    assertThat(startShard(shard)).isNotEqualTo(identity);
  }

  @Test
  void rewriteInPlaceBeforeARecursiveChmodChangesTheIdentity(@TempDir Path root) throws Exception {
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);
    Path endMark = Files.writeString(shard.getLogPath().resolve("end0"), "copied");
    FileTime copyTime = Files.getLastModifiedTime(endMark);
    Polling.sleep(Duration.ofMillis(150));
    Files.writeString(endMark, "lost");

    Files.setLastModifiedTime(Files.writeString(endMark, "copied"), copyTime);
    runCommand(root, "chmod", "-R", "go-rwx", "shard0");

    assertThat(startShard(shard)).isNotEqualTo(identity);
  }

  @Test
  void rewriteInPlaceIsNoticedAfterARunThatCouldNotReplaceItsFinalMarker(@TempDir Path root)
      throws Exception {
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);
    shard.getRestoreMarker().writeFinalFile();
    // Like a full disk, this fails each write of a new marker.
    Files.createDirectories(shard.getLogPath().resolve("marker.tmp/file"));
    assertThat(startShard(shard)).isEqualTo(identity);
    assertThat(startShard(shard)).isEqualTo(identity);
    Path endMark = Files.writeString(shard.getLogPath().resolve("end0"), "copied");
    FileTime copyTime = Files.getLastModifiedTime(endMark);
    Polling.sleep(Duration.ofMillis(150));

    Files.setLastModifiedTime(Files.writeString(endMark, "copied"), copyTime);
    runCommand(root, "chmod", "-R", "go-rwx", "shard0");

    assertThat(startShard(shard)).isNotEqualTo(identity);
  }

  private static void runCommand(Path directory, String... command) throws Exception {
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  @Test
  void fileIdentitySurvivesAChangeOfOwner(@TempDir Path root) throws IOException {
    ShardDirectory shard = createShard(root);
    String identity = startShard(shard);
    shard.getRestoreMarker().writeFinalFile();

    for (String name : List.of("owner", "marker", "end0", "end1")) {
      Files.setOwner(shard.getLogPath().resolve(name), Files.getOwner(root));
    }

    assertThat(startShard(shard)).isEqualTo(identity);
  }

  private static ShardDirectory createShard(Path root) throws IOException {
    var shard = new ShardDirectory(root, List.of(), 0, "");
    shard.writeOwner();
    Files.createFile(shard.getLogPath().resolve("end0"));
    Files.createFile(shard.getLogPath().resolve("end1"));
    return shard;
  }

  /** Returns the file identity. */
  private static String startShard(ShardDirectory shard) throws IOException {
    shard.markIfRestored();
    shard.getRestoreMarker().replaceFile();
    // File times have the resolution of a kernel tick.
    Polling.sleep(Duration.ofMillis(50));
    return shard.readFileIdentity();
  }
}
