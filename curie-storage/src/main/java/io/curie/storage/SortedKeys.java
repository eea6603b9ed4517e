package io.curie.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A list of ascending keys whose search reads few cache lines. The first key is empty. Keys must
 * not be modified. Not thread-safe, but any number of threads may read it.
 *
 * <p>Consecutive keys form groups, whose first keys are in another such list. All keys in a group's
 * range have the prefix that its first key shares with the next group's. A search compares the 24
 * bytes after that prefix, and reads a key only if those are equal.
 */
public final class SortedKeys {
  private static final int MAX_GROUP_SIZE = 24;

  /** The length of an abbreviation. With one word, most keys of a composite index are equal. */
  private static final int WORD_COUNT = 3;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[][] keys;
  private long[] abbreviations;
  private int size;

  /** For each group, its first index and its prefix length; then {@link #size}. */
  private int[] groups;

  /** Null while there is one group. */
  private @Nullable SortedKeys groupKeys;

  public SortedKeys() {
    keys = new byte[][] {{}};
    abbreviations = new long[WORD_COUNT];
    size = 1;
    groups = new int[] {0, 0, 1};
  }

  private SortedKeys(SortedKeys source) {
    size = source.size;
    keys = Arrays.copyOf(source.keys, size);
    abbreviations = Arrays.copyOf(source.abbreviations, WORD_COUNT * size);
    groups = source.groups.clone();
    groupKeys = source.groupKeys == null ? null : source.groupKeys.copy();
  }

  /** Returns an independent list of the same keys. */
  public SortedKeys copy() {
    return new SortedKeys(this);
  }

  public int size() {
    return size;
  }

  public byte[] get(int index) {
    return keys[index];
  }

  /** Returns the index of the last key that is not above {@code key}. */
  public int findFloor(byte[] key) {
    int group = groupKeys == null ? 0 : groupKeys.findFloor(key);
    int prefixLength = groups[2 * group + 1];
    long first = readWord(key, prefixLength);
    long second = readWord(key, prefixLength + Long.BYTES);
    long third = readWord(key, prefixLength + 2 * Long.BYTES);
    int low = getStart(group);
    for (int high = getStart(group + 1) - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      int cell = WORD_COUNT * middle;
      int order =
          4 * Integer.signum(Long.compare(abbreviations[cell], first))
              + 2 * Integer.signum(Long.compare(abbreviations[cell + 1], second))
              + Integer.signum(Long.compare(abbreviations[cell + 2], third));
      boolean isAbove = (order != 0 ? order : Arrays.compareUnsigned(keys[middle], key)) > 0;
      low = isAbove ? low : middle;
      high = isAbove ? middle - 1 : high;
    }
    return low;
  }

  /**
   * Inserts {@code key}, which must lie between the keys at {@code index - 1} and {@code index}.
   */
  public void insert(int index, byte[] key) {
    int group = groupKeys == null ? 0 : groupKeys.findFloor(key);
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, size + 2 + size / 2);
      abbreviations = Arrays.copyOf(abbreviations, WORD_COUNT * keys.length);
    }
    moveKeys(index, index + 1, group);
    keys[index] = key;
    abbreviateKey(index, groups[2 * group + 1]);
    splitIfLarge(group);
  }

  /** Removes the key at {@code index}, which must not be 0. */
  public void remove(int index) {
    int group = groupKeys == null ? 0 : groupKeys.findFloor(keys[index]);
    boolean isFirst = getStart(group) == index;
    moveKeys(index + 1, index, group);
    keys[size] = keys[0];
    if (isFirst && groupKeys != null) {
      groupKeys.remove(group);
      int[] remaining = Arrays.copyOf(groups, groups.length - 2);
      System.arraycopy(groups, 2 * group + 2, remaining, 2 * group, remaining.length - 2 * group);
      groups = remaining;
      abbreviateGroup(group - 1);
      splitIfLarge(group - 1);
    }
  }

  private int getStart(int group) {
    return groups[2 * group];
  }

  /** Moves all keys from {@code fromIndex}, by which {@code group} grows or shrinks. */
  private void moveKeys(int fromIndex, int toIndex, int group) {
    System.arraycopy(keys, fromIndex, keys, toIndex, size - fromIndex);
    System.arraycopy(
        abbreviations,
        WORD_COUNT * fromIndex,
        abbreviations,
        WORD_COUNT * toIndex,
        WORD_COUNT * (size - fromIndex));
    size += toIndex - fromIndex;
    for (int cell = 2 * group + 2; cell < groups.length; cell += 2) {
      groups[cell] += toIndex - fromIndex;
    }
  }

  private void splitIfLarge(int group) {
    if (getStart(group + 1) - getStart(group) <= MAX_GROUP_SIZE) {
      return;
    }
    int middle = (getStart(group) + getStart(group + 1)) >>> 1;
    int[] extended = Arrays.copyOf(groups, groups.length + 2);
    System.arraycopy(groups, 2 * group + 2, extended, 2 * group + 4, groups.length - 2 * group - 2);
    extended[2 * group + 2] = middle;
    groups = extended;
    if (groupKeys == null) {
      groupKeys = new SortedKeys();
    }
    groupKeys.insert(group + 1, keys[middle]);
    abbreviateGroup(group);
    abbreviateGroup(group + 1);
  }

  private void abbreviateGroup(int group) {
    int start = getStart(group);
    int end = getStart(group + 1);
    int prefixLength = end == size ? 0 : Arrays.mismatch(keys[start], keys[end]);
    groups[2 * group + 1] = prefixLength;
    for (int index = start; index < end; index++) {
      abbreviateKey(index, prefixLength);
    }
  }

  private void abbreviateKey(int index, int prefixLength) {
    for (int word = 0; word < WORD_COUNT; word++) {
      abbreviations[WORD_COUNT * index + word] =
          readWord(keys[index], prefixLength + word * Long.BYTES);
    }
  }

  /** Returns eight bytes, padded with zeros, as a signed number that has their order. */
  private static long readWord(byte[] key, int offset) {
    long word = 0;
    if (offset + Long.BYTES <= key.length) {
      word = (long) LONG_VIEW.get(key, offset);
    } else {
      for (int index = offset; index < key.length; index++) {
        word |= (key[index] & 0xFFL) << (Byte.SIZE * (offset + Long.BYTES - 1 - index));
      }
    }
    return word ^ Long.MIN_VALUE;
  }
}
