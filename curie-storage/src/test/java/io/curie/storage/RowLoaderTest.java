package io.curie.storage;

import static io.curie.storage.StoreTable.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Loads from 100 rows of 64 KiB. */
final class RowLoaderTest {
  private static final int ROW_COUNT = 100;

  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.openStore(diskTasks::add);
  private final List<String> finishedLoads = new ArrayList<>();

  @BeforeEach
  void writeRows() {
    storage.setReadSlow(true);
    listKeys(0, ROW_COUNT).forEach(key -> store.put(RECORDS, key, new byte[64 << 10]));
    store.checkpointAndWait();
  }

  @Test
  void loadsOfOneIterationShareOneMultiGet() {
    Queue<Runnable> deferredTasks = new ArrayDeque<>();
    store.setLoadScheduler(deferredTasks::add);
    List<byte[]> keys = listKeys(90, 110);
    keys.forEach(key -> startLoad("key", List.of(key)));
    deferredTasks.remove().run();

    assertThat(runDiskTasks()).isOne();
    assertThat(finishedLoads).hasSize(20);
    assertThat(keys).filteredOn(key -> store.get(RECORDS, key) != null).hasSize(10);
    assertThat(storage.getReadRowCount()).isZero();
    assertThat(store.get(RECORDS, Ints.toByteArray(0))).isNotNull();
    List<StoreStatistics> statistics = new ArrayList<>();
    store.readStatistics(statistics::add);
    runDiskTasks();
    assertThat(statistics.getFirst().loads()).isEqualTo(new StoreStatistics.Loads(20, 1, 1));
  }

  @Test
  void bufferedValueNeedsNoLoadButABufferedSuffixDoes() {
    store.put(RECORDS, Ints.toByteArray(0), new byte[1]);
    assertThat(store.tryAppend(RECORDS, Ints.toByteArray(1), new byte[1])).isTrue();

    startLoad("value", listKeys(0, 1));
    startLoad("suffix", listKeys(1, 2));

    assertThat(finishedLoads).containsExactly("value");
  }

  @Test
  void prefetchedKeysNeedNoReadButTheirValuesDo() {
    store.prefetchKeys(RECORDS, new KeyRange(Ints.toByteArray(10), null), 20, () -> {});
    runDiskTasks();

    try (StoreCursor cursor = store.openCursor(RECORDS, Ints.toByteArray(10), null, false)) {
      for (byte[] key : listKeys(10, 30)) {
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.getKey()).isEqualTo(key);
      }
      assertThat(storage.getReadRowCount()).isZero();
      assertThat(cursor.getValue()).hasSize(64 << 10);
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.getKey()).isEqualTo(Ints.toByteArray(30));
    }
  }

  @Test
  void smallLoadPassesALargeOne() {
    startLoad("large", listKeys(ROW_COUNT, 5000));
    startLoad("small", listKeys(0, 1));
    runDiskTasks();

    assertThat(finishedLoads).containsExactly("small", "large");
  }

  @Test
  void fullQueueLeavesTheReadToTheCaller() {
    startLoad("large", listKeys(ROW_COUNT, 2 * RowLoader.MAX_QUEUED_KEY_COUNT));
    startLoad("small", listKeys(0, 1));

    assertThat(finishedLoads).containsExactly("small");
    assertThat(diskTasks).hasSize(RowLoader.MAX_RUNNING_BATCH_COUNT);
  }

  @Test
  void checkpointDuringALoadDiscardsItsValue() {
    byte[] key = Ints.toByteArray(0);
    startLoad("key", List.of(key));
    store.put(RECORDS, key, new byte[7]);
    store.checkpointAndWait();
    runDiskTasks();

    assertThat(store.get(RECORDS, key)).hasSize(7);
  }

  @Test
  void unreadRowIsLoadedAgainAfterOneCheckpoint() {
    startLoad("keys", listKeys(0, 3));
    runDiskTasks();
    assertThat(store.get(RECORDS, Ints.toByteArray(0))).isNotNull();
    store.put(RECORDS, Ints.toByteArray(1), new byte[7]);

    store.checkpointAndWait();
    runDiskTasks();

    assertThat(listKeys(0, 3))
        .map(key -> store.isInMemory(RECORDS, key))
        .containsExactly(false, true, true);
    assertThat(store.get(RECORDS, Ints.toByteArray(1))).hasSize(7);
    store.checkpointAndWait();
    assertThat(runDiskTasks()).isZero();
  }

  @Test
  void prefetchContinuesOnceAfterAllOfItsTasks() {
    List<Integer> remainingTaskCounts = new ArrayList<>();

    store.prefetch(
        RECORDS, listKeys(0, ROW_COUNT), () -> remainingTaskCounts.add(diskTasks.size()));

    assertThat(runDiskTasks()).isGreaterThan(1);
    assertThat(remainingTaskCounts).containsExactly(0);
  }

  @Test
  void scanWithReadAheadLoadsEachRowOnceAndReadsNoFile() {
    int taskCount = 0;
    for (byte[] key : listKeys(0, ROW_COUNT)) {
      store.readAhead(RECORDS, key);
      taskCount += runDiskTasks();
      try (StoreCursor cursor = store.openCursor(RECORDS, key, null, false)) {
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.getKey()).isEqualTo(key);
      }
    }

    assertThat(taskCount).isEqualTo(Math.ceilDiv(ROW_COUNT, 8));
    assertThat(storage.getReadRowCount()).isZero();
  }

  private void startLoad(String name, List<byte[]> keys) {
    store.load(RECORDS, keys, () -> finishedLoads.add(name));
  }

  private int runDiskTasks() {
    int taskCount = 0;
    for (; !diskTasks.isEmpty(); taskCount++) {
      diskTasks.remove().run();
    }
    return taskCount;
  }

  private static List<byte[]> listKeys(int from, int toExclusive) {
    return IntStream.range(from, toExclusive).mapToObj(Ints::toByteArray).toList();
  }
}
