package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Where;
import io.curie.records.HitOrder;
import io.curie.records.IndexDefinition;

/** The keys that a paged read lists. Sources without an index give every hit an empty term. */
public sealed interface PageSource {
  /** Returns the order of the hits of any set of partitions, which is the same on all nodes. */
  default HitOrder order() {
    return HitOrder.UNORDERED;
  }

  void encode(ByteWriter writer);

  static PageSource decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> new AllRecords(reader.readString());
      case 1 -> new Conflicts(reader.readString());
      case 2 ->
          new Matches(
              IndexDefinition.decode(reader), Where.decode(reader), CallCodecs.readOrder(reader));
      default -> throw new MalformedDataException("page source has an unknown tag");
    };
  }

  /** Every record of {@code table}. */
  record AllRecords(String table) implements PageSource {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(0).writeString(table);
    }
  }

  /** The records of {@code table} that have unresolved conflicts. */
  record Conflicts(String table) implements PageSource {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(1).writeString(table);
    }
  }

  /** The records that match an index query. */
  record Matches(IndexDefinition index, Where where, HitOrder order) implements PageSource {
    @Override
    public void encode(ByteWriter writer) {
      index.encode(writer.writeByte(2));
      where.encode(writer);
      CallCodecs.writeOrder(order, writer);
    }
  }
}
