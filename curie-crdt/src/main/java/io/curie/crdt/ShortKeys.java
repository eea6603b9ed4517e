package io.curie.crdt;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares byte strings of a few words, for which the methods of {@link Arrays} are slower. */
public final class ShortKeys {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ShortKeys() {}

  /** Compares two keys as unsigned bytes. */
  public static int compare(
      byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
    int length = Math.min(leftLength, rightLength);
    int index = countSharedBytes(left, leftOffset, right, rightOffset, length);
    return index < length
        ? (left[leftOffset + index] & 0xFF) - (right[rightOffset + index] & 0xFF)
        : leftLength - rightLength;
  }

  /** Returns the length of the common prefix of two keys, up to {@code length}. */
  public static int countSharedBytes(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    int wordLimit = Math.min(left.length - leftOffset, right.length - rightOffset) - Long.BYTES;
    int index = 0;
    // A word may extend beyond the keys, as long as it is inside both arrays.
    for (; index < length && index <= wordLimit; index += Long.BYTES) {
      long difference =
          (long) LONG_VIEW.get(left, leftOffset + index)
              ^ (long) LONG_VIEW.get(right, rightOffset + index);
      if (difference != 0) {
        return Math.min(length, index + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    while (index < length && left[leftOffset + index] == right[rightOffset + index]) {
      index++;
    }
    return Math.min(length, index);
  }
}
