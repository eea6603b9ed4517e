package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of a group. It may be lost, duplicated or reordered. */
public sealed interface RaftMessage {
  /** Returns the sender's term; in a pre-vote request or grant, the term of the campaign. */
  long term();

  /**
   * Replicates {@code entries} after {@code previousIndex}. Without entries it is a heartbeat.
   *
   * @param replicatedIndex the last index that every member has, up to which logs may be compacted
   * @param recoveredIncarnation the receiver's incarnation, once that may stop recovering
   * @param isDurable whether the sender has synced its log through these entries
   */
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      List<Entry> entries,
      long commitIndex,
      long replicatedIndex,
      @Nullable Integer recoveredIncarnation,
      boolean isDurable)
      implements RaftMessage {
    public long getSizeBytes() {
      long sizeBytes = 0;
      for (Entry entry : entries) {
        sizeBytes += entry.getSizeBytes();
      }
      return sizeBytes;
    }
  }

  /** The meaning of an {@link AppendReply}'s index. The ordinals are part of the wire format. */
  enum AppendStatus {
    /** The follower's log matches the leader's, and is durable, up to the index. */
    ACCEPTED,
    /** The logs did not match. The leader should resend the entries after the index. */
    REJECTED,
    /** The follower has no valid state. It needs a snapshot at or after its commit index. */
    NEEDS_SNAPSHOT
  }

  /** Its {@code integrity} is {@code UNCONFIRMED} only if the sender has voted for this leader. */
  record AppendReply(
      long term,
      AppendStatus status,
      long index,
      int incarnation,
      Integrity integrity,
      boolean hasDiskSpace)
      implements RaftMessage {}

  record VoteRequest(long term, boolean isPreVote, long lastIndex, long lastTerm)
      implements RaftMessage {
    public VoteReply createAbstention() {
      return new VoteReply(term, isPreVote, Vote.ABSTAINED);
    }
  }

  /** The answer to a {@link VoteRequest}. The ordinals are part of the wire format. */
  enum Vote {
    DENIED,
    GRANTED,
    /** A grant by a replica that is {@link Integrity#UNCONFIRMED}. */
    UNCONFIRMED,
    /** The sender has no state that a candidate would have to wait for. */
    ABSTAINED
  }

  record VoteReply(long term, boolean isPreVote, Vote vote) implements RaftMessage {}

  /** Tells the target of a leadership transfer to campaign without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** Asks a follower whether it is still in {@code term}. */
  record ReadProbe(long term, long round) implements RaftMessage {}

  record ReadProbeReply(long term, long round) implements RaftMessage {}

  /** Asks the leader for the index that a follower must apply before it reads. */
  record ReadIndexRequest(long term, long round) implements RaftMessage {}

  record ReadIndexReply(long term, long round, long commitIndex, long tag) implements RaftMessage {}

  @SuppressWarnings("EnumOrdinal")
  default void encode(ByteWriter writer) {
    writer.writeVarLong(term());
    switch (this) {
      case Append append ->
          writer
              .writeByte(0)
              .writeVarLong(append.previousIndex)
              .writeVarLong(append.previousTerm)
              .writeList(append.entries, Entry::encode)
              .writeVarLong(append.commitIndex)
              .writeVarLong(append.replicatedIndex)
              .writeNullable(append.recoveredIncarnation, (id, output) -> output.writeInt(id))
              .writeBoolean(append.isDurable);
      case AppendReply reply ->
          writer
              .writeByte(1)
              .writeByte(reply.status.ordinal())
              .writeVarLong(reply.index)
              .writeInt(reply.incarnation)
              .writeByte(reply.integrity.ordinal())
              .writeBoolean(reply.hasDiskSpace);
      case VoteRequest request ->
          writer
              .writeByte(2)
              .writeBoolean(request.isPreVote)
              .writeVarLong(request.lastIndex)
              .writeVarLong(request.lastTerm);
      case VoteReply reply ->
          writer.writeByte(3).writeBoolean(reply.isPreVote).writeByte(reply.vote.ordinal());
      case TimeoutNow _ -> writer.writeByte(4);
      case ReadProbe probe -> writer.writeByte(5).writeVarLong(probe.round);
      case ReadProbeReply reply -> writer.writeByte(6).writeVarLong(reply.round);
      case ReadIndexRequest request -> writer.writeByte(7).writeVarLong(request.round);
      case ReadIndexReply reply ->
          writer
              .writeByte(8)
              .writeVarLong(reply.round)
              .writeVarLong(reply.commitIndex)
              .writeVarLong(reply.tag);
    }
  }

  static RaftMessage decode(ByteReader reader) {
    long term = reader.readVarLong();
    int tag = reader.readByte();
    return switch (tag) {
      case 0 ->
          new Append(
              term,
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(Entry::decode),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readNullable(ByteReader::readInt),
              reader.readBoolean());
      case 1 ->
          new AppendReply(
              term,
              decodeEnum(reader, AppendStatus.values()),
              reader.readVarLong(),
              reader.readInt(),
              decodeEnum(reader, Integrity.values()),
              reader.readBoolean());
      case 2 ->
          new VoteRequest(term, reader.readBoolean(), reader.readVarLong(), reader.readVarLong());
      case 3 -> new VoteReply(term, reader.readBoolean(), decodeEnum(reader, Vote.values()));
      case 4 -> new TimeoutNow(term);
      case 5 -> new ReadProbe(term, reader.readVarLong());
      case 6 -> new ReadProbeReply(term, reader.readVarLong());
      case 7 -> new ReadIndexRequest(term, reader.readVarLong());
      case 8 ->
          new ReadIndexReply(
              term, reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
      default -> throw new MalformedDataException("Raft message tag=" + tag + " is unknown");
    };
  }

  static <T> T decodeEnum(ByteReader reader, T[] values) {
    int ordinal = reader.readByte();
    if (ordinal >= values.length) {
      throw new MalformedDataException("ordinal=" + ordinal + " is unknown");
    }
    return values[ordinal];
  }
}
