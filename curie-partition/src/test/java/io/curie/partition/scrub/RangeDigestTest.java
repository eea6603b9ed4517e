package io.curie.partition.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.records.RecordStore;
import io.curie.storage.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RangeDigestTest {
  private static final int PARTITION = 0;
  private static final List<RecordKey> KEYS =
      List.of(RecordKey.of("cases", "a"), RecordKey.of("cases", "b"));

  @Test
  void replicasWithDifferentFragmentsHashTheSameRange() {
    List<Delta> deltas = createDeltas(120);
    RecordStore first = createReplica(deltas, 1);
    RecordStore second = createReplica(deltas, deltas.size());
    int firstBytes = first.get(PARTITION, KEYS.getFirst()).getSizeBytes();
    assertThat(second.get(PARTITION, KEYS.getFirst()).getSizeBytes()).isNotEqualTo(firstBytes);

    for (int maxBytes = firstBytes; maxBytes < firstBytes + 4096; maxBytes += 4) {
      assertThat(RangeDigest.compute(second.getStore(), PARTITION, null, maxBytes))
          .as("maxBytes=%d", maxBytes)
          .isEqualTo(RangeDigest.compute(first.getStore(), PARTITION, null, maxBytes));
    }
  }

  private static List<Delta> createDeltas(int deltaCount) {
    List<Delta> deltas = new ArrayList<>();
    CrdtRecord record = CrdtRecord.EMPTY;
    for (int sequence = 1; sequence <= deltaCount; sequence++) {
      Update update = Update.builder().set("note" + sequence * 37 % 127, "x".repeat(400)).build();
      deltas.add(record.evaluate(Mutation.of(update), null, new Dot(1, sequence), 0));
      record = record.apply(deltas.getLast());
    }
    return deltas;
  }

  private static RecordStore createReplica(List<Delta> deltas, int batchSize) {
    var records = new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 20);
    for (RecordKey key : KEYS) {
      for (List<Delta> batch : Lists.partition(deltas, batchSize)) {
        records.apply(PARTITION, key, records.getForUpdate(PARTITION, key), batch);
      }
    }
    return records;
  }
}
