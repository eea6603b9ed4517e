package io.curie.partition.stream;

import io.curie.crdt.VersionVector;
import java.util.List;

/** Keeps a partition from streaming with a site that holds other deltas under the same dots. */
public interface StatusVerifier {
  /** Returns the tips for the next outgoing status. */
  List<BranchTip> listTips();

  /** Returns the branch of an applied or staged delta, or {@link BranchTip#UNKNOWN_BRANCH}. */
  long findBranchId(int actor, long sequence);

  /** Returns the epochs that the partition has applied. */
  VersionVector getAdmittedEpochs();

  /** Returns the actors whose deltas beyond the admitted epochs have been dropped. */
  List<Integer> getClosedActors();

  /** Returns whether the sender of {@code status} may exchange deltas and seals with this site. */
  boolean verifyStatus(StreamMessage.Status status);
}
