package io.curie.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of one group commit. A frame starts at a block boundary, or at any sector boundary if
 * release 0.1.0 wrote it:
 *
 * <pre>
 * checksum:4 version:4 payloadLength:4 position:8 payload
 * </pre>
 *
 * The CRC-32C covers the segment's random id and everything after the checksum. The id keeps client
 * data that remains in a recycled segment from passing as a frame.
 *
 * @param position the log position of the payload's first byte
 */
record Frame(long position, byte[] payload) {
  static final int HEADER_BYTES = 20;
  static final int SECTOR_BYTES = 512;

  private static final int VERSION = 1;
  private static final int VERSION_OFFSET = 4;
  private static final int LENGTH_OFFSET = 8;
  private static final int POSITION_OFFSET = 12;

  long getEndPosition() {
    return position + payload.length;
  }

  /** Returns {@code byteCount} rounded up to whole sectors. */
  static int alignToSector(int byteCount) {
    return Math.ceilDiv(byteCount, SECTOR_BYTES) * SECTOR_BYTES;
  }

  /** Fills in the header of the frame that occupies the first {@code length} bytes of data. */
  static void writeHeader(byte[] data, int length, long segmentId, long position) {
    ByteBuffer.wrap(data)
        .putInt(VERSION_OFFSET, VERSION)
        .putInt(LENGTH_OFFSET, length - HEADER_BYTES)
        .putLong(POSITION_OFFSET, position)
        .putInt(0, computeChecksum(segmentId, data, 0, length));
  }

  /** Returns the intact frame at {@code offset} of {@code segment}, or null if there is none. */
  static @Nullable Frame read(byte[] segment, int offset, long segmentId) {
    var buffer = ByteBuffer.wrap(segment);
    int capacity = segment.length - offset - HEADER_BYTES;
    int payloadLength = capacity <= 0 ? 0 : buffer.getInt(offset + LENGTH_OFFSET);
    if (payloadLength <= 0 || payloadLength > capacity) {
      return null;
    }
    int version = buffer.getInt(offset + VERSION_OFFSET);
    int end = offset + HEADER_BYTES + payloadLength;
    if (version >>> Byte.SIZE != 0
        || buffer.getInt(offset) != computeChecksum(segmentId, segment, offset, end)) {
      return null;
    }
    if (version != VERSION) {
      throw new IllegalStateException("write-ahead log version=" + version + " is not supported");
    }
    return new Frame(
        buffer.getLong(offset + POSITION_OFFSET),
        Arrays.copyOfRange(segment, offset + HEADER_BYTES, end));
  }

  private static int computeChecksum(long segmentId, byte[] data, int frameStart, int frameEnd) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(segmentId).array());
    checksum.update(data, frameStart + VERSION_OFFSET, frameEnd - frameStart - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
