package io.curie.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.Arrays;

/**
 * Immutable name of a record: the UTF-8 bytes of its table, a zero byte, and those of its key. Keys
 * order by unsigned bytes, which is by table and then by the key's code points.
 */
public final class RecordKey implements Comparable<RecordKey> {
  private final byte[] bytes;
  private final int tableLength;

  /** Computed on access; 0 before. Most keys of a page need none. */
  private int hash;

  private RecordKey(byte[] bytes, int tableLength) {
    this.bytes = bytes;
    this.tableLength = tableLength;
  }

  /** Returns the name of {@code key} in {@code table}. An empty key precedes all of the table's. */
  public static RecordKey of(String table, String key) {
    return fromBytes((table + '\0' + key).getBytes(UTF_8));
  }

  /** Wraps {@code bytes} without copying them. */
  public static RecordKey fromBytes(byte[] bytes) {
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == 0) {
        return new RecordKey(bytes, index);
      }
    }
    throw new MalformedDataException("record key has no table separator");
  }

  /**
   * Like {@link #fromBytes}, for {@code otherBytes} that start with this key's table and separator.
   */
  public RecordKey wrapInTable(byte[] otherBytes) {
    return new RecordKey(otherBytes, tableLength);
  }

  /** Returns the backing array, which must not be modified. */
  public byte[] toBytes() {
    return bytes;
  }

  public int getSizeBytes() {
    return bytes.length;
  }

  public String getTable() {
    return new String(bytes, 0, tableLength, UTF_8);
  }

  public String getKey() {
    return new String(bytes, tableLength + 1, bytes.length - tableLength - 1, UTF_8);
  }

  public void encode(ByteWriter writer) {
    writer.writeBytes(bytes);
  }

  public static RecordKey decode(ByteReader reader) {
    return fromBytes(reader.readBytes());
  }

  @Override
  public int compareTo(RecordKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RecordKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = Arrays.hashCode(bytes);
    }
    return hash;
  }

  /** Omits the key, which is patient data. */
  @Override
  public String toString() {
    return getTable() + "/#" + Integer.toHexString(hashCode());
  }
}
