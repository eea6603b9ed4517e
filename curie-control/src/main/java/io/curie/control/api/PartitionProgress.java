package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Biased;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.With;
import java.util.List;

/**
 * What a partition's leader tells the coordinator.
 *
 * @param term the leader's Raft term
 * @param epoch the newest epoch that the leader had processed when it made this report; {@code
 *     catchUpSourceSite} counts only if this is at least the last catch-up's admitted epoch
 * @param releasedEpoch no leader of the partition can use the grant of this or an earlier epoch
 * @param admissibleEpochs per remote actor, the last epoch that is durably staged without a gap and
 *     that the partition is ready to admit
 * @param hasWork whether unsealed writes or staged deltas wait for the next epoch
 * @param catchUpSourceSite -1, or a site that has deltas which no stream can supply
 * @param hasCatchUpState whether it receives a catch-up, or still discards the rows of an aborted
 *     one
 * @param stagedPinId the pin whose rows are completely and durably staged, or 0
 * @param appliedCatchUpId the last catch-up that is completely applied, or 0
 * @param lostPinId a pin from which the source cannot send, or 0
 * @param backlogBytes bytes of deltas that some other site has not acknowledged
 * @param transferSize that of the current catch-up
 * @param catchUpFraction estimated part of the current catch-up that is staged or, once it is
 *     admitted, applied; in [0, 1]
 * @param fullSync whether a full sync runs or approaches
 * @param divergedActors the actors of the sites that hold another branch of some actor's deltas;
 *     the local one if this site was rolled back
 * @param matchedActors the actors of the sites that this leader has found to hold no lost local
 *     branch
 * @param unfenceableActors the actors whose sealed deltas are about to be merged from the disk
 * @param epochlessActors the unretired actors whose deltas only a rejoin has brought
 * @param peerMatches the unadmitted epochs that are known to have the same deltas in another site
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
    @Biased int catchUpSourceSite,
    boolean hasCatchUpState,
    long stagedPinId,
    long appliedCatchUpId,
    long lostPinId,
    long backlogBytes,
    TransferSize transferSize,
    @With(FractionCodec.class) double catchUpFraction,
    FullSyncStatus fullSync,
    List<@Signed Integer> divergedActors,
    List<@Signed Integer> matchedActors,
    List<@Signed Integer> unfenceableActors,
    List<@Signed Integer> epochlessActors,
    List<PeerMatch> peerMatches,
    List<OriginEpoch> catalogChanges) {

  /** One epoch of a remote actor. */
  public record OriginEpoch(@Fixed int actor, long number) {
    public boolean isCoveredBy(VersionVector epochs) {
      return number <= epochs.get(actor);
    }
  }

  /**
   * Per actor, the partition has the same deltas up to {@code epochs} as in the site of {@code
   * peerActor}.
   */
  public record PeerMatch(@Fixed int peerActor, VersionVector epochs) {}

  /** Encodes a fraction in basis points. */
  interface FractionCodec {
    double SCALE = 10_000;

    static void encode(double fraction, ByteWriter writer) {
      writer.writeVarInt((int) (fraction * SCALE));
    }

    static double decode(ByteReader reader) {
      return reader.readVarInt() / SCALE;
    }
  }
}
