package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the {@link ConflictPostings} and the list of conflicts again, and bounds the postings of
 * long keys, for a store with an earlier {@link IndexStore#TERMS_VERSION}. It runs before the log's
 * replay, so no record changes meanwhile. It checkpoints as it proceeds, and resumes after a crash.
 *
 * <p>Row {@code 'u'} in {@link StoreTable#METADATA} exists until the end. It holds the next store
 * key, or null while the old postings are being removed.
 */
final class IndexMigration {
  static final int CHECKPOINT_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexMigration.class);
  private static final byte[] POSITION_KEY = {'u'};

  private final Store store;
  private final RecordRows rows;
  private final DerivedData derived;
  private final WriteBack writeBack;

  IndexMigration(RecordRows rows, DerivedData derived, WriteBack writeBack) {
    this.rows = rows;
    this.derived = derived;
    this.writeBack = writeBack;
    store = rows.store();
  }

  /** Makes the next {@link #run} start from the beginning. */
  static void schedule(Store store) {
    savePosition(store, null);
  }

  /** Completes the migration, if one is scheduled or was interrupted. */
  void run() {
    byte[] row = store.get(StoreTable.METADATA, POSITION_KEY);
    if (row == null) {
      return;
    }
    LOGGER.info("Upgrading a shard's indexes, which reads all its records once");
    byte[] position = new ByteReader(row).readNullable(ByteReader::readBytes);
    if (position == null) {
      derived.indexes().getWriters().forEach(this::removePostings);
      position = new byte[0];
    }
    while (position != null) {
      savePosition(store, position);
      checkpointIfFull();
      position = deriveRecords(position);
    }
    store.delete(StoreTable.METADATA, POSITION_KEY);
    store.checkpointAndWait();
  }

  private void removePostings(IndexWriter writer) {
    byte[] position = ConflictPostings.PREFIX;
    while (position != null) {
      position = writer.removeConflictPostings(position);
      checkpointIfFull();
    }
  }

  /** Returns the position of the next step, or null after the last record. */
  private byte @Nullable [] deriveRecords(byte[] position) {
    BooleanSupplier hasBudget = store.createWriteBudget(CHECKPOINT_BYTES / 8);
    try (StoreCursor cursor = store.openCursor(StoreTable.RECORDS, position, null, false)) {
      while (cursor.next()) {
        if (!hasBudget.getAsBoolean()) {
          return cursor.getKey();
        }
        deriveRecord(cursor.getKey(), cursor.getValue());
      }
    }
    return null;
  }

  private void deriveRecord(byte[] storeKey, byte[] row) {
    int partition = StoreKeys.readPartition(storeKey, 0);
    RecordVersions versions = DeltaChain.decodeVersions(store, storeKey, row);
    Visibility visibility = derived.conflicts().getVisibility(versions);
    if (visibility != Visibility.NEITHER) {
      updateListEntry(partition, storeKey, visibility);
    }
    for (IndexWriter writer : derived.indexes().getWriters()) {
      if (writer.covers(storeKey)) {
        writer.applyKeyLimit(storeKey, versions);
        if (visibility != Visibility.NEITHER) {
          writer.addConflictPostings(storeKey, versions);
        }
      }
    }
  }

  private void updateListEntry(int partition, byte[] storeKey, Visibility visibility) {
    writeBack.removeListTags(partition, storeKey);
    derived
        .conflicts()
        .moveEntry(storeKey, derived.conflicts().readVisibility(storeKey), visibility);
    byte[] stagingRow =
        rows.generations().get(partition).phase() == Generation.Phase.PREPARING
            ? store.get(StoreTable.STAGING, storeKey)
            : null;
    if (stagingRow != null) {
      WriteBackEntry entry = WriteBackEntry.fromBytes(stagingRow);
      var updated = new WriteBackEntry(entry.needsRewrite(), visibility, entry.orphanFloor());
      store.put(StoreTable.STAGING, storeKey, updated.toBytes());
    }
  }

  private void checkpointIfFull() {
    if (store.getBufferedBytes() >= CHECKPOINT_BYTES) {
      store.checkpointAndWait();
    }
  }

  private static void savePosition(Store store, byte @Nullable [] position) {
    var row = new ByteWriter().writeNullable(position, (key, output) -> output.writeBytes(key));
    store.put(StoreTable.METADATA, POSITION_KEY, row.toByteArray());
  }
}
