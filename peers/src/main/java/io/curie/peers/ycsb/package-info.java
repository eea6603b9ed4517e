/** YCSB bindings. The property {@code directory} locates the cluster, whose first site they use. */
package io.curie.peers.ycsb;
