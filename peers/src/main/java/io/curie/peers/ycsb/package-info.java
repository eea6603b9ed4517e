/** YCSB bindings. The property {@code directory} locates the cluster, whose first site they use. */
@NullMarked
package io.curie.peers.ycsb;

import org.jspecify.annotations.NullMarked;
