package io.curie.records;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.jspecify.annotations.Nullable;

/** The {@link SortedRun}s that a shard's old cursors have used most recently. Thread-safe. */
final class SortedRunCache {
  /** See {@link IndexHistory#getContentVersion} for {@code contentVersion}. */
  record Key(Object contentVersion, long extentId, int firstBlockNumber, int blockCount) {}

  private final long capacityBytes;
  private final Cache<Key, SortedRun> runs;

  SortedRunCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    runs =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1) // More extents would evict before the capacity is reached.
            .maximumWeight(capacityBytes)
            .<Key, SortedRun>weigher((_, run) -> run.getSizeBytes())
            .build();
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  @Nullable SortedRun find(Key key) {
    return runs.getIfPresent(key);
  }

  void put(Key key, SortedRun run) {
    runs.put(key, run);
  }
}
