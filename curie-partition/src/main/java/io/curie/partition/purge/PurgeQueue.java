package io.curie.partition.purge;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.records.RecordStore;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
  private static final int MAX_FORMER_VALUES_COUNT = 1024;

  /** A request that is not polled for this long counts as abandoned. */
  private static final Duration POLL_TIMEOUT = Duration.ofMinutes(5);

  /** A purge of {@code values}, which another request may evict from {@code expiryNanos} on. */
  private record Request(FormerValues values, long expiryNanos) {}

  /** The erased records of a partition whose data may be in the files. */
  private static final class Scope {
    final Set<RecordKey> keys = new HashSet<>();
    boolean hasAllKeys;

    /** The keys of {@link FormerValues}. No row marks them, unlike the erased ones. */
    final Set<RecordKey> unerasedKeys = new HashSet<>();
  }

  private final Store store;
  private final Map<Integer, Scope> waitingPartitions = new TreeMap<>();

  /** The started batches, from the oldest. */
  private final Deque<Map<Integer, Scope>> batches = new ArrayDeque<>();

  /** The latest requests that still stand. One that is forgotten costs another purge. */
  private final SequencedMap<RecordKey, Request> formerValues = new LinkedHashMap<>();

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
    forgetFormerValues(partition);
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

  /** Requests the purge of {@code values}, and returns false if too many of them wait already. */
  boolean tryAddFormerValues(FormerValues values, long nowNanos) {
    formerValues.remove(values.key());
    if (formerValues.size() >= MAX_FORMER_VALUES_COUNT && !tryEvictRequest(nowNanos)) {
      return false;
    }
    Scope scope = openScope(values.partition());
    if (scope.unerasedKeys.size() >= MAX_FORMER_VALUES_COUNT) {
      return false;
    }
    scope.unerasedKeys.add(values.key());
    formerValues.putLast(values.key(), new Request(values, nowNanos + POLL_TIMEOUT.toNanos()));
    return true;
  }

  /** Keeps the unanswered requests, so that a client that polls many keys in turn progresses. */
  private boolean tryEvictRequest(long nowNanos) {
    return formerValues.values().stream()
        .filter(request -> nowNanos - request.expiryNanos() >= 0)
        .findFirst()
        .map(request -> formerValues.remove(request.values().key()))
        .isPresent();
  }

  /** Returns whether a purge of {@code values} was requested after they were last logged. */
  boolean hasRequested(FormerValues values) {
    Request request = formerValues.get(values.key());
    return request != null && request.values().equals(values);
  }

  /** Returns the state of {@code values}, for which {@link #hasRequested} must be true. */
  FormerValues.State pollRequest(FormerValues values, long nowNanos) {
    boolean isPurging = contains(values.partition(), values.key());
    long expiryNanos = nowNanos + (isPurging ? POLL_TIMEOUT.toNanos() : 0);
    formerValues.putLast(values.key(), new Request(values, expiryNanos));
    return isPurging ? FormerValues.State.PURGING : FormerValues.State.PURGED;
  }

  /** Reports that the log holds a change of {@code key}, which is not erased. */
  public void recordLoggedKey(RecordKey key) {
    if (!formerValues.isEmpty()) {
      formerValues.computeIfPresent(
          key, (_, request) -> request.values().isReused() ? request : null);
    }
  }

  void forgetFormerValues(RecordKey key) {
    formerValues.remove(key);
  }

  /** Reports that any record of {@code partition} may have changed. */
  public void forgetFormerValues(int partition) {
    formerValues.values().removeIf(request -> request.values().partition() == partition);
  }

  /** Returns the store keys of the {@link FormerValues} of the latest batch. */
  List<byte[]> listUnerasedStoreKeys() {
    List<byte[]> storeKeys = new ArrayList<>();
    batches
        .getLast()
        .forEach(
            (partition, scope) ->
                scope.unerasedKeys.forEach(
                    key -> storeKeys.add(RecordStore.getStoreKey(partition, key))));
    return storeKeys;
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
        .anyMatch(
            scope ->
                scope != null
                    && (scope.hasAllKeys
                        || scope.keys.contains(key)
                        || scope.unerasedKeys.contains(key)));
  }

  /** Returns whether {@code key} has {@link FormerValues} that wait for a purge or are in one. */
  public boolean containsFormerValues(int partition, RecordKey key) {
    return listScopeMaps()
        .map(scopes -> scopes.get(partition))
        .anyMatch(scope -> scope != null && scope.unerasedKeys.contains(key));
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
