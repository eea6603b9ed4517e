package io.curie.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks of {@code file} that the disk failed to read.
 *
 * @param offsets ascending, and complete only if {@link #isIsolated}
 */
public record UnreadableBlocks(Path file, List<Long> offsets) {
  static final int BLOCK_BYTES = 4096;
  static final int MAX_ISOLATED_COUNT = 8;

  /** See {@link FileChannel#read(ByteBuffer, long)}. */
  interface PositionalReader {
    int read(ByteBuffer target, long position) throws IOException;
  }

  /** Reads {@code file} to its end, or until too many blocks have failed. */
  public static UnreadableBlocks scanFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return scanFile(file, channel.size(), channel::read);
    }
  }

  static UnreadableBlocks scanFile(Path file, long sizeBytes, PositionalReader reader) {
    List<Long> offsets = new ArrayList<>();
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (long offset = 0;
        offset < sizeBytes && offsets.size() <= MAX_ISOLATED_COUNT;
        offset += BLOCK_BYTES) {
      try {
        reader.read(block.clear(), offset);
      } catch (IOException _) {
        offsets.add(offset);
      }
    }
    return new UnreadableBlocks(file, List.copyOf(offsets));
  }

  /** Returns whether so few blocks failed that bad sectors explain them. */
  public boolean isIsolated() {
    return offsets.size() <= MAX_ISOLATED_COUNT;
  }

  /** Throws {@link UnreadableFileException} if a block failed. */
  public void checkReadable() {
    if (!offsets.isEmpty()) {
      throw new UnreadableFileException(
          file.getFileName().toString(),
          "cannot read %s at offset=%d".formatted(file, offsets.getFirst()),
          null);
    }
  }

  /** Returns the content with zeros at {@link #offsets}. Any other failed read throws. */
  public byte[] readWithZeros() throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return readWithZeros(channel.size(), channel::read);
    }
  }

  /** Writes and syncs the result of {@link #readWithZeros}. */
  public void copyWithZeros(Path target) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      copyWithZeros(target, channel.size(), channel::read);
    }
  }

  void copyWithZeros(Path target, long sizeBytes, PositionalReader reader) throws IOException {
    FileSync.syncPath(Files.write(target, readWithZeros(sizeBytes, reader), CREATE_NEW));
  }

  private byte[] readWithZeros(long sizeBytes, PositionalReader reader) throws IOException {
    var content = new byte[Math.toIntExact(sizeBytes)];
    for (int offset = 0; offset < sizeBytes; offset += BLOCK_BYTES) {
      ByteBuffer block =
          ByteBuffer.wrap(content, offset, Math.min(BLOCK_BYTES, content.length - offset));
      while (block.hasRemaining() && !offsets.contains((long) offset)) {
        if (reader.read(block, block.position()) < 0) {
          throw new EOFException(file + " ends before sizeBytes=" + sizeBytes);
        }
      }
    }
    return content;
  }
}
