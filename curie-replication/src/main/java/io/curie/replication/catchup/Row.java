package io.curie.replication.catchup;

import io.curie.crdt.RecordDiff;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One key of a catch-up, with the source's record relative to what the receiver has applied. */
public record Row(RecordKey key, RecordDiff diff) {
  /** Writes all keys before all diffs, because each column compresses better alone. */
  public static byte[] encodeAll(List<Row> rows) {
    var writer = new ByteWriter(4096).writeList(rows, (row, output) -> row.key().encode(output));
    rows.forEach(row -> writer.writeBytes(row.diff().toBytes()));
    return writer.toByteArray();
  }

  public static List<Row> decodeAll(byte[] bytes) {
    return decodeRange(bytes, null, Integer.MAX_VALUE);
  }

  /** Decodes at most {@code limit} of the rows whose keys follow {@code after}. */
  static List<Row> decodeRange(byte[] bytes, @Nullable RecordKey after, int limit) {
    var reader = new ByteReader(bytes);
    List<Row> rows = new ArrayList<>();
    for (RecordKey key : reader.readList(RecordKey::decode)) {
      if (after != null && key.compareTo(after) <= 0) {
        reader.skip(reader.readVarInt());
      } else if (rows.size() < limit) {
        rows.add(new Row(key, RecordDiff.fromBytes(reader.readBytes())));
      }
    }
    return rows;
  }

  static List<RecordKey> decodeKeys(byte[] bytes) {
    return new ByteReader(bytes).readList(RecordKey::decode);
  }

  /** Returns the diff of {@code key} in encoded rows, or null if they have none. */
  static @Nullable RecordDiff find(byte[] bytes, RecordKey key) {
    var reader = new ByteReader(bytes);
    int rowIndex = reader.readList(RecordKey::decode).indexOf(key);
    for (int index = 0; index < rowIndex; index++) {
      reader.skip(reader.readVarInt());
    }
    return rowIndex < 0 ? null : RecordDiff.fromBytes(reader.readBytes());
  }
}
