package io.curie.multiraft;

import io.curie.protocol.Encoded;
import io.curie.raft.HardState;
import io.curie.raft.LogUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica needs to vote after it has lost some updates.
 *
 * @param hardState null if those updates did not change it
 */
@Encoded
record LogEnd(int groupId, @Nullable HardState hardState, long lastIndex, long lastTerm) {
  ShardRecord.ReplicaUpdate toUpdate() {
    return new ShardRecord.ReplicaUpdate(
        groupId, new LogUpdate(hardState, lastIndex + 1, List.of(), 0), lastTerm);
  }
}
