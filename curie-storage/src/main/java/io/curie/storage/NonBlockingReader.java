package io.curie.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live store for one task, without making the store's thread wait for the disk. A read of
 * rows that the task has not loaded aborts the running step, which is repeated once another thread
 * has loaded them. Values always come from the store itself, so none is stale. Confined to the
 * store's thread.
 */
public final class NonBlockingReader implements StoreReader {
  /** Each further range of a step is twice as large, so repetitions at most double its work. */
  private static final long FIRST_RANGE_BYTES = 128 << 10;

  private static final int MAX_DOUBLING_COUNT = 4;

  private record LoadedKey(StoreTable table, ByteBuffer key) {}

  private record TableRange(StoreTable table, KeyRange keys) {}

  private final Store store;
  private final Set<LoadedKey> loadedKeys = new HashSet<>();
  private final List<TableRange> loadedRanges = new ArrayList<>();
  private int abortCount;

  public NonBlockingReader(Store store) {
    this.store = store;
  }

  /**
   * Returns the result of {@code step}, which alone may use this reader, and must tolerate an
   * exception from each read. After an abort it returns null instead, and runs {@code retry} when
   * the missing rows are loaded, possibly during this call.
   */
  public <T> @Nullable T tryRead(Supplier<@Nullable T> step, Runnable retry) {
    try {
      T result = step.get();
      loadedKeys.clear();
      loadedRanges.clear();
      abortCount = 0;
      return result;
    } catch (UnloadedRowsException e) {
      abortCount++;
      e.loader.accept(retry);
      return null;
    }
  }

  /** Returns whether {@code error} aborts a step, which must then pass it to {@link #tryRead}. */
  public static boolean isAbort(RuntimeException error) {
    return error instanceof UnloadedRowsException;
  }

  /** Returns how often {@link #tryRead} has aborted since it last returned a result. */
  public int getAbortCount() {
    return abortCount;
  }

  /** Aborts the step unless all of {@code keys} are loaded, so that they load concurrently. */
  public void requireLoaded(StoreTable table, List<byte[]> keys) {
    List<byte[]> missingKeys = new ArrayList<>();
    for (byte[] key : keys) {
      if (!store.isInMemory(table, key)
          && loadedKeys.add(new LoadedKey(table, ByteBuffer.wrap(key)))) {
        missingKeys.add(key);
      }
    }
    if (!missingKeys.isEmpty()) {
      throw new UnloadedRowsException(retry -> store.load(table, missingKeys, retry));
    }
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    requireLoaded(table, List.of(key));
    return store.get(table, key);
  }

  /** {@inheritDoc} {@code reverse} must be false. */
  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    if (reverse) {
      throw new IllegalArgumentException("reverse=true, but ranges load in ascending order");
    }
    return new Cursor(table, new KeyRange(from, toExclusive));
  }

  private void loadRange(StoreTable table, KeyRange range, Runnable onLoaded) {
    store.loadRange(
        table,
        range,
        FIRST_RANGE_BYTES << Math.min(loadedRanges.size(), MAX_DOUBLING_COUNT),
        bounds -> {
          loadedRanges.add(new TableRange(table, bounds));
          onLoaded.run();
        });
  }

  private final class Cursor implements StoreCursor {
    private final StoreTable table;
    private final StoreCursor rows;
    private KeyRange remaining;

    Cursor(StoreTable table, KeyRange range) {
      this.table = table;
      rows = range.openCursor(store, table, false);
      remaining = range;
    }

    @Override
    public boolean next() {
      if (!remaining.isEmpty() && !isNextRowLoaded()) {
        throw new UnloadedRowsException(retry -> loadRange(table, remaining, retry));
      }
      boolean hasRow = rows.next();
      if (hasRow) {
        remaining = remaining.startAfter(rows.getKey());
      }
      return hasRow;
    }

    @Override
    public byte[] getKey() {
      return rows.getKey();
    }

    @Override
    public byte[] getValue() {
      return rows.getValue();
    }

    @Override
    public void close() {
      rows.close();
    }

    private boolean isNextRowLoaded() {
      return loadedRanges.stream()
          .anyMatch(loaded -> loaded.table() == table && loaded.keys().contains(remaining.from()));
    }
  }

  /** Unwinds a step, so it has no stack trace. */
  @SuppressWarnings("serial") // It never leaves tryRead.
  private static final class UnloadedRowsException extends RuntimeException {
    /** Loads the rows, and then runs its argument. */
    final Consumer<Runnable> loader;

    UnloadedRowsException(Consumer<Runnable> loader) {
      super("a NonBlockingReader was used outside tryRead", null, false, false);
      this.loader = loader;
    }
  }
}
