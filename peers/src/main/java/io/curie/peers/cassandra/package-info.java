/** Runs the registry workload on Apache Cassandra. */
package io.curie.peers.cassandra;
