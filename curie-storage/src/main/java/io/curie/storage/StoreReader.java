package io.curie.storage;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Read access to a {@link Store} or a {@link StoreSnapshot}. Keys are ordered as unsigned bytes.
 * Reads throw {@link StoreCorruptedException} on a checksum failure and {@link StoreException} on
 * any other I/O error.
 */
public interface StoreReader {
  /** Returns the value of {@code key}, which the caller must not modify, or null if absent. */
  byte @Nullable [] get(StoreTable table, byte[] key);

  /**
   * Like a {@link #get} of each of {@code keys}, but neighboring keys share their searches and
   * blocks. The result maps an index in {@code keys} to the value. It may read large values only on
   * demand, so use it before this reader changes or closes.
   */
  default IntFunction<byte @Nullable []> getAll(StoreTable table, List<byte[]> keys) {
    return index -> get(table, keys.get(index));
  }

  /**
   * Opens a cursor over the keys in [{@code from}, {@code toExclusive}), descending if {@code
   * reverse}. A null {@code toExclusive} means the end of the table.
   *
   * <p>The store may be written while a cursor on it is open, but the cursor may or may not see
   * those writes. Close it before the current task ends; a longer scan needs a snapshot.
   */
  StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse);

  /** Opens an ascending cursor over the keys that start with {@code prefix}. */
  default StoreCursor openPrefixCursor(StoreTable table, byte[] prefix) {
    return openCursor(table, prefix, StoreKeys.getPrefixEnd(prefix), false);
  }
}
