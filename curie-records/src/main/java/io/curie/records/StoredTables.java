package io.curie.records;

import io.curie.crdt.RecordKey;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.Set;
import java.util.TreeSet;

/** Finds the tables that have rows, with one seek per table and partition. */
public final class StoredTables {
  private StoredTables() {}

  /**
   * Returns the tables of the store keys that start with {@code prefix}. That includes each table
   * with a present record, and those with only erased records or tombstones.
   */
  public static Set<String> listTables(StoreReader reader, byte[] prefix) {
    Set<String> tables = new TreeSet<>();
    byte[] end = StoreKeys.getPrefixEnd(prefix);
    for (byte[] start = prefix; start != null; ) {
      try (StoreCursor cursor = reader.openCursor(StoreTable.RECORDS, start, end, false)) {
        if (!cursor.next()) {
          break;
        }
        String table = RecordKeys.decode(cursor.getKey(), 0).getTable();
        tables.add(table);
        int partition = StoreKeys.readPartition(cursor.getKey(), 0);
        start = StoreKeys.getPrefixEnd(RecordKeys.encode(partition, RecordKey.of(table, "")));
      }
    }
    return tables;
  }
}
