package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the entries of erased records from a partition's {@link TermHistory}, in steps. One scan
 * of the history serves a whole batch of the rows that {@link TermHistory#markErased} has written.
 * Those are deleted last, so that a purge after a crash or a Raft snapshot repeats the scan.
 */
final class HistoryPurge {
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int PREFETCH_BYTES = 128 << 10;

  private record Marker(byte[] rowKey, byte[] value, byte[] storeKey) {}

  private interface RowVisitor {
    /** Returns false to end the scan after this row. */
    boolean visitRow(byte[] key, byte[] value, StepBudget budget);
  }

  private final IndexStore indexes;
  private final Store store;
  private final int partition;
  private final TermHistory history;
  private final Consumer<Runnable> executor;
  private final Runnable onPurged;
  private final byte[] markerPrefix;
  private final Queue<Marker> batch = new ArrayDeque<>();
  private KeyRange unreadMarkers;
  private long batchBytes;

  HistoryPurge(
      IndexStore indexes,
      int partition,
      TermHistory history,
      Consumer<Runnable> executor,
      Runnable onPurged) {
    this.indexes = indexes;
    this.partition = partition;
    this.history = history;
    this.executor = executor;
    this.onPurged = onPurged;
    store = indexes.getStore();
    markerPrefix = HistoryKeys.encodeErasurePrefix(partition);
    unreadMarkers = KeyRange.ofPrefix(markerPrefix);
  }

  void startBatch() {
    batchBytes = 0;
    scanRows(
        unreadMarkers,
        this::addMarker,
        () -> {
          if (batch.isEmpty()) {
            onPurged.run();
          } else {
            history.save();
            purgeIndexes(indexes.listAllLayouts().iterator());
          }
        });
  }

  /** A record that only a catch-up in progress has erased keeps its marker for a later purge. */
  private boolean addMarker(byte[] rowKey, byte[] value, StepBudget budget) {
    unreadMarkers = unreadMarkers.startAfter(rowKey);
    byte[] storeKey = Arrays.copyOfRange(rowKey, markerPrefix.length, rowKey.length);
    CrdtRecord record = RecordStore.read(store, partition, RecordKeys.decode(storeKey, 0));
    budget.chargeSeek(record.getSizeBytes());
    if (!record.isPresent()) {
      batch.add(new Marker(rowKey, value, storeKey));
      batchBytes += 3L * (IndexTask.ENTRY_OVERHEAD_BYTES + rowKey.length);
    }
    return batchBytes < MAX_BATCH_BYTES;
  }

  private void purgeIndexes(Iterator<IndexLayout> layouts) {
    while (layouts.hasNext()) {
      IndexLayout layout = layouts.next();
      IndexHistory index = history.findIndex(layout);
      Set<ByteBuffer> keySuffixes = collectKeySuffixes(layout);
      if (index != null && !keySuffixes.isEmpty()) {
        scanRows(
            KeyRange.ofPrefix(index.getKeys().encodeIndexPrefix()),
            (key, block, _) -> purgeBlock(history.findIndex(layout), key, block, keySuffixes),
            () -> purgeIndexes(layouts));
        return;
      }
    }
    deleteMarkers();
  }

  private Set<ByteBuffer> collectKeySuffixes(IndexLayout layout) {
    Set<ByteBuffer> keySuffixes = new HashSet<>();
    for (Marker marker : batch) {
      if (layout.isInTable(marker.storeKey())) {
        keySuffixes.add(ByteBuffer.wrap(layout.encodeKeySuffix(marker.storeKey())));
      }
    }
    return keySuffixes;
  }

  /** Returns false if {@code index} is null, because it was dropped during the scan. */
  private static boolean purgeBlock(
      @Nullable IndexHistory index, byte[] blockKey, byte[] block, Set<ByteBuffer> keySuffixes) {
    byte[] purged = ChangeBlock.removeEntries(block, keySuffixes::contains);
    if (index != null && purged.length < block.length) {
      index.replaceBlock(blockKey, purged);
    }
    return index != null;
  }

  /** A marker that was written again may stand for entries that the scan has not seen. */
  private void deleteMarkers() {
    StepBudget budget = StepBudget.createSmall();
    while (!batch.isEmpty() && !budget.isExhausted()) {
      Marker marker = batch.remove();
      budget.chargeRow(0);
      if (Arrays.equals(marker.value(), store.get(StoreTable.STREAMS, marker.rowKey()))) {
        store.delete(StoreTable.STREAMS, marker.rowKey());
      }
    }
    submitStep(batch.isEmpty() ? this::startBatch : this::deleteMarkers);
  }

  private void scanRows(KeyRange range, RowVisitor visitor, Runnable onScanned) {
    Runnable step =
        () -> {
          KeyRange rest = scanStep(range, visitor);
          if (rest == null) {
            onScanned.run();
          } else {
            scanRows(rest, visitor, onScanned);
          }
        };
    store.prefetchRange(
        StoreTable.STREAMS,
        range.from(),
        range.toExclusive(),
        PREFETCH_BYTES,
        () -> submitStep(step));
  }

  /** Returns the rest of {@code range}, or null if the scan has ended. */
  private @Nullable KeyRange scanStep(KeyRange range, RowVisitor visitor) {
    StepBudget budget = StepBudget.createSmall();
    try (StoreCursor rows = range.openCursor(store, StoreTable.STREAMS, /* reverse= */ false)) {
      while (rows.next()) {
        byte[] key = rows.getKey();
        byte[] value = rows.getValue();
        budget.chargeRow(value.length);
        if (!visitor.visitRow(key, value, budget)) {
          return null;
        }
        if (budget.isExhausted()) {
          return range.startAfter(key);
        }
      }
    }
    return null;
  }

  /** Ends the purge if the partition was cleared, which deletes its history and queues a purge. */
  private void submitStep(Runnable step) {
    executor.accept(() -> (history.equals(indexes.findHistory(partition)) ? step : onPurged).run());
  }
}
