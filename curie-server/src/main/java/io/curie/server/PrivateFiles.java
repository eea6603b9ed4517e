package io.curie.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Durably creates {@code directory} and its missing parents with mode 0700. */
  public static Path createDirectories(Path directory) throws IOException {
    FileSync.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    return directory;
  }

  /** Atomically and durably replaces {@code file} by one with mode 0600. */
  public static void write(Path file, String content) throws IOException {
    Path directory = createDirectories(getDirectory(file));
    Path temporaryFile = Files.createTempFile(directory, null, null);
    try {
      Files.writeString(temporaryFile, content, WRITE, SYNC);
      Files.move(temporaryFile, file, ATOMIC_MOVE);
    } finally {
      // A failure must not leave a copy of a secret behind.
      Files.deleteIfExists(temporaryFile);
    }
    FileSync.syncPath(directory);
  }

  public static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }
}
