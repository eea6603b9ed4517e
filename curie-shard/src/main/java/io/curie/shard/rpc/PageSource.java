package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Where;
import io.curie.records.HitOrder;
import io.curie.records.IndexDefinition;
import org.jspecify.annotations.Nullable;

/** The keys that a paged read lists. Sources without an index give every hit an empty term. */
public sealed interface PageSource {
  /** Returns the order of the hits of any set of partitions, which is the same on all nodes. */
  default HitOrder order() {
    return HitOrder.UNORDERED;
  }

  /** Returns whether any number of records may be read for each row. */
  default boolean hasFilter() {
    return false;
  }

  void encode(ByteWriter writer);

  static PageSource decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> new AllRecords(reader.readString());
      case 1 -> new Conflicts(reader.readString(), null);
      case 2 ->
          new Matches(
              IndexDefinition.decode(reader), Where.decode(reader), CallCodecs.readOrder(reader));
      case 3 -> new Conflicts(reader.readString(), FieldPath.decode(reader));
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

  /** The records of {@code table} that have unresolved conflicts, in {@code field} if given. */
  record Conflicts(String table, @Nullable FieldPath field) implements PageSource {
    @Override
    public boolean hasFilter() {
      return field != null;
    }

    @Override
    public void encode(ByteWriter writer) {
      if (field == null) {
        writer.writeByte(1).writeString(table);
      } else {
        field.encode(writer.writeByte(3).writeString(table));
      }
    }
  }

  /** The records that match an index query. */
  record Matches(IndexDefinition index, Where where, HitOrder order) implements PageSource {
    @Override
    public boolean hasFilter() {
      return !where.filter().isEmpty();
    }

    @Override
    public void encode(ByteWriter writer) {
      index.encode(writer.writeByte(2));
      where.encode(writer);
      CallCodecs.writeOrder(order, writer);
    }
  }
}
