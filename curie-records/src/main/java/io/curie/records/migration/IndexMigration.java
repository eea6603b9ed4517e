package io.curie.records.migration;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the conflict postings and the list of conflicts again, and bounds the postings of long
 * keys, for a store of format version 1 or 2. It runs before the log's replay, so no record changes
 * meanwhile. It checkpoints as it proceeds, and resumes after a crash. It also empties the indexes
 * whose terms have changed since their release, so that they are built again.
 *
 * <p>Row {@code 'u'} in {@link StoreTable#METADATA} exists until the end. It holds the next store
 * key, or null while the old postings are being removed.
 */
public final class IndexMigration {
  public static final int CHECKPOINT_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexMigration.class);
  private static final byte[] POSITION_KEY = {'u'};
  private static final byte[] OLD_STATE_KEY = {'i'};

  /** The version of the last state in {@link #OLD_STATE_KEY}, and of its terms. */
  private static final int LAST_OLD_VERSION = 3;

  /** The indexes that are migrated. */
  public interface Target {
    /** Rebuilds the indexes that have a dotted field. */
    void resetNestedIndexes();

    /** Rebuilds the indexes that have a text function. */
    void resetTextFunctionIndexes();

    void removeConflictPostings(Runnable afterStep);

    void deriveRecord(byte[] storeKey, byte[] row);
  }

  @Encoded
  record OldState(int nextIndexId, List<OldIndex> indexes) {}

  record OldIndex(
      String table, String name, List<FieldPath> fields, int id, byte @Nullable [] buildPosition) {}

  private final Store store;
  private final int storedTermsVersion;

  private IndexMigration(Store store, int storedTermsVersion) {
    this.store = store;
    this.storedTermsVersion = storedTermsVersion;
  }

  /**
   * Moves the indexes' state of an earlier release to {@code stateKey}, with its version first. It
   * must precede the opening of the indexes, and {@link #run} must follow before any checkpoint.
   */
  public static IndexMigration start(Store store, byte[] stateKey) {
    byte[] row = store.get(StoreTable.METADATA, OLD_STATE_KEY);
    if (row == null) {
      byte[] current = store.get(StoreTable.METADATA, stateKey);
      return new IndexMigration(store, current == null ? LAST_OLD_VERSION : current[0]);
    }
    var source = new ByteReader(row);
    var state = new ByteWriter().writeByte(LAST_OLD_VERSION);
    StoredFormat.copyValue(source, IndexMigrationOldStateCodec::decode, state);
    store.put(StoreTable.METADATA, stateKey, state.toByteArray());
    store.delete(StoreTable.METADATA, OLD_STATE_KEY);
    int termsVersion = source.hasRemaining() ? source.readVarInt() : 1;
    if (termsVersion < LAST_OLD_VERSION) {
      schedule(store);
    }
    return new IndexMigration(store, termsVersion);
  }

  /** Makes the next {@link #run} start from the beginning. */
  public static void schedule(Store store) {
    savePosition(store, null);
  }

  /** Completes the migration, if one is scheduled or was interrupted. */
  public void run(Target target) {
    if (storedTermsVersion == 1) {
      target.resetNestedIndexes();
    } else if (storedTermsVersion <= LAST_OLD_VERSION) {
      target.resetTextFunctionIndexes();
    }
    byte[] row = store.get(StoreTable.METADATA, POSITION_KEY);
    if (row == null) {
      return;
    }
    LOGGER.info("Upgrading a shard's indexes, which reads all its records once");
    byte[] position = new ByteReader(row).readNullable(ByteReader::readBytes);
    if (position == null) {
      target.removeConflictPostings(this::checkpointIfFull);
      position = new byte[0];
    }
    while (position != null) {
      savePosition(store, position);
      checkpointIfFull();
      position = deriveRecords(target, position);
    }
    store.delete(StoreTable.METADATA, POSITION_KEY);
    store.checkpointAndWait();
  }

  /** Returns the position of the next step, or null after the last record. */
  private byte @Nullable [] deriveRecords(Target target, byte[] position) {
    BooleanSupplier hasBudget = store.createWriteBudget(CHECKPOINT_BYTES / 8);
    try (StoreCursor cursor = store.openCursor(StoreTable.RECORDS, position, null, false)) {
      while (cursor.next()) {
        if (!hasBudget.getAsBoolean()) {
          return cursor.getKey();
        }
        target.deriveRecord(cursor.getKey(), cursor.getValue());
      }
    }
    return null;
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
