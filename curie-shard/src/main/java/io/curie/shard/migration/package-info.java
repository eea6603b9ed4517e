/** Converts what earlier releases stored for a shard. */
@NullMarked
package io.curie.shard.migration;

import org.jspecify.annotations.NullMarked;
