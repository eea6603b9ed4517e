package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.records.Revision.Phase;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reduces published or discarded {@link PreparedRecords} to their visible version, in key order. No
 * reader can tell how far it has come.
 */
public final class WriteBack {
  /** Mostly a store key. */
  private static final int EXPECTED_ENTRY_BYTES = 48;

  private record PendingRecord(byte[] storeKey, WriteBackEntry entry) {}

  private final Store store;
  private final Revisions revisions;
  private final RecordRows rows;
  private final DerivedData derived;
  private final TagSweep sweep;

  WriteBack(RecordRows rows, DerivedData derived, TagSweep sweep) {
    this.sweep = sweep;
    this.rows = rows;
    this.derived = derived;
    store = rows.store();
    revisions = rows.revisions();
  }

  /** Returns whether {@link #writeNext} has work. It is the same on all replicas. */
  public boolean isPending(int partition) {
    return revisions.get(partition).isWritingBack();
  }

  /** Returns whether a {@link #writeNext} of {@code keyCount} records would leave work pending. */
  public boolean staysPending(int partition, int keyCount) {
    return isPending(partition) && listNext(partition, keyCount).size() == keyCount;
  }

  /**
   * Writes back up to {@code keyCount} records: one, and further ones while {@code hasBudget}.
   *
   * @return the part of {@code keyCount} that the budget has left for another call
   */
  public int writeNext(int partition, int keyCount, BooleanSupplier hasBudget) {
    Revision revision = revisions.get(partition);
    if (!revision.isWritingBack()) {
      return 0;
    }
    List<PendingRecord> pending = listNext(partition, keyCount);
    int writtenCount = 0;
    for (PendingRecord record : pending) {
      writeRecord(partition, record);
      if (++writtenCount == keyCount || !hasBudget.getAsBoolean()) {
        revisions.put(partition, revision.withWriteBackPosition(record.storeKey()));
        return keyCount - writtenCount;
      }
    }
    store.deletePrefix(StoreTable.STAGING, StoreKeys.getPartitionPrefix(partition));
    revisions.put(partition, revision.withPhase(Phase.COMPLETE));
    return 0;
  }

  /**
   * Loads what the next {@code keyCount} records need from the disk; see {@link Store#prefetch}. It
   * first waits for the {@link TagSweep}, so that the replicas' sweeps end before the write-back.
   */
  public void prefetch(int partition, int keyCount, Runnable onLoaded) {
    sweep.awaitEnd(() -> prefetchRows(partition, keyCount, onLoaded));
  }

  private void prefetchRows(int partition, int keyCount, Runnable onLoaded) {
    KeyRange range = getRemainingRange(partition);
    store.prefetchRange(
        StoreTable.STAGING,
        range.from(),
        range.toExclusive(),
        (long) keyCount * EXPECTED_ENTRY_BYTES,
        () -> store.prefetch(StoreTable.RECORDS, listRewrittenKeys(partition, keyCount), onLoaded));
  }

  /**
   * Must precede each change to a record. One that changes a list entry could not know its tag, so
   * the record's tags are removed first. Any other leaves all work to the background.
   */
  void prepareChange(int partition, byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    if (isPending(partition)
        && derived.changesLists(RecordVersions.of(before), RecordVersions.of(after))) {
      removeListTags(partition, storeKey);
    }
  }

  /** Removes the tags of a record's list entries, unless the write-back has passed it. */
  void removeListTags(int partition, byte[] storeKey) {
    Revision revision = revisions.get(partition);
    if (!revision.isWritingBack() || !StoreKeys.isBelow(revision.writeBackPosition(), storeKey)) {
      return;
    }
    byte[] row = store.get(StoreTable.STAGING, storeKey);
    if (row != null) {
      WriteBackEntry entry = WriteBackEntry.fromBytes(row);
      WriteBackEntry remaining = WriteBackEntry.withoutTags(entry.needsRewrite());
      if (!entry.equals(remaining)) {
        derived.removeTags(storeKey, entry, isPublished(partition));
        // The key stays, because replicas may have different indexes and must take equal steps.
        store.put(StoreTable.STAGING, storeKey, remaining.toBytes());
      }
    }
  }

  private void writeRecord(int partition, PendingRecord record) {
    RecordKey key = RecordKeys.decode(record.storeKey(), 0);
    if (isPublished(partition)) {
      rows.cache().promoteIfPrepared(key);
    }
    rows.cache().removeIfPrepared(key);
    rows.cache().removePrepared(key);
    derived.removeTags(record.storeKey(), record.entry(), isPublished(partition));
    if (needsRewrite(partition, record)) {
      rows.rewrite(partition, record.storeKey());
    }
  }

  /** A discarded change would become visible when its revision is complete. */
  private boolean needsRewrite(int partition, PendingRecord record) {
    return record.entry().needsRewrite() || !isPublished(partition);
  }

  private boolean isPublished(int partition) {
    return revisions.get(partition).phase() == Phase.PUBLISHED;
  }

  private List<byte[]> listRewrittenKeys(int partition, int keyCount) {
    return listNext(partition, isPending(partition) ? keyCount : 0).stream()
        .filter(record -> needsRewrite(partition, record))
        .map(PendingRecord::storeKey)
        .toList();
  }

  private List<PendingRecord> listNext(int partition, int limit) {
    List<PendingRecord> pending = new ArrayList<>();
    try (StoreCursor cursor =
        getRemainingRange(partition).openCursor(store, StoreTable.STAGING, false)) {
      while (pending.size() < limit && cursor.next()) {
        pending.add(
            new PendingRecord(cursor.getKey(), WriteBackEntry.fromBytes(cursor.getValue())));
      }
    }
    return pending;
  }

  private KeyRange getRemainingRange(int partition) {
    return KeyRange.ofPrefix(StoreKeys.getPartitionPrefix(partition))
        .startAfter(revisions.get(partition).writeBackPosition());
  }
}
