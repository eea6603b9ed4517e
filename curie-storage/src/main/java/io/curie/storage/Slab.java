package io.curie.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of key-value entries inside large arrays. They hold no references, so the garbage
 * collector neither traces nor copies their entries.
 *
 * <pre>
 * entry = state(4) keyLength(4) valueLength(4) valueCapacity(4) key value padding
 * </pre>
 */
final class Slab {
  static final int OFFSET_BITS = 22;

  /** With its array header, a slab fills whole pages of the garbage collector. */
  static final int MAX_BYTES = (1 << OFFSET_BITS) - 64;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private static final int KEY_LENGTH = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int VALUE_CAPACITY = 12;
  static final int HEADER_BYTES = 16;

  private Slab() {}

  /** Returns a capacity with room for a value of {@code valueLength} to grow a little. */
  static int addSlack(int valueLength) {
    return valueLength + valueLength / 16 + 4;
  }

  /** Writes an entry with an empty value. */
  static void writeKey(byte[] slab, int offset, byte[] key, int valueCapacity) {
    INT_VIEW.set(slab, offset + KEY_LENGTH, key.length);
    INT_VIEW.set(slab, offset + VALUE_CAPACITY, valueCapacity);
    setValueLength(slab, offset, 0);
    System.arraycopy(key, 0, slab, offset + HEADER_BYTES, key.length);
  }

  static int getState(byte[] slab, int offset) {
    return (int) INT_VIEW.get(slab, offset);
  }

  static void setState(byte[] slab, int offset, int state) {
    INT_VIEW.set(slab, offset, state);
  }

  /** Compares the entry's key with {@code key} as unsigned bytes. */
  static int compareKey(byte[] slab, int offset, byte[] key) {
    return Arrays.compareUnsigned(
        slab, offset + HEADER_BYTES, getValueOffset(slab, offset), key, 0, key.length);
  }

  /** It reads no more of {@code slab} than an entry with {@code key} has before its value. */
  static boolean hasKey(byte[] slab, int offset, byte[] key) {
    int start = offset + HEADER_BYTES;
    return getValueOffset(slab, offset) == start + key.length
        && Arrays.equals(slab, start, start + key.length, key, 0, key.length);
  }

  static byte[] copyKey(byte[] slab, int offset) {
    return Arrays.copyOfRange(slab, offset + HEADER_BYTES, getValueOffset(slab, offset));
  }

  static byte[] copyValue(byte[] slab, int offset) {
    int start = getValueOffset(slab, offset);
    return Arrays.copyOfRange(slab, start, start + getValueLength(slab, offset));
  }

  static int getValueOffset(byte[] slab, int offset) {
    return offset + HEADER_BYTES + (int) INT_VIEW.get(slab, offset + KEY_LENGTH);
  }

  static int getValueLength(byte[] slab, int offset) {
    return (int) INT_VIEW.get(slab, offset + VALUE_LENGTH);
  }

  static void setValueLength(byte[] slab, int offset, int length) {
    INT_VIEW.set(slab, offset + VALUE_LENGTH, length);
  }

  static int getValueCapacity(byte[] slab, int offset) {
    return (int) INT_VIEW.get(slab, offset + VALUE_CAPACITY);
  }
}
