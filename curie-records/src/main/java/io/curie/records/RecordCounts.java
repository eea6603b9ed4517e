package io.curie.records;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The number of present records of each user's table in each partition, written through to the
 * store. It is local to the shard.
 *
 * <p>A count is the row of {@link StoreTable#METADATA} whose key is {@code 'n'} and the prefix of
 * the table's store keys. An empty table has none. The row {@code 'n'} states that the counts are
 * maintained. The tables of a store without it are counted on demand, by {@link #continueCount}.
 */
public final class RecordCounts {
  /** Whether a table has a present record. */
  public enum Presence {
    EMPTY,
    HAS_RECORD,
    /** The table's count is incomplete, and none of its counted records is present. */
    UNKNOWN
  }

  /**
   * @param prepared the count once the {@link PreparedRecords} are published
   * @param position the first store key that is not counted, or null if all are
   */
  @Encoded
  record Saved(long current, long prepared, byte @Nullable [] position) {}

  /** What a change of one record adds to the counts of its table. */
  record Change(int current, int prepared) {
    static Change compute(RecordVersions before, RecordVersions after) {
      return new Change(
          Boolean.compare(after.current().isPresent(), before.current().isPresent()),
          Boolean.compare(after.prepared().isPresent(), before.prepared().isPresent()));
    }
  }

  private static final byte[] KEY_PREFIX = {'n'};
  private static final int STEP_BYTES = 1 << 20;
  private static final Saved EMPTY_COUNT = new Saved(0, 0, null);
  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "record count",
          5,
          RecordCountsSavedCodec::encode,
          RecordCountsSavedCodec::decode,
          Map.of());

  private final Store store;
  private final NavigableMap<byte[], Saved> countsByPrefix = new TreeMap<>(Arrays::compareUnsigned);

  RecordCounts(Store store) {
    this.store = store;
    if (store.get(StoreTable.METADATA, KEY_PREFIX) == null) {
      resetCounts();
      return;
    }
    KeyRange range = KeyRange.ofPrefix(KEY_PREFIX).startAfter(KEY_PREFIX);
    try (StoreCursor rows = range.openCursor(store, StoreTable.METADATA, false)) {
      while (rows.next()) {
        byte[] key = rows.getKey();
        countsByPrefix.put(
            Arrays.copyOfRange(key, KEY_PREFIX.length, key.length),
            FORMAT.fromBytes(rows.getValue()));
      }
    }
  }

  /** Makes the count of each table that has rows incomplete, with one seek for each. */
  public void resetCounts() {
    for (byte[] prefix : StoredTables.listTablePrefixes(store, new byte[0])) {
      if (isCounted(prefix)) {
        putCount(prefix, new Saved(0, 0, prefix));
      }
    }
    store.put(StoreTable.METADATA, KEY_PREFIX, new byte[0]);
  }

  /** Reads nothing from the store. */
  public Presence getPresence(int partition, String table) {
    Saved count = getCount(getPrefix(partition, table));
    if (count.current() > 0) {
      return Presence.HAS_RECORD;
    }
    return count.position() == null ? Presence.EMPTY : Presence.UNKNOWN;
  }

  /**
   * Counts the next rows of a table whose count is incomplete, and returns its presence. {@code
   * reader} must read the live store; if it throws, nothing has changed.
   */
  public Presence continueCount(StoreReader reader, int partition, String table, int maxRowCount) {
    byte[] prefix = getPrefix(partition, table);
    Saved count = getCount(prefix);
    if (count.position() != null) {
      putCount(
          prefix,
          countRows(reader, count, count.position(), StoreKeys.getPrefixEnd(prefix), maxRowCount));
    }
    return getPresence(partition, table);
  }

  private static Saved countRows(
      StoreReader reader,
      Saved count,
      byte[] from,
      byte @Nullable [] toExclusive,
      int maxRowCount) {
    long current = count.current();
    long prepared = count.prepared();
    int rowCount = 0;
    long sizeBytes = 0;
    try (StoreCursor rows = reader.openCursor(StoreTable.RECORDS, from, toExclusive, false)) {
      while (rows.next()) {
        byte[] row = rows.getValue();
        RecordVersions versions = DeltaChain.decodeVersions(reader, rows.getKey(), row);
        current += versions.current().isPresent() ? 1 : 0;
        prepared += versions.prepared().isPresent() ? 1 : 0;
        sizeBytes += row.length;
        if (++rowCount == maxRowCount || sizeBytes >= STEP_BYTES) {
          return new Saved(current, prepared, StoreKeys.getSuccessor(rows.getKey()));
        }
      }
    }
    return new Saved(current, prepared, null);
  }

  void applyChange(byte[] storeKey, Change change) {
    if ((change.current() == 0 && change.prepared() == 0) || !isCounted(storeKey)) {
      return;
    }
    byte[] prefix = RecordKeys.getTablePrefix(storeKey);
    Saved count = getCount(prefix);
    if (count.position() == null || Arrays.compareUnsigned(storeKey, count.position()) < 0) {
      putCount(
          prefix,
          new Saved(
              count.current() + change.current(),
              count.prepared() + change.prepared(),
              count.position()));
    }
  }

  /** Keeps the counts of the version that is visible from now on. */
  void endRevision(int partition, boolean isPublished) {
    for (byte[] prefix : listPrefixes(partition)) {
      Saved count = getCount(prefix);
      long visible = isPublished ? count.prepared() : count.current();
      if (count.current() != count.prepared()) {
        putCount(prefix, new Saved(visible, visible, count.position()));
      }
    }
  }

  /** Must follow the deletion of all records of {@code partition}. */
  void removePartition(int partition) {
    listPrefixes(partition).forEach(prefix -> putCount(prefix, EMPTY_COUNT));
  }

  private List<byte[]> listPrefixes(int partition) {
    return countsByPrefix.tailMap(StoreKeys.getPartitionPrefix(partition)).keySet().stream()
        .takeWhile(prefix -> StoreKeys.readPartition(prefix, 0) == partition)
        .toList();
  }

  Saved getCount(byte[] prefix) {
    return countsByPrefix.getOrDefault(prefix, EMPTY_COUNT);
  }

  private void putCount(byte[] prefix, Saved count) {
    byte[] key = StoreKeys.concatenate(KEY_PREFIX, prefix);
    if (count.current() == 0 && count.prepared() == 0 && count.position() == null) {
      countsByPrefix.remove(prefix);
      store.delete(StoreTable.METADATA, key);
    } else {
      countsByPrefix.put(prefix, count);
      store.put(StoreTable.METADATA, key, FORMAT.toBytes(count));
    }
  }

  /** The names of internal tables start with an underscore. */
  private static boolean isCounted(byte[] storeKey) {
    return storeKey[Short.BYTES] != '_';
  }

  static byte[] getPrefix(int partition, String table) {
    return RecordKeys.encode(partition, RecordKey.of(table, ""));
  }
}
