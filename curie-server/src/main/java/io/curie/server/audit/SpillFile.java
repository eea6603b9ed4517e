package io.curie.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.storage.FileSync;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The lines that an unwritable log had in memory at a stop. The next start adds them to it. */
record SpillFile(Path path) {
  /** Durably appends {@code lines}, in place of a torn last line. */
  void appendLines(ByteBuf lines) throws IOException {
    if (!lines.isReadable()) {
      return;
    }
    int offset = readLines().writerIndex();
    try (var channel = FileChannel.open(path, CREATE, WRITE)) {
      channel.truncate(offset).position(offset);
      for (ByteBuffer remaining = lines.nioBuffer(); remaining.hasRemaining(); ) {
        channel.write(remaining);
      }
      channel.force(false);
    }
    FileSync.syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Returns the complete lines, or none if the file does not exist. */
  ByteBuf readLines() throws IOException {
    byte[] content = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    int length = content.length;
    while (length > 0 && content[length - 1] != '\n') {
      length--;
    }
    return Unpooled.buffer(length).writeBytes(content, 0, length);
  }
}
