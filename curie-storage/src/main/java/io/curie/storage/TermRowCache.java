package io.curie.storage;

import org.jspecify.annotations.Nullable;

/**
 * The live store with a write-through cache of TERM_COUNTS. Rows of a dropped index need no
 * invalidation, because index ids are never reused.
 */
final class TermRowCache implements StoreReader {
  private final Store store;
  private final LruCache<ByteKey, TermRow> rows;

  TermRowCache(Store store, long capacityBytes) {
    this.store = store;
    this.rows = new LruCache<>(capacityBytes);
  }

  TermRow getRow(byte[] key) {
    TermRow row = rows.get(new ByteKey(key));
    if (row == null) {
      row = TermRow.decode(store.get(StoreTable.TERM_COUNTS, key));
      addToCache(key, row);
    }
    return row;
  }

  void replaceRow(byte[] key, TermRow before, TermRow after) {
    if (after.isEmpty()) {
      store.delete(StoreTable.TERM_COUNTS, key);
      addToCache(key, InlinePostings.EMPTY);
      return;
    }
    if (before.isEmpty()) {
      store.insert(StoreTable.TERM_COUNTS, key, after.bytes());
    } else {
      store.put(StoreTable.TERM_COUNTS, key, after.bytes());
    }
    addToCache(key, after);
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    if (table != StoreTable.TERM_COUNTS) {
      return store.get(table, key);
    }
    TermRow row = getRow(key);
    return row.isEmpty() ? null : row.bytes();
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return store.openCursor(table, from, toExclusive, reverse);
  }

  private void addToCache(byte[] key, TermRow row) {
    rows.put(new ByteKey(key), row, key.length + row.bytes().length);
  }
}
