package io.curie.partition.purge;

import com.google.common.collect.Sets;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The partitions for which this shard's files may hold erased data. Each has a row {@code 'e' +
 * partition} in {@link StoreTable#METADATA}, which is checkpointed with the change that caused it.
 * The queue is local to the shard, like the files.
 */
public final class PurgeQueue {
  private static final byte[] KEY_PREFIX = {'e'};

  private static final int MAX_SCOPE_KEY_COUNT = 64;

  /** The erased records of a partition whose data may be in the files. */
  private static final class Scope {
    final Set<RecordKey> keys = new HashSet<>();
    boolean hasAllKeys;
  }

  private final Store store;
  private final Map<Integer, Scope> waitingPartitions = new TreeMap<>();
  private final Map<Integer, Scope> purgingPartitions = new TreeMap<>();
  private long requestCount;

  public PurgeQueue(Store store) {
    this.store = store;
    try (StoreCursor cursor = store.openPrefixCursor(StoreTable.METADATA, KEY_PREFIX)) {
      while (cursor.next()) {
        var scope = new Scope();
        scope.hasAllKeys = true;
        waitingPartitions.put(StoreKeys.readPartition(cursor.getKey(), KEY_PREFIX.length), scope);
      }
    }
  }

  public void add(int partition) {
    openScope(partition).hasAllKeys = true;
  }

  /** Like {@link #add}, but the partition's other erased records still count as purged. */
  public void addKey(int partition, RecordKey key) {
    Scope scope = openScope(partition);
    if (scope.keys.size() < MAX_SCOPE_KEY_COUNT) {
      scope.keys.add(key);
    } else {
      scope.hasAllKeys = true;
    }
  }

  long getRequestCount() {
    return requestCount;
  }

  private Scope openScope(int partition) {
    requestCount++;
    if (!waitingPartitions.containsKey(partition)) {
      store.put(StoreTable.METADATA, getRowKey(partition), new byte[0]);
    }
    return waitingPartitions.computeIfAbsent(partition, _ -> new Scope());
  }

  /** Returns the number of partitions that wait for a purge or are in one. */
  public int countPartitions() {
    return Sets.union(waitingPartitions.keySet(), purgingPartitions.keySet()).size();
  }

  public boolean contains(int partition, RecordKey key) {
    return Stream.of(waitingPartitions.get(partition), purgingPartitions.get(partition))
        .anyMatch(scope -> scope != null && (scope.hasAllKeys || scope.keys.contains(key)));
  }

  /** Returns the waiting partitions that match {@code isReady}, which now count as purging. */
  List<Integer> startBatch(Predicate<Integer> isReady) {
    List<Integer> batch = waitingPartitions.keySet().stream().filter(isReady).toList();
    batch.forEach(
        partition -> purgingPartitions.put(partition, waitingPartitions.remove(partition)));
    return batch;
  }

  /** Removes the purging partitions, except those that were added again meanwhile. */
  void finishBatch() {
    for (int partition : purgingPartitions.keySet()) {
      if (!waitingPartitions.containsKey(partition)) {
        store.delete(StoreTable.METADATA, getRowKey(partition));
      }
    }
    purgingPartitions.clear();
  }

  private static byte[] getRowKey(int partition) {
    return new ByteWriter().writeRaw(KEY_PREFIX).writeShort(partition).toByteArray();
  }
}
