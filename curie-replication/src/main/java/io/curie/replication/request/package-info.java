/**
 * Serves client requests on any shard. The shard that receives a request is its gateway: it
 * validates the request and sends {@link io.curie.replication.request.ReplicaRequest}s to the
 * shards that hold the partitions, itself included.
 */
package io.curie.replication.request;
