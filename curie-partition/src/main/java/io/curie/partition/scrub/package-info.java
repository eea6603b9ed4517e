/** The background comparison of a shard's replicas and indexes, and their repair. */
@NullMarked
package io.curie.partition.scrub;

import org.jspecify.annotations.NullMarked;
