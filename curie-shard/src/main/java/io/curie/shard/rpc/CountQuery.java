package io.curie.shard.rpc;

import io.curie.protocol.Grouping;
import java.util.List;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;

/** What to count. */
public record CountQuery(IndexDefinition index, Where where, List<Grouping> groupings) {
  public void encode(ByteWriter writer) {
    index.encode(writer);
    where.encode(writer);
    writer.writeList(groupings, Grouping::encode);
  }

  static CountQuery decode(ByteReader reader) {
    return new CountQuery(
        IndexDefinition.decode(reader), Where.decode(reader), reader.readList(Grouping::decode));
  }
}
