package io.curie.multiraft.migration;

import static io.curie.storage.StoredFormat.copyValue;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.raft.ReplicaState;
import java.util.List;
import java.util.Map;

/** Converts a shard's Raft checkpoint, which had version 1 in formats 1 to 3. */
public final class CheckpointMigration {
  /** The fields that all three formats have. */
  @Encoded
  record Prefix(
      @Fixed long generation,
      @Fixed long firstCheckedGeneration,
      boolean hasLostData,
      List<Mark> generationEnds,
      long checkpointPosition,
      Map<Integer, Replica> replicas,
      Map<Integer, Mark> peerMarks,
      List<Integer> destroyedGroups,
      List<Integer> unclearedGroups) {}

  record Mark(@Fixed long generation, long position) {}

  record Replica(ReplicaState.Suffix raftState, long appliedIndex) {}

  private CheckpointMigration() {}

  public static void convertCheckpoint(ByteReader source, ByteWriter target) {
    copyValue(source, CheckpointMigrationPrefixCodec::decode, target);
    // Format version 3 appended the nodes' lineages, the diverged nodes and the former lineages.
    if (source.hasRemaining()) {
      target.writeRaw(source.readRaw(source.remaining()));
    } else {
      target.writeVarInt(0).writeVarInt(0).writeVarInt(0);
    }
  }
}
