package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's merged records and everything derived from them. Each change goes straight to the
 * {@link Store}, so every checkpoint and snapshot has indexes that agree with its records. A key
 * must always be used with the same partition. Not thread-safe.
 */
public final class RecordStore {
  private static final int CONFLICT_LIST_ID = 0;
  private static final int ORPHAN_FLOOR_LIST_ID = 1;

  private final Store store;
  private final RecordCache cache;
  private final IndexStore indexes;
  private final RecordList conflictList;
  private final RecordList orphanFloorList;

  /** {@code cacheBytes} bounds the heap that cached records and indexes use together. */
  public RecordStore(Store store, long cacheBytes) {
    long indexBytes = cacheBytes / 4;
    this.store = store;
    cache = new RecordCache(cacheBytes - indexBytes);
    indexes = new IndexStore(store, indexBytes);
    conflictList = new RecordList(store, CONFLICT_LIST_ID, CrdtRecord::hasConflicts);
    orphanFloorList = new RecordList(store, ORPHAN_FLOOR_LIST_ID, CrdtRecord::hasOrphanFloors);
  }

  /** Reads a record without the cache, for example from a snapshot. */
  public static CrdtRecord read(StoreReader reader, int partition, RecordKey key) {
    return readChain(reader, partition, key).record();
  }

  public IndexStore getIndexes() {
    return indexes;
  }

  /** Returns false if {@link #prefetch} would do nothing. */
  public boolean isReadSlow() {
    return store.isReadSlow(StoreTable.RECORDS);
  }

  /** Announces a {@link #get}; see {@link Store#prefetch}. */
  public void prefetch(int partition, RecordKey key) {
    if (isReadSlow() && !cache.contains(key)) {
      store.prefetch(StoreTable.RECORDS, RecordKeys.encode(partition, key));
    }
  }

  /**
   * Loads those of {@code keys} that are not cached, like {@link Store#prefetch(StoreTable, List,
   * Runnable)}.
   */
  public void prefetch(int partition, List<RecordKey> keys, Runnable onLoaded) {
    List<byte[]> storeKeys =
        keys.stream()
            .filter(key -> !cache.contains(key))
            .map(key -> RecordKeys.encode(partition, key))
            .toList();
    store.prefetch(StoreTable.RECORDS, storeKeys, onLoaded);
  }

  /** Returns the record, or {@link CrdtRecord#EMPTY}. */
  public CrdtRecord get(int partition, RecordKey key) {
    CrdtRecord record = cache.get(key);
    if (record == null) {
      DeltaChain chain = readChain(store, partition, key);
      record = chain.record();
      cache.add(key, chain);
    }
    return record;
  }

  /**
   * Applies {@code delta} to {@code before}, which must be what {@link #get} returns, and returns
   * the result. That is {@code before} itself if the delta has no effect.
   */
  public CrdtRecord apply(int partition, RecordKey key, CrdtRecord before, Delta delta) {
    CrdtRecord after = before.apply(delta);
    if (after.equals(before)) {
      return before;
    }

    byte[] storeKey = RecordKeys.encode(partition, key);
    int weight = cache.getWeight(key);
    var chain = new DeltaChain(after, weight + delta.estimateSize());
    if (weight > 0
        && !chain.needsReplacement()
        && store.tryAppend(StoreTable.RECORDS, storeKey, DeltaChain.encodeSuffix(delta))) {
      updateCache(key, before, chain);
    } else {
      replaceRow(storeKey, key, before, after);
    }
    updateDerivedData(storeKey, before, after);
    return after;
  }

  /** Replaces {@code before}, which must be what {@link #get} returns, with {@code after}. */
  public void put(int partition, RecordKey key, CrdtRecord before, CrdtRecord after) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    replaceRow(storeKey, key, before, after);
    updateDerivedData(storeKey, before, after);
  }

  /**
   * Returns up to {@code limit} stored records of {@code table} that follow {@code after},
   * including those that are not {@linkplain CrdtRecord#isPresent present}.
   */
  public RecordBatch scan(int partition, String table, @Nullable RecordKey after, int limit) {
    try (var cursor = new RecordCursor(store, partition, table, after)) {
      return RecordBatch.collect(
          limit, () -> cursor.next() ? new KeyedRecord(cursor.getKey(), cursor.getRecord()) : null);
    }
  }

  /**
   * Returns, in order, up to {@code limit} keys after {@code after} whose records have conflicts.
   */
  public List<RecordKey> listConflictKeys(
      int partition, String table, @Nullable RecordKey after, int limit) {
    return conflictList.listKeys(partition, table, after, limit);
  }

  /** Returns, in order, up to {@code limit} keys after {@code after} that have orphan floors. */
  public List<RecordKey> listOrphanFloorKeys(int partition, @Nullable RecordKey after, int limit) {
    return orphanFloorList.listKeys(partition, null, after, limit);
  }

  /**
   * Deletes a bounded number of the partition's records, with their index entries.
   *
   * @return true if no record is left
   */
  public boolean clearPartitionStep(int partition) {
    byte[] prefix = StoreKeys.getPartitionPrefix(partition);
    byte[] clearedEnd = prefix;
    var budget = new StepBudget();
    try (StoreCursor cursor = store.openPrefixCursor(StoreTable.RECORDS, prefix)) {
      while (!budget.isExhausted() && cursor.next()) {
        byte[] storeKey = cursor.getKey();
        CrdtRecord record = DeltaChain.decode(cursor.getValue()).record();
        cache.remove(RecordKeys.decode(storeKey, 0));
        updateDerivedData(storeKey, record, CrdtRecord.EMPTY);
        clearedEnd = StoreKeys.getSuccessor(storeKey);
        budget.chargeRow(record.getSizeBytes());
      }
    }
    // The next step skips a deleted range in one seek; it would rescan single deletions.
    store.deleteRange(StoreTable.RECORDS, prefix, clearedEnd);
    return !budget.isExhausted();
  }

  private static DeltaChain readChain(StoreReader reader, int partition, RecordKey key) {
    return DeltaChain.decode(reader.get(StoreTable.RECORDS, RecordKeys.encode(partition, key)));
  }

  /** A segmented record that is being edited is neither encoded nor decoded for each edit. */
  private static boolean isKeptAsObject(CrdtRecord before, CrdtRecord after) {
    return RecordCache.isLarge(after) || (before.isSegmented() && after.isSegmented());
  }

  private void replaceRow(byte[] storeKey, RecordKey key, CrdtRecord before, CrdtRecord after) {
    if (isKeptAsObject(before, after)) {
      store.putDeferred(
          StoreTable.RECORDS,
          storeKey,
          () -> DeltaChain.encodeRow(after),
          after.getSizeBytes(),
          before.isEmpty());
    } else if (!after.isEmpty()) {
      store.put(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(after), before.isEmpty());
    } else if (!before.isEmpty()) {
      store.delete(StoreTable.RECORDS, storeKey);
    }
    updateCache(key, before, DeltaChain.of(after));
  }

  private void updateCache(RecordKey key, CrdtRecord before, DeltaChain after) {
    if (isKeptAsObject(before, after.record())) {
      cache.putObject(key, after);
    } else {
      cache.replaceBytes(key, after);
    }
  }

  private void updateDerivedData(byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    conflictList.update(storeKey, before, after);
    orphanFloorList.update(storeKey, before, after);
    indexes.update(storeKey, before, after);
  }
}
