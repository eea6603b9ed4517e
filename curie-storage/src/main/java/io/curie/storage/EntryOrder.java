package io.curie.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Locations of an {@link EntryTable} in key order, as a sorted list of sorted blocks. Not
 * thread-safe, but any number of threads may read it.
 */
final class EntryOrder {
  private static final int BLOCK_CAPACITY = 64;

  /** Holds the keys from {@code lowerBound} up to the next block's. It may be empty. */
  private static final class Block {
    final byte[] lowerBound;
    final int[] locations = new int[BLOCK_CAPACITY];
    int size;

    Block(byte[] lowerBound) {
      this.lowerBound = lowerBound;
    }
  }

  /** Iterates over a range. It stays valid while entries are added and removed. */
  final class Cursor {
    private final KeyRange range;
    private final boolean reverse;
    private int blockIndex;
    private int index;
    private int location = EntryTable.NO_ENTRY;
    private int expectedModificationCount = -1;

    private Cursor(KeyRange range, boolean reverse) {
      this.range = range;
      this.reverse = reverse;
    }

    /** Returns the next location, or NO_ENTRY at the end, after which it must not be called. */
    int next() {
      if (expectedModificationCount != modificationCount) {
        expectedModificationCount = modificationCount;
        seek(
            location == EntryTable.NO_ENTRY
                ? range
                : range.resume(entries.copyKey(location), reverse));
      }
      int step = reverse ? -1 : 1;
      index += step;
      while (index < 0 || index >= blocks.get(blockIndex).size) {
        blockIndex += step;
        if (blockIndex < 0 || blockIndex == blocks.size()) {
          return EntryTable.NO_ENTRY;
        }
        index = reverse ? blocks.get(blockIndex).size - 1 : 0;
      }
      location = blocks.get(blockIndex).locations[index];
      byte[] bound = reverse ? range.from() : range.toExclusive();
      return bound == null || (entries.compareKey(location, bound) < 0) != reverse
          ? location
          : EntryTable.NO_ENTRY;
    }

    /** Moves to one step before the first entry of {@code rest}. */
    private void seek(KeyRange rest) {
      byte[] bound = reverse ? rest.toExclusive() : rest.from();
      blockIndex = bound == null ? blocks.size() - 1 : findBlock(bound);
      Block block = blocks.get(blockIndex);
      index = (bound == null ? block.size : findCeiling(block, bound)) - (reverse ? 0 : 1);
    }
  }

  private final EntryTable entries;
  private final List<Block> blocks = new ArrayList<>(List.of(new Block(new byte[0])));
  private int modificationCount;

  EntryOrder(EntryTable entries) {
    this.entries = entries;
  }

  Cursor openCursor(KeyRange range, boolean reverse) {
    return new Cursor(range, reverse);
  }

  /** Adds {@code key}, which must not be present, at {@code location}. */
  void add(byte[] key, int location) {
    int blockIndex = findBlock(key);
    Block block = blocks.get(blockIndex);
    int index = findCeiling(block, key);
    System.arraycopy(block.locations, index, block.locations, index + 1, block.size - index);
    block.locations[index] = location;
    modificationCount++;
    if (++block.size == BLOCK_CAPACITY) {
      block.size /= 2;
      var upper = new Block(entries.copyKey(block.locations[block.size]));
      upper.size = BLOCK_CAPACITY - block.size;
      System.arraycopy(block.locations, block.size, upper.locations, 0, upper.size);
      blocks.add(blockIndex + 1, upper);
    }
  }

  /** Records that the present {@code key} has moved to {@code location}. */
  void move(byte[] key, int location) {
    Block block = blocks.get(findBlock(key));
    block.locations[findCeiling(block, key)] = location;
  }

  /** Removes the present {@code key}. */
  void remove(byte[] key) {
    int blockIndex = findBlock(key);
    Block block = blocks.get(blockIndex);
    int index = findCeiling(block, key);
    System.arraycopy(block.locations, index + 1, block.locations, index, --block.size - index);
    modificationCount++;
    if (block.size == 0 && blockIndex > 0) {
      blocks.remove(blockIndex);
    }
  }

  private int findBlock(byte[] key) {
    int low = 0;
    int high = blocks.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(blocks.get(middle).lowerBound, key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the index of the block's first key that is not below {@code key}. */
  private int findCeiling(Block block, byte[] key) {
    int low = 0;
    int high = block.size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.compareKey(block.locations[middle], key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
