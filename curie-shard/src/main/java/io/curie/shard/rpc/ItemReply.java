package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** The reply to the item at {@code itemIndex} of a {@link ReplicaRequest.ReadBundle}. */
public record ItemReply(int itemIndex, ReplicaReply reply) {
  public void encode(ByteWriter writer) {
    ReplicaReplyCodec.encode(reply, writer.writeVarInt(itemIndex));
  }

  public static ItemReply decode(ByteReader reader) {
    return new ItemReply(reader.readVarInt(), ReplicaReplyCodec.decode(reader));
  }
}
