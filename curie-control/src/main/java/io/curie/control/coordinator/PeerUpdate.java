package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.EndedActors;
import io.curie.control.api.Pin;
import io.curie.control.api.SiteHealth;
import io.curie.control.api.SiteLayout.SyncState;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.Tag;
import io.curie.runtime.ClusterConfig.Node;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only message between the coordinators of two sites. It states everything that the sender
 * needs and offers, so the next one repairs any loss. Any node of the recipient's site forwards it.
 *
 * @param sequence orders the updates of one epoch: the Raft term in the high half, and a count in
 *     the low half
 * @param isInboundLinkUp whether the sender has recently received an update from the recipient
 * @param seesDivergence whether the recipient's last update had another term id for some epoch
 * @param isOpen whether the sender serves clients
 * @param vector the vector of the sender's last committed epoch
 * @param closedActors the actors whose epoch in {@code vector} is final
 * @param heardActors the incarnations from which the sender has recently received an update
 * @param knownNodesHash the hash of the recipient's node list as the sender knows it
 * @param nodes the sender's nodes, or empty if the recipient knows them
 * @param wallMillis the sender's wall time
 */
@Tag(11)
public record PeerUpdate(
    @Fixed int actor,
    int coordinatorNode,
    long sequence,
    boolean isInboundLinkUp,
    boolean isRolledBack,
    boolean seesDivergence,
    boolean isOpen,
    SyncState syncState,
    VersionVector vector,
    History history,
    CatchUpState catchUp,
    EndedActors endedActors,
    List<@Signed Integer> closedActors,
    List<@Signed Integer> heardActors,
    @Fixed int knownNodesHash,
    List<Node> nodes,
    Summary summary,
    long wallMillis,
    AsOf asOf)
    implements ControlMessage {
  /**
   * The state of the sender's nodes.
   *
   * @param downNodeIds those that are down and not drained
   * @param releases the distinct releases that they run
   */
  public record Summary(SiteHealth health, List<Integer> downNodeIds, List<String> releases) {}

  /**
   * The exchange of epoch summaries.
   *
   * @param floors per actor, the last epoch whose summary the sender cannot supply
   * @param terms the terms of the sender's epochs, from the last that the recipient has admitted
   * @param isMatched whether each of the sender's partitions has compared its deltas with the
   *     recipient's since the sender's coordinator started
   * @param requests per actor, the first epoch that the sender asks the recipient for
   */
  public record History(
      VersionVector floors,
      CoordinatorTermHistory terms,
      boolean isMatched,
      VersionVector requests,
      List<HistorySpan> spans) {}

  /**
   * The sender's part in catch-ups.
   *
   * @param pinRequestId nonzero while the sender asks the recipient for a pin
   * @param heldPinId nonzero while the sender transfers from that pin of the recipient
   * @param rounds the catch-up that the sender receives from any site
   * @param chain the catch-ups of the sites that follow the sender in a chain of relays
   * @param admissibleEpochs per actor, the last epoch that all partitions of the sender have staged
   * @param grantedPin the pin that the sender keeps for the recipient
   * @param terms the sender's while it keeps that pin, and otherwise empty
   * @param relayedSites the sites that the recipient may reach through the sender
   */
  public record CatchUpState(
      long pinRequestId,
      long heldPinId,
      RoundStatus rounds,
      List<ChainProgress> chain,
      VersionVector admissibleEpochs,
      @Nullable Pin grantedPin,
      CoordinatorTermHistory terms,
      List<Integer> relayedSites) {
    /** Returns whether {@code grantedPin} holds all epochs of the pin that is in transfer. */
    boolean coversPinOf(CatchUp catchUp) {
      return grantedPin != null
          && grantedPin.vector().covers(catchUp.vectorAfter())
          && terms
              .listMismatches(grantedPin.vector(), catchUp.vectorAfter(), catchUp.round().termIds())
              .isEmpty();
    }
  }

  /**
   * The catch-up of {@code site}, as its neighbors pass it on.
   *
   * @param hopCount the number of sites that have passed it on
   */
  public record ChainProgress(int site, int hopCount, RoundStatus rounds) {}

  /**
   * Per site index, the time up to which the sender's vector has that site's writes. The lists of
   * times are empty if the sender cannot compare its clock with the recipient's.
   *
   * @param millis by the slowest clock that has passed the time on
   * @param recipientMillis a lower bound by the recipient's clock
   * @param completeActors the actors of whose predecessors the vector has all writes that remain
   */
  public record AsOf(
      List<Long> millis, List<Long> recipientMillis, List<@Signed Integer> completeActors) {}

  int getSite() {
    return Actor.getSite(actor);
  }

  long getEpoch() {
    return vector.get(actor);
  }

  /** Returns whether the same incarnation sent this update before {@code other}. */
  boolean precedes(PeerUpdate other) {
    return actor == other.actor
        && (getEpoch() == other.getEpoch()
            ? sequence <= other.sequence
            : getEpoch() < other.getEpoch());
  }
}
