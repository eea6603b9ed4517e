package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.raft.LogUpdate;
import io.curie.raft.ReplicaState;

/** A record of the write-ahead log: one change to the {@link ShardState}. */
sealed interface ShardRecord {
  void encode(ByteWriter writer);

  record ReplicaUpdate(int groupId, LogUpdate update) implements ShardRecord {
    @Override
    public void encode(ByteWriter writer) {
      update.encode(writer.writeByte(0).writeVarInt(groupId));
    }
  }

  record ReplicaCreation(int groupId, ReplicaState state) implements ShardRecord {
    @Override
    public void encode(ByteWriter writer) {
      state.encode(writer.writeByte(1).writeVarInt(groupId), 0);
    }
  }

  record ReplicaDestruction(int groupId) implements ShardRecord {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2).writeVarInt(groupId);
    }
  }

  /** Starts {@code generation}, and ends the previous one at {@code position}. */
  record GenerationStart(long generation, long position, boolean isAfterDataLoss)
      implements ShardRecord {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeLong(generation).writeVarLong(position);
      writer.writeBoolean(isAfterDataLoss);
    }
  }

  /** The highest mark that this shard has seen from its peer on {@code node}. */
  record PeerMark(int node, LogMark mark) implements ShardRecord {
    @Override
    public void encode(ByteWriter writer) {
      mark.encode(writer.writeByte(4).writeVarInt(node));
    }
  }

  static ShardRecord decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new ReplicaUpdate(reader.readVarInt(), LogUpdate.decode(reader));
      case 1 -> new ReplicaCreation(reader.readVarInt(), ReplicaState.decode(reader));
      case 2 -> new ReplicaDestruction(reader.readVarInt());
      case 3 -> new GenerationStart(reader.readLong(), reader.readVarLong(), reader.readBoolean());
      case 4 -> new PeerMark(reader.readVarInt(), LogMark.decode(reader));
      default -> throw new MalformedDataException("log record tag=" + tag + " is unknown");
    };
  }
}
