package io.curie.records;

import com.google.common.hash.Hashing;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * An immutable in-memory index of up to {@link #MAX_BLOCK_COUNT} consecutive {@link ChangeBlock}s.
 * It finds the blocks with a record's changes, and lists the removed postings in order. It holds
 * addresses instead of keys and terms, in about 10 bytes per change.
 */
final class SortedRun {
  static final int MAX_BLOCK_COUNT = 256;

  /** The low bits of an address or a key slot are the index of the block. */
  private static final int BLOCK_INDEX_BITS = 8;

  /** Next in an address is the offset of the entry. */
  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(ChangeExtent.BLOCK_BYTES);

  /**
   * The rest counts the entry's earlier removals: at most 1,024 displayed and 1,024 conflicting.
   */
  private static final int ORDINAL_SHIFT = BLOCK_INDEX_BITS + OFFSET_BITS;

  private static final int FENCE_INTERVAL = 32;

  /** A removed posting within its block, in the order of the keys of {@link Posting}s. */
  private record Removal(
      byte[] block, int address, int termStart, int termEnd, int keyStart, int keyEnd, int flags) {
    /** Removals with other flags are distinct, because a page skips some by their flags. */
    int comparePostings(Removal other) {
      int order = compareKeys(other);
      return order != 0 ? order : Integer.compare(flags, other.flags);
    }

    /** No term of an index is a prefix of another. */
    int compareKeys(Removal other) {
      int order =
          Arrays.compareUnsigned(
              block, termStart, termEnd, other.block, other.termStart, other.termEnd);
      return order != 0
          ? order
          : Arrays.compareUnsigned(
              block, keyStart, keyEnd, other.block, other.keyStart, other.keyEnd);
    }

    byte[] copyKey() {
      return StoreKeys.concatenate(
          Arrays.copyOfRange(block, termStart, termEnd),
          Arrays.copyOfRange(block, keyStart, keyEnd));
    }
  }

  /** Collects entries and removals, in the order of the log. */
  static final class Builder {
    private final IntStream.Builder keySlots = IntStream.builder();
    private final List<Removal> removals = new ArrayList<>();

    void addEntry(int blockIndex, byte[] block, ChangeBlock entry) {
      keySlots.add(hashKey(block, entry.getKeyStart(), entry.getKeyEnd()) | blockIndex);
    }

    void addRemoval(int blockIndex, byte[] block, ChangeBlock posting, int ordinal) {
      removals.add(
          new Removal(
              block,
              (ordinal << ORDINAL_SHIFT)
                  | (posting.getEntryStart() << BLOCK_INDEX_BITS)
                  | blockIndex,
              posting.getTermStart(),
              posting.getTermEnd(),
              posting.getKeyStart(),
              posting.getKeyEnd(),
              posting.getFlags()));
    }

    /** Leaves the removals in the order of the log, which is cheaper for a single reader. */
    SortedRun buildWithUnsortedRemovals() {
      return new SortedRun(sortKeySlots(), removals, /* hasSortedRemovals= */ false);
    }

    SortedRun build() {
      // The sort is stable, so the last of equal postings is the newest.
      removals.sort(Removal::comparePostings);
      List<Removal> newest = new ArrayList<>(removals.size());
      for (Removal removal : removals) {
        if (!newest.isEmpty() && newest.getLast().comparePostings(removal) == 0) {
          newest.removeLast();
        }
        newest.add(removal);
      }
      return new SortedRun(sortKeySlots(), newest, /* hasSortedRemovals= */ true);
    }

    private int[] sortKeySlots() {
      int[] values = keySlots.build().toArray();
      Arrays.sort(values);
      int count = 0;
      for (int value : values) {
        if (count == 0 || values[count - 1] != value) {
          values[count++] = value;
        }
      }
      return Arrays.copyOf(values, count);
    }
  }

  /** Each has the hash of a key suffix and the index of a block, in ascending order. */
  private final int[] keySlots;

  private final boolean hasSortedRemovals;
  private final int[] removalAddresses;

  /** The key of the last removal in each group of {@link #FENCE_INTERVAL}. */
  private final byte[][] fenceKeys;

  private final int sizeBytes;

  private SortedRun(int[] keySlots, List<Removal> removals, boolean hasSortedRemovals) {
    this.keySlots = keySlots;
    this.hasSortedRemovals = hasSortedRemovals;
    removalAddresses = new int[removals.size()];
    Arrays.setAll(removalAddresses, index -> removals.get(index).address());
    fenceKeys = new byte[hasSortedRemovals ? Math.ceilDiv(removals.size(), FENCE_INTERVAL) : 0][];
    int fenceBytes = 0;
    for (int index = 0; index < fenceKeys.length; index++) {
      int end = Math.min((index + 1) * FENCE_INTERVAL, removals.size());
      fenceKeys[index] = removals.get(end - 1).copyKey();
      fenceBytes += fenceKeys[index].length + 3 * Long.BYTES;
    }
    sizeBytes =
        3 * IndexTask.ENTRY_OVERHEAD_BYTES
            + Integer.BYTES * (keySlots.length + removalAddresses.length)
            + fenceBytes;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the ascending indexes of the blocks that may have entries with {@code keySuffix}. */
  int[] findBlocks(byte[] keySuffix) {
    int hash = hashKey(keySuffix, 0, keySuffix.length);
    int start = getInsertionIndex(Arrays.binarySearch(keySlots, hash));
    int end = start;
    while (end < keySlots.length && (keySlots[end] & -MAX_BLOCK_COUNT) == hash) {
      end++;
    }
    var blockIndexes = new int[end - start];
    Arrays.setAll(blockIndexes, index -> keySlots[start + index] - hash);
    return blockIndexes;
  }

  /** Returns whether the removals are in the order of their keys, as {@link #findRemoval} needs. */
  boolean hasSortedRemovals() {
    return hasSortedRemovals;
  }

  int getRemovalCount() {
    return removalAddresses.length;
  }

  int getBlockIndex(int removalIndex) {
    return removalAddresses[removalIndex] & (MAX_BLOCK_COUNT - 1);
  }

  /** Returns a reader of {@code block}, which has {@link #getBlockIndex}, at the removal. */
  ChangeBlock openRemoval(int removalIndex, byte[] block) {
    int address = removalAddresses[removalIndex];
    var entry = new ChangeBlock(block);
    entry.skipToEntry((address >>> BLOCK_INDEX_BITS) % ChangeExtent.BLOCK_BYTES);
    for (int ordinal = 0; ordinal <= address >>> ORDINAL_SHIFT; ordinal++) {
      entry.nextRemoval();
    }
    return entry;
  }

  /**
   * Returns the index of the first removal whose key is at least {@code key}, or their count.
   *
   * @param keyReader reads the key of the removal with an index; it is called up to five times
   */
  int findRemoval(byte[] key, IntFunction<byte[]> keyReader) {
    int group = getInsertionIndex(Arrays.binarySearch(fenceKeys, key, Arrays::compareUnsigned));
    int low = Math.min(group * FENCE_INTERVAL, getRemovalCount());
    int high = Math.min(low + FENCE_INTERVAL, getRemovalCount()) - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (StoreKeys.isBelow(keyReader.apply(middle), key)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int getInsertionIndex(int searchResult) {
    return searchResult < 0 ? -searchResult - 1 : searchResult;
  }

  private static int hashKey(byte[] bytes, int start, int end) {
    return Hashing.murmur3_32_fixed().hashBytes(bytes, start, end - start).asInt()
        << BLOCK_INDEX_BITS;
  }
}
