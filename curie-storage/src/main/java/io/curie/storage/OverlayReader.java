package io.curie.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads {@code base} as if {@code buffers}, oldest first, had been applied to it. */
record OverlayReader(List<WriteBuffer> buffers, StoreReader base) implements StoreReader {
  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    long hash = KeyHash.compute(key);
    for (int index = buffers.size() - 1; index >= 0; index--) {
      TableBuffer buffer = buffers.get(index).getTable(table);
      int entry = buffer.find(key, hash);
      if (entry != EntryTable.NO_ENTRY) {
        byte[] value = buffer.getValue(entry);
        byte[] older =
            buffer.isSuffix(entry)
                ? new OverlayReader(buffers.subList(0, index), base).get(table, key)
                : null;
        return older == null || value == null ? value : StoreKeys.concatenate(older, value);
      }
      if (buffer.getDeletedRanges().contains(key)) {
        return null;
      }
    }
    return base.get(table, key);
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return openCursor(table, new KeyRange(from, toExclusive), reverse, buffers.size());
  }

  /** Opens a cursor that sees only the oldest {@code bufferCount} buffers. */
  private StoreCursor openCursor(
      StoreTable table, KeyRange range, boolean reverse, int bufferCount) {
    for (int index = bufferCount - 1; index >= 0; index--) {
      TableBuffer buffer = buffers.get(index).getTable(table);
      if (buffer.getSizeBytes() > 0) {
        int olderCount = index;
        return new OverlayCursor(
            buffer, range, reverse, gap -> openCursor(table, gap, reverse, olderCount));
      }
    }
    return base.openCursor(table, range.from(), range.toExclusive(), reverse);
  }
}
