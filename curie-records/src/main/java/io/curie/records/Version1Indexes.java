package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.Arrays;
import java.util.List;

/** Upgrades the indexes that format version 1 stored. */
final class Version1Indexes {
  private static final byte[] CONFLICT_LIST_PREFIX = {DerivedData.CONFLICT_LIST_ID};

  private Version1Indexes() {}

  /** Reads only the records with conflicts, so that the indexes need no rebuild. */
  static void addConflictPostings(Store store, List<IndexWriter> writers) {
    try (StoreSnapshot snapshot = store.openSnapshot();
        StoreCursor cursor = snapshot.openPrefixCursor(StoreTable.POSTINGS, CONFLICT_LIST_PREFIX)) {
      while (cursor.next()) {
        byte[] rowKey = cursor.getKey();
        byte[] storeKey = Arrays.copyOfRange(rowKey, CONFLICT_LIST_PREFIX.length, rowKey.length);
        CrdtRecord record =
            RecordStore.read(
                snapshot, StoreKeys.readPartition(storeKey, 0), RecordKeys.decode(storeKey, 0));
        for (IndexWriter writer : writers) {
          if (writer.getLayout().isInTable(storeKey)
              && StoreKeys.isBelow(storeKey, writer.getBuildPosition())) {
            writer
                .getLayout()
                .listConflictPostings(storeKey, record)
                .forEach(writer.getTree()::applyChange);
          }
        }
      }
    }
  }
}
