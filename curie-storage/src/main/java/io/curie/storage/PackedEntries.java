package io.curie.storage;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/**
 * A list of byte strings in one array. They outlive many garbage collections, each of which would
 * otherwise trace and copy them one by one. Not thread-safe.
 */
final class PackedEntries {
  private final ByteWriter bytes;

  /** Entry {@code i} occupies {@link #bytes} from {@code offsets[first + i]} to the next offset. */
  private int[] offsets = new int[8];

  private int first;
  private int end;

  PackedEntries(int expectedBytes) {
    bytes = new ByteWriter(expectedBytes);
  }

  static PackedEntries fromBytes(byte[] encoded) {
    var entries = new PackedEntries(encoded.length);
    var reader = new ByteReader(encoded);
    for (int count = reader.readCount(); count > 0; count--) {
      int length = reader.readVarInt();
      entries.add(encoded, reader.skip(length), length);
    }
    return entries;
  }

  /** Returns the entry count, followed by the length-prefixed entries. */
  byte[] toBytes() {
    var writer = new ByteWriter(offsets[end] - offsets[first] + 4 * (end - first + 1));
    writer.writeVarInt(end - first);
    for (int index = first; index < end; index++) {
      writer
          .writeVarInt(getLength(index))
          .writeRaw(bytes.array(), offsets[index], getLength(index));
    }
    return writer.toByteArray();
  }

  /** Returns the size of the entries, including those that were removed from the start. */
  int getRetainedBytes() {
    return bytes.size();
  }

  ByteReader read(int index) {
    int slot = first + Objects.checkIndex(index, end - first);
    return new ByteReader(bytes.array(), offsets[slot], getLength(slot));
  }

  void add(byte[] entry) {
    add(entry, 0, entry.length);
  }

  /** Removes a prefix or a suffix of the list, and returns the size of the removed entries. */
  int remove(int fromIndex, int toIndex) {
    int byteCount = offsets[first + toIndex] - offsets[first + fromIndex];
    if (fromIndex == 0) {
      first += toIndex;
    } else {
      end = first + fromIndex;
      bytes.truncate(offsets[end]);
    }
    return byteCount;
  }

  private void add(byte[] source, int offset, int length) {
    if (++end == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * end);
    }
    offsets[end] = bytes.writeRaw(source, offset, length).size();
  }

  private int getLength(int slot) {
    return offsets[slot + 1] - offsets[slot];
  }
}
