package io.curie.partition.state;

import io.curie.crdt.Dot;
import io.curie.crdt.Fork;
import io.curie.protocol.Encoded;
import io.curie.protocol.FieldPath;

/**
 * The deltas of a batch whose intent has survived a restart of all replicas. If that restart was a
 * rollback, the lost history has ended the same attempt under other dots, and a rejoin must not add
 * these as well.
 *
 * @param commonSequence the last delta before that restart
 */
@Encoded
record RestartedCommit(
    @Encoded.Fixed int actor,
    long epoch,
    long commonSequence,
    long firstSequence,
    long lastSequence) {
  static final InternalRecords<RestartedCommit> RECORDS =
      new InternalRecords<>(
          "_batches",
          FieldPath.parse("commits"),
          RestartedCommitCodec::encode,
          RestartedCommitCodec::decode);

  boolean containsDot(Dot dot) {
    return dot.actor() == actor
        && dot.sequence() >= firstSequence
        && dot.sequence() <= lastSequence;
  }

  /**
   * Returns whether {@code cluster} holds the original history of this intent, to the end of its
   * epoch. A history that starts with a restart at {@code fork} may never have had the intent.
   */
  boolean isSupersededIn(PartitionMetadata cluster, Fork fork) {
    long forkSequence = fork.lastCommonSequence();
    if (fork.actor() != actor
        || forkSequence < commonSequence
        || forkSequence >= Math.min(firstSequence, cluster.getSequences().get(actor))
        || cluster.getEpochs().get(actor) < epoch) {
      return false;
    }
    BranchHistory history = cluster.getHistory(actor);
    long nextBranchId = history.findBranchId(forkSequence + 1);
    return nextBranchId == history.findBranchId(forkSequence)
        || !BranchHistory.mayFollowRollback(nextBranchId);
  }
}
