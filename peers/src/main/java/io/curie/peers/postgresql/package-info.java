/** Runs the registry workload on PostgreSQL. */
@NullMarked
package io.curie.peers.postgresql;

import org.jspecify.annotations.NullMarked;
