package io.curie.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Locations of an {@link EntryTable} in key order, as a sorted list of sorted blocks. It keeps the
 * first location of an entry that has moved. Not thread-safe, but any number of threads may read
 * it.
 */
final class EntryOrder {
  private static final int BLOCK_CAPACITY = 64;

  /**
   * Holds the keys from {@code lowerBound} up to the next block's. It may be empty.
   *
   * <p>Reading a key costs a cache miss, so a slot has an abbreviation of its key above the
   * location: the four bytes after the prefix that all keys share with {@code lowerBound}.
   */
  private static final class Block {
    final byte[] lowerBound;
    final long[] slots = new long[BLOCK_CAPACITY];
    int prefixLength;
    int size;

    Block(byte[] lowerBound) {
      this.lowerBound = lowerBound;
    }

    int getLocation(int index) {
      return (int) slots[index];
    }

    void setSlot(int index, byte[] key, int location) {
      slots[index] = (long) abbreviate(key) << Integer.SIZE | location;
    }

    /** Orders keys as unsigned numbers, except that different keys may be equal. */
    int abbreviate(byte[] key) {
      int abbreviation = 0;
      for (int index = prefixLength; index < prefixLength + Integer.BYTES; index++) {
        abbreviation = abbreviation << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
      }
      return abbreviation;
    }

    int getSharedLength(byte[] key) {
      int mismatch = Arrays.mismatch(lowerBound, key);
      return mismatch < 0 ? key.length : mismatch;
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
      location = blocks.get(blockIndex).getLocation(index);
      byte[] bound = reverse ? range.from() : range.toExclusive();
      return bound == null || (entries.compareKey(location, bound) < 0) != reverse
          ? entries.resolveLocation(location)
          : EntryTable.NO_ENTRY;
    }

    /** Moves to one step before the first entry of {@code rest}. */
    private void seek(KeyRange rest) {
      byte[] bound = reverse ? rest.toExclusive() : rest.from();
      blockIndex = bound == null ? blocks.size() - 1 : lowerBounds.findFloor(bound);
      Block block = blocks.get(blockIndex);
      index = (bound == null ? block.size : findCeiling(block, bound)) - (reverse ? 0 : 1);
    }
  }

  private final EntryTable entries;
  private final List<Block> blocks = new ArrayList<>(List.of(new Block(new byte[0])));
  private final SortedKeys lowerBounds = new SortedKeys();
  private int modificationCount;

  EntryOrder(EntryTable entries) {
    this.entries = entries;
  }

  Cursor openCursor(KeyRange range, boolean reverse) {
    return new Cursor(range, reverse);
  }

  /** Adds {@code key}, which must not be present, at {@code location}. */
  void add(byte[] key, int location) {
    int blockIndex = lowerBounds.findFloor(key);
    Block block = blocks.get(blockIndex);
    if (block.getSharedLength(key) < block.prefixLength) {
      setPrefixLength(block, block.getSharedLength(key));
    }
    int index = findCeiling(block, key);
    System.arraycopy(block.slots, index, block.slots, index + 1, block.size - index);
    block.setSlot(index, key, location);
    modificationCount++;

    if (++block.size == BLOCK_CAPACITY) {
      Block upper = split(block);
      blocks.add(blockIndex + 1, upper);
      lowerBounds.insert(blockIndex + 1, upper.lowerBound);
    }
  }

  /** Removes the present {@code key}. */
  void remove(byte[] key) {
    int blockIndex = lowerBounds.findFloor(key);
    Block block = blocks.get(blockIndex);
    int index = findCeiling(block, key);
    System.arraycopy(block.slots, index + 1, block.slots, index, --block.size - index);
    modificationCount++;
    if (block.size == 0 && blockIndex > 0) {
      blocks.remove(blockIndex);
      lowerBounds.remove(blockIndex);
    }
  }

  /** Moves the upper half of {@code lower} to a new block. */
  private Block split(Block lower) {
    lower.size /= 2;
    var upper = new Block(entries.copyKey(lower.getLocation(lower.size)));
    upper.size = BLOCK_CAPACITY - lower.size;
    upper.prefixLength = lower.prefixLength;
    System.arraycopy(lower.slots, lower.size, upper.slots, 0, upper.size);
    extendPrefix(lower);
    extendPrefix(upper);
    return upper;
  }

  /** The last key shares the shortest prefix with the bound. */
  private void extendPrefix(Block block) {
    int sharedLength = block.getSharedLength(entries.copyKey(block.getLocation(block.size - 1)));
    // The longer prefix must be worth reading all keys.
    if (sharedLength > block.prefixLength + 1) {
      setPrefixLength(block, sharedLength);
    }
  }

  private void setPrefixLength(Block block, int prefixLength) {
    block.prefixLength = prefixLength;
    for (int index = 0; index < block.size; index++) {
      block.setSlot(index, entries.copyKey(block.getLocation(index)), block.getLocation(index));
    }
  }

  /** Returns the index of the first key that is not below {@code key}, which is in range. */
  private int findCeiling(Block block, byte[] key) {
    if (block.getSharedLength(key) < block.prefixLength) {
      return block.size;
    }
    int abbreviation = block.abbreviate(key);
    int low = 0;
    int high = block.size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Integer.compareUnsigned((int) (block.slots[middle] >>> Integer.SIZE), abbreviation);
      if (order < 0 || (order == 0 && entries.compareKey(block.getLocation(middle), key) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
