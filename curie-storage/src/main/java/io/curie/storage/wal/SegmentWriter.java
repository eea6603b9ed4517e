package io.curie.storage.wal;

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
 * Fills files from front to back, in whole blocks, and bypasses the page cache where the file
 * system allows that. It keeps the last partial block, which the next write repeats. Confined to
 * one thread.
 */
final class SegmentWriter implements AutoCloseable {
  private static final int BLOCK_BYTES = 4096;

  /** Also bounds what a commit can find ahead of it in the disk's queue. */
  static final int BUFFER_BYTES = 512 << 10;

  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES)
          .alignedSlice(BLOCK_BYTES)
          .slice(0, BUFFER_BYTES);
  private @Nullable FileChannel channel;

  /** The file offset of the buffer's first byte. */
  private long bufferOffset;

  /** Closes the previous file and continues at the start of the existing {@code file}. */
  void open(Path file) throws IOException {
    close();
    channel = openChannel(file);
    bufferOffset = 0;
    buffer.clear();
  }

  long getOffset() {
    return bufferOffset + buffer.position();
  }

  void append(byte[] data, int length) throws IOException {
    for (int start = 0; start < length; ) {
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
      int count = Math.min(length - start, buffer.remaining());
      buffer.put(data, start, count);
      start += count;
    }
  }

  /** Appends zeros up to {@code offset}, which must not precede {@link #getOffset}. */
  void padTo(long offset) throws IOException {
    if (offset < getOffset()) {
      throw new IllegalArgumentException("offset=" + offset + " precedes " + getOffset());
    }
    while (getOffset() < offset) {
      append(ZEROS, (int) Math.min(BLOCK_BYTES, offset - getOffset()));
    }
  }

  /** Makes the appended bytes durable. The rest of their last block becomes zeros. */
  void sync() throws IOException {
    writeBuffer();
    getChannel().force(/* metaData= */ false);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void writeBuffer() throws IOException {
    int tailBytes = buffer.position() % BLOCK_BYTES;
    int tailStart = buffer.position() - tailBytes;
    buffer.put(ZEROS, 0, tailBytes == 0 ? 0 : BLOCK_BYTES - tailBytes).flip();
    while (buffer.hasRemaining()) {
      getChannel().write(buffer, bufferOffset + buffer.position());
    }
    buffer.clear().put(0, buffer, tailStart, tailBytes).position(tailBytes);
    bufferOffset += tailStart;
  }

  private FileChannel getChannel() {
    return requireNonNull(channel, "no file is open");
  }

  private static FileChannel openChannel(Path file) throws IOException {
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
