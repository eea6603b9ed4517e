package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordBuffer;
import io.curie.crdt.RecordKey;
import io.curie.records.migration.IndexMigration;
import io.curie.runtime.Worker;
import io.curie.runtime.memory.CacheBudget;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import io.curie.storage.ValueCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's merged records and everything derived from them. Each change goes straight to the
 * {@link Store}, so every checkpoint and snapshot has indexes that agree with its records. A key
 * must always be used with the same partition. Not thread-safe.
 */
public final class RecordStore {
  private static final int EXPECTED_CACHE_ENTRY_BYTES = 256;
  private static final int CLEAR_STEP_KEY_COUNT = 32;
  private static final int CLEAR_STEP_LEAF_COUNT = 8;

  private final Store store;
  private final ValueCache values;
  private final RecordCache cache;
  private final Revisions revisions;
  private final RecordRows rows;
  private final DerivedData derived;
  private final PreparedRecords prepared;
  private final WriteBack writeBack;
  private final TagSweep tagSweep;
  private final RecordBuffer beforeBuffer = new RecordBuffer();
  private final RecordBuffer evaluationBuffer = new RecordBuffer();
  private final RecordBuffer afterBuffer = new RecordBuffer();
  private final RecordBuffer readBuffer = new RecordBuffer();
  private final RecordBuffer historyBuffer = new RecordBuffer();

  /** {@code cacheBytes} bounds the heap that cached records and indexes use together. */
  public RecordStore(Store store, long cacheBytes) {
    this(store, new CacheBudget(cacheBytes, 0));
  }

  public RecordStore(Store store, CacheBudget memory) {
    this.store = store;
    values =
        new ValueCache(memory.getEncodedBytes(), memory.nativeBytes(), EXPECTED_CACHE_ENTRY_BYTES);
    cache = new RecordCache(values, memory.getObjectBytes());
    revisions = new Revisions(store);
    rows = new RecordRows(store, cache, revisions);
    var migration = IndexMigration.start(store, IndexStore.STATE_KEY);
    var indexes = new IndexStore(store, new BlockCache(values), memory, revisions.getTagStates());
    derived = new DerivedData(store, indexes);
    tagSweep = new TagSweep(derived.indexes());
    prepared = new PreparedRecords(rows, derived, tagSweep);
    writeBack = new WriteBack(rows, derived, tagSweep);
    migration.run(new Reindexer(rows, derived, writeBack));
  }

