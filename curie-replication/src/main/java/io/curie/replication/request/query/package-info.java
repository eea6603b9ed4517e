/** Reads that span partitions: index queries, counts, scans, conflict lists and the change feed. */
@NullMarked
package io.curie.replication.request.query;

import org.jspecify.annotations.NullMarked;
