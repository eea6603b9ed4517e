package io.curie.storage.wal;

import static io.curie.storage.wal.Disk.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole blocks, and bypasses the page cache where the file system allows that. Confined to
 * one thread.
 */
final class LogFileWriter implements AutoCloseable {

  /** Also bounds what a commit can find ahead of it in the disk's queue. */
  static final int BUFFER_BYTES = 512 << 10;

  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final byte[] BLANK_BLOCK = Sectors.createBlankBlock();

  private final ByteBuffer buffer = allocateBlocks(BUFFER_BYTES);
  private @Nullable FileChannel channel;

  /** Returns a buffer for the writes to a channel of {@link #openChannel}. */
  static ByteBuffer allocateBlocks(int byteCount) {
    return ByteBuffer.allocateDirect(byteCount + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, byteCount);
  }

  /** Closes the previous file and opens the existing {@code file}. */
  void open(Path file) throws IOException {
    close();
    channel = openChannel(file);
  }

  /**
   * Writes {@code length} bytes of {@code data} at {@code offset}, and zeros up to a block's end.
   */
  void write(long offset, byte[] data, int length) throws IOException {
    if (offset % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException("offset=" + offset + " is not at a block boundary");
    }
    for (int start = 0; start < length; start += BUFFER_BYTES) {
      int count = Math.min(length - start, BUFFER_BYTES);
      buffer.clear().put(data, start, count).put(ZEROS, 0, Disk.alignToBlock(count) - count);
      writeBuffer(offset + start);
    }
  }

  /** Overwrites the first {@code length} bytes of the file with blank {@link Sectors}. */
  void writeBlankBlocks(int length) throws IOException {
    for (int start = 0; start < length; start += BUFFER_BYTES) {
      buffer.clear();
      while (buffer.position() < Math.min(length - start, BUFFER_BYTES)) {
        buffer.put(BLANK_BLOCK);
      }
      writeBuffer(start);
    }
  }

  void sync() throws IOException {
    getChannel().force(/* metaData= */ false);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void writeBuffer(long offset) throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      getChannel().write(buffer, offset + buffer.position());
    }
  }

  private FileChannel getChannel() {
    return requireNonNull(channel, "no file is open");
  }

  /** Opens the existing {@code file} for writes of whole blocks. */
  static FileChannel openChannel(Path file) throws IOException {
    try {
      // Direct writes must be aligned to the file system's blocks.
      if (BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
        return FileChannel.open(file, WRITE, findDirectOption());
      }
    } catch (UnsupportedOperationException | ReflectiveOperationException | IOException _) {
      // The file system has no direct I/O. Any other cause makes the next call fail too.
    }
    return FileChannel.open(file, WRITE);
  }

  /** Uses reflection, because javac has a warning for this class that cannot be suppressed. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
