package io.curie.partition.scrub;

import io.curie.multiraft.Group;

/** Receives the mismatches that the comparison of replicas finds. */
public interface ScrubFindings {
  /** Reports that the local {@code replica} differs from all others, which agree. */
  void onWrongReplica(Group<?> replica);

  /** Reports that the replicas of {@code partition} differ, and that none can be discarded now. */
  void onUnresolvedMismatch(int partition);
}
