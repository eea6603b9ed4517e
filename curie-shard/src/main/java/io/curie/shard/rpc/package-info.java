/**
 * Calls between the shards of one site: their messages, at-most-once delivery, the choice of
 * replicas, and retries.
 */
@NullMarked
package io.curie.shard.rpc;

import org.jspecify.annotations.NullMarked;
