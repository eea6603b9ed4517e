package io.curie.records;

import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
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
    listTablePrefixes(reader, prefix)
        .forEach(key -> tables.add(RecordKeys.decode(key, 0).getTable()));
    return tables;
  }

  /** Like {@link #listTables}, but returns each {@link RecordKeys#getTablePrefix}. */
  static List<byte[]> listTablePrefixes(StoreReader reader, byte[] prefix) {
    List<byte[]> prefixes = new ArrayList<>();
    byte[] end = StoreKeys.getPrefixEnd(prefix);
    for (byte[] start = prefix; start != null; ) {
      try (StoreCursor cursor = reader.openCursor(StoreTable.RECORDS, start, end, false)) {
        if (!cursor.next()) {
          break;
        }
        prefixes.add(RecordKeys.getTablePrefix(cursor.getKey()));
        start = StoreKeys.getPrefixEnd(prefixes.getLast());
      }
    }
    return prefixes;
  }
}
