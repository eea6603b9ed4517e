package io.curie.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class BackupDirectoryTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @TempDir private Path root;
  private BackupDirectory directory;

  @BeforeEach
  void openDirectory() {
    directory = new BackupDirectory(root);
  }

  @Test
  void renamedBackupKeepsItsOrderAndItsFiles() throws IOException {
    String older = createBackup(NOW, null);
    String newer = createBackup(NOW.plusSeconds(60), null);
    Files.move(root.resolve(older), root.resolve("before-upgrade"));

    assertThat(directory.readManifest(null).id()).isEqualTo(newer);
    assertThat(directory.getPartitionFile(directory.readManifest("before-upgrade").id(), 0))
        .hasParentRaw(root.resolve("before-upgrade"));
  }

  @Test
  void backupAfterTheClockWasSetBackIsTheLatest() throws IOException {
    createBackup(NOW.plusSeconds(3600), null);

    assertThat(createBackup(NOW, null)).isEqualTo(directory.readManifest(null).id());
  }

  @Test
  void anotherBackupUnderTheNameOfAParentIsRefused() throws IOException {
    String full = createBackup(NOW, null);
    String incremental = createBackup(NOW.plusSeconds(1), full);
    String other = createBackup(NOW.plusSeconds(2), null);
    Files.move(root.resolve(full), root.resolve("old"));
    Files.move(root.resolve(other), root.resolve(full));

    assertThatIOException()
        .isThrownBy(() -> directory.readChain(directory.readManifest(incremental)))
        .withMessageContaining("that directory holds " + other);
  }

  private String createBackup(Instant now, String parent) throws IOException {
    String id = directory.createId(now, "east");
    Files.createDirectory(root.resolve(id));
    directory.writeManifest(
        new Manifest(
            Manifest.FORMAT_VERSION,
            id,
            parent,
            "east",
            "",
            "",
            null,
            0,
            List.of(),
            null,
            null,
            null,
            null));
    return id;
  }
}
