package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.raft.LogUpdate;
import io.curie.raft.LogUpdateCodec;
import io.curie.raft.ReplicaState;
import java.util.List;

/** A record of the write-ahead log: one change to the {@link ShardState}. */
@Encoded
sealed interface ShardRecord {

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

  /** {@code previousTerm} is the term of the entry before the update's first index. */
  @Tag({5, ReplicaUpdate.VERSION_2_TAG})
  record ReplicaUpdate(int groupId, LogUpdate update, long previousTerm) implements ShardRecord {
    /** Has no {@code previousTerm}, and never follows a gap that a summary covers. */
    private static final int VERSION_2_TAG = 0;

    static ReplicaUpdate decodeFields(ByteReader reader, int tag) {
      return new ReplicaUpdate(
          reader.readVarInt(),
          LogUpdateCodec.decode(reader),
          tag == VERSION_2_TAG ? 0 : reader.readVarLong());
    }
  }

  /**
   * States where the records from {@code startPosition} up to this one have left the replicas that
   * they changed. Those records are only updates, peer marks, node lineages and summaries.
   */
  @Tag(6)
  record Summary(long startPosition, List<LogEnd> ends) implements ShardRecord {}

  @Tag(9)
  record LineageUpdate(NodeLineage lineage) implements ShardRecord {}
}
