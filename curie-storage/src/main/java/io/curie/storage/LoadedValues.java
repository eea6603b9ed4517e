package io.curie.storage;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads an engine, but takes the values that other threads have just loaded from memory.
 *
 * <p>Writes need not invalidate them: the write buffers that override an engine's value stay in
 * place until their checkpoint ends, and only then does {@link #invalidate} run.
 */
final class LoadedValues implements StoreReader {
  /** Holds the rows of the remote changes that a shard stages in about a second. */
  private static final int CAPACITY_BYTES = 8 << 20;

  private static final int EXPECTED_ENTRY_BYTES = 512;

  private final Engine engine;

  /** An entry's tag is its generation, negated if the key is absent. */
  private final Supplier<ValueCache> cache =
      Suppliers.memoize(() -> new ValueCache(CAPACITY_BYTES, EXPECTED_ENTRY_BYTES));

  private int generation = 1;
  private boolean isEmpty = true;

  LoadedValues(Engine engine) {
    this.engine = engine;
  }

  /** Reads {@code keys} on another thread, and then runs {@code onLoaded} on this one. */
  void load(StoreTable table, List<byte[]> keys, Runnable onLoaded) {
    int startGeneration = generation;
    engine.load(
        table,
        keys,
        values -> {
          for (int index = 0; index < values.size() && generation == startGeneration; index++) {
            put(getCacheKey(table, keys.get(index)), values.get(index));
          }
          onLoaded.run();
        });
  }

  boolean contains(StoreTable table, byte[] key) {
    return !isEmpty && Math.abs(cache.get().getTag(getCacheKey(table, key))) == generation;
  }

  /** Drops all values, also those of the loads in progress. */
  void invalidate() {
    generation++;
    isEmpty = true;
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    if (!isEmpty) {
      byte[] cacheKey = getCacheKey(table, key);
      int tag = cache.get().getTag(cacheKey);
      if (Math.abs(tag) == generation) {
        return tag < 0 ? null : cache.get().get(cacheKey);
      }
    }
    return engine.get(table, key);
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return engine.openCursor(table, from, toExclusive, reverse);
  }

  private void put(byte[] cacheKey, byte @Nullable [] value) {
    isEmpty = false;
    if (value == null) {
      cache.get().put(cacheKey, new byte[0], -generation);
    } else {
      cache.get().put(cacheKey, value, generation);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The key is never stored.
  private static byte[] getCacheKey(StoreTable table, byte[] key) {
    return StoreKeys.concatenate(key, new byte[] {(byte) table.ordinal()});
  }
}
