package io.curie.control.api;

import io.curie.protocol.Encoded;

/**
 * The state of the background scrub on some shards.
 *
 * @param pendingCount replicas and indexes whose check is due or running
 * @param replicaMismatchCount mismatches between replicas in the last 24 hours
 * @param indexMismatchCount wrong indexes in the last 24 hours
 */
@Encoded
public record ScrubStatus(int pendingCount, int replicaMismatchCount, int indexMismatchCount) {
  public static final ScrubStatus EMPTY = new ScrubStatus(0, 0, 0);

  public ScrubStatus add(ScrubStatus other) {
    return new ScrubStatus(
        pendingCount + other.pendingCount,
        replicaMismatchCount + other.replicaMismatchCount,
        indexMismatchCount + other.indexMismatchCount);
  }
}
