/** Reads that span partitions: index queries, counts, scans, conflict lists and the change feed. */
@NullMarked
package io.curie.shard.query;

import org.jspecify.annotations.NullMarked;
