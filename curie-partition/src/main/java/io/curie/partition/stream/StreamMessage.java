package io.curie.partition.stream;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Address;
import io.curie.runtime.PartitionMessage;
import java.util.List;

/** The messages of the stream. */
public sealed interface StreamMessage extends PartitionMessage {
  static StreamMessage decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case Status.TAG ->
          new Status(
              reader.readVarInt(),
              Address.decode(reader),
              reader.readVarInt(),
              reader.readInt(),
              reader.readBoolean(),
              reader.readBoolean(),
              VersionVector.decode(reader),
              VersionVector.decode(reader),
              VersionVector.decode(reader),
              VersionVector.decode(reader),
              VersionVector.decode(reader),
              reader.readList(BranchTip::decode));
      case Batch.TAG ->
          new Batch(
              reader.readVarInt(),
              reader.readVarLong(),
              DeltaRun.decode(reader),
              reader.readVarLong(),
              reader.readVarLong());
      case Unavailable.TAG ->
          new Unavailable(reader.readVarInt(), reader.readInt(), reader.readVarLong());
      default -> throw new MalformedDataException("stream message has an unknown tag");
    };
  }

  /**
   * A leader's heartbeat, acknowledgment and subscription. A node that does not lead the partition
   * forwards it, which is how leaders in different sites find each other.
   *
   * @param isInboundLinkUp whether the sender has recently heard from the destination's site
   * @param isRestartAcknowledged see {@link StreamExchange#isRestartAcknowledged}
   * @param sealedEpochs per actor, the last epoch whose deltas the sender holds completely
   * @param subscriptions for each actor whose deltas the destination shall send, a generation. A
   *     new generation restarts the stream after {@code receivedSequences}.
   */
  record Status(
      int partition,
      Address sender,
      int hopCount,
      int actor,
      boolean isInboundLinkUp,
      boolean isRestartAcknowledged,
      VersionVector appliedSequences,
      VersionVector receivedSequences,
      VersionVector sealedEpochs,
      VersionVector subscriptions,
      VersionVector admittedEpochs,
      List<BranchTip> tips)
      implements StreamMessage {
    private static final int TAG = 0;

    /** Returns the copy that a node which is not the leader passes on. */
    public Status forward() {
      return new Status(
          partition,
          sender,
          hopCount + 1,
          actor,
          isInboundLinkUp,
          isRestartAcknowledged,
          appliedSequences,
          receivedSequences,
          sealedEpochs,
          subscriptions,
          admittedEpochs,
          tips);
    }

    @Override
    public void encode(ByteWriter writer) {
      sender.encode(writer.writeByte(TAG).writeVarInt(partition));
      writer
          .writeVarInt(hopCount)
          .writeInt(actor)
          .writeBoolean(isInboundLinkUp)
          .writeBoolean(isRestartAcknowledged);
      appliedSequences.encode(writer);
      receivedSequences.encode(writer);
      sealedEpochs.encode(writer);
      subscriptions.encode(writer);
      admittedEpochs.encode(writer);
      writer.writeList(tips, BranchTip::encode);
    }
  }

  /**
   * The next deltas of a subscription, possibly none, and a seal: no delta of the actor after
   * {@code sealedSequence} belongs to an epoch up to {@code sealedEpoch}.
   */
  record Batch(int partition, long generation, DeltaRun run, long sealedEpoch, long sealedSequence)
      implements StreamMessage {
    private static final int TAG = 1;

    @Override
    public void encode(ByteWriter writer) {
      run.encode(writer.writeByte(TAG).writeVarInt(partition).writeVarLong(generation));
      writer.writeVarLong(sealedEpoch).writeVarLong(sealedSequence);
    }
  }

  /** Says that the sender has applied the delta at {@code sequence} but no longer holds it. */
  record Unavailable(int partition, int actor, long sequence) implements StreamMessage {
    private static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(partition).writeInt(actor).writeVarLong(sequence);
    }
  }
}
