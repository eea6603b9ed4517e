package io.curie.raft;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;

/**
 * The state that must be durable before a message reveals it.
 *
 * @param votedFor the node that has this replica's vote in {@code term}, or {@link Raft#NO_NODE}
 * @param incarnation a random id that changes whenever the replica may have lost state
 */
@Encoded
public record HardState(
    long term, @Signed int votedFor, @Fixed int incarnation, Integrity integrity) {
  HardState withVote(long newTerm, int node) {
    return new HardState(newTerm, node, incarnation, integrity);
  }
}
