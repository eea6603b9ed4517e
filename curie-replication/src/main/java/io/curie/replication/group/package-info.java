/** Runs the Raft groups of a shard over its shared log, store and connections. */
@NullMarked
package io.curie.replication.group;

import org.jspecify.annotations.NullMarked;
