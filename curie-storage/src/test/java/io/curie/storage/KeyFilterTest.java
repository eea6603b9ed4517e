package io.curie.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class KeyFilterTest {
  private static final byte[] VALUE = {1};

  private final Store table = new MemoryStorage().openStore(Runnable::run);
  private final KeyFilter filter = new KeyFilter(256, 0);
  private final Queue<byte[]> storedKeys = new ArrayDeque<>();
  private final Random random = new Random(1);

  @Test
  void storedKeyIsNeverExcludedWhileScansAndWritesOverlap() {
    for (int round = 0; round < 60; round++) {
      List<byte[]> keys = startWrite(random.nextInt(2000));
      if (random.nextBoolean()) {
        filter.runStep(this::openCursor);
      }
      finishWrite(keys);
      if (random.nextBoolean()) {
        // The step reads an earlier state, while a write may start another scan.
        try (StoreSnapshot snapshot = table.openSnapshot()) {
          filter.runStep(
              from -> {
                finishWrite(startWrite(random.nextInt(2000)));
                return snapshot.openCursor(StoreTable.RECORDS, from, null, false);
              });
        }
      }
      deleteOldest(random.nextInt(Math.min(2000, storedKeys.size() + 1)));
      table.checkpoint(() -> {});
      assertThat(storedKeys.stream().allMatch(filter::mayContain)).as("round %d", round).isTrue();
    }
  }

  @Test
  void createsMostlyReadNothingAlthoughDeletedKeysFillTheFilter() {
    finishWrite(startWrite(5000));
    int readCount = 0;
    int createCount = 100_000;
    for (int index = 0; index < createCount; index++) {
      if (filter.mayContain(createKey())) {
        readCount++;
        if (filter.recordMiss()) {
          filter.runStep(this::openCursor);
        }
      }
      if (index % 500 == 0) {
        finishWrite(startWrite(500));
        deleteOldest(500);
      }
    }
    assertThat(readCount).isLessThan(createCount / 10);
  }

  @Test
  void damagedBlockPostponesTheScanAndExcludesNoKey() {
    assertThat(filter.recordMiss()).isTrue();
    filter.runStep(
        _ -> {
          throw new StoreCorruptedException("block checksum mismatch", null);
        });

    assertThat(filter.mayContain(createKey())).isTrue();
    assertThat(IntStream.range(0, 1000).anyMatch(_ -> filter.recordMiss())).isFalse();
    assertThat(IntStream.range(0, KeyFilter.MISSES_PER_RETRY).anyMatch(_ -> filter.recordMiss()))
        .isTrue();
  }

  @Test
  @Timeout(120)
  void reopenedStoreFindsItsRecordsAndExcludesOtherKeys(@TempDir Path directory) {
    List<byte[]> keys = new ArrayList<>();
    try (var storage = new RocksStorage(8 << 20)) {
      for (int round = 0; round < 2; round++) {
        try (Store store = storage.openStore(directory, _ -> {})) {
          // This key follows all others, so only a finished scan excludes it.
          byte[] absentKey = {(byte) 0xFF};
          while (!store.isInMemory(StoreTable.RECORDS, absentKey)) {
            assertThat(store.get(StoreTable.RECORDS, absentKey)).isNull();
          }
          for (int index = 0; index < 10_000; index++) {
            keys.add(createKey());
            store.put(StoreTable.RECORDS, keys.getLast(), VALUE);
          }
          store.checkpointAndWait();
          assertThat(keys).allMatch(key -> store.get(StoreTable.RECORDS, key) != null);
        }
      }
    }
  }

  private byte[] createKey() {
    return Long.toHexString(random.nextLong()).getBytes(US_ASCII);
  }

  private StoreCursor openCursor(byte[] from) {
    return table.openCursor(StoreTable.RECORDS, from, null, false);
  }

  private List<byte[]> startWrite(int keyCount) {
    List<byte[]> keys = IntStream.range(0, keyCount).mapToObj(_ -> createKey()).toList();
    filter.addKeys(keys.stream().mapToLong(KeyHash::compute).toArray(), storedKeys.size());
    return keys;
  }

  private void finishWrite(List<byte[]> keys) {
    keys.forEach(key -> table.insert(StoreTable.RECORDS, key, VALUE));
    storedKeys.addAll(keys);
  }

  private void deleteOldest(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      table.delete(StoreTable.RECORDS, storedKeys.remove());
    }
  }
}
