package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;

/** Encodes values as the entries of registers and sets. */
final class ValueEntries {
  private ValueEntries() {}

  static Entry createRegister(byte[] path, Value value, Stamp stamp) {
    int valueBytes = value instanceof Value.StringValue text ? text.value().length() : 0;
    var entry = new ByteWriter(path.length + valueBytes + 16);
    value.encode(entry.writeRaw(path).writeByte(EntryKey.REGISTER));
    int keyLength = path.length + 1;
    return Entry.wrap(entry.array(), 0, keyLength, entry.size() - keyLength, stamp, 0);
  }

  /** Returns the entries in key order, so that their lookups parse each fragment only once. */
  static List<Entry> createElements(byte[] path, List<Value> elements, Stamp stamp) {
    byte[] prefix = EntryKey.appendKind(path, EntryKey.ELEMENT);
    List<Entry> entries = new ArrayList<>(elements.size());
    for (Value element : elements) {
      // The key identifies a number by value, so its exact text is stored too.
      entries.add(
          Entry.of(
              EntryKey.concatenate(prefix, TermCodec.encode(element)),
              element instanceof Value.NumberValue ? element.toBytes() : DeltaBuilder.NO_VALUE,
              stamp));
    }
    entries.sort(Entry::compareKey);
    return entries;
  }
}
