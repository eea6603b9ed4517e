package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreTable;
import io.curie.testing.TaskQueue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DeltaChainTest {
  private static final RecordKey KEY = RecordKey.of(TABLE, "case");

  private final Store store = new MemoryStorage().openStore(Runnable::run);
  private final RecordWriter writer = new RecordWriter(1);

  @Test
  void memoryStoreReturnsWhatTheDeltasYield() {
    for (int seed = 0; seed < 20; seed++) {
      new Run(seed, new MemoryStorage()::openStore).execute(1000);
    }
  }

  @Test
  void rocksStoreReturnsWhatTheDeltasYield(@TempDir Path directory) {
    try (var storage = new RocksStorage(16 << 20)) {
      new Run(0, executor -> storage.openStore(directory, executor)).execute(2000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 64_000})
  void editBuffersOnlyItsDeltaAndChainStaysShort(int notesLength) {
    var records = new RecordStore(store, 16 << 20);
    writer.write(records, KEY, Update.builder().set("notes", "n".repeat(notesLength)));
    int editCount = 200;
    int appendCount = 0;
    for (int edit = 0; edit < editCount; edit++) {
      store.checkpoint(() -> {});
      // A new store of records has to learn the chain's length from its row.
      records = edit % 2 == 0 ? records : new RecordStore(store, 16 << 20);
      writer.write(records, KEY, Update.builder().set("number", edit));
      appendCount += store.getBufferedBytes() < 200 ? 1 : 0;
      assertThat(getRowLength()).isLessThan(notesLength + Math.min(notesLength / 3, 6 << 10));
    }
    assertThat(appendCount).isGreaterThan(editCount * 3 / 4);
  }

  @Test
  void removalOfLargeValueReplacesTheRow() {
    var records = new RecordStore(store, 16 << 20);
    String text = "n".repeat(2000);
    writer.write(records, KEY, Update.builder().set("notes", text).set("history", text));
    store.checkpoint(() -> {});

    CrdtRecord record = writer.write(records, KEY, Update.builder().unset("notes"));

    assertThat(getRowLength()).isEqualTo(DeltaChain.encodeRow(record).length);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16, 64})
  void erasureReplacesTheRowHoweverManyActorsWroteIt(int actorCount) {
    var records = new RecordStore(store, 16 << 20);
    Mutation update = Mutation.of(Update.builder().set("name", "Ada").build());
    for (int actor = 0; actor < actorCount; actor++) {
      CrdtRecord before = records.get(0, KEY);
      records.apply(
          0,
          KEY,
          before,
          List.of(before.evaluate(update, null, new Dot(100 + actor, 1L << 30), 1)));
    }
    store.checkpoint(() -> {});

    CrdtRecord erased = writer.write(records, KEY, Mutation.ERASE);

    assertThat(store.get(StoreTable.RECORDS, RecordKeys.encode(0, KEY)))
        .isEqualTo(DeltaChain.encodeRow(erased));
  }

  private int getRowLength() {
    return store.get(StoreTable.RECORDS, RecordKeys.encode(0, KEY)).length;
  }

  /** Edits records while checkpoints are half done, when the store repeats deltas. */
  private static final class Run {
    private static final int KEY_COUNT = 12;

    /** Holds only some of the records. */
    private static final int CACHE_BYTES = 40_000;

    private final int seed;
    private final Random random;
    private final Function<Executor, Store> storeFactory;
    private final TaskQueue tasks = new TaskQueue();
    private final Map<RecordKey, CrdtRecord> expected = new HashMap<>();
    private Store store;
    private RecordStore records;
    private long sequence;

    Run(int seed, Function<Executor, Store> storeFactory) {
      this.seed = seed;
      this.random = new Random(seed);
      this.storeFactory = storeFactory;
      store = storeFactory.apply(tasks);
      records = new RecordStore(store, CACHE_BYTES);
    }

    void execute(int stepCount) {
      for (int step = 1; step <= stepCount; step++) {
        writeRandomly();
        switch (random.nextInt(40)) {
          case 0, 1, 2 -> store.checkpoint(() -> {});
          case 3, 4, 5, 6, 7 -> tasks.runNextTask();
          case 8, 9, 10 -> verifyRecords(store);
          case 11 -> verifySnapshot();
          case 12 -> reopenStore();
          default -> {}
        }
      }
      store.close();
    }

    private void writeRandomly() {
      var key = RecordKey.of(TABLE, "case-" + random.nextInt(KEY_COUNT));
      CrdtRecord before = expected.getOrDefault(key, CrdtRecord.EMPTY);
      CrdtRecord after = before;
      List<Delta> deltas = new ArrayList<>();
      do {
        var dot = new Dot(random.nextInt(3), ++sequence);
        deltas.add(after.evaluate(createMutation(after), null, dot, sequence));
        after = after.apply(deltas.getLast());
      } while (random.nextInt(3) == 0);
      CrdtRecord stored = records.get(0, key);
      assertThat(stored.getDigest()).as("seed=%d", seed).isEqualTo(before.getDigest());

      records.apply(0, key, stored, deltas);
      expected.put(key, after);
      expected.values().removeIf(CrdtRecord::isEmpty);
    }

    private Mutation createMutation(CrdtRecord before) {
      Update.Builder update = Update.builder();
      if (!before.isPresent()) {
        update.set("notes", "n".repeat(2500)).set("history", "h".repeat(random.nextInt(7000)));
      }
      return switch (random.nextInt(3)) {
        case 0 -> Mutation.of(update.increment("counter", 1).build());
        case 1 -> Mutation.of(update.add("members", random.nextInt(99)).build());
        default ->
            random.nextInt(20) == 0
                ? Mutation.DELETE
                : Mutation.of(update.set("number", random.nextInt()).build());
      };
    }

    private void verifySnapshot() {
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        verifyRecords(snapshot);
        tasks.awaitCallback(store::checkpoint);
        verifyRecords(snapshot);
      }
    }

    private void reopenStore() {
      tasks.awaitCallback(store::checkpoint);
      tasks.awaitCallback(
          onDone -> store.compactRange(StoreTable.RECORDS, new byte[0], null, onDone));
      store.close();
      store = storeFactory.apply(tasks);
      records = new RecordStore(store, CACHE_BYTES);
    }

    private void verifyRecords(StoreReader reader) {
      Map<RecordKey, Long> digests = new HashMap<>();
      try (var cursor = new RecordCursor(reader, 0, null, null)) {
        while (cursor.next()) {
          digests.put(cursor.getKey(), cursor.getRecord().getDigest());
        }
      }
      assertThat(digests.keySet()).as("seed=%d", seed).isEqualTo(expected.keySet());
      expected.forEach(
          (key, record) ->
              assertThat(record.getDigest())
                  .as("seed=%d", seed)
                  .isEqualTo(digests.get(key))
                  .isEqualTo(RecordStore.read(reader, 0, key).getDigest()));
    }
  }
}
