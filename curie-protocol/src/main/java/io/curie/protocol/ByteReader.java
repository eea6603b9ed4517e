package io.curie.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. Truncated or invalid input throws {@link
 * MalformedDataException}, and no length in the input can allocate more than the input's size. Not
 * thread-safe.
 */
public final class ByteReader {
  private static final VarHandle CHAR_VIEW = createView(char[].class);
  private static final VarHandle INT_VIEW = createView(int[].class);
  private static final VarHandle LONG_VIEW = createView(long[].class);

  private final byte[] buffer;
  private final int limit;
  private int position;
  private int tokenCount;
  private int maxTokenCount = Integer.MAX_VALUE;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    buffer = bytes;
    position = offset;
    limit = offset + length;
  }

  public byte[] array() {
    return buffer;
  }

  /** Returns the index of the next byte in {@link #array}. */
  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Advances by {@code length} bytes and returns the previous position. */
  public int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedDataException("length=" + length + " exceeds remaining=" + remaining());
    }
    position += length;
    return position - length;
  }

  /** Returns the next byte as a value in [0, 255]. */
  public int readByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Returns the next two bytes as a value in [0, 65535]. */
  public int readShort() {
    return (char) CHAR_VIEW.get(buffer, skip(Short.BYTES));
  }

  public int readInt() {
    return (int) INT_VIEW.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) LONG_VIEW.get(buffer, skip(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-width integer is longer than 10 bytes");
  }

  public int readVarInt() {
    if (position < limit && buffer[position] >= 0) {
      return buffer[position++];
    }
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("variable-width integer is outside [0, 2^31)");
    }
    return (int) value;
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads the count of following items, each of which occupies at least one byte. */
  public int readCount() {
    int count = readVarInt();
    if (count > remaining()) {
      throw new MalformedDataException("count=" + count + " exceeds remaining=" + remaining());
    }
    return count;
  }

  public byte[] readRaw(int length) {
    int offset = skip(length);
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    return Utf8.readRaw(this, readVarInt());
  }

  public BitSet readBitSet() {
    return BitSet.valueOf(readBytes());
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw MalformedDataException.unknownTag(
          constants[0].getDeclaringClass().getSimpleName(), ordinal);
    }
    return constants[ordinal];
  }

  /** Like {@link #readCount}, and counts the items toward a request's limit. */
  public int readItemCount() {
    int count = readCount();
    countTokens(count);
    return count;
  }

  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readItemCount();
    List<T> items = new ArrayList<>(Math.min(count, 1024));
    for (int index = 0; index < count; index++) {
      items.add(decoder.apply(this));
    }
    return items;
  }

  public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  void setMaxTokenCount(int count) {
    maxTokenCount = count;
  }

  /** Counts values and list items, which occupy far more heap than input. */
  void countTokens(int count) {
    if (count > maxTokenCount - tokenCount) {
      throw CurieException.tooLarge(
          "request has more than " + maxTokenCount + " values and list items");
    }
    tokenCount += count;
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }
}
