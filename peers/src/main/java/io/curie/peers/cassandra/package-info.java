/** Runs the registry workload on Apache Cassandra. */
@NullMarked
package io.curie.peers.cassandra;

import org.jspecify.annotations.NullMarked;
