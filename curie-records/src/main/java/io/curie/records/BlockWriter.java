package io.curie.records;

import io.curie.crdt.ShortKeys;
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

  /** Writes an entry whose key ends with {@code suffixLength} bytes at {@code suffixOffset}. */
  static void writeEntry(
      byte[] bytes,
      int suffixOffset,
      int suffixLength,
      int sharedLength,
      int termLength,
      int flags,
      ByteWriter output) {
    output.writeVarInt(sharedLength).writeVarInt(suffixLength);
    output.writeVarInt(termLength).writeVarInt(flags);
    output.writeRaw(bytes, suffixOffset, suffixLength);
  }

  void append(Posting posting) {
    append(posting.key(), 0, posting.key().length, posting.termLength(), posting.flags());
  }

  void append(byte[] bytes, int keyOffset, int keyLength, int termLength, int flags) {
    int sharedLength =
        ShortKeys.countSharedBytes(
            bytes, keyOffset, lastKey, 0, Math.min(keyLength, lastKeyLength));
    writeEntry(
        bytes,
        keyOffset + sharedLength,
        keyLength - sharedLength,
        sharedLength,
        termLength,
        flags,
        output);
    setLastKey(bytes, keyOffset, keyLength);
  }

  /**
   * Appends entries that follow the last key in {@code block} too. No later key may share more with
   * their last one than the first {@code prefixLength} bytes of {@code prefix}.
   */
  void appendRun(byte[] block, int startOffset, int endOffset, byte[] prefix, int prefixLength) {
    output.writeRaw(block, startOffset, endOffset - startOffset);
    setLastKey(prefix, 0, prefixLength);
  }

  private void setLastKey(byte[] bytes, int keyOffset, int keyLength) {
    if (keyLength > lastKey.length) {
      lastKey = new byte[2 * keyLength];
    }
    System.arraycopy(bytes, keyOffset, lastKey, 0, keyLength);
    lastKeyLength = keyLength;
  }

  /** Appends the remaining postings of {@code source}. The last key is unknown afterward. */
  BlockWriter appendAll(BlockMerger source) {
    for (BlockReader posting = source.peek(); posting != null; posting = source.peek()) {
      posting.copyBelow(source.getOther(posting), this);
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
