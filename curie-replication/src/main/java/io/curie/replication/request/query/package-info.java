/** Reads that span partitions: index queries, counts, scans, conflict lists and the change feed. */
package io.curie.replication.request.query;
