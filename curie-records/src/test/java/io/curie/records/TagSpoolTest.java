package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TagSpoolTest {
  private static final int KEY_COUNT = 3000;
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("x");

  private final MemoryStorage storage = new MemoryStorage();
  private final RecordWriter writer = new RecordWriter(1);
  private final QueuedPacer pacer = new QueuedPacer();
  private RecordStore records = openRecords();

  /** Each record gets a prepared version with another term. */
  @BeforeEach
  void prepareRecords() {
    RecordWriter.buildIndexes(records, INDEX);
    for (int number = 0; number < KEY_COUNT; number++) {
      var key = RecordKey.of(RecordWriter.TABLE, "k" + number);
      CrdtRecord before = writer.write(records, key, Update.builder().set("x", number % 97));
      Mutation mutation = Mutation.of(Update.builder().set("x", -1 - number % 89).build());
      records.getPrepared().applyToCurrent(0, key, before, writer.evaluate(before, mutation));
    }
    assertThat(records.getIndexes().hasSpooledTags()).isTrue();
  }

  @Test
  void periodicFlushLeavesTheSpoolAndAPurgeWaitsForIt() {
    RecordWriter.flushIndexes(records);
    assertThat(records.getIndexes().releaseSpooledTerms()).isFalse();

    drainSpool();

    assertThat(records.getIndexes().releaseSpooledTerms()).isTrue();
    verifyEnd(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 5, 50, 101})
  void drainResumesAfterARestart(int taskCount) {
    var crashedPacer = new QueuedPacer();
    records.getIndexes().startSpoolDrain(crashedPacer, () -> {});
    for (int count = 0; count < taskCount; count++) {
      crashedPacer.runNextTask();
    }
    records.getStore().checkpoint(() -> {});
    records = openRecords();
    assertThat(records.getIndexes().hasSpooledTags()).isTrue();

    drainSpool();

    verifyEnd(true);
  }

  @ParameterizedTest(name = "isPublished={0}")
  @ValueSource(booleans = {false, true})
  void revisionMayEndBeforeTheDrain(boolean isPublished) {
    verifyEnd(isPublished);
  }

  /** Each task of the drain is followed by writes whose terms all belong to the first bucket. */
  @Test
  void drainEndsAndStaysEndedUnderContinuousWrites() {
    records.getIndexes().startSpoolDrain(pacer, () -> {});
    int writeCount = 0;
    while (records.getIndexes().hasSpooledTags()) {
      assertThat(writeCount).isLessThan(10 * KEY_COUNT);
      pacer.runNextTask();
      for (int count = 0; count < 10; count++) {
        replaceTerm(writeCount++);
      }
    }
    for (int count = 0; count < KEY_COUNT; count++) {
      replaceTerm(writeCount++);
    }

    assertThat(records.getIndexes().hasSpooledTags()).isFalse();
    verifyEnd(true);
  }

  private void replaceTerm(int number) {
    var key = RecordKey.of(RecordWriter.TABLE, "k" + number % KEY_COUNT);
    CrdtRecord before = records.getForUpdate(0, key);
    Mutation mutation = Mutation.of(Update.builder().set("x", -1000 - number).build());
    records.getPrepared().applyToCurrent(0, key, before, writer.evaluate(before, mutation));
  }

  private RecordStore openRecords() {
    return new RecordStore(storage.openStore(Runnable::run), 200_000);
  }

  private void drainSpool() {
    records.getIndexes().startSpoolDrain(pacer, () -> {});
    pacer.runAllTasks();
    assertThat(records.getIndexes().hasSpooledTags()).isFalse();
  }

  private void verifyEnd(boolean isPublished) {
    if (isPublished) {
      records.getPrepared().publish(0);
    } else {
      records.getPrepared().discard(0);
    }
    assertThat(RecordWriter.runCheck(records, INDEX, writer.getAllPartitions()).isConsistent())
        .isTrue();
    try (StoreCursor rows =
        records.getStore().openPrefixCursor(StoreTable.POSTING_BLOCKS, new byte[1])) {
      assertThat(rows.next()).as("a row of the spool remains").isFalse();
    }
  }
}
