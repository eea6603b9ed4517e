package io.curie.records;

import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;

/** The {@link Generation} of each partition of a shard, written through to the store. */
final class Generations {
  private final Store store;
  private final List<Generation> generationsByPartition = new ArrayList<>();
  private final TagStates tagStates = new TagStates();

  Generations(Store store) {
    this.store = store;
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.METADATA, Generation.KEY_PREFIX)) {
      while (rows.next()) {
        setInMemory(
            StoreKeys.readPartition(rows.getKey(), Generation.KEY_PREFIX.length),
            Generation.fromBytes(rows.getValue()));
      }
    }
  }

  Generation get(int partition) {
    return partition < generationsByPartition.size()
        ? generationsByPartition.get(partition)
        : Generation.INITIAL;
  }

  /** Returns a live view. */
  TagStates getTagStates() {
    return tagStates;
  }

  void put(int partition, Generation generation) {
    store.put(StoreTable.METADATA, Generation.encodeKey(partition), generation.toBytes());
    setInMemory(partition, generation);
  }

  void remove(int partition) {
    store.delete(StoreTable.METADATA, Generation.encodeKey(partition));
    setInMemory(partition, Generation.INITIAL);
  }

  private void setInMemory(int partition, Generation generation) {
    while (generationsByPartition.size() <= partition) {
      generationsByPartition.add(Generation.INITIAL);
    }
    generationsByPartition.set(partition, generation);
    tagStates
        .preparingPartitions()
        .set(partition, generation.phase() == Generation.Phase.PREPARING);
    tagStates.publishedPartitions().set(partition, generation.isPublished());
  }
}
