package io.curie.shard.admin;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.scrub.RangeDigest;
import io.curie.partition.scrub.TableDigest;
import io.curie.records.HistoryRows;
import io.curie.records.RecordCursor;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.VerificationReport.ReplicaDigest;
import io.curie.storage.StoreSnapshot;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and hashes one replica's records in a snapshot. Its steps may run on any thread in turn.
 */
final class ReplicaScan implements AutoCloseable {
  private static final int STEP_BYTES = 512 << 10;

  private final StoreSnapshot snapshot;
  private final int partition;
  private final VersionVector sequences;
  private final int firstHistoryDay;
  private final long changePosition;
  private final BiConsumer<RecordKey, CrdtRecord> visitor;
  private final Map<String, TableDigest> tables = new TreeMap<>();

  /** The selected tables that remain to be hashed; empty if all are selected. */
  private final Queue<String> selectedTables;

  /** It stays open between steps, because a seek reads the index of a file in each level. */
  private @Nullable RecordCursor cursor;

  private long tombstoneCount;

  ReplicaScan(
      StoreSnapshot snapshot,
      int partition,
      ReplicaRequest.VerifyShard request,
      VersionVector sequences,
      long changePosition,
      BiConsumer<RecordKey, CrdtRecord> visitor) {
    this.snapshot = snapshot;
    this.partition = partition;
    this.sequences = sequences;
    firstHistoryDay = request.firstHistoryDay();
    selectedTables = new ArrayDeque<>(request.tables());
    request.tables().forEach(table -> selectedTables.add(HistoryRows.getTable(table)));
    this.changePosition = changePosition;
    this.visitor = visitor;
  }

  /** Reads a bounded number of records, and returns true if none is left. */
  boolean step() {
    if (cursor == null) {
      cursor = new RecordCursor(snapshot, partition, selectedTables.poll(), null);
    }
    RangeDigest range = RangeDigest.compute(cursor, STEP_BYTES, this::visitRecord);
    range.tables().forEach(digest -> tables.merge(digest.table(), digest, TableDigest::add));
    tombstoneCount += range.tombstoneCount();
    if (range.lastKey() != null) {
      return false;
    }
    close();
    return selectedTables.isEmpty();
  }

  /** Returns false for history that may have expired, or is of an unfinished restore. */
  private boolean visitRecord(RecordKey key, CrdtRecord record) {
    if (HistoryRows.isRowKey(key)) {
      return RecordedWrite.getDot(record).isCoveredBy(sequences)
          && HistoryIndex.getDay(RecordedWrite.fromRow(record).getExpiryMillis())
              >= firstHistoryDay;
    }
    visitor.accept(key, record);
    return true;
  }

  ReplicaDigest getDigest() {
    return new ReplicaDigest(
        partition, changePosition, List.copyOf(tables.values()), tombstoneCount);
  }

  @Override
  public void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }
}
