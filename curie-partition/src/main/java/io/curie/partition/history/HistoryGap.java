package io.curie.partition.history;

import io.curie.crdt.Dot;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of {@code actor} in ({@code afterSequence}, {@code lastSequence}], whose history a
 * partition may lack because a catch-up or a restore has applied them.
 */
@Encoded
public record HistoryGap(@Fixed int actor, long afterSequence, long lastSequence) {
  boolean contains(Dot dot) {
    return dot.actor() == actor && dot.sequence() > afterSequence && dot.sequence() <= lastSequence;
  }

  /** Returns the common deltas, or null if there are none. */
  @Nullable HistoryGap intersect(@Nullable HistoryGap other) {
    if (other == null || other.actor != actor) {
      return null;
    }
    long after = Math.max(afterSequence, other.afterSequence);
    long last = Math.min(lastSequence, other.lastSequence);
    return after < last ? new HistoryGap(actor, after, last) : null;
  }

  /** Returns the smallest range that includes both ranges of one actor. Null is the empty one. */
  public static @Nullable HistoryGap span(@Nullable HistoryGap left, @Nullable HistoryGap right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return new HistoryGap(
        left.actor,
        Math.min(left.afterSequence, right.afterSequence),
        Math.max(left.lastSequence, right.lastSequence));
  }

  public boolean covers(HistoryGap other) {
    return other.equals(intersect(other));
  }

  public boolean overlaps(HistoryGap other) {
    return actor == other.actor
        && afterSequence < other.lastSequence
        && other.afterSequence < lastSequence;
  }
}
