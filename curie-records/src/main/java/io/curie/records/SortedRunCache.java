package io.curie.records;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SortedRun}s and {@link PlacementTable}s that a shard's old cursors have used most
 * recently. Thread-safe.
 */
final class SortedRunCache {
  /** See {@link IndexHistory#getContentVersion} for {@code contentVersion}. */
  record Key(Object contentVersion, long extentId, int firstBlockNumber, int blockCount) {}

  /** {@code contentVersion} also identifies the index and the partition. */
  record TableKey(
      Object contentVersion, TermSavepoint savepoint, HitOrder order, HashCode whereHash) {}

  /** {@code table} is no longer modified. It is valid for the pages from {@code after} on. */
  private record SharedTable(PlacementTable table, @Nullable IndexHit after) {
    int getSizeBytes() {
      int afterBytes = after == null ? 0 : after.term().length + after.key().getSizeBytes();
      return Ints.saturatedCast(
          4 * IndexTask.ENTRY_OVERHEAD_BYTES + table.getSizeBytes() + afterBytes);
    }
  }

  private final long capacityBytes;
  private final Cache<Record, Object> entries;

  SortedRunCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    entries =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1) // More extents would evict before the capacity is reached.
            .maximumWeight(capacityBytes)
            .<Record, Object>weigher(
                (_, entry) ->
                    entry instanceof SortedRun run
                        ? run.getSizeBytes()
                        : ((SharedTable) entry).getSizeBytes())
            .build();
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  @Nullable SortedRun find(Key key) {
    return (SortedRun) entries.getIfPresent(key);
  }

  void put(Key key, SortedRun run) {
    entries.put(key, run);
  }

  /** Returns a table that is valid for the page that follows {@code after}. */
  @Nullable PlacementTable findTable(TableKey key, @Nullable IndexHit after) {
    return entries.getIfPresent(key) instanceof SharedTable shared
            && (shared.after() == null
                || (after != null && key.order().compare(shared.after(), after) <= 0))
        ? shared.table()
        : null;
  }

  void putTable(TableKey key, @Nullable IndexHit after, PlacementTable table) {
    entries.put(key, new SharedTable(table, after));
  }
}
