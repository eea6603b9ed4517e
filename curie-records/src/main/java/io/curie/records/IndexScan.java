package io.curie.records;

import com.google.common.collect.Iterables;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The records that some indexes of one table have yet to cover, from a common build position. Any
 * thread computes their postings from a snapshot, in batches. The store's thread only reads the
 * records that have changed since that snapshot.
 */
final class IndexScan implements AutoCloseable {

  private static final int ROW_COST_BYTES = 512;
  private static final int OBJECT_BYTES = 64;
  private static final int MAX_CHANGED_KEY_BYTES = 4 << 20;

  /** A snapshot retains write buffers and old files, and delays purges. */
  private static final int MAX_BATCH_COUNT = 128;

  /** The postings of the record with {@code storeKey}, for each index. */
  record Row(byte[] storeKey, List<List<Posting>> postings) {}

  /**
   * The rows below {@code end}, which is null after the last one.
   *
   * @param revisions by partition, those under which the rows were decoded
   */
  record Batch(Queue<Row> rows, Map<Integer, Revision> revisions, byte @Nullable [] end) {}

  private final List<IndexWriter> writers;

  /** It stands for the table of all {@link #writers}. */
  private final IndexLayout layout;

  private final Store store;
  private final int batchBytes;
  private final StoreSnapshot snapshot;
  private final NavigableSet<byte[]> changedKeys = new TreeSet<>(Arrays::compareUnsigned);
  private @Nullable Batch batch;
  private long changedKeyBytes;
  private int batchCount;

  /** One until {@link #close}, and one for a running read. */
  private int referenceCount = 1;

  IndexScan(List<IndexWriter> writers, Store store, int batchBytes) {
    this.batchBytes = batchBytes;
    this.writers = writers;
    layout = writers.getFirst().getLayout();
    this.store = store;
    snapshot = store.openSnapshot();
  }

  List<IndexWriter> getWriters() {
    return writers;
  }

  void markChanged(byte[] storeKey) {
    if (changedKeyBytes <= MAX_CHANGED_KEY_BYTES && changedKeys.add(storeKey)) {
      changedKeyBytes += storeKey.length + OBJECT_BYTES;
    }
  }

  /** Returns whether the build must continue with a new scan. */
  boolean isExpired() {
    if (changedKeyBytes > MAX_CHANGED_KEY_BYTES) {
      return true;
    }
    if (batch == null) {
      return batchCount >= MAX_BATCH_COUNT;
    }
    // A publication changes the visible version of records without writing them.
    for (Map.Entry<Integer, Revision> entry : batch.revisions().entrySet()) {
      Revision current = Revision.read(store, entry.getKey());
      if (current.number() != entry.getValue().number()
          || current.phase() != entry.getValue().phase()) {
        return true;
      }
    }
    return false;
  }

  /** Reads the batch at {@code position} through {@code executor}, unless one is left. */
  void loadBatch(byte[] position, IndexStore.BuildExecutor executor, Runnable onLoaded) {
    if (batch != null) {
      onLoaded.run();
      return;
    }
    referenceCount++;
    executor.execute(
        () -> readBatch(position),
        result -> {
          batch = result;
          close();
          List<byte[]> keys =
              changedKeys.stream()
                  .takeWhile(key -> StoreKeys.isBelow(key, result.end()))
                  .limit(batchBytes / ROW_COST_BYTES)
                  .toList();
          store.prefetch(StoreTable.RECORDS, keys, onLoaded);
        });
  }

  /**
   * Adds the current postings of the next records from {@code position}, and returns the new
   * position, or null after the last record.
   */
  byte @Nullable [] advance(byte[] position, StepBudget budget) {
    Batch current = batch == null ? readBatch(position) : batch;
    batch = current;
    while (true) {
      Row row = pollRow(current, budget);
      if (row == null) {
        batch = null;
        batchCount++;
        return current.end();
      }
      for (int index = 0; index < row.postings().size(); index++) {
        for (Posting posting : row.postings().get(index)) {
          writers.get(index).getTree().applyChange(posting);
          budget.chargeSeek(posting.key().length);
        }
      }
      budget.chargeSeek(2 * ROW_COST_BYTES * writers.size());
      if (budget.isExhausted()) {
        return StoreKeys.getSuccessor(row.storeKey());
      }
    }
  }

  /** Releases the snapshot once a running read has ended. */
  @Override
  public void close() {
    if (--referenceCount == 0) {
      snapshot.close();
    }
  }

  private @Nullable Row pollRow(Batch current, StepBudget budget) {
    Row next = current.rows().peek();
    if (changedKeys.isEmpty()
        || !StoreKeys.isBelow(changedKeys.first(), current.end())
        || (next != null && StoreKeys.isBelow(next.storeKey(), changedKeys.first()))) {
      return current.rows().poll();
    }
    byte[] storeKey = changedKeys.removeFirst();
    changedKeyBytes -= storeKey.length + OBJECT_BYTES;
    if (next != null && Arrays.equals(next.storeKey(), storeKey)) {
      current.rows().remove();
    }
    byte[] value = store.get(StoreTable.RECORDS, storeKey);
    budget.chargeRow(value == null ? 0 : value.length);
    return value == null ? new Row(storeKey, List.of()) : decodeRow(store, storeKey, value);
  }

  /** Thread-safe. */
  private Batch readBatch(byte[] start) {
    Queue<Row> rows = new ArrayDeque<>();
    Map<Integer, Revision> revisions = new HashMap<>();
    byte[] position = start;
    long byteCount = 0;
    while (byteCount < batchBytes) {
      try (StoreCursor cursor = snapshot.openCursor(StoreTable.RECORDS, position, null, false)) {
        while (byteCount < batchBytes) {
          if (!cursor.next()) {
            return new Batch(rows, revisions, null);
          }
          byte[] storeKey = cursor.getKey();
          if (!layout.isInTable(storeKey)) {
            position = getNextTableStart(storeKey);
            break;
          }
          revisions.computeIfAbsent(
              StoreKeys.readPartition(storeKey, 0),
              partition -> Revision.read(snapshot, partition));
          byte[] value = cursor.getValue();
          Row row = decodeRow(snapshot, storeKey, value);
          rows.add(row);
          position = StoreKeys.getSuccessor(storeKey);
          byteCount += ROW_COST_BYTES + value.length;
          for (Posting posting : Iterables.concat(row.postings())) {
            byteCount += posting.key().length + OBJECT_BYTES;
          }
        }
      }
    }
    return new Batch(rows, revisions, position);
  }

  private Row decodeRow(StoreReader reader, byte[] storeKey, byte[] value) {
    RecordVersions versions = DeltaChain.decodeVersions(reader, storeKey, value);
    List<List<Posting>> postings = new ArrayList<>(writers.size());
    for (IndexWriter writer : writers) {
      postings.add(IndexWriter.listPostings(writer.getLayout(), storeKey, versions));
    }
    return new Row(storeKey, postings);
  }

  private byte[] getNextTableStart(byte[] storeKey) {
    int partition = StoreKeys.readPartition(storeKey, 0);
    byte[] start = layout.encodeRecordPrefix(partition);
    return StoreKeys.isBelow(storeKey, start) ? start : layout.encodeRecordPrefix(partition + 1);
  }
}
