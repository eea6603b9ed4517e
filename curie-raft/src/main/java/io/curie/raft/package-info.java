/** Raft core. */
package io.curie.raft;
