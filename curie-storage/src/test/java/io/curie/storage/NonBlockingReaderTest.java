package io.curie.storage;

import static io.curie.storage.StoreTable.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads 24 rows of 64 KiB. */
final class NonBlockingReaderTest {
  private static final int ROW_COUNT = 24;
  private static final byte[] KEY = {3};

  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.openStore(diskTasks::add);
  private final NonBlockingReader reader = new NonBlockingReader(store);
  private final List<Object> results = new ArrayList<>();

  @BeforeEach
  void writeRows() {
    for (int index = 0; index < ROW_COUNT; index++) {
      store.put(RECORDS, new byte[] {(byte) index}, new byte[64 << 10]);
    }
    store.checkpoint(() -> {});
    runDiskTasks();
  }

  @Test
  void cachedKeyIsReadAtOnce() {
    startRead(() -> reader.get(RECORDS, KEY).length);

    assertThat(results).containsExactly(64 << 10);
  }

  @Test
  void uncachedKeyIsReadOnlyByAnotherThread() {
    storage.setReadSlow(true);

    startRead(() -> reader.get(RECORDS, KEY).length);

    assertThat(results).isEmpty();
    assertThat(runDiskTasks()).isOne();
    assertThat(results).containsExactly(64 << 10);
    assertThat(storage.getReadRowCount()).isZero();
  }

  @Test
  void repeatedStepSeesAWriteDuringItsLoad() {
    storage.setReadSlow(true);
    startRead(() -> reader.get(RECORDS, KEY).length);

    store.put(RECORDS, KEY, new byte[7]);
    runDiskTasks();

    assertThat(results).containsExactly(7);
  }

  @Test
  void scanLoadsRangesOfDoublingSize() {
    store.put(RECORDS, new byte[] {ROW_COUNT}, new byte[0]);

    startRead(this::listKeys);

    // 2, 4, 8 and 10 rows.
    assertThat(runDiskTasks()).isEqualTo(4);
    assertThat(storage.getReadRowCount()).isZero();
    assertThat(results).containsExactly(IntStream.rangeClosed(0, ROW_COUNT).boxed().toList());
  }

  private List<Integer> listKeys() {
    List<Integer> keys = new ArrayList<>();
    try (StoreCursor cursor = reader.openCursor(RECORDS, new byte[0], null, false)) {
      while (cursor.next()) {
        keys.add((int) cursor.getKey()[0]);
      }
    }
    return keys;
  }

  private void startRead(Supplier<Object> step) {
    Object result = reader.tryRead(step::get, () -> startRead(step));
    if (result != null) {
      results.add(result);
    }
  }

  private int runDiskTasks() {
    int taskCount = 0;
    for (; !diskTasks.isEmpty(); taskCount++) {
      diskTasks.remove().run();
    }
    return taskCount;
  }
}
