package io.curie.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of key-value entries inside large byte arrays. Such arrays hold no references, so the
 * garbage collector neither traces nor copies their entries.
 *
 * <pre>
 * entry = state(4) keyLength(4) valueLength(4) valueCapacity(4) key value padding
 * </pre>
 */
final class Slab {
  static final int OFFSET_BITS = 22;

  /** With its array header, a slab fills whole pages of the garbage collector. */
  static final int MAX_BYTES = (1 << OFFSET_BITS) - 64;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int KEY_LENGTH = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int VALUE_CAPACITY = 12;
  private static final int KEY = 16;

  private Slab() {}

  /** Returns the size of an entry, with room for its value to grow a little. */
  static int getEntryBytes(byte[] key, byte[] value) {
    return KEY + key.length + getCapacity(value);
  }

  static void writeEntry(byte[] slab, int offset, byte[] key, byte[] value) {
    INT.set(slab, offset + KEY_LENGTH, key.length);
    INT.set(slab, offset + VALUE_CAPACITY, getCapacity(value));
    System.arraycopy(key, 0, slab, offset + KEY, key.length);
    replaceValue(slab, offset, value);
  }

  /** Overwrites the value, and returns true, if {@code value} fits the entry. */
  static boolean replaceValue(byte[] slab, int offset, byte[] value) {
    if (value.length > (int) INT.get(slab, offset + VALUE_CAPACITY)) {
      return false;
    }
    INT.set(slab, offset + VALUE_LENGTH, value.length);
    System.arraycopy(value, 0, slab, getKeyEnd(slab, offset), value.length);
    return true;
  }

  static int getState(byte[] slab, int offset) {
    return (int) INT.get(slab, offset);
  }

  static void setState(byte[] slab, int offset, int state) {
    INT.set(slab, offset, state);
  }

  static int compareKey(byte[] slab, int offset, byte[] key) {
    return Arrays.compareUnsigned(slab, offset + KEY, getKeyEnd(slab, offset), key, 0, key.length);
  }

  static byte[] copyKey(byte[] slab, int offset) {
    return Arrays.copyOfRange(slab, offset + KEY, getKeyEnd(slab, offset));
  }

  static byte[] copyValue(byte[] slab, int offset) {
    int start = getKeyEnd(slab, offset);
    return Arrays.copyOfRange(slab, start, start + (int) INT.get(slab, offset + VALUE_LENGTH));
  }

  private static int getKeyEnd(byte[] slab, int offset) {
    return offset + KEY + (int) INT.get(slab, offset + KEY_LENGTH);
  }

  private static int getCapacity(byte[] value) {
    return value.length + value.length / 16 + 4;
  }
}
