package io.curie.multiraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.raft.Entry;
import io.curie.raft.LogUpdate;
import io.curie.raft.LogUpdateCodec;
import io.curie.raft.ReplicaState;
import io.curie.testing.DecoderFuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShardRecordTest {
  @Test
  void updateOfFormatVersion2HasNoPreviousTerm() {
    var update = new LogUpdate(null, 7, List.of(), 6);
    byte[] bytes =
        LogUpdateCodec.encode(update, new ByteWriter().writeByte(0).writeVarInt(1)).toByteArray();

    assertThat(ShardRecordCodec.decode(new ByteReader(bytes)))
        .isEqualTo(new ShardRecord.ReplicaUpdate(1, update, 0));
    DecoderFuzzer.fuzz(writer -> writer.writeRaw(bytes), ShardRecordCodec::decode);
  }

  @Test
  void damagedRecordFailsOnlyWithDeclaredExceptions() {
    var entry = new Entry(3, Entry.Type.COMMAND, new byte[] {1, 2, 3});
    for (ShardRecord record :
        List.of(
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
