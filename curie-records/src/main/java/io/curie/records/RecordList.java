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
 * The keys of all records that satisfy a predicate. They are rows of POSTINGS: {@code listId} as
 * one byte, which no index id equals, then the record's store key.
 */
final class RecordList {
  private final Store store;
  private final byte[] namespace;
  private final Predicate<CrdtRecord> predicate;

  RecordList(Store store, int listId, Predicate<CrdtRecord> predicate) {
    this.store = store;
    this.namespace = new byte[] {(byte) listId};
    this.predicate = predicate;
  }

  void update(byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    boolean isListed = predicate.test(after);
    if (isListed == predicate.test(before)) {
      return;
    }
    byte[] rowKey = StoreKeys.concatenate(namespace, storeKey);
    if (isListed) {
      store.insert(StoreTable.POSTINGS, rowKey, new byte[0]);
    } else {
      store.delete(StoreTable.POSTINGS, rowKey);
    }
  }

  List<RecordKey> listKeys(
      int partition, @Nullable String table, @Nullable RecordKey after, int limit) {
    List<RecordKey> keys = new ArrayList<>();
    KeyRange range = RecordKeys.getRange(namespace, partition, table, after);
    try (StoreCursor cursor = range.openCursor(store, StoreTable.POSTINGS, false)) {
      while (keys.size() < limit && cursor.next()) {
        keys.add(RecordKeys.decode(cursor.getKey(), namespace.length));
      }
    }
    return keys;
  }
}
