package io.curie.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StoreSnapshot} with replaced rows, which stays open until its last reader has closed.
 * Any thread may read; only the store's thread may open and close.
 */
public final class SharedSnapshot implements AutoCloseable {
  private final StoreSnapshot base;
  private final WriteBuffer replacedRows = new WriteBuffer();
  private final OverlayReader overlay;
  private int referenceCount = 1;

  /** Takes ownership of {@code base}. */
  public SharedSnapshot(StoreSnapshot base) {
    this.base = base;
    overlay = new OverlayReader(List.of(replacedRows), base);
  }

  /** Replaces a row. No other thread may read meanwhile. */
  public void replaceRow(StoreTable table, byte[] key, byte[] value) {
    replacedRows.getTable(table).put(key, value, /* isAbsent= */ false);
  }

  /** Returns the heap that the replaced rows occupy. */
  public long getReplacedBytes() {
    return replacedRows.getSizeBytes();
  }

  /** Returns a reader whose {@code close} may be called several times. */
  public StoreSnapshot openReader() {
    referenceCount++;
    return new Reader();
  }

  @Override
  public void close() {
    if (--referenceCount == 0) {
      base.close();
    }
  }

  private final class Reader implements StoreSnapshot {
    private boolean isClosed;

    @Override
    public byte @Nullable [] get(StoreTable table, byte[] key) {
      return overlay.get(table, key);
    }

    @Override
    public StoreCursor openCursor(
        StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
      return overlay.openCursor(table, from, toExclusive, reverse);
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        SharedSnapshot.this.close();
      }
    }
  }
}
