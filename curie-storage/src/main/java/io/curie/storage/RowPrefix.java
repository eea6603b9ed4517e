package io.curie.storage;

import java.util.Arrays;

/** The rows of {@code table} whose keys start with {@code prefix}. */
public record RowPrefix(StoreTable table, byte[] prefix) {
  KeyRange toRange() {
    return KeyRange.ofPrefix(prefix);
  }

  boolean contains(StoreTable rowTable, byte[] key) {
    return rowTable == table
        && key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
