package io.curie.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The fsync of files that are not open, and of directories. */
public final class FileSync {
  private FileSync() {}

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
