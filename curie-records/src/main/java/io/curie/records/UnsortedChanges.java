package io.curie.records;

import io.curie.crdt.ShortKeys;
import java.util.Arrays;

/** Sorts a leaf's latest changes, which are entries without shared prefixes, by their offsets. */
final class UnsortedChanges {
  private static final int START_OFFSET = 0;
  private static final int KEY_OFFSET = 1;
  private static final int KEY_LENGTH = 2;
  private static final int FLAGS = 3;
  private static final int COLUMN_COUNT = 4;

  private final byte[] bytes;
  private int[] rows = new int[4 * COLUMN_COUNT];
  private int changeCount;

  UnsortedChanges(byte[] bytes, int length) {
    this.bytes = bytes;
    int startOffset = 0;
    for (var reader = new BlockReader(bytes, length); reader.isValid(); reader.advance()) {
      int row = changeCount++ * COLUMN_COUNT;
      if (row == rows.length) {
        rows = Arrays.copyOf(rows, 3 * row);
      }
      rows[row + START_OFFSET] = startOffset;
      rows[row + KEY_OFFSET] = reader.getEndOffset() - reader.getKeyLength();
      rows[row + KEY_LENGTH] = reader.getKeyLength();
      rows[row + FLAGS] = reader.getFlags() | Posting.REMOVAL;
      startOffset = reader.getEndOffset();
    }
  }

  /** Returns the net effect of the changes, as a block without shared prefixes. */
  byte[] sortNetEffect() {
    // The changes of one posting alternate, so two equal ones cancel. A leaf has too few for
    // anything but an insertion sort.
    int[] sortedRows = new int[changeCount];
    int size = 0;
    int byteCount = 0;
    for (int row = 0; row < changeCount * COLUMN_COUNT; row += COLUMN_COUNT) {
      int index = searchRow(sortedRows, size, row);
      if (index >= 0) {
        byteCount -= getLength(sortedRows[index]);
        System.arraycopy(sortedRows, index + 1, sortedRows, index, --size - index);
      } else {
        byteCount += getLength(row);
        System.arraycopy(sortedRows, ~index, sortedRows, ~index + 1, size++ - ~index);
        sortedRows[~index] = row;
      }
    }
    byte[] block = new byte[byteCount];
    for (int index = 0, offset = 0; index < size; offset += getLength(sortedRows[index++])) {
      int row = sortedRows[index];
      System.arraycopy(bytes, rows[row + START_OFFSET], block, offset, getLength(row));
    }
    return block;
  }

  /** Like {@link Arrays#binarySearch}, in the order of {@link Posting#compareTo}. */
  private int searchRow(int[] sortedRows, int size, int row) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = compareRows(sortedRows[middle], row);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return ~low;
  }

  private int compareRows(int left, int right) {
    int order =
        ShortKeys.compare(
            bytes,
            rows[left + KEY_OFFSET],
            rows[left + KEY_LENGTH],
            bytes,
            rows[right + KEY_OFFSET],
            rows[right + KEY_LENGTH]);
    return order != 0 ? order : rows[left + FLAGS] - rows[right + FLAGS];
  }

  private int getLength(int row) {
    return rows[row + KEY_OFFSET] + rows[row + KEY_LENGTH] - rows[row + START_OFFSET];
  }
}
