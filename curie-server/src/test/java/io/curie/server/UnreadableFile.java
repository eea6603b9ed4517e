package io.curie.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces a file by a link to a directory, which opens but fails every read. */
record UnreadableFile(Path file, Path original) {
  static UnreadableFile create(Path file, Path temporaryDirectory) throws IOException {
    Path directory = Files.createTempDirectory(temporaryDirectory, "unreadable");
    Path original = Files.move(file, directory.resolve("original"));
    return new UnreadableFile(Files.createSymbolicLink(file, directory), original);
  }

  void restoreFile() throws IOException {
    Files.move(original, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
