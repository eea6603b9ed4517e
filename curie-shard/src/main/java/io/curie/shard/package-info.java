/**
 * Serves client requests on any shard. The shard that receives a request is its gateway: it
 * validates the request and sends {@link io.curie.shard.rpc.ReplicaRequest}s to the shards that
 * hold the partitions, itself included. In the subpackages, a service is the gateway side of an
 * operation, and an executor is its replica side.
 */
@NullMarked
package io.curie.shard;

import org.jspecify.annotations.NullMarked;
