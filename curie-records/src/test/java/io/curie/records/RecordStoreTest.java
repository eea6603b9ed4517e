package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import io.curie.storage.NonBlockingReader;
import io.curie.storage.Store;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RecordStoreTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("status", "number");
  private static final int RECORD_COUNT = 10_000;
  private static final RecordKey KEY = RecordKey.of(TABLE, "case-7");

  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.openStore(Runnable::run);
  private final RecordStore records = new RecordStore(store, 1 << 20);
  private final RecordWriter writer = new RecordWriter(4);

  @BeforeEach
  void loadRecords() {
    for (int number = 0; number < RECORD_COUNT; number++) {
      Update.Builder update = Update.builder().set("status", "open").set("number", number);
      writer.write(records, RecordKey.of(TABLE, "case-" + number), update);
    }
    RecordWriter.buildIndexes(records, INDEX);
    store.checkpoint(() -> {});
  }

  @Test
  void storeWithoutATermsVersionRebuildsOnlyIndexesOfNestedFields() {
    IndexDefinition nested = RecordWriter.defineIndex("status", "identifier.value");
    RecordWriter.buildIndexes(records, INDEX, nested);
    assertThat(new RecordStore(store, 1 << 20).getIndexes().isReady(nested)).isTrue();
    IndexMigrationTest.saveWithVersion(store, 1);

    var upgraded = new RecordStore(store, 1 << 20);

    assertThat(upgraded.getIndexes().isReady(INDEX)).isTrue();
    assertThat(upgraded.getIndexes().isReady(nested)).isFalse();
    RecordWriter.buildIndexes(upgraded, INDEX, nested);
    assertThat(RecordWriter.runCheck(upgraded, nested, writer.getAllPartitions()).isConsistent())
        .isTrue();
  }

  @Test
  void longCountIgnoresWritesAfterItsStart() {
    IndexQuery query =
        records.getIndexes().createQuery(INDEX, Where.ALL, writer.getAllPartitions());
    try (IndexCount count = query.startCount(List.of(Grouping.of("number")))) {
      assertThat(count.getTotal()).as("after the first step").isLessThan(RECORD_COUNT);
      for (int number = 0; number < RECORD_COUNT; number += 2) {
        writer.write(records, RecordKey.of(TABLE, "case-" + number), Mutation.DELETE);
      }
      while (!count.step()) {
        writer.write(records, KEY, Update.builder().set("number", RECORD_COUNT));
      }
      assertThat(count.getTotal()).isEqualTo(RECORD_COUNT);
      assertThat(count.getGroups()).hasSize(RECORD_COUNT);
    }
  }

  @Test
  void loadedRecordsAndBlocksAreNotReadAgainOnTheShardThread() {
    var restarted = new RecordStore(store, 1 << 20);
    var absentKey = RecordKey.of(TABLE, "absent");
    long expectedDigest = records.get(writer.getPartition(KEY), KEY).getDigest();
    storage.setReadSlow(true);
    long expectedRowCount = storage.getReadRowCount();

    for (RecordKey key : List.of(KEY, absentKey)) {
      restarted.load(writer.getPartition(key), List.of(key), () -> {});
    }

    assertThat(restarted.get(writer.getPartition(KEY), KEY).getDigest()).isEqualTo(expectedDigest);
    assertThat(restarted.get(writer.getPartition(absentKey), absentKey).isEmpty()).isTrue();
    var reader = new NonBlockingReader(store);
    IndexCount count =
        repeatUntilLoaded(
            reader,
            () -> {
              IndexQuery query =
                  restarted.getIndexes().createQuery(INDEX, Where.ALL, writer.getAllPartitions());
              query.setReader(reader);
              return query.startCount(List.of(Grouping.of("number")));
            });
    assertThat(RecordWriter.runTask(count).getTotal()).isEqualTo(RECORD_COUNT);
    assertThat(storage.getReadRowCount()).isEqualTo(expectedRowCount);
  }

  @Test
  void checkNamesKeyWhoseRecordChangedBehindTheIndex() {
    assertThat(runCheck().isConsistent()).isTrue();
    byte[] storeKey = RecordKeys.encode(writer.getPartition(KEY), KEY);
    store.delete(StoreTable.RECORDS, storeKey);

    assertThat(runCheck().getMismatchedKeys()).containsExactly(KEY);
  }

  @Test
  void checkNamesKeyWithoutPosting() {
    var key = RecordKey.of(TABLE, "unindexed");
    byte[] record = DeltaChain.encodeRow(records.get(writer.getPartition(KEY), KEY));
    store.put(StoreTable.RECORDS, RecordKeys.encode(writer.getPartition(key), key), record);

    assertThat(runCheck().isConsistent()).isFalse();
    assertThat(runCheck().getMismatchedKeys()).containsExactly(key);
  }

  @Test
  void liveCheckNamesOneMissingAndOneStalePosting() {
    var key = RecordKey.of(TABLE, "unindexed");
    byte[] record = DeltaChain.encodeRow(records.get(writer.getPartition(KEY), KEY));
    store.put(StoreTable.RECORDS, RecordKeys.encode(writer.getPartition(key), key), record);
    store.delete(StoreTable.RECORDS, RecordKeys.encode(writer.getPartition(KEY), KEY));

    var reader = new NonBlockingReader(store);
    IndexCheck check =
        records.getIndexes().startLiveCheck(INDEX, writer.getAllPartitions(), reader);
    while (!repeatUntilLoaded(reader, check::step)) {
      // Each step advances the check.
    }

    assertThat(check.getMismatchedKeys()).containsExactly(KEY, key);
  }

  @Test
  void flushReadsItsBlocksOnOtherThreads() {
    RecordWriter.flushIndexes(records);
    for (int number = 0; number < RECORD_COUNT; number += 50) {
      writer.write(
          records,
          RecordKey.of(TABLE, "new-" + number),
          Update.builder().set("status", "open").set("number", number));
    }
    store.checkpoint(() -> {});
    storage.setReadSlow(true);
    long expectedRowCount = storage.getReadRowCount();
    long writeCount = store.getWriteCount();
    Queue<Runnable> steps = new ArrayDeque<>();
    var isFlushed = new AtomicBoolean();

    records.getIndexes().runFlush(steps::add, () -> isFlushed.set(true));
    while (!isFlushed.get()) {
      steps.remove().run();
    }

    assertThat(store.getWriteCount()).isGreaterThan(writeCount + 10);
    assertThat(storage.getReadRowCount()).isEqualTo(expectedRowCount);
  }

  /** The postings equal the records, since both are gone, but the leaves still count them. */
  @Test
  void checkFindsWrongCounts() {
    RecordWriter.flushIndexes(records);
    store.deletePrefix(StoreTable.RECORDS, new byte[0]);
    try (StoreSnapshot snapshot = store.openSnapshot();
        StoreCursor blocks = snapshot.openPrefixCursor(StoreTable.POSTING_BLOCKS, new byte[0])) {
      while (blocks.next()) {
        store.put(StoreTable.POSTING_BLOCKS, blocks.getKey(), new byte[0]);
      }
    }

    assertThat(runCheck().getMismatchedKeys()).isEmpty();
    assertThat(runCheck().isConsistent()).isFalse();
  }

  @Test
  void missingBlockIsReportedAsCorruption() {
    store.deletePrefix(StoreTable.POSTING_BLOCKS, new byte[0]);

    assertThatThrownBy(this::runCheck).isInstanceOf(StoreCorruptedException.class);
  }

  @Test
  void overflowRecordsAreTestedInStepsOnOneSnapshot() {
    List<Integer> numbers = IntStream.rangeClosed(-1100, -1).boxed().toList();
    for (int number = 0; number < 300; number++) {
      RecordKey key = RecordKey.of(TABLE, "case-" + number);
      writer.write(records, key, Update.builder().set("number", numbers));
    }
    Where where = Where.equal("status", "open").andEqual("number", -5);
    IndexPage page =
        records
            .getIndexes()
            .createQuery(INDEX, where, writer.getAllPartitions())
            .startPage(HitOrder.ASCENDING, null, 1000);
    assertThat(page.step()).isFalse();
    for (int number = 0; number < 300; number++) {
      writer.write(records, RecordKey.of(TABLE, "case-" + number), Mutation.DELETE);
    }

    assertThat(RecordWriter.runTask(page).getHits()).hasSize(300);
  }

  @Test
  void droppedIndexAndClearedPartitionsLeaveNoPostings() {
    IndexDefinition statusIndex = RecordWriter.defineIndex("status");
    RecordWriter.buildIndexes(records, statusIndex);
    for (int partition = 0; partition < 4; partition++) {
      while (!records.clearPartitionStep(partition)) {
        assertThat(runCheck(statusIndex).isConsistent()).isTrue();
      }
    }

    assertThat(records.get(writer.getPartition(KEY), KEY).isEmpty()).isTrue();
    RecordWriter.flushIndexes(records);
    assertThat(listValues(StoreTable.RECORDS)).isEmpty();
    assertThat(listValues(StoreTable.POSTING_BLOCKS)).containsExactly(new byte[0]);
    assertThat(listValues(StoreTable.POSTINGS)).as("the header of the empty leaf").hasSize(1);
  }

  @Test
  void orphanFloorListIsReadFromTheStoreOnlyBeyondItsCache() {
    SortedSet<RecordKey> expected = new TreeSet<>();
    for (int deleteCount : new int[] {100, 3000, 100}) {
      for (int number = 0; expected.size() < deleteCount; number++) {
        RecordKey key = RecordKey.of(TABLE, "k".repeat(400) + number);
        if (writer.getPartition(key) == 0) {
          writer.write(records, key, Update.builder().set("name", "x"));
          writer.write(records, key, Mutation.DELETE);
          expected.add(key);
        }
      }
      store.checkpoint(() -> {});
      long readRowCount = storage.getReadRowCount();
      assertThat(records.listOrphanFloorKeys(store, 0, expected.first(), deleteCount))
          .isEqualTo(List.copyOf(expected).subList(1, deleteCount));
      assertThat(storage.getReadRowCount() > readRowCount).isEqualTo(deleteCount > 100);
      assertThat(new RecordStore(store, 1 << 20).listOrphanFloorKeys(store, 0, null, 1))
          .containsExactly(expected.first());

      expected.forEach(
          key -> records.transform(0, key, record -> record.pruneFloors((_, _) -> true)));
      expected.clear();
      assertThat(records.listOrphanFloorKeys(store, 0, null, 1)).isEmpty();
    }
  }

  @Test
  void orphanFloorListFollowsTheRecord() {
    int partition = writer.getPartition(KEY);
    writer.write(records, KEY, Update.builder().increment("contacts", 2));
    CrdtRecord deleted = writer.write(records, KEY, Mutation.DELETE);
    assertThat(records.listOrphanFloorKeys(store, partition, null, 10)).containsExactly(KEY);

    records.put(partition, KEY, deleted, deleted.pruneFloors((_, _) -> true));
    assertThat(records.listOrphanFloorKeys(store, partition, null, 10)).isEmpty();
    assertThat(RecordStore.read(store, partition, KEY).isEmpty()).isTrue();
  }

  private List<byte[]> listValues(StoreTable table) {
    List<byte[]> values = new ArrayList<>();
    try (StoreCursor rows = store.openPrefixCursor(table, new byte[0])) {
      while (rows.next()) {
        values.add(rows.getValue());
      }
    }
    return values;
  }

  private static <T> T repeatUntilLoaded(NonBlockingReader reader, Supplier<T> step) {
    T result = null;
    while (result == null) {
      result = reader.tryRead(step::get, () -> {});
    }
    return result;
  }

  private IndexCheck runCheck() {
    return runCheck(INDEX);
  }

  private IndexCheck runCheck(IndexDefinition definition) {
    return RecordWriter.runCheck(records, definition, writer.getAllPartitions());
  }
}
