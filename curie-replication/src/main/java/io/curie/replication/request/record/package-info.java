/** Reads and writes of records by key. */
package io.curie.replication.request.record;
