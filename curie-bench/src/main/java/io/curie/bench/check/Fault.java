package io.curie.bench.check;

import java.util.List;

/**
 * An interval during which a fault had an effect, on the clock of the {@link Operation}s.
 *
 * @param sites the affected sites, or for {@link Effect#SEPARATED} a group with no link to any
 *     other site
 */
record Fault(Effect effect, List<Integer> sites, long startMicros, long endMicros) {
  /** What a checker may conclude. */
  enum Effect {
    /** Nothing crosses between {@code sites} and the other sites. */
    SEPARATED,
    /** One node of the site restarts, and so loses its snapshots. */
    NODE_RESTART,
    /** Several nodes of the site restart or are replaced, so its snapshots may expire. */
    REPLICA_LOSS,
    /** The site may refuse requests. */
    MAJORITY_AT_RISK,
    /** The site must not acknowledge a write. */
    NO_MAJORITY,
    /** The site gets a new incarnation, so its cursors expire. */
    REBUILT,
    /** The site has empty disks and no link, so it must not serve any request. */
    AWAITING_SYNC
  }

  boolean covers(long fromMicros, long toMicros) {
    return startMicros < fromMicros && toMicros < endMicros;
  }

  boolean overlaps(Operation operation) {
    return overlaps(operation.startMicros(), operation.endMicros());
  }

  boolean overlaps(long fromMicros, long toMicros) {
    return startMicros <= toMicros && fromMicros <= endMicros;
  }
}
