/** Reads and writes of records by key. */
@NullMarked
package io.curie.shard.record;

import org.jspecify.annotations.NullMarked;
