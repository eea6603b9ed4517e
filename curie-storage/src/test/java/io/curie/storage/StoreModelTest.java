package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.testing.TaskQueue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares a store with a sorted map under random writes, snapshots, checkpoints and crashes. */
final class StoreModelTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] KEY_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};
  private static final List<StoreTable> TABLES = List.of(StoreTable.RECORDS, StoreTable.STREAMS);

  @Test
  void memoryStoreMatchesModel() {
    for (int seed = 0; seed < 100; seed++) {
      var storage = new MemoryStorage();
      storage.setReadSlow(true);
      new Run(seed, storage::openStore).execute(1500);
    }
  }

  @Test
  void rocksStoreMatchesModel(@TempDir Path directory) {
    try (var storage = new RocksStorage(16 << 20)) {
      for (int seed = 0; seed < 6; seed++) {
        Path storeDirectory = directory.resolve("store" + seed);
        new Run(seed, executor -> storage.openStore(storeDirectory, executor)).execute(3000);
      }
    }
  }

  /** Model keys are the table name and the hexadecimal key, which sort as the store's keys do. */
  private static final class Run {
    private final String description;
    private final Random random;
    private final Function<Executor, Store> storeFactory;
    private final TaskQueue tasks = new TaskQueue();
    private final List<Map.Entry<StoreSnapshot, NavigableMap<String, String>>> snapshots =
        new ArrayList<>();

    /** The last checkpoint reported as durable, then those in progress. */
    private final List<Map<String, String>> checkpoints = new ArrayList<>(List.of(Map.of()));

    private NavigableMap<String, String> model = new TreeMap<>();
    private Store store;
    private Runnable keySnapshotCheck = () -> {};

    Run(int seed, Function<Executor, Store> storeFactory) {
      this.description = "seed=" + seed;
      this.random = new Random(seed);
      this.storeFactory = storeFactory;
      this.store = storeFactory.apply(tasks);
    }

    void execute(int stepCount) {
      for (int step = 0; step < stepCount; step++) {
        int choice = random.nextInt(400);
        if (choice < 240) {
          writeRandomly();
        } else if (choice < 360) {
          verifyReads(store, model);
          StoreTable table = TABLES.get(choice % TABLES.size());
          List<byte[]> keys = List.of(createKey(), createKey());
          store.load(table, keys, () -> {});
          store.prefetchRange(
              table,
              keys.getFirst(),
              choice % 5 == 0 ? null : keys.getLast(),
              choice - 239,
              () -> {});
          snapshots.forEach(snapshot -> verifyReads(snapshot.getKey(), snapshot.getValue()));
          rotateKeySnapshot();
          tasks.runNextTask();
          tasks.runNextTask();
        } else if (choice < 376) {
          tasks.runNextTask();
        } else if (choice < 388) {
          rotateSnapshots();
        } else if (choice < 396) {
          startCheckpoint(() -> {});
        } else if (choice < 399) {
          tasks.awaitCallback(this::startCheckpoint);
          assertThat(store.getBufferedBytes()).as(description).isZero();
        } else {
          crash();
        }
      }
      store.close();
    }

    private void writeRandomly() {
      StoreTable table = TABLES.get(random.nextInt(TABLES.size()));
      byte[] key = createKey();
      String modelKey = table + HEX.formatHex(key);
      int choice = random.nextInt(20);
      if (choice == 0) {
        byte[] end = random.nextInt(5) == 0 ? null : createKey();
        store.deleteRange(table, key, end);
        selectRange(model, table, key, end).clear();
      } else if (choice < 7) {
        store.delete(table, key);
        model.remove(modelKey);
      } else {
        byte[] value = random.nextInt(4) == 0 ? Arrays.copyOf(createKey(), 1024) : createKey();
        boolean isAbsent = model.put(modelKey, HEX.formatHex(value)) == null;
        if (choice < 10) {
          store.putDeferred(table, key, () -> value, value.length, isAbsent);
        } else if (choice < 15 && isAbsent) {
          store.insert(table, key, value);
        } else {
          store.put(table, key, value);
        }
      }
    }

    private void rotateSnapshots() {
      if (snapshots.size() == 3) {
        snapshots.remove(random.nextInt(3)).getKey().close();
      }
      snapshots.add(Map.entry(store.openSnapshot(), new TreeMap<>(model)));
    }

    private void rotateKeySnapshot() {
      keySnapshotCheck.run();
      StoreTable table = TABLES.getFirst();
      List<byte[]> keys = Stream.generate(this::createKey).limit(8).toList();
      List<String> expected =
          keys.stream().map(key -> model.get(table + HEX.formatHex(key))).toList();
      KeySnapshot snapshot = store.openSnapshot(table, keys);

      keySnapshotCheck =
          () -> {
            IntFunction<byte[]> values = snapshot.readValues();
            for (int index = 0; index < keys.size(); index++) {
              byte[] value = values.apply(index);
              assertThat(value == null ? null : HEX.formatHex(value))
                  .as(description)
                  .isEqualTo(expected.get(index));
            }
            snapshot.close();
          };
    }

    private void startCheckpoint(Runnable onDurable) {
      Map<String, String> state = new TreeMap<>(model);
      checkpoints.add(state);
      store.checkpoint(
          () -> {
            checkpoints.removeFirst();
            assertThat(checkpoints.getFirst()).as(description).isSameAs(state);
            onDurable.run();
          });
    }

    private void crash() {
      store.close();
      snapshots.clear();
      keySnapshotCheck = () -> {};
      store = storeFactory.apply(tasks);
      model = new TreeMap<>();
      for (StoreTable table : TABLES) {
        scan(store, table, new byte[0], null, false)
            .forEach(row -> model.put(row.getKey(), row.getValue()));
      }
      assertThat(checkpoints).as(description).contains(model);
      checkpoints.clear();
      checkpoints.add(new TreeMap<>(model));
    }

    private void verifyReads(StoreReader reader, NavigableMap<String, String> expected) {
      StoreTable table = TABLES.get(random.nextInt(TABLES.size()));
      byte[] key = createKey();
      byte[] value = reader.get(table, key);
      assertThat(value == null ? null : HEX.formatHex(value))
          .as(description)
          .isEqualTo(expected.get(table + HEX.formatHex(key)));

      byte[] end = random.nextInt(4) == 0 ? null : createKey();
      boolean reverse = random.nextBoolean();
      NavigableMap<String, String> rows = selectRange(expected, table, key, end);
      assertThat(scan(reader, table, key, end, reverse))
          .as(description)
          .isEqualTo(List.copyOf((reverse ? rows.descendingMap() : rows).entrySet()));
    }

    private byte[] createKey() {
      byte[] key = new byte[random.nextInt(4)];
      for (int index = 0; index < key.length; index++) {
        key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
      }
      return key;
    }
  }

  private static NavigableMap<String, String> selectRange(
      NavigableMap<String, String> model, StoreTable table, byte[] from, byte[] end) {
    String lower = table + HEX.formatHex(from);
    String upper = table + (end == null ? "z" : HEX.formatHex(end));
    return lower.compareTo(upper) < 0 ? model.subMap(lower, true, upper, false) : new TreeMap<>();
  }

  private static List<Map.Entry<String, String>> scan(
      StoreReader reader, StoreTable table, byte[] from, byte[] end, boolean reverse) {
    List<Map.Entry<String, String>> rows = new ArrayList<>();
    try (StoreCursor cursor = reader.openCursor(table, from, end, reverse)) {
      while (cursor.next()) {
        rows.add(
            Map.entry(table + HEX.formatHex(cursor.getKey()), HEX.formatHex(cursor.getValue())));
      }
      assertThat(cursor.next()).isFalse();
    }
    return rows;
  }
}
