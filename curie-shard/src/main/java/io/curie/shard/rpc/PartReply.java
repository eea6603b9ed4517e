package io.curie.shard.rpc;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.BitSet;

/** What one shard has answered to an {@link IndexRead} about {@code partitions}. */
public record PartReply(BitSet partitions, ReplicaReply reply) {
  public void encode(ByteWriter writer) {
    ReplicaReplyCodec.encode(reply, writer.writeBitSet(partitions));
  }

  public static PartReply decode(ByteReader reader) {
    return new PartReply(reader.readBitSet(), ReplicaReplyCodec.decode(reader));
  }
}
