package io.curie.storage;

import static io.curie.storage.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RecordStoreTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("status", "number");
  private static final int RECORD_COUNT = 3000;
  private static final RecordKey KEY = RecordKey.of(TABLE, "case-7");

  private final Store store = new MemoryStorage().openStore(Runnable::run);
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
  void longCountIgnoresWritesAfterItsStart() {
    IndexQuery query =
        records.getIndexes().createQuery(INDEX, Where.ALL, writer.getAllPartitions());
    try (IndexCount count = query.startCount(1)) {
      writer.write(records, KEY, Update.builder().set("number", RECORD_COUNT));
      int stepCount = 1;
      while (!count.step()) {
        stepCount++;
      }
      assertThat(stepCount).isGreaterThan(1);
      assertThat(count.getTotal()).isEqualTo(RECORD_COUNT);
      assertThat(count.getGroups()).hasSize(RECORD_COUNT);
    }
  }

  @Test
  void checkNamesKeyWhoseRecordChangedBehindTheIndex() {
    assertThat(runCheck().isConsistent()).isTrue();
    byte[] storeKey = RecordKeys.encode(writer.getPartition(KEY), KEY);
    store.delete(StoreTable.RECORDS, storeKey);

    assertThat(runCheck().getMismatchedKeys()).containsExactly(KEY);
  }

  @Test
  void checkFindsMissingPostingsAndCounters() {
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.TERM_COUNTS, new byte[0])) {
      rows.next();
      store.delete(StoreTable.TERM_COUNTS, rows.getKey());
    }
    assertThat(runCheck().isConsistent()).isFalse();
    assertThat(runCheck().getMismatchedKeys()).isEmpty();

    store.deletePrefix(StoreTable.TERM_COUNTS, new byte[0]);
    assertThat(runCheck().getMismatchedKeys()).isNotEmpty();
  }

  @Test
  void droppedIndexAndClearedPartitionsLeaveNoRows() {
    IndexDefinition statusIndex = RecordWriter.defineIndex("status");
    RecordWriter.buildIndexes(records, statusIndex);
    for (int partition = 0; partition < 4; partition++) {
      while (!records.clearPartitionStep(partition)) {
        assertThat(runCheck(statusIndex).isConsistent()).isTrue();
      }
    }

    assertThat(records.get(writer.getPartition(KEY), KEY).isEmpty()).isTrue();
    for (var table : List.of(StoreTable.RECORDS, StoreTable.POSTINGS, StoreTable.TERM_COUNTS)) {
      try (StoreCursor rows = store.openPrefixCursor(table, new byte[0])) {
        assertThat(rows.next()).as("table=%s", table).isFalse();
      }
    }
  }

  @Test
  void orphanFloorListFollowsTheRecord() {
    int partition = writer.getPartition(KEY);
    writer.write(records, KEY, Update.builder().increment("contacts", 2));
    CrdtRecord deleted = writer.write(records, KEY, Mutation.DELETE);
    assertThat(records.listOrphanFloorKeys(partition, null, 10)).containsExactly(KEY);

    records.put(partition, KEY, deleted, deleted.pruneFloors((_, _) -> true));
    assertThat(records.listOrphanFloorKeys(partition, null, 10)).isEmpty();
    assertThat(RecordStore.read(store, partition, KEY).isEmpty()).isTrue();
  }

  private IndexCheck runCheck() {
    return runCheck(INDEX);
  }

  private IndexCheck runCheck(IndexDefinition definition) {
    return RecordWriter.runCheck(records, definition, writer.getAllPartitions());
  }
}
