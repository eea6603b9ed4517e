/**
 * Finds the partitions that may hold a selective term, so that a lookup in a large site need not
 * ask a third of its shards. See journal/term-routing.md.
 *
 * <p>Terms are hashed into one slice per partition, and each replica of that partition keeps the
 * slice in its {@link io.curie.shard.routing.TermDirectory}. Directories are soft state: they are
 * filled from the shards' indexes, on demand or after a restart, and a partition about which a
 * directory has no recent information is always asked.
 */
@NullMarked
package io.curie.shard.routing;

import org.jspecify.annotations.NullMarked;
