package io.curie.records;

import io.curie.storage.InconsistentIndexException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Posting counts per partition, as a bare array to save a cache miss for each leaf that a count
 * sums. A cell has the partition in its upper 16 bits, then the {@link Posting#TAGS}, and the count
 * in 14 bits. A larger count, which only the leaf of a snapshot can reach, takes several cells.
 */
final class PartitionCounts {
  private static final int COUNT_BITS = 14;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final int CELL_TO_FLAGS_SHIFT = Posting.TAG_SHIFT - COUNT_BITS;

  /** Builds the cells of a block, and mostly finds a posting's cell without a search. */
  static final class Builder {
    private static final int HASH_BITS = 8;

    /** For each hash of an empty cell, the index of the cell that was last counted. */
    private final int[] indexesByHash = new int[1 << HASH_BITS];

    private int[] cells = new int[Long.SIZE];
    private int cellCount;

    void addPosting(int partition, int flags) {
      int emptyCell = getEmptyCell(partition, flags);
      int hash = (emptyCell * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS);
      int index = indexesByHash[hash];
      if (index >= cellCount || !acceptsChange(cells[index], emptyCell, 1)) {
        index = findCell(cells, cellCount, emptyCell, 1);
        indexesByHash[hash] = index;
        if (index == cellCount) {
          cells = cellCount == cells.length ? Arrays.copyOf(cells, 2 * cellCount) : cells;
          cells[cellCount++] = emptyCell;
        }
      }
      cells[index]++;
    }

    int[] toCells() {
      return Arrays.copyOf(cells, cellCount);
    }
  }

  private PartitionCounts() {}

  /** Adds {@code change} to a count, and returns {@code cells} or a longer copy. */
  static int[] add(int[] cells, int partition, int flags, int change) {
    int emptyCell = getEmptyCell(partition, flags);
    int index = findCell(cells, cells.length, emptyCell, change);
    if (index < cells.length) {
      cells[index] += change;
      return cells;
    }
    if (change < 0) {
      if ((flags & Posting.TAGS) == 0) {
        return add(cells, partition, Posting.PENDING_ADDITION, change); // It has been published.
      }
      throw new InconsistentIndexException("an index counts fewer postings than were removed");
    }
    int[] result = Arrays.copyOf(cells, index + 1);
    result[index] = emptyCell + change;
    return result;
  }

  private static int getEmptyCell(int partition, int flags) {
    return partition << Short.SIZE | (flags & Posting.TAGS) >>> CELL_TO_FLAGS_SHIFT;
  }

  /** Returns the index of the first cell that accepts {@code change}, or {@code cellCount}. */
  private static int findCell(int[] cells, int cellCount, int emptyCell, int change) {
    int index = 0;
    while (index < cellCount && !acceptsChange(cells[index], emptyCell, change)) {
      index++;
    }
    return index;
  }

  /** The change must not carry into the tags, nor borrow from them. */
  private static boolean acceptsChange(int cell, int emptyCell, int change) {
    return (cell & ~COUNT_MASK) == emptyCell && ((cell + change) & ~COUNT_MASK) == emptyCell;
  }

  static boolean hasTaggedCell(int[] cells, IntPredicate partitionFilter) {
    for (int cell : cells) {
      if (getTag(cell) != 0 && partitionFilter.test(cell >>> Short.SIZE)) {
        return true;
      }
    }
    return false;
  }

  private static int getTag(int cell) {
    return (cell << CELL_TO_FLAGS_SHIFT) & Posting.TAGS;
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

  /** Counts the visible postings of {@code partitions}. */
  static int sum(int[] cells, BitSet partitions, BitSet publishedPartitions) {
    int postingCount = 0;
    for (int cell : cells) {
      postingCount += getSign(cell, partitions, publishedPartitions) * (cell & COUNT_MASK);
    }
    return postingCount;
  }

  /**
   * Adds {@code cells} to {@code totals}, and returns that or a longer copy. A total has an empty
   * cell in its upper half, and the count in its lower half.
   */
  static long[] addToTotals(long[] totals, int[] cells) {
    long[] result = totals;
    for (int cell : cells) {
      long emptyTotal = (long) (cell & ~COUNT_MASK) << Integer.SIZE;
      int index = Arrays.binarySearch(result, emptyTotal);
      index = index < 0 ? -index - 1 : index;
      if (index == result.length || result[index] >> Integer.SIZE != emptyTotal >> Integer.SIZE) {
        result = Arrays.copyOf(result, result.length + 1);
        System.arraycopy(result, index, result, index + 1, result.length - 1 - index);
        result[index] = emptyTotal;
      }
      result[index] += cell & COUNT_MASK;
    }
    return result;
  }

  /** Like {@link #sum(int[], BitSet, BitSet)}, for the result of {@link #addToTotals}. */
  static long sumTotals(long[] totals, BitSet partitions, BitSet publishedPartitions) {
    long postingCount = 0;
    for (long total : totals) {
      int sign = getSign((int) (total >> Integer.SIZE), partitions, publishedPartitions);
      postingCount += (long) sign * (int) total;
    }
    return postingCount;
  }

  /** Returns what each posting of {@code cell} adds to a count of {@code partitions}. */
  private static int getSign(int cell, BitSet partitions, BitSet publishedPartitions) {
    int partition = cell >>> Short.SIZE;
    int tag = getTag(cell);
    if (!partitions.get(partition) || (tag != 0 && !publishedPartitions.get(partition))) {
      return 0;
    }
    return tag == Posting.PENDING_REMOVAL ? -1 : 1;
  }
}
