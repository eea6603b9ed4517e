package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class TagSweepTest {
  private static final int KEY_COUNT = 5000;

  private final MemoryStorage storage = new MemoryStorage();
  private final RecordStore records = new RecordStore(storage.openStore(Runnable::run), 1 << 14);
  private final PreparedRecords prepared = records.getPrepared();
  private final QueuedPacer pacer = new QueuedPacer();

  @BeforeEach
  void publishRecords() {
    RecordWriter.buildIndexes(
        records, new IndexDefinition("cases", "by_id", List.of(FieldPath.parse("id"))));
    records.getTagSweep().enable(pacer);
    IntStream.rangeClosed(1, KEY_COUNT)
        .forEach(id -> prepared.join(0, 1, createJoin(id), JoinPlans.NONE, 0));
    prepared.publish(0);
  }

  @Test
  void sweepOfOneRecordWritesOnlyItsLeaf() {
    pacer.runAllTasks();
    assertThat(records.getIndexes().hasEndedTags()).isFalse();
    for (int id = 100; id < KEY_COUNT; id += 200) {
      prepared.join(2, 1, createJoin(id), JoinPlans.NONE, 0);
    }
    prepared.join(1, 1, createJoin(KEY_COUNT + 1), JoinPlans.NONE, 0);
    prepared.publish(1);
    long startWriteCount = records.getStore().getWriteCount();

    pacer.runAllTasks();

    assertThat(records.getIndexes().hasEndedTags()).isFalse();
    assertThat(records.getStore().getWriteCount() - startWriteCount)
        .as("a block and a header, or two of each after a split")
        .isBetween(2L, 4L);
  }

  @Test
  void leafThatAQueryReadsIsMergedBeforeItsTurn() {
    IndexStore indexes = records.getIndexes();
    PostingView view = indexes.getWriters().getFirst().getTree().getView();
    IndexQuery query =
        indexes.createQuery(
            indexes.getDefinitions().getFirst(),
            Where.equal("id", KEY_COUNT),
            BitSet.valueOf(new long[] {1}));
    assertThat(RecordWriter.readPage(query, HitOrder.UNORDERED, null, 10)).hasSize(1);
    assertThat(view.hasEndedTags(view.leaves().size() - 1)).isTrue();

    pacer.runNextTask();

    assertThat(view.hasEndedTags(view.leaves().size() - 1)).isFalse();
    assertThat(view.hasEndedTags(view.leaves().size() / 2)).isTrue();
  }

  @Test
  void laggingSweepIsFinishedInPartsBeforeTheNextCatchUp() {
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
