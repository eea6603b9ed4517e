package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PrivateFilesTest {
  @Test
  void failedWriteLeavesNoFile(@TempDir Path directory) throws IOException {
    Path parent = directory.resolve("parent");
    PrivateFiles.write(parent.resolve("occupied/token"), "secret");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(parent)))
        .isEqualTo("rwx------");

    assertThatIOException()
        .isThrownBy(() -> PrivateFiles.write(parent.resolve("occupied"), "secret"));

    assertThat(parent.toFile().list()).containsExactly("occupied");
  }
}
