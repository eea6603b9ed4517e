package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the rows of {@link StoreTable#RECORDS} through the cache. */
record RecordRows(Store store, RecordCache cache, Revisions revisions, ByteWriter rowWriter) {
  RecordRows(Store store, RecordCache cache, Revisions revisions) {
    this(store, cache, revisions, new ByteWriter());
  }

  /**
   * Returns the visible version of the record. With {@code cachesPrepared}, one read of the row
   * also serves the prepared version.
   */
  CrdtRecord get(int partition, RecordKey key, boolean cachesPrepared) {
    Revision revision = revisions.get(partition);
    refreshEntry(revision, key);
    CrdtRecord record = cache.get(key);
    if (record == null) {
      byte[] row = store.get(StoreTable.RECORDS, RecordKeys.encode(partition, key));
      DeltaChain chain = decode(partition, row);
      if (cachesPrepared && chain.hasHiddenChange() && !revision.isWritingBack()) {
        cache.putPrepared(key, DeltaChain.decodePrepared(row).record());
      }
      record = chain.record();
      cache.add(key, chain);
    }
    return record;
  }

  /** Returns whether a {@link #get} needs no row. */
  boolean isCached(int partition, RecordKey key) {
    refreshEntry(revisions.get(partition), key);
    return cache.contains(key);
  }

  /** Returns whether a change of the record, which reaches both its versions, needs no row. */
  boolean isCachedForUpdate(int partition, RecordKey key) {
    return isCached(partition, key)
        && !(revisions.get(partition).phase() == Revision.Phase.PREPARING
            && cache.lacksPrepared(key));
  }

  private void refreshEntry(Revision revision, RecordKey key) {
    if (revision.phase() == Revision.Phase.PUBLISHED) {
      cache.promoteIfPrepared(key);
    }
  }

  DeltaChain decode(int partition, byte @Nullable [] row) {
    return DeltaChain.decode(row, revisions.get(partition)::getVisibleNumber);
  }

  /** Appends {@code deltas}; returns false, without any effect, if the row must be replaced. */
  boolean tryAppend(
      byte[] storeKey,
      RecordKey key,
      CrdtRecord before,
      CrdtRecord after,
      List<Delta> deltas,
      boolean hasHiddenChange) {
    int weight = cache.getWeight(key);
    var chain = new DeltaChain(after, DeltaChain.addWeights(weight, deltas), 0, hasHiddenChange);
    boolean isAppended =
        weight > 0
            && !chain.needsReplacement()
            && store.tryAppend(
                StoreTable.RECORDS, storeKey, DeltaChain.encodeSuffix(deltas, rowWriter));
    if (isAppended) {
      cache.update(key, before, chain);
    }
    return isAppended;
  }

  /** Replaces the row of {@code before}. */
  void replace(byte[] storeKey, RecordKey key, CrdtRecord before, CrdtRecord after) {
    // A record that a publication has deleted keeps its row until the write-back.
    boolean isAbsent =
        before.isEmpty() && !revisions.get(StoreKeys.readPartition(storeKey, 0)).isWritingBack();
    if (RecordCache.isKeptAsObject(before, after)) {
      store.putDeferred(
          StoreTable.RECORDS,
          storeKey,
          () -> DeltaChain.encodeRow(after),
          after.getSizeBytes(),
          isAbsent);
    } else if (!after.isEmpty()) {
      store.put(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(after, rowWriter), isAbsent);
    } else if (!before.isEmpty()) {
      store.delete(StoreTable.RECORDS, storeKey);
    }
    cache.update(key, before, DeltaChain.of(after));
  }

  /** Replaces the row by its visible version alone. */
  void rewrite(int partition, byte[] storeKey) {
    CrdtRecord record = decode(partition, store.get(StoreTable.RECORDS, storeKey)).record();
    if (record.isEmpty()) {
      store.delete(StoreTable.RECORDS, storeKey);
    } else {
      store.put(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(record));
    }
    cache.update(RecordKeys.decode(storeKey, 0), CrdtRecord.EMPTY, DeltaChain.of(record));
  }
}
