package io.curie.records;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** A join into the record of {@code key}. */
public record KeyedJoin(RecordKey key, RecordJoin join) {
  public static KeyedJoin decode(ByteReader reader) {
    return new KeyedJoin(RecordKey.decode(reader), RecordJoin.decode(reader));
  }

  public void encode(ByteWriter writer) {
    key.encode(writer);
    join.encode(writer);
  }
}
