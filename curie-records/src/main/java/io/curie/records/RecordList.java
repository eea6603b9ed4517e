package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of all records that satisfy a predicate. They are rows of POSTINGS: one byte for the
 * list and the {@link Visibility}, which no index id equals, then the record's store key.
 */
final class RecordList {
  private static final int MAX_LIST_COUNT = 4;

  private final Store store;
  private final int listId;
  private final Predicate<CrdtRecord> predicate;

  RecordList(Store store, int listId, Predicate<CrdtRecord> predicate) {
    this.store = store;
    this.listId = listId;
    this.predicate = predicate;
  }

  /** Returns the new visibility of the record's entry. */
  Visibility update(byte[] storeKey, RecordVersions before, RecordVersions after) {
    Visibility visibility = getVisibility(after);
    moveEntry(storeKey, getVisibility(before), visibility);
    return visibility;
  }

  Visibility getVisibility(RecordVersions versions) {
    return Visibility.of(predicate.test(versions.current()), predicate.test(versions.prepared()));
  }

  void moveEntry(byte[] storeKey, Visibility from, Visibility to) {
    if (from != to && from != Visibility.NEITHER) {
      store.delete(StoreTable.POSTINGS, StoreKeys.concatenate(getNamespace(from), storeKey));
    }
    if (from != to && to != Visibility.NEITHER) {
      byte[] rowKey = StoreKeys.concatenate(getNamespace(to), storeKey);
      store.insert(StoreTable.POSTINGS, rowKey, new byte[0]);
    }
  }

  /** Returns the first keys that are visible in {@code generation}, in order. */
  List<RecordKey> listKeys(
      int partition,
      Generation generation,
      @Nullable String table,
      @Nullable RecordKey after,
      int limit) {
    boolean isPublished = generation.phase() == Generation.Phase.PUBLISHED;
    List<Visibility> visible =
        generation.phase() == Generation.Phase.COMPLETE
            ? List.of(Visibility.BOTH)
            : List.of(Visibility.BOTH, Visibility.of(!isPublished, isPublished));
    List<RecordKey> keys = new ArrayList<>();
    for (Visibility visibility : visible) {
      byte[] namespace = getNamespace(visibility);
      KeyRange range = RecordKeys.getRange(namespace, partition, table, after);
      try (StoreCursor cursor = range.openCursor(store, StoreTable.POSTINGS, false)) {
        for (int keyCount = 0; keyCount < limit && cursor.next(); keyCount++) {
          keys.add(RecordKeys.decode(cursor.getKey(), namespace.length));
        }
      }
    }
    keys.sort(null);
    return keys.subList(0, Math.min(limit, keys.size()));
  }

  @SuppressWarnings("EnumOrdinal") // Visibility documents that its ordinals are stored.
  private byte[] getNamespace(Visibility visibility) {
    return new byte[] {(byte) (listId + MAX_LIST_COUNT * visibility.ordinal())};
  }
}
