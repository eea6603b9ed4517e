package io.curie.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A list of ascending keys whose search reads few cache lines. The first key is empty. Keys must
 * not be modified. Not thread-safe, but any number of threads may read it.
 *
 * <p>Consecutive keys form groups, whose first keys are in another such list. All keys in a group's
 * range have the prefix that its first key shares with the next group's. A search compares the
 * eight bytes after that prefix, and reads a key only if those are equal.
 */
public final class SortedKeys {
  private static final int MAX_GROUP_SIZE = 24;

  private byte[][] keys;
  private long[] abbreviations;
  private int size;

  /** For each group, its first index and its prefix length; then {@link #size}. */
  private int[] groups;

  /** Null while there is one group. */
  private @Nullable SortedKeys groupKeys;

  public SortedKeys() {
    keys = new byte[][] {{}};
    abbreviations = new long[1];
    size = 1;
    groups = new int[] {0, 0, 1};
  }

  private SortedKeys(SortedKeys source) {
    size = source.size;
    keys = Arrays.copyOf(source.keys, size);
    abbreviations = Arrays.copyOf(source.abbreviations, size);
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
    long abbreviation = abbreviate(key, groups[2 * group + 1]);
    int low = getStart(group);
    int end = getStart(group + 1);
    // Unlike a binary search, these loads overlap, and no branch depends on them.
    int belowCount = 0;
    int equalCount = 0;
    for (int index = low + 1; index < end; index++) {
      belowCount += abbreviations[index] < abbreviation ? 1 : 0;
      equalCount += abbreviations[index] == abbreviation ? 1 : 0;
    }
    low += belowCount;
    for (int high = low + equalCount; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(keys[middle], key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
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
      abbreviations = Arrays.copyOf(abbreviations, keys.length);
    }
    moveKeys(index, index + 1, group);
    keys[index] = key;
    abbreviations[index] = abbreviate(key, groups[2 * group + 1]);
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
    System.arraycopy(abbreviations, fromIndex, abbreviations, toIndex, size - fromIndex);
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
      abbreviations[index] = abbreviate(keys[index], prefixLength);
    }
  }

  /** Orders keys as signed numbers, except that different keys may be equal. */
  private static long abbreviate(byte[] key, int offset) {
    long abbreviation = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      abbreviation = abbreviation << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
    }
    return abbreviation ^ Long.MIN_VALUE;
  }
}
