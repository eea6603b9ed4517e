/** Each shard's cached copy of the catalog, and the index builds that follow it. */
@NullMarked
package io.curie.shard.catalog.cache;

import org.jspecify.annotations.NullMarked;
