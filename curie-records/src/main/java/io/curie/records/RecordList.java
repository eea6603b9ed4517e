package io.curie.records;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of all records that satisfy a predicate. They are rows of POSTINGS: one byte for the
 * list and the {@link Visibility}, which no index id equals, then the record's store key.
 */
final class RecordList {
  private static final int MAX_LIST_COUNT = 4;
  private static final int CACHED_KEY_OVERHEAD_BYTES = 80;
  private static final Set<Visibility> STORED_VISIBILITIES =
      EnumSet.complementOf(EnumSet.of(Visibility.NEITHER));

  private record Sublist(int partition, Visibility visibility) {}

  private final Multiset<Sublist> entryCounts = HashMultiset.create();

  /** The entries of internal tables, whose names start with an underscore. */
  private final Multiset<Sublist> internalCounts = HashMultiset.create();

  /**
   * All keys of some sublists, for {@link #listLiveKeys}. A sublist that would exceed {@link
   * #freeCacheBytes} is not cached again until it has been empty.
   */
  private final Map<Sublist, NavigableSet<RecordKey>> cachedKeys = new HashMap<>();

  private final Store store;
  private final int listId;
  private final Predicate<CrdtRecord> predicate;
  private long freeCacheBytes;

  RecordList(Store store, int listId, Predicate<CrdtRecord> predicate, long cacheBytes) {
    freeCacheBytes = cacheBytes;
    this.store = store;
    this.listId = listId;
    this.predicate = predicate;
    for (Visibility visibility : STORED_VISIBILITIES) {
      byte[] namespace = getNamespace(listId, visibility);
      try (StoreCursor cursor = store.openPrefixCursor(StoreTable.POSTINGS, namespace)) {
        while (cursor.next()) {
          countEntry(cursor.getKey(), namespace.length, visibility, 1);
        }
      }
    }
  }

  /** Returns the effect of a record's change on its entry. Thread-safe. */
  DerivedChange.Move computeMove(RecordVersions before, RecordVersions after) {
    return new DerivedChange.Move(getVisibility(before), getVisibility(after));
  }

  Visibility getVisibility(RecordVersions versions) {
    return Visibility.of(predicate.test(versions.current()), predicate.test(versions.prepared()));
  }

  /** Returns the visibility of the stored entry of {@code storeKey}. */
  Visibility readVisibility(byte[] storeKey) {
    for (Visibility visibility : STORED_VISIBILITIES) {
      byte[] rowKey = StoreKeys.concatenate(getNamespace(listId, visibility), storeKey);
      if (store.get(StoreTable.POSTINGS, rowKey) != null) {
        return visibility;
      }
    }
    return Visibility.NEITHER;
  }

  void moveEntry(byte[] storeKey, Visibility from, Visibility to) {
    if (from != to && from != Visibility.NEITHER) {
      store.delete(
          StoreTable.POSTINGS, StoreKeys.concatenate(getNamespace(listId, from), storeKey));
      countEntry(storeKey, 0, from, -1);
    }
    if (from != to && to != Visibility.NEITHER) {
      byte[] rowKey = StoreKeys.concatenate(getNamespace(listId, to), storeKey);
      store.insert(StoreTable.POSTINGS, rowKey, new byte[0]);
      countEntry(storeKey, 0, to, 1);
    }
  }

  /** Adds {@code change} to the counts of the store key at {@code offset} of {@code bytes}. */
  private void countEntry(byte[] bytes, int offset, Visibility visibility, int change) {
    var sublist = new Sublist(StoreKeys.readPartition(bytes, offset), visibility);
    RecordKey key = RecordKeys.decode(bytes, offset);
    int oldCount = change > 0 ? entryCounts.add(sublist, 1) : entryCounts.remove(sublist, 1);
    updateCache(sublist, key, change > 0, oldCount == 0);
    if (key.toBytes()[0] == '_') {
      internalCounts.setCount(sublist, Math.max(0, internalCounts.count(sublist) + change));
    }
  }

  private void updateCache(Sublist sublist, RecordKey key, boolean isAdded, boolean wasEmpty) {
    NavigableSet<RecordKey> keys =
        wasEmpty
            ? cachedKeys.computeIfAbsent(sublist, _ -> new TreeSet<>())
            : cachedKeys.get(sublist);
    if (keys != null && (isAdded ? keys.add(key) : keys.remove(key))) {
      freeCacheBytes += isAdded ? -getCachedBytes(key) : getCachedBytes(key);
      if (freeCacheBytes < 0) {
        keys.forEach(cached -> freeCacheBytes += getCachedBytes(cached));
        cachedKeys.remove(sublist);
      }
    }
  }

  private static int getCachedBytes(RecordKey key) {
    return CACHED_KEY_OVERHEAD_BYTES + key.getSizeBytes();
  }

  /** Returns the first keys that are visible in {@code revision}, in order. */
  List<RecordKey> listKeys(
      StoreReader reader,
      int partition,
      Revision revision,
      @Nullable String table,
      @Nullable RecordKey after,
      int limit) {
    boolean isPublished = revision.phase() == Revision.Phase.PUBLISHED;
    List<Visibility> visible =
        listVisibilities(isPublished).stream()
            .filter(visibility -> entryCounts.contains(new Sublist(partition, visibility)))
            .toList();
    return readKeys(reader, listId, visible, partition, table, after, limit);
  }

  /** Like {@link #listKeys} for all tables of the live store, but mostly without reading it. */
  List<RecordKey> listLiveKeys(
      StoreReader reader, int partition, Revision revision, @Nullable RecordKey after, int limit) {
    List<RecordKey> keys = new ArrayList<>();
    for (Visibility visibility : listVisibilities(revision.phase() == Revision.Phase.PUBLISHED)) {
      var sublist = new Sublist(partition, visibility);
      NavigableSet<RecordKey> cached = cachedKeys.get(sublist);
      if (cached != null) {
        Iterables.addAll(
            keys, Iterables.limit(after == null ? cached : cached.tailSet(after, false), limit));
      } else if (entryCounts.contains(sublist)) {
        return listKeys(reader, partition, revision, null, after, limit);
      }
    }
    keys.sort(null);
    return keys.subList(0, Math.min(limit, keys.size()));
  }

  /** Returns the number of keys of users' tables that are visible in {@code revision}. */
  int countKeys(int partition, Revision revision) {
    return listVisibilities(revision.phase() == Revision.Phase.PUBLISHED).stream()
        .map(visibility -> new Sublist(partition, visibility))
        .mapToInt(sublist -> entryCounts.count(sublist) - internalCounts.count(sublist))
        .sum();
  }

  /** Returns the visibilities of the entries that readers see. */
  static List<Visibility> listVisibilities(boolean isPublished) {
    return List.of(Visibility.BOTH, Visibility.of(!isPublished, isPublished));
  }

  /** Like {@link #listKeys}, for the entries with one of {@code visible} in a store or snapshot. */
  static List<RecordKey> readKeys(
      StoreReader store,
      int listId,
      List<Visibility> visible,
      int partition,
      @Nullable String table,
      @Nullable RecordKey after,
      int limit) {
    List<RecordKey> keys = new ArrayList<>();
    for (Visibility visibility : visible) {
      byte[] namespace = getNamespace(listId, visibility);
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
  private static byte[] getNamespace(int listId, Visibility visibility) {
    return new byte[] {(byte) (listId + MAX_LIST_COUNT * visibility.ordinal())};
  }
}
