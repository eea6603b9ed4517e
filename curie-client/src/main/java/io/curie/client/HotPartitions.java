package io.curie.client;

import java.util.Arrays;
import java.util.BitSet;

/** Finds the partitions that alone get more of a client's reads than the mean shard does. */
final class HotPartitions {
  private static final int SAMPLE_READ_COUNT = 8192;

  private final int siteShardCount;
  private final int[] readCounts;
  private final BitSet hotPartitions = new BitSet();
  private int sampledCount;

  HotPartitions(int partitionCount, int siteShardCount) {
    this.siteShardCount = siteShardCount;
    readCounts = new int[partitionCount];
  }

  boolean hasSize(int partitionCount, int shardCount) {
    return readCounts.length == partitionCount && siteShardCount == shardCount;
  }

  /** Counts a read, and returns whether {@code partition} was hot in the last complete sample. */
  boolean recordRead(int partition) {
    readCounts[partition]++;
    if (++sampledCount == SAMPLE_READ_COUNT) {
      for (int index = 0; index < readCounts.length; index++) {
        hotPartitions.set(index, readCounts[index] * siteShardCount > SAMPLE_READ_COUNT);
      }
      Arrays.fill(readCounts, 0);
      sampledCount = 0;
    }
    return hotPartitions.get(partition);
  }
}
