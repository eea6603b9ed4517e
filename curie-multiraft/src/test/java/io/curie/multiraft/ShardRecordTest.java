package io.curie.multiraft;

import io.curie.raft.Entry;
import io.curie.raft.LogUpdate;
import io.curie.raft.ReplicaState;
import io.curie.testing.DecoderFuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShardRecordTest {
  @Test
  void damagedRecordFailsOnlyWithDeclaredExceptions() {
    var entry = new Entry(3, Entry.Type.COMMAND, new byte[] {1, 2, 3});
    for (ShardRecord record :
        List.of(
            new ShardRecord.LegacyReplicaUpdate(
                1, new LogUpdate(null, 7, List.of(entry, entry), 6)),
            new ShardRecord.ReplicaUpdate(1, new LogUpdate(null, 7, List.of(entry, entry), 6), 2),
            new ShardRecord.Summary(500, List.of(new LogEnd(1, null, 8, 3))),
            new ShardRecord.ReplicaCreation(2, ReplicaState.createInitial(List.of(0, 1, 2), 5)),
            new ShardRecord.ReplicaDestruction(3),
            new ShardRecord.GenerationStart(4, 500, true),
            new ShardRecord.PeerMark(1, new LogMark(4, 500)))) {
      DecoderFuzzer.fuzz(
          writer -> ShardRecordCodec.encode(record, writer), ShardRecordCodec::decode);
    }
  }
}
