package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.storage.KeyRange;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import org.jspecify.annotations.Nullable;

/**
 * Iterates in key order over a partition's stored records, including those that are not {@linkplain
 * CrdtRecord#isPresent present}. It bypasses the record cache and follows the rules of {@link
 * StoreCursor}.
 */
public final class RecordCursor implements AutoCloseable {
  private final StoreCursor cursor;

  /** A null {@code table} means all tables, and a null {@code after} starts at the first key. */
  public RecordCursor(
      StoreReader reader, int partition, @Nullable String table, @Nullable RecordKey after) {
    KeyRange range = RecordKeys.getRange(new byte[0], partition, table, after);
    cursor = range.openCursor(reader, StoreTable.RECORDS, false);
  }

  public boolean next() {
    return cursor.next();
  }

  public RecordKey getKey() {
    return RecordKeys.decode(cursor.getKey(), 0);
  }

  public CrdtRecord getRecord() {
    return DeltaChain.decode(cursor.getValue()).record();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
