package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Grouping;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import java.util.List;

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
