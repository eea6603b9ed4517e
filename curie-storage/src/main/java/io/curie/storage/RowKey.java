package io.curie.storage;

/** Names one row of a {@link Store}. */
record RowKey(StoreTable table, byte[] key) {}
