package io.curie.storage;

/** A store's figures for monitoring. The counts start when it opens. */
public record StoreStatistics(Files files, Loads loads, long writeCount) {
  /**
   * The figures of the storage engine.
   *
   * @param compactionBacklogBytes what compactions must rewrite to bring each level to its target
   * @param level0FileCount the most level-0 files of any table
   */
  public record Files(
      long compactionBacklogBytes,
      long level0FileCount,
      long blockCacheHitCount,
      long blockCacheMissCount) {}

  /**
   * The figures of {@link Store#load} and {@link Store#prefetch}.
   *
   * @param blockingRecordReadCount the gets of records that read a file on the store's own thread
   */
  public record Loads(long keyCount, long batchCount, long blockingRecordReadCount) {}
}
