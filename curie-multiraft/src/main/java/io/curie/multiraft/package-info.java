/** Runs the Raft groups of a shard over its shared log, store and connections. */
@NullMarked
package io.curie.multiraft;

import org.jspecify.annotations.NullMarked;
