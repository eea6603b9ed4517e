package io.curie.records;

import io.curie.storage.StoreCorruptedException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Posting counts per partition, as a bare array to save a cache miss for each leaf that a count
 * sums. A cell has the partition in its upper 16 bits and the count in the lower ones; the size of
 * a leaf keeps the count far below that limit.
 */
final class PartitionCounts {
  private static final int COUNT_MASK = 0xFFFF;

  private PartitionCounts() {}

  /** Adds {@code change} to a count, and returns {@code cells} or a longer copy. */
  static int[] add(int[] cells, int partition, int change) {
    int index = 0;
    while (index < cells.length && cells[index] >>> Short.SIZE != partition) {
      index++;
    }
    int[] result = cells;
    if (index == cells.length) {
      result = Arrays.copyOf(cells, index + 1);
      result[index] = partition << Short.SIZE;
    }
    if ((result[index] & COUNT_MASK) + change < 0) {
      throw new StoreCorruptedException("an index counts fewer postings than were removed", null);
    }
    result[index] += change;
    return result;
  }

  static void addPartitionsTo(int[] cells, BitSet partitions) {
    for (int cell : cells) {
      partitions.set(cell >>> Short.SIZE);
    }
  }

  static int sum(int[] cells) {
    int postingCount = 0;
    for (int cell : cells) {
      postingCount += cell & COUNT_MASK;
    }
    return postingCount;
  }

  static int sum(int[] cells, BitSet partitions) {
    int postingCount = 0;
    for (int cell : cells) {
      if (partitions.get(cell >>> Short.SIZE)) {
        postingCount += cell & COUNT_MASK;
      }
    }
    return postingCount;
  }
}
