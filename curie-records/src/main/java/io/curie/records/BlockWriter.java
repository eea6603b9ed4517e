package io.curie.records;

import io.curie.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Encodes ascending postings as a block. A key omits the prefix that it shares with the previous
 * one.
 *
 * <pre>
 * entry = varint(shared length) varint(suffix length) varint(term length) varint(flags) suffix
 * </pre>
 */
final class BlockWriter {
  private final ByteWriter output;
  private byte[] lastKey = new byte[64];
  private int lastKeyLength;

  BlockWriter(int expectedBytes) {
    output = new ByteWriter(expectedBytes);
  }

  static void writeEntry(
      byte[] key, int sharedLength, int keyLength, int termLength, int flags, ByteWriter output) {
    output.writeVarInt(sharedLength).writeVarInt(keyLength - sharedLength);
    output.writeVarInt(termLength).writeVarInt(flags);
    output.writeRaw(key, sharedLength, keyLength - sharedLength);
  }

  void append(Posting posting) {
    append(posting.key(), posting.key().length, posting.termLength(), posting.flags());
  }

  void append(byte[] key, int keyLength, int termLength, int flags) {
    int mismatch = Arrays.mismatch(key, 0, keyLength, lastKey, 0, lastKeyLength);
    int sharedLength = mismatch < 0 ? keyLength : mismatch;
    writeEntry(key, sharedLength, keyLength, termLength, flags, output);
    if (keyLength > lastKey.length) {
      lastKey = Arrays.copyOf(lastKey, 2 * keyLength);
    }
    System.arraycopy(key, sharedLength, lastKey, sharedLength, keyLength - sharedLength);
    lastKeyLength = keyLength;
  }

  /** Appends the remaining postings of {@code source}. */
  BlockWriter appendAll(BlockMerger source) {
    for (BlockReader posting = source.peek(); posting != null; posting = source.peek()) {
      posting.appendTo(this);
      posting.advance();
    }
    return this;
  }

  /** Returns the shortest prefix of the higher {@code key} that is above the last key written. */
  byte[] getSeparator(byte[] key) {
    return Arrays.copyOf(key, Arrays.mismatch(key, 0, key.length, lastKey, 0, lastKeyLength) + 1);
  }

  boolean endsWith(byte[] key) {
    return Arrays.equals(key, 0, key.length, lastKey, 0, lastKeyLength);
  }

  int getSizeBytes() {
    return output.size();
  }

  byte[] toBytes() {
    return output.toByteArray();
  }
}
