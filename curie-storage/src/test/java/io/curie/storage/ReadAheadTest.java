package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans 24 rows, of which one window holds 8. */
final class ReadAheadTest {
  private static final int ROW_COUNT = 24;

  private final Queue<Runnable> diskTasks = new ArrayDeque<>();
  private final Store store = new MemoryStorage().openStore(diskTasks::add);
  private final ReadAhead readAhead = new ReadAhead(store, StoreTable.RECORDS);

  @BeforeEach
  void writeRows() {
    for (int index = 0; index < ROW_COUNT; index++) {
      store.put(StoreTable.RECORDS, new byte[] {(byte) index}, new byte[64 << 10]);
    }
    store.checkpoint(() -> {});
    while (!diskTasks.isEmpty()) {
      diskTasks.remove().run();
    }
  }

  @Test
  void eachScanLoadsAWindowWhenItEntersThePreviousOne() {
    assertThat(listLoadPositions()).containsExactly(0, 1, 8, 16);
    assertThat(listLoadPositions()).containsExactly(0, 1, 8, 16);
  }

  @Test
  void prefetchContinuesOnceAfterAllOfItsTasks() {
    List<byte[]> keys = IntStream.range(0, 100).mapToObj(key -> new byte[] {(byte) key}).toList();
    List<Integer> remainingTaskCounts = new ArrayList<>();

    store.prefetch(StoreTable.RECORDS, keys, () -> remainingTaskCounts.add(diskTasks.size()));

    assertThat(diskTasks).hasSizeGreaterThan(1);
    while (!diskTasks.isEmpty()) {
      diskTasks.remove().run();
    }
    assertThat(remainingTaskCounts).containsExactly(0);
  }

  private List<Integer> listLoadPositions() {
    List<Integer> positions = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      readAhead.advanceTo(new byte[] {(byte) index});
      if (!diskTasks.isEmpty()) {
        positions.add(index);
        diskTasks.remove().run();
      }
    }
    return positions;
  }
}
