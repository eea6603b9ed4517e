package io.curie.partition.history;

import io.curie.crdt.Dot;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/**
 * The deltas of {@code actor} in ({@code afterSequence}, {@code lastSequence}], whose history a
 * partition may lack because a catch-up or a restore has applied them.
 */
@Encoded
public record HistoryGap(@Fixed int actor, long afterSequence, long lastSequence) {
  boolean contains(Dot dot) {
    return dot.actor() == actor && dot.sequence() > afterSequence && dot.sequence() <= lastSequence;
  }

  public boolean overlaps(HistoryGap other) {
    return actor == other.actor
        && afterSequence < other.lastSequence
        && other.afterSequence < lastSequence;
  }
}