  /** Reads a record without the cache, for example from a snapshot. */
  public static CrdtRecord read(StoreReader reader, int partition, RecordKey key) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    return DeltaChain.decode(reader, storeKey, reader.get(StoreTable.RECORDS, storeKey)).record();
  }

  /** Returns the key in {@link StoreTable#METADATA} of the row for {@link #installRevision}. */
  public static byte[] getRevisionKey(int partition) {
    return Revision.encodeKey(partition);
  }

  public RecordBuffer getHistoryBuffer() {
    return historyBuffer;
  }

  public Store getStore() {
    return store;
  }

  /** Returns the use of the cache that encoded records and blocks of postings share. */
  public ValueCache.Statistics getCacheStatistics() {
    return values.getStatistics();
  }

  public IndexStore getIndexes() {
    return derived.indexes();
  }

  public RecordCounts getCounts() {
    return derived.counts();
  }

  public PreparedRecords getPrepared() {
    return prepared;
  }

  public WriteBack getWriteBack() {
    return writeBack;
  }

  public TagSweep getTagSweep() {
    return tagSweep;
  }

  /** Returns whether a {@link #get} of {@code key} would read no file. */
  public boolean isInMemory(int partition, RecordKey key) {
    return rows.isCached(partition, key)
        || store.isInMemory(StoreTable.RECORDS, RecordKeys.encode(partition, key));
  }

  /** Like {@link #isInMemory}, for a change of the record. */
  public boolean isInMemoryForUpdate(int partition, RecordKey key) {
    return rows.isCachedForUpdate(partition, key)
        || store.isInMemory(StoreTable.RECORDS, RecordKeys.encode(partition, key));
  }

  /**
   * Returns those of {@code keys} that fail {@link #isInMemoryForUpdate}, but for rare omissions.
   */
  public List<RecordKey> listKeysOnDisk(int partition, List<RecordKey> keys) {
    List<RecordKey> candidates =
        hasOneVersion(partition) ? cache.listMissing(keys) : new ArrayList<>(keys);
    candidates.removeIf(key -> isInMemoryForUpdate(partition, key));
    return candidates;
  }

  /** Prepares a {@link #get} of each of {@code keys}; see {@link Store#load}. */
  public void load(int partition, List<RecordKey> keys, Runnable onLoaded) {
    store.load(StoreTable.RECORDS, listUncachedKeys(partition, keys), onLoaded);
  }

  /** Like {@link #load}, for a change of each of {@code keys}. */
  public void loadForUpdate(int partition, List<RecordKey> keys, Runnable onLoaded) {
    store.load(
        StoreTable.RECORDS,
        listStoreKeys(partition, keys, key -> !rows.isCachedForUpdate(partition, key)),
        onLoaded);
  }

  /** Like {@link #load(int, List, Runnable)}, for background work; see {@link Store#prefetch}. */
  public void prefetch(int partition, List<RecordKey> keys, Runnable onLoaded) {
    store.prefetch(StoreTable.RECORDS, listUncachedKeys(partition, keys), onLoaded);
  }

  /**
   * Prepares a {@link #get} of each of {@code keys}; see {@link NonBlockingReader#requireLoaded}.
   */
  public void requireLoaded(NonBlockingReader reader, int partition, List<RecordKey> keys) {
    reader.requireLoaded(StoreTable.RECORDS, listUncachedKeys(partition, keys));
  }

  /** Returns the record, or {@link CrdtRecord#EMPTY}. */
  public CrdtRecord get(int partition, RecordKey key) {
    return rows.get(partition, key, /* cachesPrepared= */ false);
  }

  /**
   * Like {@link #get}, but allocates no copy of a cached record. It is valid until the next call.
   */
  public CrdtRecord borrowForRead(int partition, RecordKey key) {
    CrdtRecord record = hasOneVersion(partition) ? cache.get(key, readBuffer) : null;
    return record == null ? get(partition, key) : record;
  }

  /** Like {@link #get}, for a record that the caller is about to change. */
  public CrdtRecord getForUpdate(int partition, RecordKey key) {
    return rows.get(partition, key, /* cachesPrepared= */ true);
  }

  /**
   * Applies {@code deltas} to {@code before}, which must be what {@link #get} returns, and returns
   * the result. That is {@code before} itself if they have no effect. A prepared version of the
   * record gets them too. Otherwise the row and the indexes change only once for all of them.
   */
  public CrdtRecord apply(int partition, RecordKey key, CrdtRecord before, List<Delta> deltas) {
    return apply(partition, key, before, deltas, null);
  }

  /** As above, with the results of {@code planned} that are still valid. */
  public CrdtRecord apply(
      int partition,
      RecordKey key,
      CrdtRecord before,
      List<Delta> deltas,
      @Nullable PlannedChange planned) {
    return apply(partition, key, before, deltas, planned, null);
  }

  private CrdtRecord apply(
      int partition,
      RecordKey key,
      CrdtRecord before,
      List<Delta> deltas,
      @Nullable PlannedChange planned,
      @Nullable RecordBuffer output) {
    if (!deltas.isEmpty() && prepared.contains(partition, key)) {
      CrdtRecord next = before;
      for (Delta delta : deltas) {
        next =
            prepared.contains(partition, key)
                ? prepared.applyToBoth(partition, key, next, delta)
                : apply(partition, key, next, List.of(delta));
      }
      return next;
    }
    PlannedChange plan = planned != null && planned.isFor(before, deltas) ? planned : null;
    CrdtRecord after = plan == null ? before.applyAll(deltas, output) : plan.after;
    if (after.equals(before)) {
      return before;
    }

    byte[] storeKey = RecordKeys.encode(partition, key);
    writeBack.prepareChange(partition, storeKey, before, after);
    if (!rows.tryAppend(storeKey, key, before, after, deltas, false)) {
      rows.replace(storeKey, key, before, after);
    }
    DerivedChange change = plan == null ? null : plan.derivedChange;
    if (change != null && change.layouts().equals(getIndexes().listLayouts(storeKey))) {
      derived.applyChange(storeKey, change);
      derived.recordHistory(storeKey, RecordVersions.of(before), RecordVersions.of(after), change);
    } else if (derived.mayChange(before, after)) {
      derived.updateWithHistory(storeKey, RecordVersions.of(before), RecordVersions.of(after));
    }
    return after;
  }

  /**
   * Like {@link #getForUpdate}, but allocates no copy of a cached record. The result is valid until
   * the next call, and serves only as the record before a {@link #merge}.
   */
  public CrdtRecord borrowForUpdate(int partition, RecordKey key) {
    return borrowRecord(partition, key, beforeBuffer);
  }

  /**
   * Like {@link #borrowForUpdate}, but the record stays valid while other keys are merged. It and
   * the deltas evaluated against it are valid until the next call of this method.
   */
  public CrdtRecord borrowForEvaluation(int partition, RecordKey key) {
    return borrowRecord(partition, key, evaluationBuffer);
  }

  private CrdtRecord borrowRecord(int partition, RecordKey key, RecordBuffer buffer) {
    CrdtRecord record = hasOneVersion(partition) ? cache.get(key, buffer) : null;
    return record == null ? getForUpdate(partition, key) : record;
  }

  /** Like {@link #apply}, but allocates no copy of the resulting record. */
  public MergeResult merge(
      int partition,
      RecordKey key,
      CrdtRecord before,
      List<Delta> deltas,
      @Nullable PlannedChange planned) {
    CrdtRecord after = apply(partition, key, before, deltas, planned, afterBuffer);
    return new MergeResult(!after.equals(before), after.isErased());
  }

  public static byte[] getStoreKey(int partition, RecordKey key) {
    return RecordKeys.encode(partition, key);
  }

  /**
   * Drops the former versions of a record from its row, and from the term history by the next
   * purge. No catch-up may be in progress.
   */
  public void discardFormerValues(int partition, RecordKey key) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    boolean isPresent = get(partition, key).isPresent();
    if (isPresent) {
      rows.rewrite(partition, storeKey);
    }
    getIndexes().discardFormerTerms(partition, storeKey, isPresent);
  }

  /** Returns the size of a record that {@link #borrowForUpdate} finds in the cache, or else -1. */
  public int getCachedBytes(int partition, RecordKey key) {
    return hasOneVersion(partition) ? cache.getSizeBytes(key) : -1;
  }

  /**
   * Returns the size of a record of at least {@link Worker#LARGE_INPUT_BYTES} that was among the
   * last such ones to be read or written, or else 0. It reads nothing, and may be wrong.
   */
  public int estimateLargeBytes(RecordKey key) {
    return cache.estimateLargeBytes(key);
  }

  private boolean hasOneVersion(int partition) {
    return revisions.get(partition).phase() == Revision.Phase.COMPLETE;
  }

  /**
   * Computes the record of a {@link #merge}, and changes nothing. The plan is valid until the next
   * plan or merge.
   */
  public PlannedChange planMerge(CrdtRecord before, List<Delta> deltas) {
    return new PlannedChange(before, deltas, before.applyAll(deltas, afterBuffer));
  }

  /** Returns a thread-safe function that plans an {@link #apply} to {@code before}. */
  public Function<List<Delta>, PlannedChange> createPlanner(
      int partition, RecordKey key, CrdtRecord before) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    List<IndexLayout> layouts = getIndexes().listLayouts(storeKey);
    return deltas -> new PlannedChange(derived, layouts, storeKey, before, deltas);
  }

  /**
   * Replaces the record, and its prepared version, with their results of {@code function}, which
   * must not change any term.
   */
  public void transform(int partition, RecordKey key, UnaryOperator<CrdtRecord> function) {
    CrdtRecord before = get(partition, key);
    if (prepared.contains(partition, key)) {
      prepared.transformBoth(partition, key, before, function);
    } else {
      CrdtRecord after = function.apply(before);
      derived.update(replaceRow(partition, key, before, after), before, after);
    }
  }

  /**
   * Replaces {@code before}, which must be what {@link #get} returns, with {@code after}. The
   * record must have no prepared version.
   */
  public void put(int partition, RecordKey key, CrdtRecord before, CrdtRecord after) {
    byte[] storeKey = replaceRow(partition, key, before, after);
    derived.updateWithHistory(storeKey, RecordVersions.of(before), RecordVersions.of(after));
  }

  /** Returns the store key. */
  private byte[] replaceRow(int partition, RecordKey key, CrdtRecord before, CrdtRecord after) {
    byte[] storeKey = RecordKeys.encode(partition, key);
    writeBack.prepareChange(partition, storeKey, before, after);
    rows.replace(storeKey, key, before, after);
    return storeKey;
  }

  /** Returns up to {@code limit} records of a {@link RecordCursor}. */
  public static RecordBatch scan(
      StoreReader reader, int partition, String table, @Nullable RecordKey after, int limit) {
    try (var cursor = new RecordCursor(reader, partition, table, after)) {
      return RecordBatch.collect(
          limit, () -> cursor.next() ? new KeyedRecord(cursor.getKey(), cursor.getRecord()) : null);
    }
  }

  /**
   * Returns, in order, up to {@code limit} keys after {@code after} whose records have conflicts.
   */
  public List<RecordKey> listConflictKeys(
      StoreReader reader, int partition, String table, @Nullable RecordKey after, int limit) {
    return derived
        .conflicts()
        .listKeys(reader, partition, revisions.get(partition), table, after, limit);
  }

  /** Returns the number of records with conflicts in {@code partition}, in constant time. */
  public int countConflicts(int partition) {
    return derived.conflicts().countKeys(partition, revisions.get(partition));
  }

  /**
   * Returns, in order, up to {@code limit} keys after {@code after} that have orphan floors. {@code
   * reader} must read the live store.
   */
  public List<RecordKey> listOrphanFloorKeys(
      StoreReader reader, int partition, @Nullable RecordKey after, int limit) {
    return derived
        .orphanFloors()
        .listLiveKeys(reader, partition, revisions.get(partition), after, limit);
  }

  /** Starts to fill a cleared partition from a replica; see {@link #getRevisionKey}. */
  public void installRevision(int partition, byte[] row) {
    revisions.put(partition, Revision.fromBytes(row));
  }

  /**
   * Adds a replica's row of {@link StoreTable#RECORDS}, after its revision.
   *
   * @return whether a version of the record is erased
   */
  public boolean installRecordRow(int partition, byte[] storeKey, byte[] row) {
    store.insert(StoreTable.RECORDS, storeKey, row);
    cache.remove(RecordKeys.decode(storeKey, 0));
    DeltaChain chain = rows.decode(partition, row);
    if (chain.hasHiddenChange() && !writeBack.isPending(partition)) {
      DeltaChain preparedChain = DeltaChain.decodePrepared(row);
      prepared.installRow(storeKey, chain.record(), preparedChain);
      return preparedChain.record().isErased();
    }
    if (chain.hasHiddenChange()) {
      // The row must be rewritten even if the transfer ends before its staging row.
      store.put(StoreTable.STAGING, storeKey, WriteBackEntry.withoutTags(true).toBytes());
    }
    derived.update(storeKey, CrdtRecord.EMPTY, chain.record());
    return chain.record().isErased();
  }

  /** Adds a replica's row of {@link StoreTable#STAGING}, after its records. */
  public void installStagingRow(int partition, byte[] storeKey, byte[] row) {
    switch (revisions.get(partition).phase()) {
      case PREPARING -> {} // Installing the record has written an entry for this shard's indexes.
      case PUBLISHED, DISCARDED -> {
        var entry = WriteBackEntry.withoutTags(WriteBackEntry.fromBytes(row).needsRewrite());
        store.put(StoreTable.STAGING, storeKey, entry.toBytes());
      }
      case COMPLETE -> store.put(StoreTable.STAGING, storeKey, row); // A diff of format version 1.
    }
  }

  /**
   * Deletes a bounded number of the partition's records, with their index entries.
   *
   * @return true if no record is left
   */
  public boolean clearPartitionStep(int partition) {
    StepBudget budget = StepBudget.createForWrites(store);
    getIndexes().closeHistory(partition);
    prepared.discard(partition);
    if (writeBack.isPending(partition)) {
      writeBack.writeNext(partition, CLEAR_STEP_KEY_COUNT, () -> !budget.isExhausted());
      return false;
    }
    byte[] prefix = StoreKeys.getPartitionPrefix(partition);
    byte[] clearedEnd = prefix;
    try (StoreCursor cursor = store.openPrefixCursor(StoreTable.RECORDS, prefix)) {
      while (!budget.isExhausted() && cursor.next()) {
        byte[] storeKey = cursor.getKey();
        CrdtRecord record = rows.decode(partition, cursor.getValue()).record();
        cache.remove(RecordKeys.decode(storeKey, 0));
        derived.update(storeKey, record, CrdtRecord.EMPTY);
        clearedEnd = StoreKeys.getSuccessor(storeKey);
        budget.chargeRow(record.getSizeBytes());
      }
    }
    store.readAhead(StoreTable.RECORDS, clearedEnd);
    // The next step skips a deleted range in one seek; it would rescan single deletions.
    store.deleteRange(StoreTable.RECORDS, prefix, clearedEnd);
    if (budget.isExhausted() || !getIndexes().resolveTags(partition, CLEAR_STEP_LEAF_COUNT)) {
      return false;
    }
    derived.counts().removePartition(partition);
    revisions.remove(partition);
    return true;
  }

  private List<byte[]> listUncachedKeys(int partition, List<RecordKey> keys) {
    return listStoreKeys(partition, keys, key -> !rows.isCached(partition, key));
  }

  private static List<byte[]> listStoreKeys(
      int partition, List<RecordKey> keys, Predicate<RecordKey> filter) {
    List<byte[]> storeKeys = new ArrayList<>();
    for (RecordKey key : keys) {
      if (filter.test(key)) {
        storeKeys.add(RecordKeys.encode(partition, key));
      }
    }
    return storeKeys;
  }
}
