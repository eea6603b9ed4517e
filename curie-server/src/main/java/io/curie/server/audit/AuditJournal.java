package io.curie.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * One shard's newest events, in a ring buffer that is mapped to a file. A line survives a crash of
 * the process once {@link #tryAppend} has returned. The file is never synced.
 *
 * <pre>
 * file   = startOffset:int64 ring
 * record = length:int32 checksum:int32 line padding (to a multiple of 8 bytes)
 * </pre>
 *
 * <p>An offset counts the bytes of all laps. The checksum is the line's CRC-32C plus its offset in
 * units of 8 bytes, so a record of an earlier lap is invalid. A canceled record's length is
 * negated.
 *
 * <p>The shard appends and cancels. The log's thread reads and releases the records before an
 * offset that the shard has handed over.
 */
final class AuditJournal {
  private static final int HEADER_BYTES = Long.BYTES;

  private final ByteBuffer file;
  private final int capacityBytes;
  private final CRC32C appendChecksum = new CRC32C();
  private volatile long startOffset;
  private long endOffset;

  private AuditJournal(ByteBuffer file) {
    this.file = file;
    capacityBytes = file.capacity() - HEADER_BYTES;
    startOffset = file.getLong(0);
  }

  /** Writes every block of the file, so that no append needs disk space. */
  static AuditJournal create(Path path, int capacityBytes) throws IOException {
    int fileBytes = HEADER_BYTES + alignLength(capacityBytes);
    try (var channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      ByteBuffer zeros = ByteBuffer.allocate(fileBytes);
      while (zeros.hasRemaining()) {
        channel.write(zeros);
      }
      return new AuditJournal(channel.map(FileChannel.MapMode.READ_WRITE, 0, fileBytes));
    }
  }

  /** Adds the lines that an earlier process has left in {@code path}, up to a torn record. */
  static void recoverLines(Path path, ByteBuf lines) throws IOException {
    byte[] content = Files.readAllBytes(path);
    if (content.length <= HEADER_BYTES || content.length % HEADER_BYTES != 0) {
      return;
    }
    var journal = new AuditJournal(ByteBuffer.wrap(content));
    var checksum = new CRC32C();
    long offset = journal.startOffset;
    long maxOffset = offset + journal.capacityBytes;
    while (offset >= 0 && offset % HEADER_BYTES == 0 && offset < maxOffset) {
      int index = journal.getIndex(offset);
      int signedLength = journal.file.getInt(index);
      long length = Math.abs((long) signedLength);
      if (length == 0 || offset + HEADER_BYTES + length > maxOffset) {
        return;
      }
      int lineOffset = lines.writerIndex();
      journal.copyLine(offset, (int) length, lines);
      boolean isValid =
          journal.file.getInt(index + Integer.BYTES)
              == computeChecksum(checksum, offset, lines.array(), lineOffset, (int) length);
      if (!isValid || signedLength < 0) {
        lines.writerIndex(lineOffset);
      }
      if (!isValid) {
        return;
      }
      offset += HEADER_BYTES + alignLength((int) length);
    }
  }

  long getStartOffset() {
    return startOffset;
  }

  /** Returns the offset of the next record. */
  long getEndOffset() {
    return endOffset;
  }

  int getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns false if the journal has no space for {@code line}. */
  boolean tryAppend(ByteBuf line) {
    int length = line.writerIndex();
    long nextOffset = endOffset + HEADER_BYTES + alignLength(length);
    if (nextOffset - startOffset > capacityBytes) {
      return false;
    }
    int index = getIndex(endOffset);
    int lineIndex = getIndex(endOffset + HEADER_BYTES);
    int firstLength = Math.min(length, file.capacity() - lineIndex);
    file.put(lineIndex, line.array(), 0, firstLength);
    if (firstLength < length) {
      file.put(HEADER_BYTES, line.array(), firstLength, length - firstLength);
    }
    file.putInt(
        index + Integer.BYTES, computeChecksum(appendChecksum, endOffset, line.array(), 0, length));
    file.putInt(index, length);
    endOffset = nextOffset;
    return true;
  }

  /** Omits the record at {@code offset}, which was not handed over or canceled, from the log. */
  void cancelRecord(long offset) {
    // The record that replaces this one must reach the file first.
    VarHandle.storeStoreFence();
    int index = getIndex(offset);
    file.putInt(index, -file.getInt(index));
  }

  /**
   * Adds the oldest lines before {@code maxOffset} until {@code lines} has {@code targetBytes}, and
   * returns the offset after them.
   */
  long readLines(long maxOffset, long targetBytes, ByteBuf lines) {
    long offset = startOffset;
    do {
      int length = file.getInt(getIndex(offset));
      if (length > 0) {
        copyLine(offset, length, lines);
      }
      offset += HEADER_BYTES + alignLength(Math.abs(length));
    } while (offset < maxOffset && lines.writerIndex() < targetBytes);
    return offset;
  }

  /** Frees the records before {@code offset}, which the log's files now have. */
  void releaseRecords(long offset) {
    file.putLong(0, offset);
    startOffset = offset;
  }

  private void copyLine(long recordOffset, int length, ByteBuf lines) {
    int lineIndex = getIndex(recordOffset + HEADER_BYTES);
    int firstLength = Math.min(length, file.capacity() - lineIndex);
    lines.writeBytes(file.slice(lineIndex, firstLength));
    if (firstLength < length) {
      lines.writeBytes(file.slice(HEADER_BYTES, length - firstLength));
    }
  }

  private int getIndex(long offset) {
    return HEADER_BYTES + (int) (offset % capacityBytes);
  }

  private static int alignLength(int length) {
    return (length + HEADER_BYTES - 1) & -HEADER_BYTES;
  }

  private static int computeChecksum(
      CRC32C checksum, long recordOffset, byte[] bytes, int offset, int length) {
    checksum.reset();
    checksum.update(bytes, offset, length);
    return (int) (checksum.getValue() + recordOffset / HEADER_BYTES);
  }
}
