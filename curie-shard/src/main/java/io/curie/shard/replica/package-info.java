/** Reads of the local replicas: read barriers, and the rendering of records for clients. */
@NullMarked
package io.curie.shard.replica;

import org.jspecify.annotations.NullMarked;
