package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import java.util.List;

/**
 * The part of a {@link PartitionProgress} about rollbacks, rejoins and retirements of sites.
 *
 * @param divergedActors the actors of the sites that hold another branch of some actor's deltas;
 *     the local one if this site was rolled back
 * @param matchedActors the actors of the sites that this leader has found to hold no lost local
 *     branch
 * @param unfenceableActors the actors whose sealed deltas are about to be merged from the disk
 * @param epochlessActors the unretired actors whose deltas only a rejoin has brought
 * @param peerMatches the unadmitted epochs that are known to have the same deltas in another site
 */
@Encoded
public record BranchProgress(
    List<@Signed Integer> divergedActors,
    List<@Signed Integer> matchedActors,
    List<@Signed Integer> unfenceableActors,
    List<@Signed Integer> epochlessActors,
    List<PeerMatch> peerMatches) {

  /**
   * Per actor, the partition has the same deltas up to {@code epochs} as in the site of {@code
   * peerActor}.
   */
  public record PeerMatch(@Fixed int peerActor, VersionVector epochs) {}
}
