package io.curie.cli.backup;

import io.curie.crdt.CopiedWrite;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RevertPlanner;
import io.curie.records.HistoryRows;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.record.CopyBatch;
import io.curie.shard.record.HistoryService;
import io.curie.shard.replica.FormerWriteFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one table from a partition of a backup, in batches. */
final class SourceRows {
  private static final int BATCH_BYTES = 2 << 20;

  /** Consumes a batch, which is valid until it returns. */
  @FunctionalInterface
  interface BatchTask {
    void run(List<KeyedRecord> batch) throws IOException;
  }

  private final PartitionReader reader;
  private final String table;

  /** Null if the backup lacks the table's definition. */
  private final Catalog.@Nullable Table definition;

  private final long nowMillis;
  private @Nullable RecordKey historyKey;
  private @Nullable FormerWriteFilter formerWrites;
  private String lastRowId = "";

  SourceRows(
      PartitionReader reader, String table, Catalog.@Nullable Table definition, long nowMillis) {
    this.reader = reader;
    this.table = table;
    this.definition = definition;
    this.nowMillis = nowMillis;
  }

  /** Visits the present and the erased records, and the rows of their history that a read shows. */
  void forEachBatch(BatchTask task) throws IOException {
    List<KeyedRecord> batch = new ArrayList<>();
    long batchBytes = 0;
    for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
      if (!isSelected(next)) {
        continue;
      }
      if (batch.size() == CopyBatch.MAX_WRITE_COUNT || batchBytes >= BATCH_BYTES) {
        task.run(batch);
        batch.clear();
        batchBytes = 0;
      }
      batch.add(next);
      batchBytes += next.record().getSizeBytes();
    }
    if (!batch.isEmpty()) {
      task.run(batch);
    }
  }

  private boolean isSelected(KeyedRecord row) {
    if (row.key().getTable().equals(table)) {
      return row.record().isPresent() || row.record().isErased();
    }
    if (definition == null
        || row.record().isEmpty()
        || !row.key().getTable().equals(HistoryRows.getTable(table))) {
      return false;
    }
    RecordKey key = HistoryRows.getRecordKey(row.key());
    if (formerWrites == null || !Objects.equals(key, historyKey)) {
      historyKey = key;
      lastRowId = "";
      formerWrites =
          new FormerWriteFilter(HistoryService.createScope(definition, reader.getPartition()));
    }
    var stored = RevertPlanner.StoredWrite.fromRow(row.record());
    String id = stored.write().getId();
    if (formerWrites.isFormer(stored)
        || !stored.dot().isCoveredBy(reader.getSequences())
        || CopiedWrite.isSameEntry(id, lastRowId)) {
      return false;
    }
    lastRowId = id;
    return stored.write().getExpiryMillis() > nowMillis;
  }
}
