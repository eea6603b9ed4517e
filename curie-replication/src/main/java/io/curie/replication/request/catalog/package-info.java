/** The definitions of tables, indexes and credentials, and each shard's cached copy of them. */
package io.curie.replication.request.catalog;
