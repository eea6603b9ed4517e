package io.curie.partition.catchup;

import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** One key of a catch-up, with the source's record relative to what the receiver already holds. */
public record Row(RecordKey key, RecordDiff diff) {
  /** Writes all keys before all diffs, because each column compresses better alone. */
  public static byte[] encodeAll(List<Row> rows) {
    var keys = new ByteWriter(1024).writeList(rows, (row, output) -> row.key().encode(output));
    List<byte[]> diffs = rows.stream().map(row -> row.diff().toBytes()).toList();
    int length = keys.size();
    for (byte[] diff : diffs) {
      length += ByteWriter.getVarLongLength(diff.length) + diff.length;
    }
    var writer = new ByteWriter(length).writeRaw(keys.array(), 0, keys.size());
    diffs.forEach(writer::writeBytes);
    return writer.array();
  }

  public static List<Row> decodeAll(byte[] bytes) {
    List<Row> rows = new ArrayList<>();
    forEachEncoded(bytes, (key, diff) -> rows.add(new Row(key, RecordDiff.fromBytes(diff))));
    return rows;
  }

  public static List<RecordKey> decodeKeys(byte[] bytes) {
    return new ByteReader(bytes).readList(RecordKey::decode);
  }

  /** Returns a reader of the bytes that follow encoded rows. */
  public static ByteReader skipAll(byte[] bytes) {
    var reader = new ByteReader(bytes);
    reader.readList(RecordKey::decode).forEach(_ -> reader.skip(reader.readVarInt()));
    return reader;
  }

  /** Visits each key of encoded rows, with its diff still encoded. */
  public static void forEachEncoded(byte[] bytes, BiConsumer<RecordKey, byte[]> visitor) {
    var reader = new ByteReader(bytes);
    for (RecordKey key : reader.readList(RecordKey::decode)) {
      visitor.accept(key, reader.readBytes());
    }
  }
}
