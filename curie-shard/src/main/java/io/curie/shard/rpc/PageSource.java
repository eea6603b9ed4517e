package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Tag;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.Where;
import io.curie.records.HitOrder;
import io.curie.records.IndexDefinition;
import org.jspecify.annotations.Nullable;

/** The keys that a paged read lists. Sources without an index give every hit an empty term. */
@Encoded
public sealed interface PageSource {
  /** Returns the order of the hits of any set of partitions, which is the same on all nodes. */
  default HitOrder order() {
    return HitOrder.UNORDERED;
  }

  /** Returns whether any number of records may be read for each row. */
  default boolean hasFilter() {
    return false;
  }

  /** Every record of {@code table}. */
  @Tag(0)
  record AllRecords(String table) implements PageSource {}

  /** The records of {@code table} that have unresolved conflicts, in {@code field} if given. */
  @Tag({1, 3})
  record Conflicts(String table, @Nullable FieldPath field) implements PageSource {
    @Override
    public boolean hasFilter() {
      return field != null;
    }

    int getTag() {
      return field == null ? 1 : 3;
    }

    void encodeFields(ByteWriter writer) {
      writer.writeString(table);
      if (field != null) {
        FieldPathCodec.encode(field, writer);
      }
    }

    static Conflicts decodeFields(ByteReader reader, int tag) {
      return new Conflicts(reader.readString(), tag == 1 ? null : FieldPathCodec.decode(reader));
    }
  }

  /** The records that match an index query. */
  @Tag(2)
  record Matches(IndexDefinition index, Where where, HitOrder order) implements PageSource {
    @Override
    public boolean hasFilter() {
      return where.hasFilter();
    }
  }
}
