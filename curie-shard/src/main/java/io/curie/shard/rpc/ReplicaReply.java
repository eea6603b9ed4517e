package io.curie.shard.rpc;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.multiraft.StoppedReplica;
import io.curie.partition.catchup.BackupPage;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Change;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexHit;
import io.curie.shard.catalog.Catalog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a {@link ReplicaRequest}. */
public interface ReplicaReply {
  /** The heap that the objects of one row or group take. */
  int ROW_OVERHEAD_BYTES = 128;

  void encode(ByteWriter writer);

  /** Estimates the heap that this reply holds, or returns 0 if its kind is always small. */
  default long getSizeBytes() {
    return 0;
  }

  /** Estimates the heap that a row with {@code record} holds. */
  static long estimateRowBytes(@Nullable RecordData record) {
    return record == null
        ? ROW_OVERHEAD_BYTES
        : (long) ROW_OVERHEAD_BYTES
            + record.key().length()
            + record.body().length
            + record.context().length;
  }

  static ReplicaReply decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> new Failed(ErrorCode.decode(reader), reader.readString());
      case 1 -> new NotSent();
      case 2 -> new Unknown();
      case 3 -> new NotLeader(reader.readVarInt() - 1);
      case 4 -> new Unreadable(CallCodecs.readPartitions(reader));
      case 5 -> new IndexBuilding();
      case 40 -> new TimedOut(CallCodecs.readPartitions(reader));
      case 6 -> new Written(reader.readBytes());
      case 7 -> new Found(RecordData.decode(reader));
      case 8 -> new Records(reader.readList(StampedRecord::decode), VersionVector.decode(reader));
      case 39 -> new WritesHeld();
      case 9 -> new Checked(reader.readBoolean());
      case 10 -> new Page(reader.readList(Row::decode), reader.readNullable(IndexHit::decode));
      case 11 -> Counts.decodeFields(reader);
      case 12 ->
          new Changes(
              reader.readList(Changes::decodeChange),
              CallCodecs.readPositions(reader),
              reader.readBoolean(),
              reader.readLong(),
              reader.readLong());
      case 13 -> new Definitions(reader.readNullable(Value::decode));
      case 14 -> new CatalogSynced(reader.readList(IndexDefinition::decode));
      case 15 -> VerificationReport.decode(reader);
      case 16 ->
          new SiteCounts(
              Counts.decodeFields(reader),
              reader.readList(ByteReader::readLong),
              reader.readSignedVarLong());
      case 17 ->
          new Route(CallCodecs.readPartitions(reader), reader.readList(ByteReader::readLong));
      case 18 ->
          new Terms(
              reader.readList(ByteReader::readLong),
              reader.readLong(),
              reader.readBoolean(),
              reader.readNullable(ByteReader::readBytes));
      case 20 -> new BackedUp(BackupPage.decode(reader));
      case 21 -> new Confirmed();
      case 22 -> new ErasedKeys(reader.readList(RecordKey::decode));
      case 23 -> new Stopped(reader.readList(StoppedReplica::decode), VersionVector.decode(reader));
      default -> throw new MalformedDataException("replica reply has an unknown tag");
    };
  }

  /** An error for the client, which another replica would give too. */
  record Failed(Failure failure) implements ReplicaReply {
    public Failed(ErrorCode code, String message) {
      this(new Failure(code, message));
    }

    @Override
    public void encode(ByteWriter writer) {
      failure.code().encode(writer.writeByte(0));
      writer.writeString(failure.message());
    }
  }

  /** The request never left the gateway. */
  record NotSent() implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(1);
    }
  }

  /** The request may have taken effect, or may still do so. */
  record Unknown() implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2);
    }
  }

  /** Nothing was done. The shard believes that {@code leaderNode} leads; -1 if unknown. */
  record NotLeader(int leaderNode) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeVarInt(leaderNode + 1);
    }
  }

  /** Nothing was read, because the shard cannot serve {@code partitions} now. */
  record Unreadable(BitSet partitions) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writePartitions(partitions, writer.writeByte(4));
    }
  }

  /**
   * Nothing was done in time, although the majorities are live. A read lists the late {@code
   * partitions}.
   */
  record TimedOut(BitSet partitions) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writePartitions(partitions, writer.writeByte(40));
    }
  }

  /** Nothing was read, because the shard has not finished building the index. */
  record IndexBuilding() implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(5);
    }
  }

  /** The write is durable, and {@code version} is for the client. */
  record Written(byte[] version) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(6).writeBytes(version);
    }
  }

  /** A present record. */
  record Found(RecordData record) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return estimateRowBytes(record);
    }

    @Override
    public void encode(ByteWriter writer) {
      record.encode(writer.writeByte(7));
    }
  }

  /** A record, or null if it is absent. */
  record StampedRecord(@Nullable RecordData record, RecordStamp stamp) {
    void encode(ByteWriter writer) {
      stamp.encode(writer.writeNullable(record, RecordData::encode));
    }

    static StampedRecord decode(ByteReader reader) {
      return new StampedRecord(reader.readNullable(RecordData::decode), RecordStamp.decode(reader));
    }
  }

  /**
   * The records of the requested keys, in their order.
   *
   * @param version the vector of the newest epoch that any of their partitions had reached
   */
  record Records(List<StampedRecord> records, VersionVector version) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return records.stream().mapToLong(each -> estimateRowBytes(each.record())).sum();
    }

    @Override
    public void encode(ByteWriter writer) {
      version.encode(writer.writeByte(8).writeList(records, StampedRecord::encode));
    }
  }

  /** The leader has started the hold. */
  record WritesHeld() implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(39);
    }
  }

  /** Whether all of the checked records are unchanged. */
  record Checked(boolean isUnchanged) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(9).writeBoolean(isUnchanged);
    }
  }

  /** A hit, and its record if the request includes records. */
  record Row(IndexHit hit, @Nullable RecordData record) {
    public long getSizeBytes() {
      return estimateRowBytes(record) + hit.term().length + hit.key().getSizeBytes();
    }

    void encode(ByteWriter writer) {
      hit.encode(writer);
      writer.writeNullable(record, RecordData::encode);
    }

    static Row decode(ByteReader reader) {
      return new Row(IndexHit.decode(reader), reader.readNullable(RecordData::decode));
    }
  }

  /**
   * All hits up to and including {@code end}, in order. There may be fewer than the limit.
   *
   * @param end null if no hit follows {@code rows}
   */
  record Page(List<Row> rows, @Nullable IndexHit end) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      long sizeBytes = 0;
      for (Row row : rows) {
        sizeBytes += row.getSizeBytes();
      }
      return sizeBytes;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(10).writeList(rows, Row::encode).writeNullable(end, IndexHit::encode);
    }
  }

  /**
   * The count of the records whose grouping field has the order-preserving encoding {@code term}.
   */
  record Group(byte[] term, long count) {
    void encode(ByteWriter writer) {
      writer.writeBytes(term).writeVarLong(count);
    }

    static Group decode(ByteReader reader) {
      return new Group(reader.readBytes(), reader.readVarLong());
    }
  }

  /** The count of matching records, and the groups if the request asks for them. */
  record Counts(long total, List<Group> groups) implements ReplicaReply {
    public static Counts of(long total, Map<byte[], Long> countsByTerm) {
      List<Group> groups = new ArrayList<>(countsByTerm.size());
      countsByTerm.forEach((term, count) -> groups.add(new Group(term, count)));
      return new Counts(total, groups);
    }

    @Override
    public long getSizeBytes() {
      return groups.stream().mapToLong(group -> ROW_OVERHEAD_BYTES + group.term().length).sum();
    }

    @Override
    public void encode(ByteWriter writer) {
      encodeFields(writer.writeByte(11));
    }

    private ByteWriter encodeFields(ByteWriter writer) {
      return writer.writeVarLong(total).writeList(groups, Group::encode);
    }

    private static Counts decodeFields(ByteReader reader) {
      return new Counts(reader.readVarLong(), reader.readList(Group::decode));
    }
  }

  /**
   * The sum of the shards' counts.
   *
   * @param asOfMillis per site, the time up to which its writes are included
   * @param validNanos for how much longer it may serve new requests
   */
  record SiteCounts(Counts counts, List<Long> asOfMillis, long validNanos) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return counts.getSizeBytes();
    }

    public SiteCounts withValidNanos(long newValidNanos) {
      return new SiteCounts(counts, asOfMillis, newValidNanos);
    }

    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writeLongs(asOfMillis, counts.encodeFields(writer.writeByte(16)))
          .writeSignedVarLong(validNanos);
    }
  }

  /**
   * The partitions that a query must ask.
   *
   * @param asOfMillis per site, the time up to which its writes have no match in other partitions
   */
  record Route(BitSet partitions, List<Long> asOfMillis) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writePartitions(partitions, writer.writeByte(17));
      CallCodecs.writeLongs(asOfMillis, writer);
    }
  }

  /**
   * Term entries from a shard's log, up to {@code logPosition}, and from a step of a scan.
   *
   * @param hasGap whether entries are missing, so that all scans must start again
   * @param scanPosition where the scan continues, or null at its end
   */
  record Terms(List<Long> entries, long logPosition, boolean hasGap, byte @Nullable [] scanPosition)
      implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      CallCodecs.writeLongs(entries, writer.writeByte(18))
          .writeLong(logPosition)
          .writeBoolean(hasGap);
      writer.writeNullable(scanPosition, (position, output) -> output.writeBytes(position));
    }
  }

  /**
   * The changes up to {@code positions}, and whether any partition has changes beyond its own.
   *
   * @param startDigest the sum of the partitions' branch ids at the requested positions
   * @param endDigest that sum at {@code positions}
   */
  record Changes(
      List<Change> changes, List<Long> positions, boolean hasMore, long startDigest, long endDigest)
      implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return changes.stream().mapToLong(change -> estimateRowBytes(change.record())).sum();
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(12).writeList(changes, Changes::encodeChange);
      CallCodecs.writePositions(positions, writer).writeBoolean(hasMore);
      writer.writeLong(startDigest).writeLong(endDigest);
    }

    private static void encodeChange(Change change, ByteWriter writer) {
      writer.writeString(change.key()).writeNullable(change.record(), RecordData::encode);
    }

    private static Change decodeChange(ByteReader reader) {
      return new Change(reader.readString(), reader.readNullable(RecordData::decode));
    }
  }

  /** The content of a {@link Catalog}, or null if the caller's digest is current. */
  record Definitions(@Nullable Value definitions) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(13).writeNullable(definitions, Value::encode);
    }
  }

  /** The indexes that the shard has yet to build. */
  record CatalogSynced(List<IndexDefinition> buildingIndexes) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(14).writeList(buildingIndexes, IndexDefinition::encode);
    }
  }

  /** A page of a pinned state. */
  record BackedUp(BackupPage page) implements ReplicaReply {
    @Override
    public long getSizeBytes() {
      return page.rows().length;
    }

    @Override
    public void encode(ByteWriter writer) {
      page.encode(writer.writeByte(20));
    }
  }

  /** The shard's stopped replicas, and epochs that cover their states. */
  record Stopped(List<StoppedReplica> replicas, VersionVector version) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      version.encode(writer.writeByte(23).writeList(replicas, StoppedReplica::encode));
    }
  }

  /** What the request asked for is done. */
  record Confirmed() implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(21);
    }
  }

  /** The requested keys whose records are erased. */
  record ErasedKeys(List<RecordKey> keys) implements ReplicaReply {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(22).writeList(keys, RecordKey::encode);
    }
  }
}
