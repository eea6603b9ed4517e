package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.raft.LogUpdate;
import io.curie.raft.ReplicaState;

/** A record of the write-ahead log: one change to the {@link ShardState}. */
@Encoded
sealed interface ShardRecord {

  @Tag(0)
  record ReplicaUpdate(int groupId, LogUpdate update) implements ShardRecord {}

  @Tag(1)
  record ReplicaCreation(int groupId, ReplicaState state) implements ShardRecord {
    void encodeFields(ByteWriter writer) {
      state.encode(writer.writeVarInt(groupId), 0);
    }

    static ReplicaCreation decodeFields(ByteReader reader) {
      return new ReplicaCreation(reader.readVarInt(), ReplicaState.decode(reader));
    }
  }

  @Tag(2)
  record ReplicaDestruction(int groupId) implements ShardRecord {}

  /** Starts {@code generation}, and ends the previous one at {@code position}. */
  @Tag(3)
  record GenerationStart(@Fixed long generation, long position, boolean isAfterDataLoss)
      implements ShardRecord {}

  /** The highest mark that this shard has seen from its peer on {@code node}. */
  @Tag(4)
  record PeerMark(int node, LogMark mark) implements ShardRecord {}
}
