package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/**
 * What a partition's leader tells the coordinator.
 *
 * @param term the leader's Raft term
 * @param epoch the newest epoch that the leader had processed when it made this report; {@link
 *     CatchUpProgress#sourceSite} counts only if this is at least the last catch-up's admitted
 *     epoch
 * @param releasedEpoch no leader of the partition can use the grant of this or an earlier epoch
 * @param admissibleEpochs per remote actor, the last epoch that is durably staged without a gap and
 *     that the partition is ready to admit
 * @param hasWork whether unsealed writes or staged deltas wait for the next epoch
 * @param catalogChanges the unadmitted epochs within {@code admissibleEpochs} that change the
 *     system table
 */
@Encoded
public record PartitionProgress(
    int partition,
    long term,
    long epoch,
    long releasedEpoch,
    VersionVector admissibleEpochs,
    boolean hasWork,
    CatchUpProgress catchUp,
    BranchProgress branches,
    List<OriginEpoch> catalogChanges) {

  /** One epoch of a remote actor. */
  public record OriginEpoch(@Fixed int actor, long number) {
    public boolean isCoveredBy(VersionVector epochs) {
      return number <= epochs.get(actor);
    }
  }
}
