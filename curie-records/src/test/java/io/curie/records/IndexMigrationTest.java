package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.records.migration.IndexMigration;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens stores whose postings follow an earlier version of the terms. */
final class IndexMigrationTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("codes");
  private static final int RECORD_COUNT = 300;
  private static final int CACHE_BYTES = 8 << 20;
  private static final RecordKey LONG_KEY = RecordKey.of(TABLE, "k".repeat(1024));
  private static final Mutation MANY_TERMS =
      Mutation.of(Update.builder().set("codes", IntStream.range(0, 1024).boxed().toList()).build());

  private final MemoryStorage storage = new MemoryStorage();
  private final RecordWriter writer = new RecordWriter(4);

  @ParameterizedTest(name = "termsVersion={0}")
  @ValueSource(ints = {1, 2})
  void migrationCheckpointsInStepsAndResumesAfterCrash(int termsVersion) {
    createOldStore(termsVersion);
    List<Long> checkpointSizes = new ArrayList<>();
    storage.setCheckpointObserver(
        sizeBytes -> {
          checkpointSizes.add(sizeBytes);
          if (checkpointSizes.size() == 3) {
            throw new IllegalStateException("crash");
          }
        });

    assertThatThrownBy(this::openRecords).hasMessage("crash");
    RecordStore records = openRecords();

    assertThat(checkpointSizes).allMatch(size -> size < 2L * IndexMigration.CHECKPOINT_BYTES);
    assertThat(IntStream.range(0, 4).map(records::countConflicts).sum()).isEqualTo(RECORD_COUNT);
    verifyCount(records, Where.equal("codes", 7).includeConflicts(), RECORD_COUNT);
  }

  @Test
  void longKeyWithManyTermsHasOnePosting() {
    RecordStore records = openRecords();
    RecordWriter.buildIndexes(records, INDEX);

    writer.write(records, LONG_KEY, MANY_TERMS);

    assertThat(records.getStore().getBufferedBytes()).isLessThan(64 << 10);
    verifyCount(records, Where.equal("codes", 7), 1);
  }

  @Test
  void storedPostingsOfLongKeyAreReplaced() {
    RecordStore records = openRecords();
    RecordWriter.buildIndexes(records, INDEX);
    CrdtRecord record = writer.mutate(CrdtRecord.EMPTY, CrdtRecord.EMPTY, MANY_TERMS);
    byte[] storeKey = RecordKeys.encode(writer.getPartition(LONG_KEY), LONG_KEY);
    records.getStore().put(StoreTable.RECORDS, storeKey, DeltaChain.encodeRow(record));
    IndexWriter index = records.getIndexes().getWriters().getFirst();
    index
        .getLayout()
        .withoutKeyLimit()
        .listPostings(storeKey, record)
        .forEach(index.getTree()::applyChange);
    saveWithVersion(records.getStore(), 2);

    RecordStore upgraded = openRecords();

    verifyCount(upgraded, Where.equal("codes", 7), 1);
    writer.write(upgraded, LONG_KEY, Mutation.DELETE);
    verifyCount(upgraded, Where.equal("codes", 7), 0);
  }

  @Test
  void indexOfATextFunctionOfVersion3IsRebuiltOnce() {
    IndexDefinition byName = RecordWriter.defineIndex("name.$fold1");
    RecordStore records = openRecords();
    RecordWriter.buildIndexes(records, INDEX, byName);
    // The index keeps the term "o brien", which version 3 gave the stored name.
    var key = RecordKey.of(TABLE, "case");
    CrdtRecord record = writer.write(records, key, Update.builder().set("name", "O Brien"));
    CrdtRecord renamed =
        writer.mutate(record, record, Mutation.of(Update.builder().set("name", "O´Brien").build()));
    Store store = records.getStore();
    store.put(
        StoreTable.RECORDS,
        RecordKeys.encode(writer.getPartition(key), key),
        DeltaChain.encodeRow(renamed));
    byte[] state = store.get(StoreTable.METADATA, IndexStore.STATE_KEY).clone();
    state[0] = 3;
    store.put(StoreTable.METADATA, IndexStore.STATE_KEY, state);
    store.checkpoint(() -> {});

    RecordStore upgraded = openRecords();
    assertThat(upgraded.getIndexes().isReady(INDEX)).isTrue();
    assertThat(upgraded.getIndexes().isReady(byName)).isFalse();
    RecordWriter.buildIndexes(upgraded, INDEX, byName);
    upgraded.getStore().checkpoint(() -> {});

    IndexQuery query =
        openRecords()
            .getIndexes()
            .createQuery(byName, Where.equal("name.$fold1", "O'Brien"), writer.getAllPartitions());
    assertThat(RecordWriter.runCount(query, List.of()).getTotal()).isEqualTo(1);
  }

  private void verifyCount(RecordStore records, Where where, int expectedCount) {
    IndexQuery query = records.getIndexes().createQuery(INDEX, where, writer.getAllPartitions());
    assertThat(RecordWriter.runCount(query, List.of()).getTotal()).isEqualTo(expectedCount);
    assertThat(RecordWriter.runCheck(records, INDEX, writer.getAllPartitions()).isConsistent())
        .isTrue();
  }

  private RecordStore openRecords() {
    return new RecordStore(storage.openStore(Runnable::run), CACHE_BYTES);
  }

  private void createOldStore(int termsVersion) {
    RecordStore records = openRecords();
    Store store = records.getStore();
    RecordWriter.buildIndexes(records, INDEX);
    Update hidden = Update.builder().set("codes", IntStream.range(0, 100).boxed().toList()).build();
    for (int number = 0; number < RECORD_COUNT; number++) {
      var key = RecordKey.of(TABLE, number + "-".repeat(1000));
      var hiddenDelta = writer.evaluate(CrdtRecord.EMPTY, Mutation.of(hidden));
      CrdtRecord record = writer.write(records, key, Update.builder().set("codes", -1));
      store.put(
          StoreTable.RECORDS,
          RecordKeys.encode(writer.getPartition(key), key),
          DeltaChain.encodeRow(record.apply(hiddenDelta)));
    }
    saveWithVersion(store, termsVersion);
  }

  /** Stores the definitions as the release with {@code termsVersion} did. */
  static void saveWithVersion(Store store, int termsVersion) {
    byte[] state = store.get(StoreTable.METADATA, IndexStore.STATE_KEY);
    var oldState = new ByteWriter().writeRaw(state, 1, state.length - 1);
    if (termsVersion > 1) {
      oldState.writeVarInt(termsVersion);
    }
    store.delete(StoreTable.METADATA, IndexStore.STATE_KEY);
    store.put(StoreTable.METADATA, new byte[] {'i'}, oldState.toByteArray());
    store.checkpoint(() -> {});
  }
}
