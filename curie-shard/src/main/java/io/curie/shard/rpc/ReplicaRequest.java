package io.curie.shard.rpc;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.state.WriteCommand;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.MalformedDataException;
import io.curie.records.IndexHit;
import io.curie.records.IndexPrefix;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway asks of a shard. Each type names its successful {@link ReplicaReply}. Nobody
 * modifies a request's collections once it exists. A null {@code fields} selects whole records.
 */
public sealed interface ReplicaRequest {
  void encode(ByteWriter writer);

  static ReplicaRequest decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> new WriteRecord(reader.readVarInt(), WriteCommand.decode(reader));
      case 1 -> new GetRecord(PartitionKey.decode(reader), CallCodecs.readFields(reader));
      case 2 ->
          new ReadRecords(
              reader.readList(PartitionKey::decode),
              CallCodecs.readFields(reader),
              reader.readLong());
      case 3 ->
          new CheckRecords(
              reader.readList(PartitionKey::decode), reader.readList(RecordStamp::decode));
      case 4 ->
          new ReadPage(
              CallCodecs.readPartitions(reader),
              PageSource.decode(reader),
              reader.readNullable(IndexHit::decode),
              reader.readVarInt(),
              reader.readBoolean(),
              CallCodecs.readFields(reader),
              reader.readVarLong());
      case 5 ->
          new CountMatches(
              CallCodecs.readPartitions(reader), CountQuery.decode(reader), reader.readVarLong());
      case 6 ->
          new ReadChanges(
              CallCodecs.readPartitions(reader),
              reader.readString(),
              CallCodecs.readPositions(reader),
              reader.readVarInt());
      case 7 -> new ReadCatalog(reader.readLong());
      case 8 -> new SyncCatalog(reader.readBoolean());
      case 9 -> new VerifyShard(CallCodecs.readPartitions(reader));
      case 10 -> new CountSite(CountQuery.decode(reader));
      case 11 -> new FindRoute(IndexPrefix.decode(reader), reader.readVarLong());
      case 12 ->
          new ReadTerms(
              CallCodecs.readPartitions(reader),
              CallCodecs.readPartitions(reader),
              reader.readLong(),
              reader.readNullable(ReadTerms.Scan::decode));
      case 19 ->
          new HoldWrites(
              reader.readVarInt(), reader.readList(RecordKey::decode), reader.readLong());
      case 20 ->
          new ReadBackupPage(
              reader.readVarInt(),
              reader.readLong(),
              VersionVector.decode(reader),
              reader.readNullable(RecordKey::decode));
      case 21 -> new StageRestoredChunk(RowChunk.decode(reader));
      case 22 -> new FindErasedKeys(reader.readList(PartitionKey::decode));
      case 23 -> new CheckPurge(PartitionKey.decode(reader));
      case 24 -> new StopReplicas();
      case 25 -> new ReadSalvagePage(reader.readVarInt(), reader.readNullable(RecordKey::decode));
      default -> throw new MalformedDataException("replica request has an unknown tag");
    };
  }

  /** A record's key and its partition. */
  record PartitionKey(int partition, RecordKey key) {
    void encode(ByteWriter writer) {
      key.encode(writer.writeVarInt(partition));
    }

    static PartitionKey decode(ByteReader reader) {
      return new PartitionKey(reader.readVarInt(), RecordKey.decode(reader));
    }
  }

  /** Asks the leader to apply a write; {@link ReplicaReply.Written}. */
  record WriteRecord(int partition, WriteCommand command) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      command.encode(writer.writeByte(0).writeVarInt(partition));
    }
  }

  /** Reads one record; {@link ReplicaReply.Found}, or {@code not_found}. */
  record GetRecord(PartitionKey key, @Nullable List<FieldPath> fields) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      key.encode(writer.writeByte(1));
      CallCodecs.writeFields(fields, writer);
    }
  }

  /** Asks the leader to defer later writes to {@code keys}; {@link ReplicaReply.WritesHeld}. */
  record HoldWrites(int partition, List<RecordKey> keys, long holdId) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(19)
          .writeVarInt(partition)
          .writeList(keys, RecordKey::encode)
          .writeLong(holdId);
    }
  }

  /**
   * Reads several records; {@link ReplicaReply.Records}.
   *
   * @param holdId {@link #NO_HOLD}, or a hold in the keys' one partition, which the read requires
   *     and releases
   */
  record ReadRecords(List<PartitionKey> keys, @Nullable List<FieldPath> fields, long holdId)
      implements ReplicaRequest {
    public static final long NO_HOLD = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2).writeList(keys, PartitionKey::encode);
      CallCodecs.writeFields(fields, writer).writeLong(holdId);
    }
  }

  /** Asks whether records changed since they had {@code stamps}; {@link ReplicaReply.Checked}. */
  record CheckRecords(List<PartitionKey> keys, List<RecordStamp> stamps) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(3)
          .writeList(keys, PartitionKey::encode)
          .writeList(stamps, RecordStamp::encode);
    }
  }

  /**
   * Lists up to {@code limit} hits that follow {@code after}; {@link ReplicaReply.Page}.
   *
   * @param minEpoch see {@link io.curie.partition.Partition#awaitEpoch}
   */
  record ReadPage(
      BitSet partitions,
      PageSource source,
      @Nullable IndexHit after,
      int limit,
      boolean includesRecords,
      @Nullable List<FieldPath> fields,
      long minEpoch)
      implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      source.encode(CallCodecs.writePartitions(partitions, writer.writeByte(4)));
      writer.writeNullable(after, IndexHit::encode).writeVarInt(limit);
      CallCodecs.writeFields(fields, writer.writeBoolean(includesRecords)).writeVarLong(minEpoch);
    }
  }

  /** Counts in {@code partitions}; {@link ReplicaReply.Counts}. */
  record CountMatches(BitSet partitions, CountQuery query, long minEpoch)
      implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      query.encode(CallCodecs.writePartitions(partitions, writer.writeByte(5)));
      writer.writeVarLong(minEpoch);
    }
  }

  /** Asks for a recent count of the whole site; {@link ReplicaReply.SiteCounts}. */
  record CountSite(CountQuery query) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      query.encode(writer.writeByte(10));
    }
  }

  /** Looks a term up in the shard's term directory; {@link ReplicaReply.Route}. */
  record FindRoute(IndexPrefix prefix, long hash) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      prefix.encode(writer.writeByte(11));
      writer.writeVarLong(hash);
    }
  }

  /**
   * Reads the terms in {@code slices} that {@code partitions} have gained since {@code
   * logPosition}, and those of one step of {@code scan}; {@link ReplicaReply.Terms}.
   */
  record ReadTerms(BitSet partitions, BitSet slices, long logPosition, @Nullable Scan scan)
      implements ReplicaRequest {
    /** A scan of all postings of an index. {@code position} is empty at its start. */
    public record Scan(IndexPrefix prefix, byte[] position) {
      void encode(ByteWriter writer) {
        prefix.encode(writer);
        writer.writeBytes(position);
      }

      static Scan decode(ByteReader reader) {
        return new Scan(IndexPrefix.decode(reader), reader.readBytes());
      }
    }

    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writePartitions(partitions, writer.writeByte(12));
      CallCodecs.writePartitions(slices, writer)
          .writeLong(logPosition)
          .writeNullable(scan, Scan::encode);
    }
  }

  /**
   * Reads up to {@code limit} changed records; {@link ReplicaReply.Changes}.
   *
   * @param positions one for each partition in ascending order, or none to get the current ones
   */
  record ReadChanges(BitSet partitions, String table, List<Long> positions, int limit)
      implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writePartitions(partitions, writer.writeByte(6)).writeString(table);
      CallCodecs.writePositions(positions, writer).writeVarInt(limit);
    }
  }

  /** Checks the shard's replicas of {@code partitions}; {@link VerificationReport}. */
  record VerifyShard(BitSet partitions) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writePartitions(partitions, writer.writeByte(9));
    }
  }

  /** Reads the system table; {@link ReplicaReply.Definitions}. */
  record ReadCatalog(long knownDigest) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(7).writeLong(knownDigest);
    }
  }

  /**
   * Makes the shard refresh its catalog; {@link ReplicaReply.CatalogSynced}.
   *
   * @param awaitsBuild whether to give index builds a moment to finish first
   */
  record SyncCatalog(boolean awaitsBuild) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(8).writeBoolean(awaitsBuild);
    }
  }

  /** Reads from the state that {@code pinId} keeps; {@link ReplicaReply.BackedUp}. */
  record ReadBackupPage(
      int partition, long pinId, VersionVector knownSequences, @Nullable RecordKey after)
      implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      knownSequences.encode(writer.writeByte(20).writeVarInt(partition).writeLong(pinId));
      writer.writeNullable(after, RecordKey::encode);
    }
  }

  /** Asks the leader to stage a chunk of a restore; {@link ReplicaReply.Confirmed}. */
  record StageRestoredChunk(RowChunk chunk) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      chunk.encode(writer.writeByte(21));
    }
  }

  /** Selects the erased ones of {@code keys}; {@link ReplicaReply.ErasedKeys}. */
  record FindErasedKeys(List<PartitionKey> keys) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(22).writeList(keys, PartitionKey::encode);
    }
  }

  /**
   * Asks whether the shard's files are free of an erased record; {@link ReplicaReply.Confirmed}.
   */
  record CheckPurge(PartitionKey key) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      key.encode(writer.writeByte(23));
    }
  }

  /** Stops the shard's replicas for a salvage; {@link ReplicaReply.Stopped}. */
  record StopReplicas() implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(24);
    }
  }

  /** Reads from a stopped replica; {@link ReplicaReply.BackedUp}. */
  record ReadSalvagePage(int partition, @Nullable RecordKey after) implements ReplicaRequest {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(25).writeVarInt(partition).writeNullable(after, RecordKey::encode);
    }
  }
}
