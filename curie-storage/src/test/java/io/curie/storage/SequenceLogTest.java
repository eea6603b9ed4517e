package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class SequenceLogTest {
  private static final byte[] KEY_PREFIX = {0, 1};
  private static final int CHUNK_BYTES = 40;

  @Test
  void matchesSortedMapAcrossSavesAndReopens() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      Store store = new MemoryStorage().openStore(Runnable::run);
      SequenceLog log =
          seed % 2 == 0
              ? new SequenceLog(store, KEY_PREFIX, CHUNK_BYTES)
              : SequenceLog.openWriteThrough(store, KEY_PREFIX, CHUNK_BYTES);
      var expected = new TreeMap<Long, byte[]>();
      for (int step = 0; step < 300; step++) {
        long last = expected.isEmpty() ? random.nextInt(50) : expected.lastKey();
        long point = last - random.nextInt(30);
        switch (random.nextInt(20)) {
          case 0 -> {
            log.truncatePrefix(point);
            expected.headMap(point, true).clear();
          }
          case 1 -> {
            log.truncateSuffix(point);
            expected.tailMap(point, false).clear();
          }
          case 2 -> log.save();
          case 3 -> {
            log.save();
            log = new SequenceLog(store, KEY_PREFIX, CHUNK_BYTES);
          }
          default -> {
            long sequence = last + 1 + (random.nextInt(15) == 0 ? 3 : 0);
            var entry = new byte[random.nextInt(1, 20)];
            random.nextBytes(entry);
            log.append(sequence, entry);
            expected.put(sequence, entry);
          }
        }
        verifyContents(log, expected, point, "seed=" + seed + " step=" + step);
      }
    }
  }

  @Test
  void ascendingReaderWaitsOnlyForItsFirstChunk() {
    var storage = new MemoryStorage();
    Queue<Runnable> diskTasks = new ArrayDeque<>();
    Store store = storage.openStore(diskTasks::add);
    var log = new SequenceLog(store, KEY_PREFIX, CHUNK_BYTES);
    for (long sequence = 1; sequence <= 100; sequence++) {
      log.append(sequence, new byte[] {(byte) sequence, 0, 0, 0, 0});
    }
    log.save();
    store.checkpointAndWait();
    storage.setReadSlow(true);
    long startCount = storage.getReadRowCount();

    for (long sequence = 1; sequence <= 100; sequence++) {
      assertThat(log.get(sequence)).startsWith((byte) sequence);
      while (!diskTasks.isEmpty()) {
        diskTasks.remove().run();
      }
    }

    assertThat(storage.getReadRowCount() - startCount).isOne();
  }

  @Test
  void truncationPointRetainsTheRequestedBytes() {
    var log = new SequenceLog(new MemoryStorage().openStore(Runnable::run), KEY_PREFIX, 40);
    for (long sequence = 1; sequence <= 20; sequence++) {
      log.append(sequence, new byte[10]);
    }
    assertThat(log.findTruncationPoint(20, 80)).isEqualTo(12);
    assertThat(log.findTruncationPoint(14, 40)).isEqualTo(8);
    assertThat(log.findTruncationPoint(20, 200)).isZero();
  }

  @Test
  void releasesSavedChunksThatAReaderHasPassed() {
    var log = new SequenceLog(new MemoryStorage().openStore(Runnable::run), KEY_PREFIX, 40);
    for (long sequence = 1; sequence <= 3; sequence++) {
      log.append(sequence, new byte[40]);
    }
    log.save();

    byte[] first = log.read(1).array();
    assertThat(log.read(1).array()).isSameAs(first);
    log.get(2);

    assertThat(log.read(1).array()).isNotSameAs(first).isEqualTo(first);
  }

  @Test
  void releasesALoadedChunkOnceManyOtherLogsHaveLoadedOne() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    List<SequenceLog> logs = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      logs.add(new SequenceLog(store, new byte[] {(byte) index}, 40));
      logs.getLast().append(1, new byte[40]);
      logs.getLast().append(2, new byte[40]);
      logs.getLast().save();
    }

    List<byte[]> chunks = logs.stream().map(log -> log.read(1).array()).toList();

    assertThat(logs.getLast().read(1).array()).isSameAs(chunks.getLast());
    assertThat(logs.getFirst().read(1).array()).isNotSameAs(chunks.getFirst());
  }

  @Test
  void writeThroughLogMovesFullChunksToTheWriteBuffer() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    SequenceLog log = SequenceLog.openWriteThrough(store, KEY_PREFIX, 1000);
    for (long sequence = 1; sequence <= 101; sequence++) {
      log.append(sequence, new byte[1000]);
    }

    assertThat(store.getBufferedBytes()).isGreaterThan(100 * 1000);
  }

  @Test
  void keepsNoSavedEntryThatIsLargerThanAChunk() {
    var log = new SequenceLog(new MemoryStorage().openStore(Runnable::run), KEY_PREFIX, 40);
    log.append(1, new byte[10]);
    log.append(2, new byte[41]);
    byte[] unsaved = log.read(2).array();
    log.save();

    byte[] loaded = log.read(2).array();

    assertThat(loaded).isNotSameAs(unsaved).isNotSameAs(log.read(2).array());
    assertThat(log.get(2)).hasSize(41);
    assertThat(log.read(1).array()).isSameAs(log.read(1).array());
  }

  @Test
  void headOfALargeEntryIsLoadedOnce() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    var log = new SequenceLog(store, KEY_PREFIX, 40);
    byte[] entry = new byte[41];
    entry[0] = 7;
    log.append(1, entry);
    log.save();

    assertThat(log.readHead(1).readByte()).isEqualTo(7);
    store.deletePrefix(StoreTable.STREAMS, KEY_PREFIX);
    assertThat(log.readHead(1).readByte()).isEqualTo(7);
  }

  private static void verifyContents(
      SequenceLog log, TreeMap<Long, byte[]> expected, long point, String description) {
    long byteCount = 0;
    for (Map.Entry<Long, byte[]> entry : expected.entrySet()) {
      assertThat(log.get(entry.getKey())).as(description).isEqualTo(entry.getValue());
      byteCount += entry.getValue().length;
    }
    long contiguousEnd = point;
    while (expected.containsKey(contiguousEnd + 1)) {
      contiguousEnd++;
    }
    assertThat(log.getByteCount()).as(description).isEqualTo(byteCount);
    assertThat(log.getContiguousEnd(point)).as(description).isEqualTo(contiguousEnd);
    assertThat(log.getNextSequence(point))
        .as(description)
        .isEqualTo(Objects.requireNonNullElse(expected.higherKey(point), Long.MAX_VALUE));
  }
}
