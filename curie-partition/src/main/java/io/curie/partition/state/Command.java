package io.curie.partition.state;

import io.curie.control.api.Epoch;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.ChangeIndex;
import io.curie.partition.catchup.Row;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.StreamEntry;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.work.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a partition's Raft log: a tag byte, then the components in order. */
public sealed interface Command {
  /** Evaluates a client's write. The timestamp only chooses which concurrent value is displayed. */
  record Write(WriteCommand write, long timestampMillis) implements Command {}

  /**
   * Moves the partition to {@code epoch}, through every admission and pin on the way.
   *
   * @param isVersion1 whether the change feed gets an entry per delta that changes its record, as
   *     in format version 1, instead of one per admitted key
   */
  record Advance(Epoch epoch, boolean isVersion1) implements Command {}

  /** Stages deltas of another site's stream. */
  record StageDeltas(DeltaRun run) implements Command {}

  /** Stages rows of a catch-up. */
  record StageRows(RowChunk chunk) implements Command {}

  /** Like {@link StageRows}, as format version 1 proposed it. */
  record StageVersion1Rows(RowChunk chunk) implements Command {}

  /**
   * Runs {@link StagedRows#runStep}.
   *
   * @param isUrgent whether an admission may be waiting for it
   */
  record ApplyRows(int keyCount, boolean isUrgent) implements Command {}

  /** Prunes the backlog and the change index; see {@link ChangeIndex#prune}. */
  record PruneBacklog(VersionVector acknowledged, VersionVector delivered) implements Command {}

  /**
   * Prunes, in {@code keys}, the floors of {@code owner}'s runs that {@code seenByOwner} covers.
   */
  record PruneFloors(int owner, VersionVector seenByOwner, List<RecordKey> keys)
      implements Command {
    public static CrdtRecord prune(CrdtRecord record, int owner, VersionVector seenByOwner) {
      return record.pruneFloors(
          (runOwner, floor) -> runOwner == owner && floor.isCoveredBy(seenByOwner));
    }
  }

  /** Starts a new generation of idempotency records, and drops the one before the last. */
  record RotateIdempotency() implements Command {}

  /** Makes each replica hash the records that follow {@code after}; see {@code ReplicaScrub}. */
  record Scrub(long stepId, int leaderNode, @Nullable RecordKey after) implements Command {}

  /** Makes the replica on {@code node}, which differs from the others, discard its state. */
  record Discard(int node) implements Command {}

  /**
   * Precedes a leader's first write; see {@link BranchHistory}.
   *
   * @param mayFollowRollback whether all replicas may have restarted since the last write
   */
  record StartBranch(long id, boolean mayFollowRollback) implements Command {}

  /** Is a leader's first command; see {@link FeedLineage}. */
  record StartFeedBranch(long id) implements Command {}

  default byte[] toBytes() {
    var writer =
        new ByteWriter(
            this instanceof StageDeltas stage ? stage.run().getByteCount() * 9 / 8 + 32 : 256);
    switch (this) {
      case Write(WriteCommand write, long timestampMillis) -> {
        write.encode(writer.writeByte(0));
        writer.writeSignedVarLong(timestampMillis);
      }
      case Advance(Epoch epoch, boolean isVersion1) ->
          epoch.encode(writer.writeByte(isVersion1 ? 1 : 10));
      case StageDeltas(DeltaRun run) -> run.encode(writer.writeByte(2));
      case StageRows(RowChunk chunk) -> chunk.encode(writer.writeByte(8));
      case StageVersion1Rows(RowChunk chunk) -> chunk.encode(writer.writeByte(3));
      case ApplyRows(int keyCount, boolean isUrgent) ->
          writer.writeByte(isUrgent ? 9 : 4).writeVarInt(keyCount);
      case PruneBacklog(VersionVector acknowledged, VersionVector delivered) -> {
        acknowledged.encode(writer.writeByte(5));
        delivered.encode(writer);
      }
      case PruneFloors(int owner, VersionVector seenByOwner, List<RecordKey> keys) -> {
        seenByOwner.encode(writer.writeByte(6).writeInt(owner));
        writer.writeList(keys, RecordKey::encode);
      }
      case RotateIdempotency _ -> writer.writeByte(7);
      case Scrub(long stepId, int leaderNode, RecordKey after) ->
          writer
              .writeByte(16)
              .writeLong(stepId)
              .writeVarInt(leaderNode)
              .writeNullable(after, RecordKey::encode);
      case Discard(int node) -> writer.writeByte(17).writeVarInt(node);
      case StartBranch(long id, boolean mayFollowRollback) ->
          writer.writeByte(18).writeLong(id).writeBoolean(mayFollowRollback);
      case StartFeedBranch(long id) -> writer.writeByte(19).writeLong(id);
    }
    return writer.toByteArray();
  }

  /** Returns the class of the encoded command. */
  static WorkClass getWorkClass(byte[] bytes) {
    return switch (bytes[0]) {
      case 1, 2, 10 -> WorkClass.REMOTE_APPLY;
      case 3, 8, 9 -> WorkClass.CATCH_UP_RECEIVE;
      case 4 -> WorkClass.WRITE_BACK;
      case 6 -> WorkClass.CLEANUP;
      case 16 -> WorkClass.SCRUB;
      default -> WorkClass.LOG_APPLY;
    };
  }

  /** Returns the keys whose records the encoded command reads, now or at its admission. */
  static List<RecordKey> listReadKeys(byte[] bytes) {
    var reader = new ByteReader(bytes);
    return switch (reader.readByte()) {
      case 0 -> List.of(RecordKey.decode(reader));
      case 2 ->
          DeltaRun.decode(reader).entries().stream()
              .map(entry -> StreamEntry.readKey(new ByteReader(entry)))
              .toList();
      case 6 -> ((PruneFloors) fromBytes(bytes)).keys();
      case 8 -> Row.decodeKeys(RowChunk.decode(reader).rows());
      default -> List.of();
    };
  }

  static Command fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    return switch (reader.readByte()) {
      case 0 -> new Write(WriteCommand.decode(reader), reader.readSignedVarLong());
      case 1 -> new Advance(Epoch.decode(reader), true);
      case 2 -> new StageDeltas(DeltaRun.decode(reader));
      case 3 -> new StageVersion1Rows(RowChunk.decode(reader));
      case 4 -> new ApplyRows(reader.readVarInt(), false);
      case 5 -> new PruneBacklog(VersionVector.decode(reader), VersionVector.decode(reader));
      case 6 ->
          new PruneFloors(
              reader.readInt(), VersionVector.decode(reader), reader.readList(RecordKey::decode));
      case 7 -> new RotateIdempotency();
      case 8 -> new StageRows(RowChunk.decode(reader));
      case 9 -> new ApplyRows(reader.readVarInt(), true);
      case 10 -> new Advance(Epoch.decode(reader), false);
      case 16 ->
          new Scrub(reader.readLong(), reader.readVarInt(), reader.readNullable(RecordKey::decode));
      case 17 -> new Discard(reader.readVarInt());
      case 18 -> new StartBranch(reader.readLong(), reader.readBoolean());
      case 19 -> new StartFeedBranch(reader.readLong());
      default -> throw new MalformedDataException("partition command has an unknown tag");
    };
  }
}
