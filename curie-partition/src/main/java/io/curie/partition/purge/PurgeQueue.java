package io.curie.partition.purge;

import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The partitions for which this shard's files may hold erased data. Each has a row {@code 'e' +
 * partition} in {@link StoreTable#METADATA}, which is checkpointed with the change that caused it.
 * The queue is local to the shard, like the files.
 */
public final class PurgeQueue {
  private static final byte[] KEY_PREFIX = {'e'};

  private final Store store;
  private final Set<Integer> waitingPartitions = new TreeSet<>();
  private final Set<Integer> purgingPartitions = new TreeSet<>();

  public PurgeQueue(Store store) {
    this.store = store;
    try (StoreCursor cursor = store.openPrefixCursor(StoreTable.METADATA, KEY_PREFIX)) {
      while (cursor.next()) {
        waitingPartitions.add(StoreKeys.readPartition(cursor.getKey(), KEY_PREFIX.length));
      }
    }
  }

  public void add(int partition) {
    if (waitingPartitions.add(partition)) {
      store.put(StoreTable.METADATA, getRowKey(partition), new byte[0]);
    }
  }

  public boolean contains(int partition) {
    return waitingPartitions.contains(partition) || purgingPartitions.contains(partition);
  }

  /** Returns the waiting partitions that match {@code isReady}, which now count as purging. */
  List<Integer> startBatch(Predicate<Integer> isReady) {
    List<Integer> batch = waitingPartitions.stream().filter(isReady).toList();
    batch.forEach(waitingPartitions::remove);
    purgingPartitions.addAll(batch);
    return batch;
  }

  /** Removes the purging partitions, except those that were added again meanwhile. */
  void finishBatch() {
    for (int partition : purgingPartitions) {
      if (!waitingPartitions.contains(partition)) {
        store.delete(StoreTable.METADATA, getRowKey(partition));
      }
    }
    purgingPartitions.clear();
  }

  private static byte[] getRowKey(int partition) {
    return new ByteWriter().writeRaw(KEY_PREFIX).writeShort(partition).toByteArray();
  }
}
