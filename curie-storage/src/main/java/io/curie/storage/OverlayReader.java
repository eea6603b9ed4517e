package io.curie.storage;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads {@code base} as if {@code buffers}, oldest first, had been applied to it. */
record OverlayReader(List<WriteBuffer> buffers, StoreReader base) implements StoreReader {
  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    BufferedWrite write = findWrite(table, key);
    return write.applyTo(write.isSuffix() ? base.get(table, key) : null);
  }

  @Override
  public IntFunction<byte @Nullable []> getAll(StoreTable table, List<byte[]> keys) {
    IntFunction<byte @Nullable []> baseValues = base.getAll(table, keys);
    return index -> findWrite(table, keys.get(index)).applyTo(baseValues.apply(index));
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return openCursor(table, new KeyRange(from, toExclusive), reverse, buffers.size());
  }

  private BufferedWrite findWrite(StoreTable table, byte[] key) {
    return BufferedWrite.find(buffers, table, key);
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
