/** Runs the Raft groups of a shard over its shared log, store and connections. */
package io.curie.replication.group;
