package io.curie.partition.purge;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.Deque;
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

  /** The started batches, from the oldest. */
  private final Deque<Map<Integer, Scope>> batches = new ArrayDeque<>();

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
    return (int) listScopeMaps().flatMap(scopes -> scopes.keySet().stream()).distinct().count();
  }

  public boolean contains(int partition, RecordKey key) {
    return listScopeMaps()
        .map(scopes -> scopes.get(partition))
        .anyMatch(scope -> scope != null && (scope.hasAllKeys || scope.keys.contains(key)));
  }

  private Stream<Map<Integer, Scope>> listScopeMaps() {
    return Stream.concat(Stream.of(waitingPartitions), batches.stream());
  }

  /** Returns the waiting partitions that match {@code isReady}, which now count as purging. */
  List<Integer> startBatch(Predicate<Integer> isReady) {
    List<Integer> batch = waitingPartitions.keySet().stream().filter(isReady).toList();
    if (!batch.isEmpty()) {
      Map<Integer, Scope> scopes = new TreeMap<>();
      batch.forEach(partition -> scopes.put(partition, waitingPartitions.remove(partition)));
      batches.add(scopes);
    }
    return batch;
  }

  /** Removes the partitions of the oldest batch, except those that were added again since. */
  void finishBatch() {
    for (int partition : batches.remove().keySet()) {
      if (listScopeMaps().noneMatch(scopes -> scopes.containsKey(partition))) {
        store.delete(StoreTable.METADATA, getRowKey(partition));
      }
    }
  }

  private static byte[] getRowKey(int partition) {
    return new ByteWriter().writeRaw(KEY_PREFIX).writeShort(partition).toByteArray();
  }
}
