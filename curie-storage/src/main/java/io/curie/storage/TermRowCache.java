package io.curie.storage;

import org.jspecify.annotations.Nullable;

/**
 * The live store with a write-through cache of TERM_COUNTS. Rows of a dropped index need no
 * invalidation, because index ids are never reused.
 */
final class TermRowCache implements StoreReader {
  private static final int EXPECTED_ENTRY_BYTES = 64;

  private final Store store;
  private final ValueCache rows;

  TermRowCache(Store store, long capacityBytes) {
    this.store = store;
    this.rows = new ValueCache(capacityBytes, EXPECTED_ENTRY_BYTES);
  }

  TermRow getRow(byte[] key) {
    byte[] cached = rows.get(key);
    if (cached != null) {
      return TermRow.decode(cached);
    }
    TermRow row = TermRow.decode(store.get(StoreTable.TERM_COUNTS, key));
    addToCache(key, row);
    return row;
  }

  void replaceRow(byte[] key, TermRow before, TermRow after) {
    if (after.isEmpty()) {
      store.delete(StoreTable.TERM_COUNTS, key);
      addToCache(key, InlinePostings.EMPTY);
      return;
    }
    store.put(StoreTable.TERM_COUNTS, key, after.bytes(), before.isEmpty());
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
    rows.put(key, row.bytes());
  }
}
