package io.curie.runtime;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/** Names one shard: the site's index, the node's id within the site, and the shard's index. */
public record Address(int site, int node, int shard) {
  /** Returns the shard with the same index on {@code otherNode} of the same site. */
  public Address withNode(int otherNode) {
    return new Address(site, otherNode, shard);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(site).writeVarInt(node).writeVarInt(shard);
  }

  public static Address decode(ByteReader reader) {
    return new Address(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
  }
}
