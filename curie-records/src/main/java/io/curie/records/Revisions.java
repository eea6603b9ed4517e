package io.curie.records;

import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;

/** The {@link Revision} of each partition of a shard, written through to the store. */
final class Revisions {
  private final Store store;
  private final List<Revision> revisionsByPartition = new ArrayList<>();
  private final TagStates tagStates = new TagStates();

  Revisions(Store store) {
    this.store = store;
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.METADATA, Revision.KEY_PREFIX)) {
      while (rows.next()) {
        setInMemory(
            StoreKeys.readPartition(rows.getKey(), Revision.KEY_PREFIX.length),
            Revision.fromBytes(rows.getValue()));
      }
    }
  }

  Revision get(int partition) {
    return partition < revisionsByPartition.size()
        ? revisionsByPartition.get(partition)
        : Revision.INITIAL;
  }

  /** Returns a live view. */
  TagStates getTagStates() {
    return tagStates;
  }

  void put(int partition, Revision revision) {
    store.put(StoreTable.METADATA, Revision.encodeKey(partition), revision.toBytes());
    setInMemory(partition, revision);
  }

  void remove(int partition) {
    store.delete(StoreTable.METADATA, Revision.encodeKey(partition));
    setInMemory(partition, Revision.INITIAL);
  }

  private void setInMemory(int partition, Revision revision) {
    while (revisionsByPartition.size() <= partition) {
      revisionsByPartition.add(Revision.INITIAL);
    }
    revisionsByPartition.set(partition, revision);
    tagStates.preparingPartitions().set(partition, revision.phase() == Revision.Phase.PREPARING);
    tagStates.publishedPartitions().set(partition, revision.isPublished());
  }
}
