package io.curie.storage;

import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The keys in [{@code from}, {@code toExclusive}); a null {@code toExclusive} is unbounded. */
public record KeyRange(byte[] from, byte @Nullable [] toExclusive) {
  public static KeyRange ofPrefix(byte[] prefix) {
    return new KeyRange(prefix, StoreKeys.getPrefixEnd(prefix));
  }

  /** Returns the part of this range above {@code key}. */
  public KeyRange startAfter(byte[] key) {
    return StoreKeys.isBelow(key, from)
        ? this
        : new KeyRange(StoreKeys.getSuccessor(key), toExclusive);
  }

  /** Returns the part of this range that a scan visits after {@code key}. */
  KeyRange resume(byte[] key, boolean reverse) {
    if (!reverse) {
      return startAfter(key);
    }
    return StoreKeys.isBelow(key, toExclusive) ? new KeyRange(from, key) : this;
  }

  public StoreCursor openCursor(StoreReader reader, StoreTable table, boolean reverse) {
    return reader.openCursor(table, from, toExclusive, reverse);
  }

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
