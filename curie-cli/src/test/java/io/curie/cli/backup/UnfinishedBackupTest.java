package io.curie.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnfinishedBackupTest {
  private static final String PREFIX = "20260304T101500.000Z-";

  @Test
  void onlyBackupOfDeadWriterIsDeleted(@TempDir Path root) throws IOException {
    var backups = new BackupDirectory(root);
    Path abandoned = Files.createDirectory(root.resolve(PREFIX + "abandoned"));
    Files.createFile(abandoned.resolve(UnfinishedBackup.MARKER));
    Files.createFile(abandoned.resolve("partition-0.zst"));
    Files.createDirectory(root.resolve(PREFIX + "lost-manifest"));

    try (var _ = new UnfinishedBackup(backups, PREFIX + "running")) {
      UnfinishedBackup.deleteAbandoned(backups);
      assertThat(backups.listIncompleteIds())
          .containsExactly(PREFIX + "lost-manifest", PREFIX + "running");
    }

    assertThat(backups.listIncompleteIds()).containsExactly(PREFIX + "lost-manifest");
  }
}
