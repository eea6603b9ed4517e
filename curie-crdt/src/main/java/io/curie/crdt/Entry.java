package io.curie.crdt;

import io.curie.protocol.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry of a record: an {@link EntryKey}, directly followed in {@code bytes} by its
 * value. Entries sort by key and then by dot.
 *
 * @param ordinal the entry's index in its delta; with the dot, it identifies the entry
 */
record Entry(
    byte[] bytes,
    int offset,
    int pathLength,
    int keyLength,
    int valueLength,
    Stamp stamp,
    int ordinal)
    implements Comparable<Entry> {

  static Entry wrap(
      byte[] bytes, int offset, int keyLength, int valueLength, Stamp stamp, int ordinal) {
    int pathLength = EntryKey.getPathLength(bytes, offset, keyLength);
    return new Entry(bytes, offset, pathLength, keyLength, valueLength, stamp, ordinal);
  }

  static Entry of(byte[] key, byte[] value, Stamp stamp) {
    byte[] bytes = value.length == 0 ? key : EntryKey.concatenate(key, value);
    return wrap(bytes, 0, key.length, value.length, stamp, 0);
  }

  Entry withOrdinal(int newOrdinal) {
    return new Entry(bytes, offset, pathLength, keyLength, valueLength, stamp, newOrdinal);
  }

  Entry withStamp(Stamp newStamp) {
    return new Entry(bytes, offset, pathLength, keyLength, valueLength, newStamp, ordinal);
  }

  Dot getDot() {
    return stamp.dot();
  }

  int getKind() {
    return getKindAt(pathLength);
  }

  /** Returns the kind that this entry gives to its own path or to that of an ancestor. */
  int getKindAt(int ancestorPathLength) {
    return bytes[offset + ancestorPathLength];
  }

  int getLength() {
    return keyLength + valueLength;
  }

  /** Returns the bytes that count toward the limit on a record's size, which excludes floors. */
  int getDataSize() {
    if (isTotal() && Counters.isAssignment(this)) {
      return keyLength + 1 + Counters.getAmount(this).toByteArray().length;
    }
    return pathLength == 0 || isFloor() || isResolution() ? 0 : getLength();
  }

  /**
   * See {@link Existence}. The {@link RemovalEntries} and {@link AccessEntries} count as tombstones
   * that mark no record.
   */
  boolean isTombstone() {
    return pathLength == 0 && isFloor();
  }

  boolean isRemoval() {
    return getKind() == EntryKey.REMOVAL;
  }

  boolean isAccess() {
    return getKind() == EntryKey.ACCESS;
  }

  boolean isResolution() {
    return getKind() == EntryKey.RESOLUTION;
  }

  boolean isTotal() {
    return getKind() == EntryKey.COUNTER && !isFloor();
  }

  /** Returns whether this entry records a removal: a counter's floor, or a record's tombstone. */
  boolean isFloor() {
    return getKind() == EntryKey.COUNTER
        ? bytes[offset + keyLength - 1] == EntryKey.FLOOR
        : getKind() == EntryKey.TOMBSTONE || isRemoval() || isAccess();
  }

  /** Returns whether this is a tombstone, or a floor whose total is not {@code previous}. */
  boolean isOrphanAfter(@Nullable Entry previous) {
    return isFloor()
        && (previous == null || pathLength == 0 || !hasCommonPrefix(previous, keyLength - 1));
  }

  /** Returns a copy of the first {@code length} bytes of the key. */
  byte[] copyPrefix(int length) {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  /** Returns a reader of what follows the kind in the key. */
  ByteReader readKeySuffix() {
    return new ByteReader(bytes, offset + pathLength + 1, keyLength - pathLength - 1);
  }

  ByteReader readValue() {
    return new ByteReader(bytes, offset + keyLength, valueLength);
  }

  boolean startsWith(byte[] prefix) {
    return prefix.length <= keyLength
        && EntryKey.compare(bytes, offset, prefix.length, prefix, 0, prefix.length) == 0;
  }

  boolean hasCommonPrefix(Entry other, int length) {
    return length <= keyLength
        && length <= other.keyLength
        && EntryKey.compare(bytes, offset, length, other.bytes, other.offset, length) == 0;
  }

  boolean hasSameId(Entry other) {
    return ordinal == other.ordinal && getDot().equals(other.getDot());
  }

  boolean hasSameValue(Entry other) {
    return Arrays.equals(
        bytes,
        offset + keyLength,
        offset + getLength(),
        other.bytes,
        other.offset + other.keyLength,
        other.offset + other.getLength());
  }

  int compareKey(byte[] key) {
    return EntryKey.compare(bytes, offset, keyLength, key, 0, key.length);
  }

  int compareKey(Entry other) {
    return EntryKey.compare(bytes, offset, keyLength, other.bytes, other.offset, other.keyLength);
  }

  @Override
  public int compareTo(Entry other) {
    int order = compareKey(other);
    return order != 0 ? order : getDot().compareTo(other.getDot());
  }
}
