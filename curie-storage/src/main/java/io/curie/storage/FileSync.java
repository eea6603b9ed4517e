package io.curie.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** The fsync of files that are not open, and of directories. */
public final class FileSync {
  private FileSync() {}

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing parents, and makes their entries durable. */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent, attributes);
      Files.createDirectories(directory, attributes);
      syncPath(parent);
    }
  }
}
