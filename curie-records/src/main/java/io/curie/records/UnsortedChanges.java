package io.curie.records;

import io.curie.crdt.ShortKeys;
import java.util.Arrays;

/**
 * Sorts changes that are entries without shared prefixes, by their offsets and without an object
 * for each. A leaf's few changes get an insertion sort. The many of a {@link TagSpool} are first
 * divided by five bytes of their keys at a time, each packed into a long with its change's index.
 */
final class UnsortedChanges {
  private static final int DIGIT_BYTES = 5;
  private static final int INDEX_BITS = Long.SIZE - 1 - DIGIT_BYTES * Byte.SIZE;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int MAX_INSERTION_COUNT = 48;

  private static final int KEY_OFFSET = 0;
  private static final int KEY_LENGTH = 1;
  private static final int TERM_LENGTH = 2;
  private static final int FLAGS = 3;
  private static final int COLUMN_COUNT = 4;

  private final byte[] bytes;
  private final int length;
  private int[] rows = new int[4 * COLUMN_COUNT];
  private int changeCount;

  /** The low {@link #INDEX_BITS} of each element are the index of a change. */
  private final long[] order;

  UnsortedChanges(byte[] bytes, int length) {
    this.bytes = bytes;
    this.length = length;
    for (var reader = new BlockReader(bytes, length); reader.isValid(); reader.advance()) {
      int row = changeCount++ * COLUMN_COUNT;
      if (row == rows.length) {
        rows = Arrays.copyOf(rows, 3 * row);
      }
      rows[row + KEY_OFFSET] = reader.getEndOffset() - reader.getKeyLength();
      rows[row + KEY_LENGTH] = reader.getKeyLength();
      rows[row + FLAGS] = reader.getFlags();
      rows[row + TERM_LENGTH] = reader.getTermLength();
    }
    if (changeCount > INDEX_MASK) {
      throw new IllegalArgumentException("cannot sort changeCount=" + changeCount + " at once");
    }
    order = new long[changeCount];
    Arrays.setAll(order, index -> index);
  }

  /** Returns the net effect of the changes, as a block. */
  byte[] sortNetEffect() {
    sortRange(0, changeCount, 0);
    var block = new BlockWriter(length / 2);
    for (int index = 0; index < changeCount; index++) {
      int row = getRow(index);
      if (index + 1 < changeCount && compareRows(row, getRow(index + 1)) == 0) {
        index++; // The sort is stable, and the changes of one posting alternate.
      } else {
        block.append(
            bytes,
            rows[row + KEY_OFFSET],
            rows[row + KEY_LENGTH],
            rows[row + TERM_LENGTH],
            rows[row + FLAGS]);
      }
    }
    return block.toBytes();
  }

  /** Sorts a part of {@link #order} whose keys, padded with zeros, share {@code depth} bytes. */
  private void sortRange(int start, int end, int depth) {
    if (end - start <= MAX_INSERTION_COUNT || !loadDigits(start, end, depth)) {
      sortByInsertion(start, end);
      return;
    }
    Arrays.sort(order, start, end);
    for (int first = start, last = start; first < end; first = last) {
      long digit = order[first] >>> INDEX_BITS;
      while (last < end && order[last] >>> INDEX_BITS == digit) {
        last++;
      }
      sortRange(first, last, depth + DIGIT_BYTES);
    }
  }

  /** Puts the key bytes from {@code depth} above each index; returns false if no key has any. */
  private boolean loadDigits(int start, int end, int depth) {
    boolean hasKeyBytes = false;
    for (int index = start; index < end; index++) {
      int row = getRow(index);
      int offset = rows[row + KEY_OFFSET] + depth;
      int byteCount = rows[row + KEY_LENGTH] - depth;
      hasKeyBytes |= byteCount > 0;
      long digit = 0;
      for (int position = 0; position < DIGIT_BYTES; position++) {
        digit = digit << Byte.SIZE | (position < byteCount ? bytes[offset + position] & 0xFF : 0);
      }
      order[index] = digit << INDEX_BITS | (order[index] & INDEX_MASK);
    }
    return hasKeyBytes;
  }

  private void sortByInsertion(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long element = order[index];
      int row = getRow(index);
      int low = start;
      for (int high = index; low < high; ) {
        int middle = (low + high) >>> 1;
        boolean isAfter = compareRows(getRow(middle), row) <= 0;
        low = isAfter ? middle + 1 : low;
        high = isAfter ? high : middle;
      }
      System.arraycopy(order, low, order, low + 1, index - low);
      order[low] = element;
    }
  }

  private int getRow(int index) {
    return (int) (order[index] & INDEX_MASK) * COLUMN_COUNT;
  }

  /** Compares as {@link Posting#compareTo} does. */
  private int compareRows(int left, int right) {
    int result =
        ShortKeys.compare(
            bytes,
            rows[left + KEY_OFFSET],
            rows[left + KEY_LENGTH],
            bytes,
            rows[right + KEY_OFFSET],
            rows[right + KEY_LENGTH]);
    return result != 0
        ? result
        : (rows[left + FLAGS] | Posting.REMOVAL) - (rows[right + FLAGS] | Posting.REMOVAL);
  }
}
