package io.curie.records;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** A key that matches a query under {@code term}; also the position from which a query resumes. */
public record IndexHit(byte[] term, int partition, RecordKey key) {
  public void encode(ByteWriter writer) {
    key.encode(writer.writeBytes(term).writeShort(partition));
  }

  public static IndexHit decode(ByteReader reader) {
    return new IndexHit(reader.readBytes(), reader.readShort(), RecordKey.decode(reader));
  }
}
