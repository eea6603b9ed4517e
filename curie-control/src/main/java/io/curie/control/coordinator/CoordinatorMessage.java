package io.curie.control.coordinator;

import io.curie.control.api.ControlCodecs;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.Epoch;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.ScrubStatus;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages between a site's coordinator and its shards. */
public sealed interface CoordinatorMessage extends ControlMessage {
  /**
   * Tells every shard a published epoch, and that the sender is the coordinator.
   *
   * @param leaderHints the leader's node of each partition that the preferred replica does not lead
   * @param connectedSites the sites with which this one can merge, in both directions
   * @param divergedSites the sites that hold another branch of some rolled-back site
   */
  record Announcement(
      Epoch epoch,
      long layoutVersion,
      Map<Integer, Integer> leaderHints,
      List<Integer> downNodeIds,
      List<Integer> connectedSites,
      List<Integer> divergedSites)
      implements CoordinatorMessage {
    public static final int TAG = 7;

    @Override
    public void encode(ByteWriter writer) {
      epoch.encode(writer.writeByte(TAG));
      writer.writeVarLong(layoutVersion).writeVarInt(leaderHints.size());
      leaderHints.forEach((partition, node) -> writer.writeVarInt(partition).writeVarInt(node));
      ControlCodecs.writeIds(downNodeIds, writer);
      ControlCodecs.writeIds(connectedSites, writer);
      ControlCodecs.writeIds(divergedSites, writer);
    }

    public static Announcement decode(ByteReader reader) {
      Epoch epoch = Epoch.decode(reader);
      long layoutVersion = reader.readVarLong();
      Map<Integer, Integer> leaderHints = new TreeMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        leaderHints.put(reader.readVarInt(), reader.readVarInt());
      }
      return new Announcement(
          epoch,
          layoutVersion,
          leaderHints,
          ControlCodecs.readIds(reader),
          ControlCodecs.readIds(reader),
          ControlCodecs.readIds(reader));
    }
  }

  /**
   * A shard's heartbeat, with the progress of the partitions that it leads.
   *
   * @param movedGroups the groups whose move, as listed in {@code layoutVersion}, is complete
   * @param laggingNodeIds the voters that do not keep up in some group that the shard leads
   */
  record ShardReport(
      int actor,
      long layoutVersion,
      List<PartitionProgress> progress,
      List<Integer> movedGroups,
      List<Integer> laggingNodeIds,
      boolean isDiskFull,
      ScrubStatus scrub)
      implements CoordinatorMessage {
    public static final int TAG = 8;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(actor).writeVarLong(layoutVersion);
      writer.writeList(progress, PartitionProgress::encode);
      ControlCodecs.writeIds(movedGroups, writer);
      ControlCodecs.writeIds(laggingNodeIds, writer);
      scrub.encode(writer.writeBoolean(isDiskFull));
    }

    public static ShardReport decode(ByteReader reader) {
      return new ShardReport(
          reader.readInt(),
          reader.readVarLong(),
          reader.readList(PartitionProgress::decode),
          ControlCodecs.readIds(reader),
          ControlCodecs.readIds(reader),
          reader.readBoolean(),
          ScrubStatus.decode(reader));
    }
  }

  /** An administrative operation. All of them are idempotent. */
  record AdminRequest(long id, String operation, Value arguments) implements CoordinatorMessage {
    public static final int TAG = 9;

    @Override
    public void encode(ByteWriter writer) {
      arguments.encode(writer.writeByte(TAG).writeLong(id).writeString(operation));
    }

    public static AdminRequest decode(ByteReader reader) {
      return new AdminRequest(reader.readLong(), reader.readString(), Value.decode(reader));
    }
  }

  /** The outcome of an {@link AdminRequest}: {@code error}, or else {@code result}. */
  record AdminReply(long id, Value result, @Nullable CurieException error)
      implements CoordinatorMessage {
    public static final int TAG = 10;

    @Override
    public void encode(ByteWriter writer) {
      result.encode(writer.writeByte(TAG).writeLong(id));
      writer.writeNullable(error, CurieException::encode);
    }

    public static AdminReply decode(ByteReader reader) {
      return new AdminReply(
          reader.readLong(), Value.decode(reader), reader.readNullable(CurieException::decode));
    }
  }
}
