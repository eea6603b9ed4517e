package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TagSweepTest {
  private static final int KEY_COUNT = 5000;

  @Test
  void laggingSweepIsFinishedInPartsBeforeTheNextCatchUp() {
    var records = new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 14);
    RecordWriter.buildIndexes(
        records, new IndexDefinition("cases", "by_id", List.of(FieldPath.parse("id"))));
    records.getTagSweep().enable(_ -> {});
    PreparedRecords prepared = records.getPrepared();
    List<KeyedJoin> joins =
        IntStream.rangeClosed(1, KEY_COUNT).mapToObj(TagSweepTest::createJoin).toList();
    joins.forEach(join -> prepared.join(0, 1, join, JoinPlans.NONE, 0));
    prepared.publish(0);
    records.getWriteBack().writeNext(0, 2 * KEY_COUNT, () -> true);

    assertThat(prepared.resolveEarlierTags(0)).isFalse();
    assertThat(records.getIndexes().hasEndedTags()).isTrue();
    assertThat(IntStream.range(0, KEY_COUNT).anyMatch(_ -> prepared.resolveEarlierTags(0)))
        .isTrue();
    assertThat(records.getIndexes().hasEndedTags()).isFalse();
  }

  private static KeyedJoin createJoin(int id) {
    Mutation mutation = Mutation.of(Update.builder().set("id", id).build());
    CrdtRecord record =
        CrdtRecord.EMPTY.apply(CrdtRecord.EMPTY.evaluate(mutation, null, new Dot(17, id), 0));
    VersionVector empty = VersionVector.EMPTY;
    return new KeyedJoin(
        RecordKey.of("cases", "case-" + id),
        new RecordJoin(empty, record.diff(empty).toBytes(), record.getFrontier()));
  }
}
