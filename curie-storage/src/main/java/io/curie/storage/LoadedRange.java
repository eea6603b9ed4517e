package io.curie.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All rows of {@code table} within {@code bounds}, in ascending order.
 *
 * @param values empty if only the keys were loaded
 */
record LoadedRange(
    StoreTable table, KeyRange bounds, List<byte[]> keys, List<byte[]> values, long heapBytes) {
  private static final int ROW_OVERHEAD_BYTES = 40;

  /** Reads {@code range} until it ends, or its keys and values reach {@code maxBytes}. */
  static LoadedRange read(StoreReader reader, StoreTable table, KeyRange range, long maxBytes) {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    KeyRange bounds = range;
    long byteCount = 0;
    try (StoreCursor cursor = range.openCursor(reader, table, false)) {
      while (cursor.next()) {
        keys.add(cursor.getKey());
        values.add(cursor.getValue());
        byteCount += keys.getLast().length + values.getLast().length;
        if (byteCount >= maxBytes) {
          bounds = new KeyRange(range.from(), StoreKeys.getSuccessor(keys.getLast()));
          break;
        }
      }
    }
    return new LoadedRange(
        table, bounds, keys, values, byteCount + (long) keys.size() * ROW_OVERHEAD_BYTES);
  }

  /** Reads the first {@code maxCount} keys of {@code range}, and no value file. */
  static LoadedRange readKeys(StoreReader reader, StoreTable table, KeyRange range, int maxCount) {
    List<byte[]> keys = new ArrayList<>();
    long heapBytes = 0;
    try (StoreCursor cursor = range.openCursor(reader, table, false)) {
      while (keys.size() < maxCount && cursor.next()) {
        keys.add(cursor.getKey());
        heapBytes += keys.getLast().length + ROW_OVERHEAD_BYTES;
      }
    }
    KeyRange bounds =
        keys.size() < maxCount
            ? range
            : new KeyRange(range.from(), StoreKeys.getSuccessor(keys.getLast()));
    return new LoadedRange(table, bounds, keys, List.of(), heapBytes);
  }

  /**
   * Opens a cursor over {@code range}, which starts within the bounds. Beyond them it reads {@code
   * remainingRows}.
   */
  StoreCursor openCursor(KeyRange range, StoreReader remainingRows) {
    int position = Collections.binarySearch(keys, range.from(), Arrays::compareUnsigned);
    return new StoreCursor() {
      private int nextIndex = position < 0 ? -position - 1 : position;
      private @Nullable StoreCursor continuation;

      @Override
      public boolean next() {
        if (nextIndex < keys.size()
            && StoreKeys.isBelow(keys.get(nextIndex), range.toExclusive())) {
          nextIndex++;
          return true;
        }
        byte[] end = bounds.toExclusive();
        if (continuation == null && end != null && range.contains(end)) {
          continuation = remainingRows.openCursor(table, end, range.toExclusive(), false);
        }
        return continuation != null && continuation.next();
      }

      @Override
      public byte[] getKey() {
        return continuation == null ? keys.get(nextIndex - 1) : continuation.getKey();
      }

      @Override
      public byte[] getValue() {
        if (continuation != null) {
          return continuation.getValue();
        }
        // A running checkpoint can have deleted only rows that its buffers hide.
        return values.isEmpty()
            ? Objects.requireNonNull(remainingRows.get(table, getKey()))
            : values.get(nextIndex - 1);
      }

      @Override
      public void close() {
        if (continuation != null) {
          continuation.close();
        }
      }
    };
  }
}
