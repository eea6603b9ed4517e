package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.storage.KeyRange;
import io.curie.storage.ReadableKeys;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates in key order over a partition's stored records, including those that are not {@linkplain
 * CrdtRecord#isPresent present}. A record is empty if its row has only a hidden version. It
 * bypasses the record cache and follows the rules of {@link StoreCursor}.
 */
public final class RecordCursor implements AutoCloseable {
  private final StoreReader reader;
  private final int partition;
  private final Revision revision;
  private StoreCursor cursor;

  /** A null {@code table} means all tables, and a null {@code after} starts at the first key. */
  public RecordCursor(
      StoreReader reader, int partition, @Nullable String table, @Nullable RecordKey after) {
    KeyRange range = RecordKeys.getRange(new byte[0], partition, table, after);
    this.reader = reader;
    this.partition = partition;
    revision = Revision.read(reader, partition);
    cursor = range.openCursor(reader, StoreTable.RECORDS, false);
  }

  /** Loads the first keys of a cursor over all tables; see {@link Store#prefetchKeys}. */
  public static void prefetchKeys(
      Store store, int partition, @Nullable RecordKey after, int keyCount, Runnable onLoaded) {
    KeyRange range = RecordKeys.getRange(new byte[0], partition, null, after);
    store.prefetchKeys(StoreTable.RECORDS, range, keyCount, onLoaded);
  }

  /** Lists the first keys of a cursor over all tables; see {@link ReadableKeys#listKeys}. */
  public static List<RecordKey> listReadableKeys(
      StoreReader reader, int partition, @Nullable RecordKey after, int limit) {
    KeyRange range = RecordKeys.getRange(new byte[0], partition, null, after);
    return new ReadableKeys(reader, StoreTable.RECORDS)
        .listKeys(range, limit).stream().map(key -> RecordKeys.decode(key, 0)).toList();
  }

  public boolean next() {
    return cursor.next();
  }

  /** Like {@link #next} over all tables, but it skips the {@link HistoryRows} in one seek. */
  public boolean nextOutsideHistory() {
    boolean hasRow = next();
    if (!hasRow || !HistoryRows.isRowKey(getKey())) {
      return hasRow;
    }
    cursor.close();
    cursor =
        RecordKeys.getRange(new byte[0], partition, null, HistoryRows.END_KEY)
            .openCursor(reader, StoreTable.RECORDS, false);
    return next();
  }

  public RecordKey getKey() {
    return RecordKeys.decode(cursor.getKey(), 0);
  }

  public CrdtRecord getRecord() {
    return DeltaChain.decode(cursor.getValue(), revision::getVisibleNumber).record();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
