package io.curie.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores an {@link EndMark} in two files, each with the layout
 *
 * <pre>
 * sequence:8 logPosition:8 checkpointPosition:8 logFileId:8 checksum:4 summaryLength:4 summary checksum:4
 * </pre>
 *
 * Zeros may pad a file to one block. Each checksum covers all bytes before it, and the mark is
 * valid without the summary. The sequence is negated if the mark is exact. Writes alternate between
 * the files and are synced, so a power loss cannot garble both. Not thread-safe.
 */
final class EndMarkFiles implements AutoCloseable {
  private static final int CHECKSUM_OFFSET = 4 * Long.BYTES;
  private static final int MARK_BYTES = CHECKSUM_OFFSET + Integer.BYTES;
  private static final int SUMMARY_OFFSET = MARK_BYTES + Integer.BYTES;

  /** A file stays within its first block, so that a full disk can store the mark. */
  static final int MAX_SUMMARY_BYTES = Disk.BLOCK_BYTES - SUMMARY_OFFSET - Integer.BYTES;

  /** One of the files. {@code writer} bypasses the page cache, which makes a sync cheaper. */
  private record MarkFile(FileChannel reader, FileChannel writer) implements AutoCloseable {
    static MarkFile open(Path file) throws IOException {
      return new MarkFile(
          FileChannel.open(file, CREATE, READ, WRITE), LogFileWriter.openChannel(file));
    }

    @Override
    public void close() throws IOException {
      try (reader) {
        writer.close();
      }
    }
  }

  private final ByteBuffer buffer = ByteBuffer.allocate(Disk.BLOCK_BYTES);
  private final ByteBuffer block = LogFileWriter.allocateBlocks(Disk.BLOCK_BYTES);
  private MarkFile activeFile;
  private MarkFile syncedFile;
  private long sequence;
  private boolean hasInvalidFile;

  EndMarkFiles(Path directory) throws IOException {
    activeFile = MarkFile.open(directory.resolve("end0"));
    syncedFile = MarkFile.open(directory.resolve("end1"));
    FileSync.syncPath(directory);
  }

  /** Returns the latest intact mark, or null if there is none. Call it before the first write. */
  @Nullable EndMark read() throws IOException {
    EndMark syncedMark = readIfNewer(syncedFile.reader);
    EndMark activeMark = readIfNewer(activeFile.reader);
    if (activeMark != null) {
      swapFiles();
    }
    // The previous process may have ended before its sync.
    syncedFile.writer.force(/* metaData= */ false);
    EndMark mark = activeMark == null ? syncedMark : activeMark;
    // An invalid file may have held a later mark.
    return mark != null && hasInvalidFile ? mark.toInexact() : mark;
  }

  /** Durably replaces the mark. */
  void write(EndMark mark) throws IOException {
    sequence++;
    buffer.clear().putLong(mark.isExact() ? -sequence : sequence);
    buffer.putLong(mark.logPosition()).putLong(mark.checkpointPosition()).putLong(mark.logFileId());
    buffer
        .putInt(computeChecksum(CHECKSUM_OFFSET))
        .putInt(mark.summary().length)
        .put(mark.summary());
    buffer.putInt(computeChecksum(buffer.position()));
    Arrays.fill(buffer.array(), buffer.position(), Disk.BLOCK_BYTES, (byte) 0);
    block.clear().put(0, buffer.array());
    while (block.hasRemaining()) {
      activeFile.writer.write(block, block.position());
    }
    activeFile.writer.force(/* metaData= */ false);
    swapFiles();
  }

  @Override
  public void close() throws IOException {
    try (var _ = activeFile) {
      syncedFile.close();
    }
  }

  private @Nullable EndMark readIfNewer(FileChannel file) throws IOException {
    if (file.read(buffer.clear(), 0) < MARK_BYTES || !hasChecksumAt(CHECKSUM_OFFSET)) {
      hasInvalidFile = true;
      return null;
    }
    long storedSequence = buffer.flip().getLong();
    if (Math.abs(storedSequence) <= sequence) {
      return null;
    }
    sequence = Math.abs(storedSequence);
    return new EndMark(
        buffer.getLong(), buffer.getLong(), buffer.getLong(), storedSequence < 0, readSummary());
  }

  private byte[] readSummary() {
    int capacity = buffer.limit() - SUMMARY_OFFSET - Integer.BYTES;
    int length = capacity > 0 ? buffer.getInt(MARK_BYTES) : 0;
    return length > 0 && length <= capacity && hasChecksumAt(SUMMARY_OFFSET + length)
        ? Arrays.copyOfRange(buffer.array(), SUMMARY_OFFSET, SUMMARY_OFFSET + length)
        : EndMark.NO_SUMMARY;
  }

  private boolean hasChecksumAt(int offset) {
    return buffer.getInt(offset) == computeChecksum(offset);
  }

  private void swapFiles() {
    MarkFile previousFile = activeFile;
    activeFile = syncedFile;
    syncedFile = previousFile;
  }

  private int computeChecksum(int length) {
    var checksum = new CRC32C();
    checksum.update(buffer.array(), 0, length);
    return (int) checksum.getValue();
  }
}
