package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;

/** What to count. It is grouped by the index's field {@code groupFieldIndex}, unless that is -1. */
public record CountQuery(IndexDefinition index, Where where, int groupFieldIndex) {
  public void encode(ByteWriter writer) {
    index.encode(writer);
    where.encode(writer);
    writer.writeVarInt(groupFieldIndex + 1);
  }

  static CountQuery decode(ByteReader reader) {
    return new CountQuery(
        IndexDefinition.decode(reader), Where.decode(reader), reader.readVarInt() - 1);
  }
}
