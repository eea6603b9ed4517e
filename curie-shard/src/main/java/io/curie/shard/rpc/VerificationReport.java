package io.curie.shard.rpc;

import io.curie.crdt.RecordKey;
import io.curie.partition.scrub.TableDigest;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.IndexDefinition;
import java.util.List;

/** What one shard found when it checked its replicas. */
public record VerificationReport(
    List<ReplicaDigest> digests,
    List<IndexMismatch> mismatches,
    List<IndexDefinition> buildingIndexes)
    implements ReplicaReply {
  /** A replica's record hashes. Replicas at one change position must agree on them. */
  public record ReplicaDigest(
      int partition, long changePosition, List<TableDigest> tables, long tombstoneCount) {
    void encode(ByteWriter writer) {
      writer
          .writeVarInt(partition)
          .writeVarLong(changePosition)
          .writeList(tables, TableDigest::encode)
          .writeVarLong(tombstoneCount);
    }

    static ReplicaDigest decode(ByteReader reader) {
      return new ReplicaDigest(
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readList(TableDigest::decode),
          reader.readVarLong());
    }
  }

  /** An index that differs from a full scan; {@code keys} is empty if only its counts do. */
  public record IndexMismatch(IndexDefinition index, List<RecordKey> keys) {
    void encode(ByteWriter writer) {
      index.encode(writer);
      writer.writeList(keys, RecordKey::encode);
    }

    static IndexMismatch decode(ByteReader reader) {
      return new IndexMismatch(IndexDefinition.decode(reader), reader.readList(RecordKey::decode));
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(15).writeList(digests, ReplicaDigest::encode);
    writer
        .writeList(mismatches, IndexMismatch::encode)
        .writeList(buildingIndexes, IndexDefinition::encode);
  }

  static VerificationReport decode(ByteReader reader) {
    return new VerificationReport(
        reader.readList(ReplicaDigest::decode),
        reader.readList(IndexMismatch::decode),
        reader.readList(IndexDefinition::decode));
  }
}
