package io.curie.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds keys and range bounds for a {@link Store}. */
public final class StoreKeys {
  private StoreKeys() {}

  /** Returns the two bytes that start every key that {@code partition} owns. */
  public static byte[] getPartitionPrefix(int partition) {
    return new byte[] {(byte) (partition >>> Byte.SIZE), (byte) partition};
  }

  /** Returns the lowest key above all keys that start with {@code prefix}, or null if none is. */
  public static byte @Nullable [] getPrefixEnd(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (prefix[index] != (byte) 0xFF) {
        byte[] end = Arrays.copyOf(prefix, index + 1);
        end[index]++;
        return end;
      }
    }
    return null;
  }

  /** Returns the lowest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public static byte[] concatenate(byte[] first, byte[] second) {
    byte[] result = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, result, first.length, second.length);
    return result;
  }

  public static int readPartition(byte[] key, int offset) {
    return (key[offset] & 0xFF) << Byte.SIZE | (key[offset + 1] & 0xFF);
  }

  public static byte[] getMinimum(byte[] first, byte[] second) {
    return isBelow(second, first) ? second : first;
  }

  /** Returns whether {@code key} is below {@code bound}; null is above every key. */
  public static boolean isBelow(byte[] key, byte @Nullable [] bound) {
    return bound == null || Arrays.compareUnsigned(key, bound) < 0;
  }
}
