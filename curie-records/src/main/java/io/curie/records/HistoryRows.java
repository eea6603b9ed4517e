package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link StoreTable#RECORDS} that hold {@link RecordedWrite}s. They look like records,
 * so that snapshots, backups, salvages, scrubs and purges include them. But they are immutable, are
 * in the partition of their record, and bypass the cache and the indexes.
 *
 * <pre>
 * table = "_history." table of the record
 * key   = decimal length of the record's key ":" record's key ":" id of the write
 * </pre>
 */
public final class HistoryRows {
  private static final String TABLE_PREFIX = "_history.";
  private static final byte[] KEY_PREFIX = TABLE_PREFIX.getBytes(StandardCharsets.UTF_8);

  /** Follows all rows of a partition, and is not the name of a table. */
  static final RecordKey END_KEY = RecordKey.of("_history/", "");

  private HistoryRows() {}

  public static String getTable(String recordTable) {
    return TABLE_PREFIX + recordTable;
  }

  /** Is the inverse of {@link #getTable}; returns null for any other {@code table}. */
  public static @Nullable String findRecordTable(String table) {
    return table.startsWith(TABLE_PREFIX) ? table.substring(TABLE_PREFIX.length()) : null;
  }

  public static boolean isRowKey(RecordKey key) {
    byte[] bytes = key.toBytes();
    return bytes[0] == '_'
        && bytes.length > KEY_PREFIX.length
        && Arrays.equals(bytes, 0, KEY_PREFIX.length, KEY_PREFIX, 0, KEY_PREFIX.length);
  }

  /** Returns the key of the write {@code id}. An empty id gives the prefix of the record's rows. */
  public static RecordKey getRowKey(RecordKey record, String id) {
    String key = record.getKey();
    return RecordKey.of(getTable(record.getTable()), key.length() + ":" + key + ":" + id);
  }

  /** Returns the key of a row's record, or {@code key} itself if that is no row's. */
  public static RecordKey getRecordKey(RecordKey key) {
    if (!isRowKey(key)) {
      return key;
    }
    String text = key.getKey();
    int end = text.lastIndexOf(':');
    return RecordKey.of(
        key.getTable().substring(TABLE_PREFIX.length()),
        text.substring(Math.min(text.indexOf(':') + 1, Math.max(0, end)), Math.max(0, end)));
  }

  /** Like {@link #getRecordKey}, for a key of the store. */
  public static byte[] getRecordStoreKey(byte[] storeKey) {
    RecordKey key = RecordKeys.decode(storeKey, 0);
    return isRowKey(key)
        ? RecordKeys.encode(StoreKeys.readPartition(storeKey, 0), getRecordKey(key))
        : storeKey;
  }

  public static void put(Store store, int partition, RecordKey rowKey, CrdtRecord row) {
    store.put(
        StoreTable.RECORDS,
        RecordKeys.encode(partition, rowKey),
        DeltaChain.encodeRow(row, new ByteWriter(row.getSizeBytes() + 8)),
        /* isAbsent= */ false);
  }

  public static void delete(Store store, int partition, RecordKey rowKey) {
    store.delete(StoreTable.RECORDS, RecordKeys.encode(partition, rowKey));
  }

  public static boolean hasRows(StoreReader reader, int partition, RecordKey record) {
    try (StoreCursor cursor = openCursor(reader, partition, record, null)) {
      return cursor.next();
    }
  }

  public static void deleteAll(Store store, int partition, RecordKey record) {
    store.deletePrefix(StoreTable.RECORDS, RecordKeys.encode(partition, getRowKey(record, "")));
  }

  /** Opens the rows of {@code record} that are older than {@code afterId}, the newest first. */
  public static StoreCursor openCursor(
      StoreReader reader, int partition, RecordKey record, @Nullable String afterId) {
    KeyRange range = KeyRange.ofPrefix(RecordKeys.encode(partition, getRowKey(record, "")));
    if (afterId != null) {
      range = range.startAfter(RecordKeys.encode(partition, getRowKey(record, afterId)));
    }
    return range.openCursor(reader, StoreTable.RECORDS, /* reverse= */ false);
  }

  /** Opens the rows of all records of {@code table} that follow the row {@code afterKey}. */
  public static StoreCursor openTableCursor(
      StoreReader reader, int partition, String table, @Nullable RecordKey afterKey) {
    KeyRange range =
        KeyRange.ofPrefix(RecordKeys.encode(partition, RecordKey.of(getTable(table), "")));
    if (afterKey != null) {
      range = range.startAfter(RecordKeys.encode(partition, afterKey));
    }
    return range.openCursor(reader, StoreTable.RECORDS, /* reverse= */ false);
  }

  /** Decodes a key of {@link #openTableCursor}. */
  public static RecordKey decodeKey(byte[] storeKey) {
    return RecordKeys.decode(storeKey, 0);
  }

  /** Decodes a value of {@link #openCursor}. */
  public static CrdtRecord decodeRow(byte[] value) {
    return DeltaChain.decodePrepared(value).record();
  }
}
