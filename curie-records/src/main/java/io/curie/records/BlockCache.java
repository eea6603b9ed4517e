package io.curie.records;

import io.curie.storage.StoreKeys;
import io.curie.storage.ValueCache;
import org.jspecify.annotations.Nullable;

/**
 * Recently read blocks of postings, by store key. They share {@code values} with the {@link
 * RecordCache}, so that each gets the memory that the other does not use.
 */
record BlockCache(ValueCache values, byte[] buffer) {
  private static final int BUFFER_BYTES = 6 << 10;

  /** No table's name starts with this byte, which is not valid in UTF-8. */
  private static final byte[] KEY_PREFIX = {(byte) 0xFE};

  BlockCache(ValueCache values) {
    this(values, new byte[BUFFER_BYTES]);
  }

  /** Like {@link #get}, without allocating a copy. The reader is valid until the next call. */
  @Nullable BlockReader borrow(byte[] key) {
    int length = values.read(addPrefix(key), buffer);
    return length < 0 ? null : new BlockReader(buffer, length);
  }

  byte @Nullable [] get(byte[] key) {
    return values.get(addPrefix(key));
  }

  boolean contains(byte[] key) {
    return values.contains(addPrefix(key));
  }

  void put(byte[] key, byte[] block) {
    values.put(addPrefix(key), block);
  }

  void remove(byte[] key) {
    values.remove(addPrefix(key));
  }

  private static byte[] addPrefix(byte[] key) {
    return StoreKeys.concatenate(KEY_PREFIX, key);
  }
}
