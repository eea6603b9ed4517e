package io.curie.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of some write buffers on one key.
 *
 * @param bytes the new value, or the suffix; null for a deletion, or for an empty suffix
 * @param isSuffix whether {@code bytes} continues the value in older data
 */
record BufferedWrite(byte @Nullable [] bytes, boolean isSuffix) {
  private static final BufferedWrite NONE = new BufferedWrite(null, true);

  /** Returns the effect of {@code buffers}, oldest first, on {@code key}. */
  static BufferedWrite find(List<WriteBuffer> buffers, StoreTable table, byte[] key) {
    long hash = KeyHash.compute(key);
    BufferedWrite write = NONE;
    for (int index = buffers.size() - 1; index >= 0 && write.isSuffix; index--) {
      TableBuffer buffer = buffers.get(index).getTable(table);
      int entry = buffer.find(key, hash);
      if (entry != EntryTable.NO_ENTRY) {
        write = new BufferedWrite(write.applyTo(buffer.getValue(entry)), buffer.isSuffix(entry));
      } else if (buffer.getDeletedRanges().contains(key)) {
        write = new BufferedWrite(write.bytes, false);
      }
    }
    return write;
  }

  /** Returns the key's value, given the one in older data. */
  byte @Nullable [] applyTo(byte @Nullable [] olderValue) {
    if (!isSuffix || olderValue == null) {
      return bytes;
    }
    return bytes == null ? olderValue : StoreKeys.concatenate(olderValue, bytes);
  }
}
