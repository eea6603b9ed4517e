package io.curie.storage.wal;

import static io.curie.storage.wal.Sectors.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of one group commit. A frame fills the {@link Sectors} of whole blocks. One of
 * version 1 is contiguous instead, and starts at any sector boundary:
 *
 * <pre>
 * checksum:4 version:4 payloadLength:4 position:8 payload
 * </pre>
 *
 * The CRC-32C covers the log file's random id and everything after the checksum. The id keeps
 * client data that remains in a recycled log file from passing as a frame.
 *
 * @param position the log position of the payload's first byte
 * @param storedBytes the space that the frame takes in its log file
 */
record Frame(long position, byte[] payload, int storedBytes) {
  static final int HEADER_BYTES = 20;

  private static final int CONTIGUOUS_VERSION = 1;

  private static final int VERSION = 6;

  /** The versions that have the present layout. Format version 3 wrote version 2. */
  private static final Set<Integer> SECTORED_VERSIONS = Set.of(2, 4, 5, VERSION);

  private static final int VERSION_OFFSET = 4;
  private static final int LENGTH_OFFSET = 8;
  private static final int POSITION_OFFSET = 12;

  long getEndPosition() {
    return position + payload.length;
  }

  /** Fills in the header of the frame that occupies the first {@code length} bytes of data. */
  static void writeHeader(byte[] data, int length, long logFileId, long position) {
    ByteBuffer.wrap(data)
        .putInt(VERSION_OFFSET, VERSION)
        .putInt(LENGTH_OFFSET, length - HEADER_BYTES)
        .putLong(POSITION_OFFSET, position)
        .putInt(0, computeChecksum(logFileId, data, length));
  }

  /** Returns the length, with its header, that the frame at {@code offset} states. */
  static int readLength(byte[] logFile, int offset) {
    return HEADER_BYTES + ByteBuffer.wrap(logFile).getInt(offset + LENGTH_OFFSET);
  }

  /** Returns the intact frame at {@code offset} of {@code logFile}, or null if there is none. */
  static @Nullable Frame read(byte[] logFile, int offset, long logFileId) {
    var buffer = ByteBuffer.wrap(logFile);
    int capacity = logFile.length - offset - HEADER_BYTES;
    int payloadLength = capacity <= 0 ? 0 : buffer.getInt(offset + LENGTH_OFFSET);
    if (payloadLength <= 0 || payloadLength > capacity) {
      return null;
    }
    int version = buffer.getInt(offset + VERSION_OFFSET);
    int length = HEADER_BYTES + payloadLength;
    boolean isContiguous = version == CONTIGUOUS_VERSION;
    if (version >>> Byte.SIZE != 0
        || (!isContiguous && Sectors.getStoredBytes(length) > logFile.length - offset)) {
      return null;
    }
    byte[] data =
        isContiguous
            ? Arrays.copyOfRange(logFile, offset, offset + length)
            : Sectors.unpack(logFile, offset, length);
    if (buffer.getInt(offset) != computeChecksum(logFileId, data, length)) {
      return null;
    }
    if (!isContiguous && !SECTORED_VERSIONS.contains(version)) {
      throw new IllegalStateException("write-ahead log version=" + version + " is not supported");
    }
    return new Frame(
        buffer.getLong(offset + POSITION_OFFSET),
        Arrays.copyOfRange(data, HEADER_BYTES, length),
        isContiguous
            ? Math.ceilDiv(length, SECTOR_BYTES) * SECTOR_BYTES
            : Sectors.getStoredBytes(length));
  }

  private static int computeChecksum(long logFileId, byte[] data, int length) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(logFileId).array());
    checksum.update(data, VERSION_OFFSET, length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
