/**
 * Collects the index reads of a large site into bundles, so that each shard gets one call, and
 * passes one read barrier, for all queries of a turn. See journal/query-bundles.md.
 *
 * <p>A bundle leaves after all of its reads have arrived, so its barriers follow each of them.
 * Turns, clocks and schedules decide only which reads share a bundle, never an answer.
 */
@NullMarked
package io.curie.shard.bundle;

import org.jspecify.annotations.NullMarked;
