package io.curie.storage;

import static io.curie.storage.StoreTable.STREAMS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.testing.TaskQueue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots of a prefix keep their contents while they release their write buffers. */
final class PrefixSnapshotTest {
  private static final int PREFIX_COUNT = 3;
  private static final int KEY_COUNT = 30;
  private static final int VALUE_BYTES = 2000;

  private final TaskQueue tasks = new TaskQueue();

  @Test
  void memorySnapshotsMatchModel() {
    for (int seed = 0; seed < 100; seed++) {
      runRandomSteps(new MemoryStorage().openStore(tasks), seed);
    }
  }

  @Test
  void rocksSnapshotsMatchModel(@TempDir Path directory) {
    try (var storage = new RocksStorage(16 << 20)) {
      for (int seed = 0; seed < 4; seed++) {
        runRandomSteps(storage.openStore(directory.resolve("store" + seed), tasks), seed);
      }
    }
  }

  @Test
  void keepsOnlyTheOldValuesOfChangedRows() {
    Store store = createFullStore();
    var reader = new Reader(store, 0, createFullModel(), false);
    store.put(STREAMS, createKey(0, 5), new byte[1]);

    store.checkpoint(() -> {});

    assertThat(store.getRetainedBytes()).isBetween((long) VALUE_BYTES, 2L * VALUE_BYTES);
    reader.verifyRest();
    assertThat(store.getRetainedBytes()).isZero();
  }

  @Test
  void keepsOnlyItsOwnRowsIfAllHaveChanged() {
    Store store = createFullStore();
    var reader = new Reader(store, 0, createFullModel(), false);
    store.deletePrefix(STREAMS, new byte[1]);

    store.checkpoint(() -> {});

    assertThat(store.getRetainedBytes()).isLessThan(KEY_COUNT * VALUE_BYTES * 3 / 2);
    reader.verifyRest();
  }

  private static NavigableMap<byte[], byte[]> createFullModel() {
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int index = 0; index < PREFIX_COUNT * KEY_COUNT; index++) {
      model.put(createKey(index / KEY_COUNT, index % KEY_COUNT), new byte[VALUE_BYTES]);
    }
    return model;
  }

  private static Store createFullStore() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    createFullModel().forEach((key, value) -> store.put(STREAMS, key, value));
    return store;
  }

  private void runRandomSteps(Store store, int seed) {
    var random = new Random(seed);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    List<Reader> readers = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      int choice = random.nextInt(200);
      int prefix = random.nextInt(PREFIX_COUNT);
      byte[] key = createKey(prefix, random.nextInt(KEY_COUNT));
      if (choice < 90) {
        byte[] value = new byte[random.nextInt(VALUE_BYTES)];
        random.nextBytes(value);
        store.put(STREAMS, key, value, model.put(key, value) == null);
      } else if (choice < 120) {
        store.delete(STREAMS, key);
        model.remove(key);
      } else if (choice == 120) {
        byte[] end = createKey(prefix + random.nextInt(2), key[1] + 1);
        store.deleteRange(STREAMS, key, end);
        model.subMap(key, end).clear();
      } else if (choice < 135) {
        readers.add(new Reader(store, prefix, model, random.nextBoolean()));
        if (readers.size() > 8) {
          readers.remove(random.nextInt(readers.size())).verifyRest();
        }
      } else if (choice < 140) {
        store.checkpoint(() -> {});
      } else if (choice < 192) {
        tasks.runNextTask();
      } else {
        readers.forEach(Reader::verifyNextRow);
      }
    }
    readers.forEach(Reader::verifyRest);
    store.close();
  }

  private static byte[] createKey(int prefix, int index) {
    return new byte[] {(byte) prefix, (byte) index};
  }

  /** Keeps a cursor at a row, and a result of {@code getAll}, while the store goes on. */
  private static final class Reader {
    private final StoreSnapshot snapshot;
    private final StoreCursor cursor;
    private final IntFunction<byte[]> values;
    private final Iterator<Map.Entry<byte[], byte[]>> expectedRows;
    private final NavigableMap<byte[], byte[]> expected;
    private final List<byte[]> keys = new ArrayList<>();
    private boolean hasRow;

    Reader(Store store, int prefix, NavigableMap<byte[], byte[]> model, boolean reverse) {
      var rows = new RowPrefix(STREAMS, new byte[] {(byte) prefix});
      expected = new TreeMap<>(rows.toRange().select(model));
      expectedRows = (reverse ? expected.descendingMap() : expected).entrySet().iterator();
      snapshot = store.openSnapshot(List.of(rows));
      for (int index = 0; index < KEY_COUNT; index++) {
        keys.add(createKey(prefix, index));
      }
      values = snapshot.getAll(STREAMS, keys);
      cursor = rows.toRange().openCursor(snapshot, STREAMS, reverse);
      hasRow = cursor.next();
    }

    void verifyNextRow() {
      assertThat(hasRow).isEqualTo(expectedRows.hasNext());
      if (hasRow) {
        Map.Entry<byte[], byte[]> row = expectedRows.next();
        assertThat(cursor.getKey()).isEqualTo(row.getKey());
        assertThat(cursor.getValue()).isEqualTo(row.getValue());
        hasRow = cursor.next();
      }
    }

    void verifyRest() {
      while (hasRow || expectedRows.hasNext()) {
        verifyNextRow();
      }
      for (int index = 0; index < KEY_COUNT; index++) {
        byte[] key = keys.get(index);
        assertThat(values.apply(index)).isEqualTo(expected.get(key));
        assertThat(snapshot.get(STREAMS, key)).isEqualTo(expected.get(key));
      }
      cursor.close();
      snapshot.close();
    }
  }
}
