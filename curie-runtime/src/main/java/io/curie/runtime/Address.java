package io.curie.runtime;

import io.curie.protocol.Encoded;

/** Names one shard: the site's index, the node's id within the site, and the shard's index. */
@Encoded
public record Address(int site, int node, int shard) {
  /** Returns the shard with the same index on {@code otherNode} of the same site. */
  public Address withNode(int otherNode) {
    return new Address(site, otherNode, shard);
  }

  /** Returns the shard with index {@code otherShard} on the same node. */
  public Address withShard(int otherShard) {
    return otherShard == shard ? this : new Address(site, node, otherShard);
  }
}
