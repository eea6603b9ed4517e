/** The definitions of tables, indexes and credentials, and each shard's cached copy of them. */
@NullMarked
package io.curie.replication.request.catalog;

import org.jspecify.annotations.NullMarked;
