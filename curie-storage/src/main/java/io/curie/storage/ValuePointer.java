package io.curie.storage;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The location of an entry of a {@link ValueFile}, and the layout of the rows that RocksDB holds
 * for {@link StoreTable#RECORDS}. No record of an earlier format version starts with a zero byte.
 *
 * <pre>
 * row = (value | 0x00 0x00 value | 0x00 0x01 varlong(fileNumber) varint(offset) varint(length)) suffix*
 * </pre>
 */
record ValuePointer(long fileNumber, int offset, int length) {
  private static final int ESCAPED_TAG = 0;
  private static final int POINTER_TAG = 1;

  static byte[] encodeInlineRow(byte[] value) {
    return value.length > 0 && value[0] != 0
        ? value
        : new ByteWriter().writeShort(ESCAPED_TAG).writeRaw(value).toByteArray();
  }

  byte[] encodeRow(byte[] suffix) {
    var writer =
        new ByteWriter(20 + suffix.length).writeShort(POINTER_TAG).writeVarLong(fileNumber);
    return writer.writeVarInt(offset).writeVarInt(length).writeRaw(suffix).toByteArray();
  }

  /** A row's value is that of {@code pointer}, if any, followed by {@code inlineBytes}. */
  record Row(@Nullable ValuePointer pointer, byte[] inlineBytes) {
    static Row decode(byte[] row) {
      if (row.length == 0 || row[0] != 0) {
        return new Row(null, row);
      }
      var reader = new ByteReader(row);
      ValuePointer pointer =
          reader.readShort() == POINTER_TAG
              ? new ValuePointer(reader.readVarLong(), reader.readVarInt(), reader.readVarInt())
              : null;
      return new Row(pointer, reader.readRaw(reader.remaining()));
    }
  }
}
