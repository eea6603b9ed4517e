package io.curie.protocol;

/**
 * Finds the keys whose gets would overload the leader of their partition. Not thread-safe.
 *
 * <p>It counts the gets by key hash, and halves all counts every two seconds. A key that shares a
 * counter with a hot one counts as hot too, which costs its gets a round trip and changes no
 * answer; see journal/hot-keys.md.
 */
public final class HotKeySketch {
  private static final int COUNTER_BITS = 12;
  private static final long HALF_LIFE_NANOS = 2_000_000_000L;

  /** A key needs four to eight gets a second to reach this count. */
  private static final int MIN_HOT_COUNT = 16;

  /** A key is hot if it has this part of the gets of an average shard: 0.5% of all at 80 shards. */
  private static final double MIN_PART_OF_SHARD = 0.4;

  /** In a site with more shards, the threshold would approach the count of an average counter. */
  private static final int MAX_SHARD_COUNT = 400;

  private final int[] counts = new int[1 << COUNTER_BITS];
  private long totalCount;
  private long halvedAtNanos;

  public HotKeySketch(long nowNanos) {
    halvedAtNanos = nowNanos;
  }

  /**
   * Counts one get, and returns whether its key is hot.
   *
   * @param siteShardCount the shards of all nodes of the site
   */
  public boolean recordGet(String table, String key, int siteShardCount, long nowNanos) {
    halveCounts(nowNanos);
    int hash = (31 * table.hashCode() + key.hashCode()) * 0x9e3779b9;
    int count = ++counts[hash >>> (Integer.SIZE - COUNTER_BITS)];
    totalCount++;
    return count >= MIN_HOT_COUNT
        && (double) count * Math.min(siteShardCount, MAX_SHARD_COUNT)
            >= MIN_PART_OF_SHARD * totalCount;
  }

  private void halveCounts(long nowNanos) {
    if (nowNanos - halvedAtNanos < HALF_LIFE_NANOS) {
      return;
    }
    int shift = (int) Math.min((nowNanos - halvedAtNanos) / HALF_LIFE_NANOS, Integer.SIZE - 1);
    halvedAtNanos = nowNanos;
    totalCount >>= shift;
    for (int index = 0; index < counts.length; index++) {
      counts[index] >>= shift;
    }
  }
}
