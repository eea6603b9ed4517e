package io.curie.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The layout of key-value entries inside large buffers, on the heap or outside it. They hold no
 * references, so the garbage collector neither traces nor copies their entries. A value that is
 * passed as a buffer must wrap an array.
 *
 * <pre>
 * entry = state(4) keyLength(4) valueLength(4) valueCapacity(4) key value padding
 * </pre>
 */
final class Slab {
  static final int OFFSET_BITS = 22;

  /** With its array header, a slab fills whole pages of the garbage collector. */
  static final int MAX_BYTES = (1 << OFFSET_BITS) - 64;

  private static final VarHandle KEY_WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int KEY_LENGTH = 4;
  private static final int VALUE_LENGTH = 8;
  private static final int VALUE_CAPACITY = 12;
  private static final int KEY = 16;

  private Slab() {}

  /** Returns the size of an entry, with room for its value to grow a little. */
  static int getEntryBytes(byte[] key, ByteBuffer value) {
    return KEY + key.length + getCapacity(value);
  }

  static void writeEntry(ByteBuffer slab, int offset, byte[] key, ByteBuffer value) {
    slab.putInt(offset + KEY_LENGTH, key.length);
    slab.putInt(offset + VALUE_CAPACITY, getCapacity(value));
    slab.put(offset + KEY, key);
    replaceValue(slab, offset, value);
  }

  /** Overwrites the value, and returns true, if {@code value} fits the entry. */
  static boolean replaceValue(ByteBuffer slab, int offset, ByteBuffer value) {
    if (value.remaining() > slab.getInt(offset + VALUE_CAPACITY)) {
      return false;
    }
    slab.putInt(offset + VALUE_LENGTH, value.remaining());
    slab.put(
        getKeyEnd(slab, offset),
        value.array(),
        value.arrayOffset() + value.position(),
        value.remaining());
    return true;
  }

  static int getState(ByteBuffer slab, int offset) {
    return slab.getInt(offset);
  }

  static void setState(ByteBuffer slab, int offset, int state) {
    slab.putInt(offset, state);
  }

  /** Compares the entry's key with {@code key} as unsigned bytes. */
  static int compareKey(ByteBuffer slab, int offset, byte[] key) {
    int length = slab.getInt(offset + KEY_LENGTH);
    int commonLength = Math.min(length, key.length);
    int index = 0;
    for (; index + Long.BYTES <= commonLength; index += Long.BYTES) {
      long word = slab.getLong(offset + KEY + index);
      long keyWord = (long) KEY_WORD.get(key, index);
      if (word != keyWord) {
        return Long.compareUnsigned(word, keyWord);
      }
    }
    for (; index < commonLength; index++) {
      int order = Byte.compareUnsigned(slab.get(offset + KEY + index), key[index]);
      if (order != 0) {
        return order;
      }
    }
    return length - key.length;
  }

  static byte[] copyKey(ByteBuffer slab, int offset) {
    return copyBytes(slab, offset + KEY, slab.getInt(offset + KEY_LENGTH));
  }

  static byte[] copyValue(ByteBuffer slab, int offset) {
    return copyBytes(slab, getKeyEnd(slab, offset), getValueLength(slab, offset));
  }

  /** Copies the value to the start of {@code target}, and returns its length. */
  static int copyValue(ByteBuffer slab, int offset, byte[] target) {
    int length = getValueLength(slab, offset);
    slab.get(getKeyEnd(slab, offset), target, 0, length);
    return length;
  }

  static int getValueLength(ByteBuffer slab, int offset) {
    return slab.getInt(offset + VALUE_LENGTH);
  }

  private static byte[] copyBytes(ByteBuffer slab, int start, int length) {
    byte[] bytes = new byte[length];
    slab.get(start, bytes);
    return bytes;
  }

  private static int getKeyEnd(ByteBuffer slab, int offset) {
    return offset + KEY + slab.getInt(offset + KEY_LENGTH);
  }

  private static int getCapacity(ByteBuffer value) {
    return value.remaining() + value.remaining() / 16 + 4;
  }
}
