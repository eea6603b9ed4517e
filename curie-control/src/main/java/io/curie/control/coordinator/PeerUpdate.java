package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.ControlCodecs;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.EndedActors;
import io.curie.control.api.Pin;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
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
 * @param knownNodesHash the hash of the recipient's node list as the sender knows it
 * @param nodes the sender's nodes, or empty if the recipient knows them
 * @param downNodeIds the sender's nodes that are down and not drained; only the status uses them
 */
public record PeerUpdate(
    int actor,
    int coordinatorNode,
    long sequence,
    boolean isInboundLinkUp,
    boolean isRolledBack,
    boolean seesDivergence,
    boolean isOpen,
    VersionVector vector,
    History history,
    CatchUpState catchUp,
    EndedActors endedActors,
    int knownNodesHash,
    List<Node> nodes,
    List<Integer> downNodeIds)
    implements ControlMessage {
  public static final int TAG = 11;

  /**
   * The exchange of epoch summaries.
   *
   * @param floors per actor, the last epoch whose summary the sender cannot supply
   * @param termIds per actor, the term id of the epoch in the sender's vector, if it is known
   * @param requests per actor, the first epoch that the sender asks the recipient for
   */
  public record History(
      VersionVector floors,
      VersionVector termIds,
      VersionVector requests,
      List<HistorySegment> segments) {
    void encode(ByteWriter writer) {
      floors.encode(writer);
      termIds.encode(writer);
      requests.encode(writer);
      writer.writeList(segments, HistorySegment::encode);
    }

    static History decode(ByteReader reader) {
      return new History(
          VersionVector.decode(reader),
          VersionVector.decode(reader),
          VersionVector.decode(reader),
          reader.readList(HistorySegment::decode));
    }
  }

  /**
   * The sender's part in catch-ups.
   *
   * @param pinRequestId nonzero while the sender asks the recipient for a pin
   * @param heldPinId nonzero while the sender transfers from that pin of the recipient
   * @param rounds the catch-up that the sender receives from any site
   * @param admissibleEpochs per actor, the last epoch that all partitions of the sender have staged
   * @param grantedPin the pin that the sender keeps for the recipient
   * @param terms the sender's while it keeps that pin, and otherwise empty
   */
  public record CatchUpState(
      long pinRequestId,
      long heldPinId,
      RoundStatus rounds,
      VersionVector admissibleEpochs,
      @Nullable Pin grantedPin,
      TermHistory terms) {
    /** Returns whether {@code grantedPin} holds all epochs of the pin that is in transfer. */
    boolean coversPinOf(CatchUp catchUp) {
      return grantedPin != null
          && grantedPin.vector().covers(catchUp.vectorAfter())
          && terms
              .listMismatches(grantedPin.vector(), catchUp.vectorAfter(), catchUp.round().termIds())
              .isEmpty();
    }

    void encode(ByteWriter writer) {
      rounds.encode(writer.writeVarLong(pinRequestId).writeVarLong(heldPinId));
      admissibleEpochs.encode(writer);
      terms.encode(writer.writeNullable(grantedPin, Pin::encode));
    }

    static CatchUpState decode(ByteReader reader) {
      return new CatchUpState(
          reader.readVarLong(),
          reader.readVarLong(),
          RoundStatus.decode(reader),
          VersionVector.decode(reader),
          reader.readNullable(Pin::decode),
          TermHistory.decode(reader));
    }
  }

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

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(TAG).writeInt(actor).writeVarInt(coordinatorNode).writeVarLong(sequence);
    vector.encode(
        writer
            .writeBoolean(isInboundLinkUp)
            .writeBoolean(isRolledBack)
            .writeBoolean(seesDivergence)
            .writeBoolean(isOpen));
    history.encode(writer);
    catchUp.encode(writer);
    endedActors.encode(writer);
    ControlCodecs.writeNodes(nodes, writer.writeInt(knownNodesHash));
    writer.writeList(downNodeIds, (nodeId, output) -> output.writeVarInt(nodeId));
  }

  public static PeerUpdate decode(ByteReader reader) {
    return new PeerUpdate(
        reader.readInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        VersionVector.decode(reader),
        History.decode(reader),
        CatchUpState.decode(reader),
        EndedActors.decode(reader),
        reader.readInt(),
        ControlCodecs.readNodes(reader),
        reader.readList(ByteReader::readVarInt));
  }
}
