package io.curie.storage;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The location of an entry of a {@link ValueFile}, and the layout of the rows that RocksDB holds
 * for {@link StoreTable#RECORDS}. Earlier format versions stored each value as it is. Such a value
 * starts with a zero byte if a catch-up created its record, but never with the marker, which would
 * be an empty record followed by a delta of one byte.
 *
 * <pre>
 * row    = (value | marker 0x00 value | marker varlong(fileNumber) varint(offset) varint(length)) suffix*
 * marker = 0x00 0x01
 * </pre>
 *
 * @param fileNumber positive
 */
record ValuePointer(long fileNumber, int offset, int length) {
  private static final byte[] MARKER = {0, 1};
  private static final long NO_FILE = 0;

  /** Escapes a value that starts with the marker, or that a suffix could extend to it. */
  static byte[] encodeInlineRow(byte[] value) {
    int commonLength = Math.min(value.length, MARKER.length);
    return Arrays.equals(value, 0, commonLength, MARKER, 0, commonLength)
        ? new ByteWriter().writeRaw(MARKER).writeVarLong(NO_FILE).writeRaw(value).toByteArray()
        : value;
  }

  byte[] encodeRow(byte[] suffix) {
    var writer = new ByteWriter(20 + suffix.length).writeRaw(MARKER).writeVarLong(fileNumber);
    return writer.writeVarInt(offset).writeVarInt(length).writeRaw(suffix).toByteArray();
  }

  /** Returns the pointer of {@code row}, or null if the row holds its whole value. */
  static @Nullable ValuePointer decodePointer(byte[] row) {
    return hasMarker(row) ? readPointer(openAfterMarker(row)) : null;
  }

  private static boolean hasMarker(byte[] row) {
    return row.length >= MARKER.length && row[0] == MARKER[0] && row[1] == MARKER[1];
  }

  private static ByteReader openAfterMarker(byte[] row) {
    return new ByteReader(row, MARKER.length, row.length - MARKER.length);
  }

  private static @Nullable ValuePointer readPointer(ByteReader reader) {
    long fileNumber = reader.readVarLong();
    return fileNumber == NO_FILE
        ? null
        : new ValuePointer(fileNumber, reader.readVarInt(), reader.readVarInt());
  }

  /** A row's value is that of {@code pointer}, if any, followed by {@code inlineBytes}. */
  record Row(@Nullable ValuePointer pointer, byte[] inlineBytes) {
    static Row decode(byte[] row) {
      if (!hasMarker(row)) {
        return new Row(null, row);
      }
      ByteReader reader = openAfterMarker(row);
      return new Row(readPointer(reader), reader.readRaw(reader.remaining()));
    }
  }
}
