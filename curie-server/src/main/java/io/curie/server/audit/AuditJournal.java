package io.curie.server.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Holds the newest events as plain JSON Lines until they are enough to compress well. It is never
 * synced. Confined to the log's thread.
 */
final class AuditJournal {
  private final Path path;
  private @Nullable FileChannel file;

  AuditJournal(Path path) {
    this.path = path;
  }

  /** Returns the complete lines that an earlier process has left. */
  byte[] readLines() throws IOException {
    try {
      String text = Files.readString(path, ISO_8859_1);
      // A power failure can leave zeros in place of the blocks that were not written.
      int zeroOffset = text.indexOf(0);
      int length = text.lastIndexOf('\n', zeroOffset < 0 ? text.length() : zeroOffset) + 1;
      return text.substring(0, length).getBytes(ISO_8859_1);
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  /** Needs a {@link #clear} before its first call, and after a failure. */
  void appendLines(byte[] lines) throws IOException {
    if (file == null) {
      throw new IOException(path + " is not open");
    }
    ByteBuffer buffer = ByteBuffer.wrap(lines);
    while (buffer.hasRemaining()) {
      file.write(buffer);
    }
  }

  void clear() throws IOException {
    if (file == null) {
      file = FileChannel.open(path, CREATE, WRITE);
    }
    file.truncate(0);
  }

  void closeFile() throws IOException {
    try (FileChannel _ = file) {
      file = null;
    }
  }
}
