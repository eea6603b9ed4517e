package io.curie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Growable buffer for all of Curie's binary formats; {@link ByteReader} is its inverse. Fixed-width
 * integers are big-endian and variable-width integers are LEB128. Not thread-safe.
 */
public final class ByteWriter {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int MAX_SHORT_STRING_LENGTH = 32;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Returns how many bytes {@link #writeVarLong} writes for {@code value}. */
  public static int getVarLongLength(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, which is valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return buffer;
  }

  /** Discards the bytes from {@code newSize} on. */
  public void truncate(int newSize) {
    size = Math.min(size, newSize);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public ByteWriter writeShort(int value) {
    return writeFixed(value, Short.BYTES);
  }

  public ByteWriter writeInt(int value) {
    return writeFixed(value, Integer.BYTES);
  }

  public ByteWriter writeLong(long value) {
    return writeFixed(value, Long.BYTES);
  }

  /** Writes {@code value} as unsigned, in 1 to 10 bytes. */
  public ByteWriter writeVarLong(long value) {
    reserve(getVarLongLength(value));
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
    return this;
  }

  /** Writes a non-negative {@code value}. */
  public ByteWriter writeVarInt(int value) {
    return (value & ~0x7F) == 0 ? writeByte(value) : writeVarLong(value);
  }

  /** Writes {@code value} in zigzag coding, so that small negative values are short. */
  public ByteWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes {@code bytes} without a length prefix. */
  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Writes the length of {@code bytes}, then {@code bytes}. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarInt(bytes.length).writeRaw(bytes);
  }

  public ByteWriter writeString(String value) {
    return value.length() <= MAX_SHORT_STRING_LENGTH && tryWriteAscii(value)
        ? this
        : writeBytes(value.getBytes(UTF_8));
  }

  /** Spares a short string its copy. */
  private boolean tryWriteAscii(String value) {
    int length = value.length();
    reserve(length + 1);
    int bits = 0;
    for (int index = 0; index < length; index++) {
      char next = value.charAt(index);
      bits |= next;
      buffer[size + 1 + index] = (byte) next;
    }
    if (bits < 0x80) {
      buffer[size] = (byte) length;
      size += length + 1;
    }
    return bits < 0x80;
  }

  public ByteWriter writeBitSet(BitSet bits) {
    return writeBytes(bits.toByteArray());
  }

  @SuppressWarnings("EnumOrdinal") // Constants of the encoded enums are only ever appended.
  public ByteWriter writeEnum(Enum<?> constant) {
    return writeByte(constant.ordinal());
  }

  public <T> ByteWriter writeList(Collection<T> items, BiConsumer<T, ByteWriter> encoder) {
    writeVarInt(items.size());
    for (T item : items) {
      encoder.accept(item, this);
    }
    return this;
  }

  public <T> ByteWriter writeNullable(@Nullable T item, BiConsumer<T, ByteWriter> encoder) {
    writeBoolean(item != null);
    if (item != null) {
      encoder.accept(item, this);
    }
    return this;
  }

  /** Writes the low {@code byteCount} bytes of {@code value}. */
  public ByteWriter writeFixed(long value, int byteCount) {
    reserve(byteCount);
    if (buffer.length - size >= Long.BYTES) {
      LONG_VIEW.set(buffer, size, value << (Long.SIZE - byteCount * Byte.SIZE));
    } else {
      for (int index = 0; index < byteCount; index++) {
        buffer[size + index] = (byte) (value >>> ((byteCount - 1 - index) * Byte.SIZE));
      }
    }
    size += byteCount;
    return this;
  }

  private void reserve(int byteCount) {
    if (byteCount > buffer.length - size) {
      grow(byteCount);
    }
  }

  private void grow(int byteCount) {
    buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
  }
}
