package io.curie.storage;

import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The keys in [{@code from}, {@code toExclusive}); a null {@code toExclusive} is unbounded. */
record KeyRange(byte[] from, byte @Nullable [] toExclusive) {
  boolean isEmpty() {
    return !StoreKeys.isBelow(from, toExclusive);
  }

  boolean contains(byte[] key) {
    return !StoreKeys.isBelow(key, from) && StoreKeys.isBelow(key, toExclusive);
  }

  /** Returns a view of the part of {@code map} in this range, which must not be empty. */
  <V> NavigableMap<byte[], V> select(NavigableMap<byte[], V> map) {
    return toExclusive == null
        ? map.tailMap(from, true)
        : map.subMap(from, true, toExclusive, false);
  }
}
