package io.curie.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores an {@link EndMark} in two files, each with the layout
 *
 * <pre>
 * sequence:8 logPosition:8 checkpointPosition:8 segmentId:8 checksum:4
 * </pre>
 *
 * The sequence is negated if the mark is exact. Writes alternate between the files and are synced,
 * so a power loss cannot garble both. Not thread-safe.
 */
final class EndMarkFiles implements AutoCloseable {
  private static final int CHECKSUM_OFFSET = 4 * Long.BYTES;
  private static final int FILE_BYTES = CHECKSUM_OFFSET + Integer.BYTES;

  private final ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES);
  private FileChannel activeFile;
  private FileChannel syncedFile;
  private long sequence;
  private boolean hasInvalidFile;

  EndMarkFiles(Path directory) throws IOException {
    activeFile = FileChannel.open(directory.resolve("end0"), CREATE, READ, WRITE);
    syncedFile = FileChannel.open(directory.resolve("end1"), CREATE, READ, WRITE);
    FileSync.syncPath(directory);
  }

  /** Returns the latest intact mark, or null if there is none. Call it before the first write. */
  @Nullable EndMark read() throws IOException {
    EndMark syncedMark = readIfNewer(syncedFile);
    EndMark activeMark = readIfNewer(activeFile);
    if (activeMark != null) {
      swapFiles();
    }
    // The previous process may have ended before its sync.
    syncedFile.force(/* metaData= */ false);
    EndMark mark = activeMark == null ? syncedMark : activeMark;
    // An invalid file may have held a later mark.
    return mark != null && hasInvalidFile ? mark.toInexact() : mark;
  }

  /** Durably replaces the mark. */
  void write(EndMark mark) throws IOException {
    sequence++;
    buffer.clear().putLong(mark.isExact() ? -sequence : sequence);
    buffer.putLong(mark.logPosition()).putLong(mark.checkpointPosition()).putLong(mark.segmentId());
    buffer.putInt(computeChecksum()).flip();
    while (buffer.hasRemaining()) {
      activeFile.write(buffer, buffer.position());
    }
    activeFile.force(/* metaData= */ false);
    swapFiles();
  }

  @Override
  public void close() throws IOException {
    try (var _ = activeFile) {
      syncedFile.close();
    }
  }

  private @Nullable EndMark readIfNewer(FileChannel file) throws IOException {
    if (file.read(buffer.clear(), 0) != FILE_BYTES
        || buffer.getInt(CHECKSUM_OFFSET) != computeChecksum()) {
      hasInvalidFile = true;
      return null;
    }
    long storedSequence = buffer.flip().getLong();
    if (Math.abs(storedSequence) <= sequence) {
      return null;
    }
    sequence = Math.abs(storedSequence);
    return new EndMark(buffer.getLong(), buffer.getLong(), buffer.getLong(), storedSequence < 0);
  }

  private void swapFiles() {
    FileChannel previousFile = activeFile;
    activeFile = syncedFile;
    syncedFile = previousFile;
  }

  private int computeChecksum() {
    var checksum = new CRC32C();
    checksum.update(buffer.array(), 0, CHECKSUM_OFFSET);
    return (int) checksum.getValue();
  }
}
