package io.curie.partition.stream;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;

/**
 * The last delta of {@code actor} that a partition has applied or staged.
 *
 * @param branchId the id of the leadership that wrote it, or {@link #UNKNOWN_BRANCH}
 */
@Encoded
public record BranchTip(@Fixed int actor, long sequence, @Fixed long branchId) {
  public static final long UNKNOWN_BRANCH = 0;

  /** Returns whether two branch ids are both known, and differ. */
  public static boolean areDifferent(long firstId, long secondId) {
    return firstId != secondId && firstId != UNKNOWN_BRANCH && secondId != UNKNOWN_BRANCH;
  }
}
