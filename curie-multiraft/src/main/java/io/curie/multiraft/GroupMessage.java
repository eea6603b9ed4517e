package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.raft.LogPrefix;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between the group hosts of two shards with the same index in one site. */
public sealed interface GroupMessage extends Message {
  /** A Raft message of one group. */
  record Envelope(int groupId, RaftMessage message) {
    void encode(ByteWriter writer) {
      message.encode(writer.writeVarInt(groupId));
    }

    static Envelope decode(ByteReader reader) {
      return new Envelope(reader.readVarInt(), RaftMessage.decode(reader));
    }
  }

  /**
   * All Raft messages of one event loop iteration for one peer.
   *
   * @param siteId see {@link GroupHost#setSiteId}
   * @param senderMark the sender's durable mark; position 0 until it has checked the receiver's
   *     {@code observedMark}
   * @param receiverGeneration the receiver's generation as the sender knows it. If it is current,
   *     the batch was sent after the receiver started.
   * @param observedMark the highest mark that the sender has seen from the receiver
   */
  record Batch(
      int siteId,
      LogMark senderMark,
      long receiverGeneration,
      LogMark observedMark,
      List<Envelope> envelopes)
      implements GroupMessage {
    @Override
    public void encode(ByteWriter writer) {
      senderMark.encode(writer.writeByte(0).writeInt(siteId));
      observedMark.encode(writer.writeLong(receiverGeneration));
      writer.writeList(envelopes, Envelope::encode);
    }
  }

  /** Identifies one snapshot transfer. Later transfers to a replica have higher ids. */
  record TransferId(int groupId, long term, long tick) {
    boolean isAfter(TransferId other) {
      return term == other.term ? tick > other.tick : term > other.term;
    }

    void encode(ByteWriter writer) {
      writer.writeVarInt(groupId).writeVarLong(term).writeVarLong(tick);
    }

    static TransferId decode(ByteReader reader) {
      return new TransferId(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /** Message 0 of a transfer. It is acknowledged once the receiver has cleared its state. */
  record SnapshotOffer(TransferId id, LogPrefix prefix, LogPrefix senderBase)
      implements GroupMessage {
    @Override
    public void encode(ByteWriter writer) {
      id.encode(writer.writeByte(1));
      prefix.encode(writer);
      senderBase.encode(writer);
    }
  }

  /**
   * A later message of a transfer. The one that ends the state has no data, and is acknowledged
   * once durable. Those after it each hold an encoded {@link RaftMessage.Append}.
   */
  record SnapshotChunk(TransferId id, long sequence, byte @Nullable [] data)
      implements GroupMessage {
    @Override
    public void encode(ByteWriter writer) {
      id.encode(writer.writeByte(2));
      writer
          .writeVarLong(sequence)
          .writeNullable(data, (bytes, output) -> output.writeBytes(bytes));
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Acknowledges the messages before {@code nextSequence}, or aborts with {@link #REJECTED}. */
  record SnapshotReply(TransferId id, long nextSequence) implements GroupMessage {
    static final long REJECTED = -1;

    @Override
    public void encode(ByteWriter writer) {
      id.encode(writer.writeByte(3));
      writer.writeSignedVarLong(nextSequence);
    }
  }

  /** Tells a leader that the sender has charged the background entries up to {@code index}. */
  record CreditGrant(int groupId, long index) implements GroupMessage {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(4).writeVarInt(groupId).writeVarLong(index);
    }
  }

  static GroupMessage decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 ->
          new Batch(
              reader.readInt(),
              LogMark.decode(reader),
              reader.readLong(),
              LogMark.decode(reader),
              reader.readList(Envelope::decode));
      case 1 ->
          new SnapshotOffer(
              TransferId.decode(reader), LogPrefix.decode(reader), LogPrefix.decode(reader));
      case 2 ->
          new SnapshotChunk(
              TransferId.decode(reader),
              reader.readVarLong(),
              reader.readNullable(ByteReader::readBytes));
      case 3 -> new SnapshotReply(TransferId.decode(reader), reader.readSignedVarLong());
      case 4 -> new CreditGrant(reader.readVarInt(), reader.readVarLong());
      default -> throw new MalformedDataException("group message tag=" + tag + " is unknown");
    };
  }
}
