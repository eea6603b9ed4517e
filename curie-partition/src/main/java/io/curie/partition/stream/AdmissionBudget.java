package io.curie.partition.stream;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds one admission of a shard, whose queries wait while it is merged. The leaders divide the
 * bound in proportion to their staged deltas, so each offers about as many epochs.
 */
public final class AdmissionBudget {
  private static final int MAX_DELTAS_PER_ACTOR = 4096;

  private final Map<Integer, Long> stagedCountsByActor = new HashMap<>();

  /** {@code deltaCount} is negative for deltas that are admitted, or whose leader has stopped. */
  void addStagedDeltas(int actor, long deltaCount) {
    stagedCountsByActor.merge(actor, deltaCount, Long::sum);
  }

  /** Returns the positive share of a leader that has added {@code stagedCount} deltas. */
  long getShare(int actor, long stagedCount) {
    return stagedCount == 0
        ? 1
        : Math.ceilDiv(
            MAX_DELTAS_PER_ACTOR * stagedCount,
            stagedCountsByActor.getOrDefault(actor, stagedCount));
  }
}
