package io.curie.storage.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.CrdtRecord.ValueSpan;
import io.curie.crdt.Dot;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.storage.Store;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.List;
import java.util.Objects;

/**
 * Stores each large value of a record in a row of its own, which is written once.
 *
 * <pre>
 * RECORDS       store key                ->  list(bytes(text before) dot ordinal) rest
 * LARGE_VALUES  store key, dot, ordinal  ->  value
 * </pre>
 */
final class SplitRecords {
  private static final int MIN_LARGE_VALUE_BYTES = 512;

  private SplitRecords() {}

  static byte[] encode(CrdtRecord record) {
    byte[] bytes = record.toBytes();
    List<ValueSpan> spans = record.listLargeValues(MIN_LARGE_VALUE_BYTES);
    int largeBytes = spans.stream().mapToInt(ValueSpan::length).sum();
    var row = new ByteWriter(bytes.length - largeBytes + 32).writeVarInt(spans.size());
    int offset = 0;
    for (ValueSpan span : spans) {
      row.writeVarInt(span.offset() - offset).writeRaw(bytes, offset, span.offset() - offset);
      span.dot().encode(row);
      row.writeVarInt(span.ordinal());
      offset = span.offset() + span.length();
    }
    return row.writeRaw(bytes, offset, bytes.length - offset).toByteArray();
  }

  static CrdtRecord decode(StoreReader store, byte[] storeKey, byte[] row) {
    var reader = new ByteReader(row);
    var bytes = new ByteWriter(3 * row.length);
    for (int count = reader.readCount(); count > 0; count--) {
      bytes.writeRaw(reader.readBytes());
      byte[] key = encodeKey(storeKey, Dot.decode(reader), reader.readVarInt());
      bytes.writeRaw(Objects.requireNonNull(store.get(StoreTable.LARGE_VALUES, key)));
    }
    return CrdtRecord.fromBytes(
        bytes.writeRaw(row, reader.position(), reader.remaining()).toByteArray());
  }

  static void updateLargeValues(Store store, byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    List<ValueSpan> oldSpans = before.listLargeValues(MIN_LARGE_VALUE_BYTES);
    List<ValueSpan> newSpans = after.listLargeValues(MIN_LARGE_VALUE_BYTES);
    for (ValueSpan span : oldSpans) {
      if (!containsId(newSpans, span)) {
        store.delete(StoreTable.LARGE_VALUES, encodeKey(storeKey, span.dot(), span.ordinal()));
      }
    }
    for (ValueSpan span : newSpans) {
      if (!containsId(oldSpans, span)) {
        store.insert(
            StoreTable.LARGE_VALUES,
            encodeKey(storeKey, span.dot(), span.ordinal()),
            new ByteReader(after.toBytes(), span.offset(), span.length()).readRaw(span.length()));
      }
    }
  }

  private static boolean containsId(List<ValueSpan> spans, ValueSpan span) {
    for (ValueSpan other : spans) {
      if (other.ordinal() == span.ordinal() && other.dot().equals(span.dot())) {
        return true;
      }
    }
    return false;
  }

  private static byte[] encodeKey(byte[] storeKey, Dot dot, int ordinal) {
    var key = new ByteWriter().writeRaw(storeKey).writeByte(0xFF);
    dot.encode(key);
    return key.writeVarInt(ordinal).toByteArray();
  }
}
