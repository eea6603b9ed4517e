package io.curie.storage.wal;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The layout of every sector of a log file, whether it is blank or holds a part of a {@link Frame}:
 *
 * <pre>
 * data:508 checksum:4
 * </pre>
 *
 * The CRC-32C tells a sector that an interrupted write did not reach from a damaged one.
 */
final class Sectors {
  static final int SECTOR_BYTES = 512;
  private static final int DATA_BYTES = SECTOR_BYTES - Integer.BYTES;

  private Sectors() {}

  /** Returns the size of the whole blocks that hold {@code dataBytes}. */
  static int getStoredBytes(int dataBytes) {
    return Disk.alignToBlock(Math.ceilDiv(dataBytes, DATA_BYTES) * SECTOR_BYTES);
  }

  /** Returns a block of valid sectors without a frame. A sector of zeros is not valid. */
  static byte[] createBlankBlock() {
    byte[] block = new byte[Disk.BLOCK_BYTES];
    pack(new byte[1], 1, block);
    return block;
  }

  /**
   * Writes the first {@code length} bytes of {@code data}, padded with zeros, to {@code blocks}.
   */
  static void pack(byte[] data, int length, byte[] blocks) {
    var source = ByteBuffer.wrap(data, 0, length);
    var target = ByteBuffer.wrap(blocks);
    int storedBytes = getStoredBytes(length);
    for (int offset = 0; offset < storedBytes; offset += SECTOR_BYTES) {
      int count = Math.min(DATA_BYTES, source.remaining());
      source.get(blocks, offset, count);
      Arrays.fill(blocks, offset + count, offset + DATA_BYTES, (byte) 0);
      target.putInt(offset + DATA_BYTES, computeChecksum(blocks, offset));
    }
  }

  /** Returns {@code length} data bytes of the sectors from {@code firstOffset}, valid or not. */
  static byte[] unpack(byte[] logFile, int firstOffset, int length) {
    byte[] data = new byte[length];
    int offset = firstOffset;
    for (int start = 0; start < length; start += DATA_BYTES, offset += SECTOR_BYTES) {
      System.arraycopy(logFile, offset, data, start, Math.min(DATA_BYTES, length - start));
    }
    return data;
  }

  /** Returns the offset after the last invalid sector of {@code logFile}, or 0 if all are valid. */
  static int findDamageEnd(byte[] logFile) {
    int end = logFile.length / SECTOR_BYTES * SECTOR_BYTES;
    var buffer = ByteBuffer.wrap(logFile);
    while (end > 0
        && buffer.getInt(end - Integer.BYTES) == computeChecksum(logFile, end - SECTOR_BYTES)) {
      end -= SECTOR_BYTES;
    }
    return end;
  }

  private static int computeChecksum(byte[] blocks, int offset) {
    var checksum = new CRC32C();
    checksum.update(blocks, offset, DATA_BYTES);
    return (int) checksum.getValue();
  }
}
