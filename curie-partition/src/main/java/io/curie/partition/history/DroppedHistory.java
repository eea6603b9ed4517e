package io.curie.partition.history;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.records.HistoryRows;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The removal of the history that a drop of {@code table} has ended. A leader finds the rows and
 * logs them in {@link Step}s, which read nothing, because replicas merge erasures at different
 * times. While the table has other rows, a {@link Progress} spares later leaders the search.
 */
public record DroppedHistory(int partition, String table) {
  /** Removing this many rows takes about one slice. */
  private static final int STEP_ROW_COUNT = 128;

  private static final int MAX_SEARCH_BYTES = 1 << 20;

  /** Rows up to {@code sequences} are not added again, and are all gone if {@code isFinished}. */
  @Encoded
  public record Progress(VersionVector sequences, boolean isFinished) {}

  /** A row, with the parts of its keys in the {@link HistoryIndex}. */
  public record Row(RecordKey rowKey, Dot dot, int expiryDay, @Nullable String job) {}

  /** Removes {@code rows}, and stores {@code progress}, or deletes it if that is null. */
  @Encoded
  public record Step(String table, List<Row> rows, @Nullable Progress progress) {}

  /**
   * The result of {@link #findRows}.
   *
   * @param lastKey the row after which the search continues, or null at the table's end
   */
  public record SearchResult(List<Row> rows, @Nullable RecordKey lastKey, boolean hasOtherRows) {}

  public @Nullable Progress findProgress(StoreReader reader) {
    byte[] stored = reader.get(StoreTable.STREAMS, encodeProgressKey());
    return stored == null ? null : DroppedHistoryProgressCodec.decode(new ByteReader(stored));
  }

  void storeProgress(Store store, @Nullable Progress progress) {
    if (progress == null) {
      store.delete(StoreTable.STREAMS, encodeProgressKey());
    } else {
      byte[] value = DroppedHistoryProgressCodec.encode(progress, new ByteWriter()).toByteArray();
      store.put(StoreTable.STREAMS, encodeProgressKey(), value);
    }
  }

  public boolean hasRows(StoreReader reader) {
    try (StoreCursor cursor = HistoryRows.openTableCursor(reader, partition, table, null)) {
      return cursor.next();
    }
  }

  /** Finds the next rows after {@code afterKey} that {@code sequences} covers. Thread-safe. */
  public SearchResult findRows(
      StoreReader reader, VersionVector sequences, @Nullable RecordKey afterKey) {
    List<Row> rows = new ArrayList<>();
    boolean hasOtherRows = false;
    long sizeBytes = 0;
    try (StoreCursor cursor = HistoryRows.openTableCursor(reader, partition, table, afterKey)) {
      while (cursor.next()) {
        RecordKey rowKey = HistoryRows.decodeKey(cursor.getKey());
        CrdtRecord row = HistoryRows.decodeRow(cursor.getValue());
        Dot dot = RecordedWrite.getDot(row);
        if (dot.isCoveredBy(sequences)) {
          RecordedWrite write = RecordedWrite.fromRow(row);
          int expiryDay = HistoryIndex.getDay(write.getExpiryMillis());
          rows.add(new Row(rowKey, dot, expiryDay, HistoryIndex.findIndexedJob(write)));
        } else {
          hasOtherRows = true;
        }
        sizeBytes += row.getSizeBytes();
        if (rows.size() == STEP_ROW_COUNT || sizeBytes >= MAX_SEARCH_BYTES) {
          return new SearchResult(rows, rowKey, hasOtherRows);
        }
      }
    }
    return new SearchResult(rows, null, hasOtherRows);
  }

  private byte[] encodeProgressKey() {
    return new HistoryIndex(partition).startKey('p').writeString(table).toByteArray();
  }
}
