package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * The state that must be durable before a message reveals it.
 *
 * @param votedFor the node that has this replica's vote in {@code term}, or {@link Raft#NO_NODE}
 * @param incarnation a random id that changes whenever the replica may have lost state
 */
public record HardState(long term, int votedFor, int incarnation, Integrity integrity) {
  HardState withVote(long newTerm, int node) {
    return new HardState(newTerm, node, incarnation, integrity);
  }

  @SuppressWarnings("EnumOrdinal")
  void encode(ByteWriter writer) {
    writer.writeVarLong(term).writeSignedVarLong(votedFor);
    writer.writeInt(incarnation).writeByte(integrity.ordinal());
  }

  static HardState decode(ByteReader reader) {
    return new HardState(
        reader.readVarLong(),
        (int) reader.readSignedVarLong(),
        reader.readInt(),
        RaftMessage.decodeEnum(reader, Integrity.values()));
  }
}
