package io.curie.control.api;

import io.curie.protocol.Encoded;

/**
 * The part of its normal reads and leaderships that a shard of the local site takes. It is a hint:
 * any replica may still serve and lead.
 *
 * @param percent from 0 to {@link #FULL}
 * @param isSlow whether it has not risen since the shard was found to be slower than its peers
 */
@Encoded
public record ShardWeight(int node, int shard, int percent, boolean isSlow) {
  public static final int FULL = 100;
}
