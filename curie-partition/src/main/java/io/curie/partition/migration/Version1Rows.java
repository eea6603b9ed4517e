package io.curie.partition.migration;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.records.RecordCursor;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a catch-up that format version 1 staged. They are joined after the admission, as that
 * version did: replicas resume its log from different checkpoints, and must reach the same change
 * feed.
 *
 * <p>Row in {@link StoreTable#STAGING}: the partition and the key. Its value is the diff, or empty
 * once that is joined.
 */
public final class Version1Rows {
  public static final int END = -1;

  /** The transfer that has brought the rows. */
  public interface Source {
    boolean isFullSync();

    /** Returns the causal context of the rows. */
    VersionVector getSequences();
  }

  /** The stored fields. */
  @Encoded
  public record Saved(VersionVector localSequences, @Nullable RecordKey lastKey) {}

  private final Store store;
  private final int partition;
  private final byte[] prefix;
  private final Source transfer;

  /** The partition's sequences just before the admission. */
  private VersionVector localSequences = VersionVector.EMPTY;

  private @Nullable RecordKey lastKey;

  public Version1Rows(Store store, int partition, Source transfer, @Nullable Saved saved) {
    this.store = store;
    this.partition = partition;
    this.transfer = transfer;
    prefix = StoreKeys.getPartitionPrefix(partition);
    if (saved != null) {
      localSequences = saved.localSequences();
      lastKey = saved.lastKey();
    }
  }

  public Saved save() {
    return new Saved(localSequences, lastKey);
  }

  public void add(RecordKey key, byte[] diff) {
    store.insert(StoreTable.STAGING, getRowKey(key), diff);
  }

  public void admit(VersionVector appliedSequences) {
    localSequences = appliedSequences;
  }

  /**
   * Returns {@code stored} joined with the admitted row of {@code key}, or null if none is left.
   */
  public @Nullable CrdtRecord join(RecordKey key, CrdtRecord stored) {
    if (lastKey != null && key.compareTo(lastKey) <= 0) {
      return null;
    }
    byte[] row = store.get(StoreTable.STAGING, getRowKey(key));
    if (row == null ? !transfer.isFullSync() : row.length == 0) {
      return null;
    }
    RecordDiff diff = row == null ? RecordDiff.EMPTY : RecordDiff.fromBytes(row);
    return stored.join(localSequences, diff, transfer.getSequences());
  }

  public void markJoined(RecordKey key) {
    store.put(StoreTable.STAGING, getRowKey(key), new byte[0]);
  }

  /**
   * Passes the next {@code keyCount} keys to {@code joiner}: one, and further ones while {@code
   * hasBudget}. Returns the part of {@code keyCount} that is left, or {@link #END} after the last
   * key.
   */
  public int joinNext(int keyCount, Consumer<RecordKey> joiner, BooleanSupplier hasBudget) {
    List<RecordKey> keys =
        transfer.isFullSync() ? listAllKeys(lastKey, keyCount) : listRowKeys(lastKey, keyCount);
    int remainingCount = keyCount;
    for (RecordKey key : keys) {
      joiner.accept(key);
      lastKey = key;
      if (--remainingCount == 0 || !hasBudget.getAsBoolean()) {
        return remainingCount;
      }
    }
    return END;
  }

  /** Returns the next {@code limit} keys after {@code after} that have a record or a row. */
  public List<RecordKey> listAllKeys(@Nullable RecordKey after, int limit) {
    var keys = new TreeSet<>(listRowKeys(after, limit));
    try (var cursor = new RecordCursor(store, partition, null, after)) {
      for (int keyCount = 0; keyCount < limit && cursor.next(); keyCount++) {
        keys.add(cursor.getKey());
      }
    }
    return keys.stream().limit(limit).toList();
  }

  public void deleteRows() {
    store.deletePrefix(StoreTable.STAGING, prefix);
  }

  private List<RecordKey> listRowKeys(@Nullable RecordKey after, int limit) {
    List<RecordKey> keys = new ArrayList<>();
    byte[] start = after == null ? prefix : StoreKeys.getSuccessor(getRowKey(after));
    try (StoreCursor cursor =
        store.openCursor(StoreTable.STAGING, start, StoreKeys.getPrefixEnd(prefix), false)) {
      while (keys.size() < limit && cursor.next()) {
        byte[] rowKey = cursor.getKey();
        keys.add(RecordKey.fromBytes(Arrays.copyOfRange(rowKey, prefix.length, rowKey.length)));
      }
    }
    return keys;
  }

  private byte[] getRowKey(RecordKey key) {
    return StoreKeys.concatenate(prefix, key.toBytes());
  }
}
