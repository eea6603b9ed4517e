package io.curie.runtime.memory;

/**
 * Divides a shard's cache memory between the records and their indexes.
 *
 * @param heapBytes see {@link MemoryBudget#getCacheBytes}
 * @param nativeBytes the memory for further records outside the heap
 */
public record CacheBudget(long heapBytes, long nativeBytes) {
  private static final long MIN_ENGINE_BYTES = 256 << 20;
  private static final long MAX_POSTING_BUFFER_BYTES = 256 << 20;

  /** Returns the budget of one of {@code shardCount} shards that share {@code nodeNativeBytes}. */
  public static CacheBudget forShard(MemoryBudget memory, long nodeNativeBytes, int shardCount) {
    return new CacheBudget(
        memory.getCacheBytes(), (nodeNativeBytes - getEngineBytes(nodeNativeBytes)) / shardCount);
  }

  /**
   * Returns the storage engine's share of {@code nodeNativeBytes}. It must hold the files' indexes
   * and filters, but its data blocks mostly repeat cached records.
   */
  public static long getEngineBytes(long nodeNativeBytes) {
    return Math.min(nodeNativeBytes, MIN_ENGINE_BYTES + (nodeNativeBytes - MIN_ENGINE_BYTES) / 4);
  }

  /** Returns the heap of the large records that are cached as objects. */
  public long getObjectBytes() {
    return heapBytes * 3 / 32;
  }

  /**
   * Returns the size of the indexes' logs of changes. A restart replays them, which takes a few
   * seconds for the maximum.
   */
  public long getPostingBufferBytes() {
    return Math.min(heapBytes / 6, MAX_POSTING_BUFFER_BYTES);
  }

  /**
   * Returns what a catch-up may add to {@link #getPostingBufferBytes}. Its changes are sorted, and
   * so take half of that on the heap.
   */
  public long getPostingTagBytes() {
    return getPostingBufferBytes();
  }

  /** Returns the heap that encoded records and blocks of postings share. */
  public long getEncodedBytes() {
    return heapBytes - getObjectBytes() - getPostingBufferBytes() - getPostingTagBytes() / 2;
  }
}
