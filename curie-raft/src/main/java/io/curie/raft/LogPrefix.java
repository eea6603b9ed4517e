package io.curie.raft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** Summarizes the committed entries up to {@code index}, which a snapshot replaces. */
public record LogPrefix(long index, long term, Membership membership) {
  public void encode(ByteWriter writer) {
    membership.encode(writer.writeVarLong(index).writeVarLong(term));
  }

  public static LogPrefix decode(ByteReader reader) {
    return new LogPrefix(reader.readVarLong(), reader.readVarLong(), Membership.decode(reader));
  }
}
