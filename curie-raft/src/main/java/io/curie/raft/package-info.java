/**
 * Raft without I/O, threads or clock. {@link io.curie.raft.Raft} is the entry point.
 *
 * <p>It follows Ongaro's dissertation, with pre-vote, check-quorum, learners, single-step
 * membership changes, leadership transfer and ReadIndex, and adds recovery of a replica that lost
 * acknowledged state.
 */
@NullMarked
package io.curie.raft;

import org.jspecify.annotations.NullMarked;
