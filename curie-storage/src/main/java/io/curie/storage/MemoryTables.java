package io.curie.storage;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The immutable contents of a {@link MemoryStorage} after one checkpoint. */
final class MemoryTables implements StoreSnapshot {
  private static final NavigableMap<byte[], byte[]> EMPTY_TABLE =
      new TreeMap<>(Arrays::compareUnsigned);

  private final Map<StoreTable, NavigableMap<byte[], byte[]>> tables =
      new EnumMap<>(StoreTable.class);

  /** Returns the result of applying {@code buffers}; only the tables they change are copied. */
  MemoryTables apply(List<WriteBuffer> buffers) {
    var result = new MemoryTables();
    for (StoreTable table : StoreTable.values()) {
      NavigableMap<byte[], byte[]> rows = getRows(table);
      if (buffers.stream().anyMatch(buffer -> buffer.getTable(table).getSizeBytes() > 0)) {
        rows = new TreeMap<>(rows);
        for (WriteBuffer buffer : buffers) {
          applyToRows(buffer.getTable(table), rows);
        }
      }
      result.tables.put(table, rows);
    }
    return result;
  }

  long getSizeBytes() {
    return tables.values().stream()
        .flatMap(rows -> rows.entrySet().stream())
        .mapToLong(row -> (long) row.getKey().length + row.getValue().length)
        .sum();
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    return getRows(table).get(key);
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    var range = new KeyRange(from, toExclusive);
    if (range.isEmpty()) {
      return new RowCursor(Collections.emptyIterator());
    }
    NavigableMap<byte[], byte[]> rows = range.select(getRows(table));
    return new RowCursor((reverse ? rows.descendingMap() : rows).entrySet().iterator());
  }

  @Override
  public void close() {}

  private NavigableMap<byte[], byte[]> getRows(StoreTable table) {
    return tables.getOrDefault(table, EMPTY_TABLE);
  }

  private static void applyToRows(TableBuffer buffer, NavigableMap<byte[], byte[]> rows) {
    for (KeyRange range : buffer.getDeletedRanges().getRanges()) {
      range.select(rows).clear();
    }
    buffer.forEach(
        (key, value, isSuffix) ->
            rows.compute(
                key,
                (_, older) ->
                    isSuffix && older != null && value != null
                        ? StoreKeys.concatenate(older, value)
                        : value));
  }

  private static final class RowCursor implements StoreCursor {
    private final Iterator<Map.Entry<byte[], byte[]>> rows;
    private Map.@Nullable Entry<byte[], byte[]> row;

    RowCursor(Iterator<Map.Entry<byte[], byte[]>> rows) {
      this.rows = rows;
    }

    @Override
    public boolean next() {
      row = rows.hasNext() ? rows.next() : null;
      return row != null;
    }

    @Override
    public byte[] getKey() {
      return requireNonNull(row).getKey();
    }

    @Override
    public byte[] getValue() {
      return requireNonNull(row).getValue();
    }

    @Override
    public void close() {}
  }
}
