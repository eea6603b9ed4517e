package io.curie.cli.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps two transfers from sharing a file. The end of the process releases it. */
final class TransferLock implements Closeable {
  private final Path lockFile;
  private final FileChannel channel;

  /** Throws {@link IllegalArgumentException} with {@code refusal} if {@code file} is locked. */
  TransferLock(Path file, String refusal) throws IOException {
    lockFile = Path.of(file + ".lock");
    channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(channel) || !Files.exists(lockFile)) {
      channel.close();
      throw new IllegalArgumentException(refusal);
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(lockFile);
    }
  }
}
