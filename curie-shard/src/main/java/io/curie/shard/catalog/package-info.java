/** The definitions of tables, indexes and credentials. */
@NullMarked
package io.curie.shard.catalog;

import org.jspecify.annotations.NullMarked;
