package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.CurieException;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Queries a table whose records all have a conflict. One step reads at most 128 of them. */
final class QueryCostTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("status");
  private static final int RECORD_COUNT = 10_000;

  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.openStore(Runnable::run);
  private final RecordWriter writer = new RecordWriter(4);
  private RecordStore records = new RecordStore(store, 1 << 20);

  @BeforeEach
  void defineIndex() {
    RecordWriter.buildIndexes(records, INDEX);
  }

  @ParameterizedTest
  @EnumSource(HitOrder.class)
  void pageThatIncludesConflictsReadsInProportionToItsLimit(HitOrder order) {
    loadConflicts();
    for (String status : List.of("open", "closed", "absent")) {
      IndexQuery query = createQuery(Where.equal("status", status).includeConflicts());

      try (IndexPage page = query.startPage(order, null, 10)) {
        assertThat(page.step()).as("complete after two steps").isTrue();
        assertThat(page.getHits()).hasSize(status.equals("absent") ? 0 : 10);
      }
    }
  }

  @Test
  void countWithAFilterIsRefusedBeyondItsLimitInTheFirstStep() {
    loadConflicts();
    Where where = Where.ALL.andFilter(Where.equal("status", "open"));

    assertThatThrownBy(() -> createQuery(where).startCount(List.of(), RECORD_COUNT - 1))
        .isInstanceOf(CurieException.class)
        .hasMessageContaining("narrow where");

    IndexCount count = RecordWriter.runTask(createQuery(where).startCount(List.of(), RECORD_COUNT));
    assertThat(count.getTotal()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void indexOfVersion1GainsItsConflictPostingsOnceWithoutARebuild() {
    var key = RecordKey.of(TABLE, "case");
    writer.write(records, key, Update.builder().set("status", "open"));
    byte[] storeKey = RecordKeys.encode(writer.getPartition(key), key);
    store.put(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(createConflict()));
    new RecordList(store, DerivedData.CONFLICT_LIST_ID, CrdtRecord::hasConflicts, 0)
        .moveEntry(storeKey, Visibility.NEITHER, Visibility.BOTH);
    IndexMigrationTest.saveWithVersion(store, 1);

    for (int start = 0; start < 2; start++) {
      store.checkpoint(() -> {});
      records = new RecordStore(store, 1 << 20);
      IndexQuery query = createQuery(Where.equal("status", "closed").includeConflicts());
      assertThat(RecordWriter.runCount(query, List.of()).getTotal()).isEqualTo(1);
      assertThat(RecordWriter.runCheck(records, INDEX, writer.getAllPartitions()).isConsistent())
          .isTrue();
    }
  }

  private IndexQuery createQuery(Where where) {
    return records.getIndexes().createQuery(INDEX, where, writer.getAllPartitions());
  }

  private void loadConflicts() {
    for (int number = 0; number < RECORD_COUNT; number++) {
      var key = RecordKey.of(TABLE, "case-" + number);
      records.put(writer.getPartition(key), key, CrdtRecord.EMPTY, createConflict());
    }
    store.checkpoint(() -> {});
  }

  /** Returns a record that displays the status "open" and hides "closed". */
  private CrdtRecord createConflict() {
    CrdtRecord record = CrdtRecord.EMPTY;
    for (String status : List.of("closed", "open")) {
      Mutation mutation = Mutation.of(Update.builder().set("status", status).build());
      record = writer.mutate(record, CrdtRecord.EMPTY, mutation);
    }
    return record;
  }
}
