package io.curie.storage;

import static io.curie.storage.StoreTable.RECORDS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.curie.testing.TaskQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

@Timeout(60)
final class ValueFilesTest {
  private final RocksStorage storage = new RocksStorage(16 << 20);
  private final TaskQueue tasks = new TaskQueue();
  private final Random random = new Random(1);
  @TempDir private Path directory;
  private Store store;

  @BeforeEach
  void openStore() {
    store = storage.openStore(directory, tasks);
  }

  @AfterEach
  void closeStorage() {
    store.close();
    storage.close();
  }

  @Test
  void collectionKeepsSuffixesAndTheValuesOfSnapshots() throws Exception {
    List<byte[]> values = IntStream.range(0, 100).mapToObj(this::putValue).toList();
    tasks.awaitCallback(store::checkpoint);
    Path firstFile = listFiles().getFirst();
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      IntStream.range(1, 60).forEach(id -> store.delete(RECORDS, createKey(id)));
      assertThat(store.tryAppend(RECORDS, createKey(0), new byte[] {7})).isTrue();
      tasks.awaitCallback(store::checkpoint);
      while (listFiles().size() < 2) {
        Thread.sleep(10);
      }
      Thread.sleep(300);
      assertThat(snapshot.get(RECORDS, createKey(1))).isEqualTo(values.get(1));
    }
    while (Files.exists(firstFile)) {
      Thread.sleep(10);
    }
    store.close();
    openStore();

    assertThat(store.get(RECORDS, createKey(0)))
        .isEqualTo(StoreKeys.concatenate(values.getFirst(), new byte[] {7}));
    assertThat(Files.size(listFiles().getFirst())).isLessThan(42 * 2100);
  }

  @Test
  void purgeRemovesEveryFormerValueOfAShortRowAndOfAnEmptyPartition() throws Exception {
    byte[] keptValue = putValue(1);
    List<byte[]> formerValues = new ArrayList<>();
    for (int id : List.of(0, 0, 256)) {
      formerValues.add(putValue(id));
      IntStream.range(0, 9).forEach(offset -> putValue(10 * formerValues.size() + offset));
      tasks.awaitCallback(store::checkpoint);
    }
    store.put(RECORDS, createKey(0), new byte[] {1});
    store.deletePrefix(RECORDS, StoreKeys.getPartitionPrefix(1));
    tasks.awaitCallback(store::checkpoint);
    assertThat(formerValues).allMatch(this::isInFiles);

    tasks.awaitCallback(onPurged -> startPurge(List.of(0, 1), key -> key, onPurged));

    assertThat(formerValues).noneMatch(this::isInFiles);
    assertThat(store.get(RECORDS, createKey(1))).isEqualTo(keptValue);
  }

  @Test
  void purgeRemovesTheDeletedRowsOfAShortOwner() {
    byte[] deletedValue = putValue(100);
    IntStream.range(1, 20).forEach(this::putValue);
    tasks.awaitCallback(store::checkpoint);
    store.put(RECORDS, createKey(0), new byte[] {1});
    store.delete(RECORDS, createKey(100));
    tasks.awaitCallback(store::checkpoint);
    tasks.awaitCallback(onPurged -> startPurge(List.of(0), key -> key, onPurged));
    assertThat(isInFiles(deletedValue)).isTrue();

    tasks.awaitCallback(
        onPurged -> startPurge(List.of(0), key -> key[2] == 100 ? createKey(0) : key, onPurged));

    assertThat(isInFiles(deletedValue)).isFalse();
  }

  @Test
  void relocationLosesNoConcurrentCheckpoint() {
    var expected = new byte[200][];
    Arrays.setAll(expected, this::putValue);
    for (int round = 0; round < 6; round++) {
      putValue(255);
      tasks.awaitCallback(store::checkpoint);
      store.put(RECORDS, createKey(255), new byte[] {1});
      tasks.awaitCallback(store::checkpoint);
      var isPurged = new AtomicBoolean();
      startPurge(List.of(0), key -> key, () -> isPurged.set(true));
      while (!isPurged.get()) {
        int id = random.nextInt(expected.length);
        store.tryAppend(RECORDS, createKey(id), new byte[] {9});
        expected[id] =
            random.nextBoolean()
                ? putValue(id)
                : StoreKeys.concatenate(expected[id], new byte[] {9});
        tasks.awaitCallback(store::checkpoint);
      }
      store.close();
      openStore();
      for (int id = 0; id < expected.length; id++) {
        assertThat(store.get(RECORDS, createKey(id))).isEqualTo(expected[id]);
      }
      Arrays.setAll(expected, this::putValue);
    }
  }

  @Test
  void damagedOrMissingFileIsCorruptionAndUnlistedFileIsDeleted() throws Exception {
    putValue(0);
    byte[] intactValue = putValue(1);
    tasks.awaitCallback(store::checkpoint);
    store.close();
    Path file = listFiles().getFirst();
    byte[] content = Files.readAllBytes(file);
    content[100]++;
    Files.write(file, content);
    Files.write(directory.resolve("2.values"), content);
    openStore();

    assertThat(listFiles()).containsExactly(file);
    assertThatThrownBy(() -> store.get(RECORDS, createKey(0)))
        .isInstanceOf(StoreCorruptedException.class);
    assertThat(store.get(RECORDS, createKey(1))).isEqualTo(intactValue);
    store.close();
    Files.delete(file);
    assertThatThrownBy(this::openStore).isInstanceOf(StoreCorruptedException.class);
  }

  @Test
  void purgeWaitsForACursorThatKeepsAnOldTableFile() throws Exception {
    var smallValue = new byte[600];
    random.nextBytes(smallValue);
    store.put(RECORDS, createKey(0), smallValue);
    store.put(RECORDS, createKey(1), new byte[] {1});
    tasks.awaitCallback(store::checkpoint);
    store.put(RECORDS, createKey(0), new byte[] {1});
    tasks.awaitCallback(store::checkpoint);
    var isPurged = new AtomicBoolean();

    try (StoreCursor cursor = store.openPrefixCursor(RECORDS, StoreKeys.getPartitionPrefix(0))) {
      assertThat(cursor.next()).isTrue();
      startPurge(List.of(0), key -> key, () -> isPurged.set(true));
      runTasksUntil(isPurged::get, Duration.ofSeconds(2));
      assertThat(isInFiles(smallValue)).isTrue();
      assertThat(isPurged).isFalse();
    }

    runTasksUntil(isPurged::get, Duration.ofMinutes(1));
    assertThat(isInFiles(smallValue)).isFalse();
  }

  @Test
  void waitForASnapshotIsNoRewriteTimeAndDelaysNoCompaction() throws Exception {
    IntStream.range(0, 10).forEach(this::putValue);
    tasks.awaitCallback(store::checkpoint);
    store.put(RECORDS, createKey(0), new byte[] {1});
    tasks.awaitCallback(store::checkpoint);
    var isPurged = new AtomicBoolean();

    try (var _ = store.openSnapshot()) {
      startPurge(List.of(0), key -> key, () -> isPurged.set(true));
      tasks.awaitCallback(
          onCompacted -> store.compactRange(RECORDS, new byte[0], null, onCompacted));
      long rewriteNanos = store.getRewriteNanos();
      runTasksUntil(isPurged::get, Duration.ofMillis(500));
      assertThat(isPurged).isFalse();
      assertThat(store.getRewriteNanos()).isPositive().isEqualTo(rewriteNanos);
    }

    runTasksUntil(isPurged::get, Duration.ofMinutes(1));
  }

  @Test
  void purgeIgnoresTheReadersOfFilesThatWereRetiredLater() throws Exception {
    byte[] erased = putValue(0);
    IntStream.range(1, 10).forEach(this::putValue);
    tasks.awaitCallback(store::checkpoint);
    eraseAndRetire(0);
    long retirementVersion = store.getRetirementVersion();
    var isPurged = new AtomicBoolean();

    try (var _ = store.openSnapshot()) {
      eraseAndRetire(1);
      store.purge(List.of(0), retirementVersion, () -> isPurged.set(true));
      runTasksUntil(isPurged::get, Duration.ofMinutes(1));

      assertThat(isPurged).isTrue();
      assertThat(isInFiles(erased)).isFalse();
    }
  }

  private void eraseAndRetire(int id) throws Exception {
    store.put(RECORDS, createKey(id), new byte[] {1});
    tasks.awaitCallback(store::checkpoint);
    tasks.awaitCallback(
        onRetired -> store.retireErasedValues(List.of(0), List.of(), key -> key, onRetired));
  }

  @Test
  void deletedLargeValuesAmongManySmallRowsAreCollected() throws Exception {
    for (int id = 0; id < 5000; id++) {
      store.put(RECORDS, new byte[] {0, 2, (byte) (id >> 8), (byte) id}, new byte[] {1});
    }
    byte[] value = putValue(0);
    tasks.awaitCallback(store::checkpoint);
    // The first checkpoint always causes a sampling.
    Thread.sleep(2500);

    store.delete(RECORDS, createKey(0));
    tasks.awaitCallback(store::checkpoint);

    runTasksUntil(() -> !isInFiles(value), Duration.ofSeconds(40));
    assertThat(isInFiles(value)).isFalse();
  }

  @Test
  void collectionOfADamagedStoreOmitsOnlyTheDamagedFile() throws Exception {
    putValue(0);
    tasks.awaitCallback(store::checkpoint);
    Path damagedFile = listFiles().getFirst();
    byte[] value = putValue(1);
    tasks.awaitCallback(store::checkpoint);
    store.close();
    Files.write(damagedFile, new byte[(int) Files.size(damagedFile)]);
    openStore();
    store.skipDamagedValueFiles();

    store.delete(RECORDS, createKey(1));
    tasks.awaitCallback(store::checkpoint);

    runTasksUntil(() -> !isInFiles(value), Duration.ofSeconds(40));
    assertThat(isInFiles(value)).isFalse();
    assertThat(damagedFile).exists();
  }

  @Test
  void collectionThatRocksDbRefusesLeavesNoCopy() throws Exception {
    IntStream.range(0, 10).forEach(this::putValue);
    tasks.awaitCallback(store::checkpoint);
    store.put(RECORDS, createKey(0), new byte[] {1});
    tasks.awaitCallback(store::checkpoint);
    store.close();
    List<Path> originalFiles = listFiles();
    List<ColumnFamilyHandle> families = new ArrayList<>();
    List<ColumnFamilyDescriptor> descriptors =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
            new ColumnFamilyDescriptor(RocksEngine.getFamilyName(RECORDS)));

    // Like a database that a full disk has stopped, a read-only one refuses every write.
    try (RocksDB database = RocksDB.openReadOnly(directory.toString(), descriptors, families);
        var files = new ValueFiles(directory)) {
      files.openListedFiles(database);
      var collector =
          new ValueCollector(
              database, families, families.getLast(), files, new WritePacer(System.nanoTime()));
      assertThatThrownBy(() -> collector.purge(List.of(0), List.of(), key -> key))
          .isInstanceOf(RocksDBException.class);
      // Closing the store interrupts a purge, whose scan may take minutes.
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> collector.purge(List.of(0), List.of(), key -> key))
          .isInstanceOf(InterruptedException.class);
      families.forEach(ColumnFamilyHandle::close);
    }

    assertThat(listFiles()).isEqualTo(originalFiles);
  }

  private void startPurge(
      List<Integer> partitions, UnaryOperator<byte[]> ownerKey, Runnable onPurged) {
    store.retireErasedValues(partitions, List.of(), ownerKey, () -> {});
    store.purge(partitions, Long.MAX_VALUE, onPurged);
  }

  private void runTasksUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(20);
      tasks.awaitCallback(onRead -> store.readInBackground(() -> 0, _ -> onRead.run()));
    }
  }

  /** The ids from 256 are in partition 1. */
  private static byte[] createKey(int id) {
    return new byte[] {0, (byte) (id >> 8), (byte) id};
  }

  private byte[] putValue(int id) {
    var value = new byte[2000];
    random.nextBytes(value);
    store.put(RECORDS, createKey(id), value);
    return value;
  }

  private boolean isInFiles(byte[] value) {
    try {
      for (Path file : MoreFiles.listFiles(directory)) {
        try {
          if (Files.readString(file, ISO_8859_1).contains(new String(value, 500, 32, ISO_8859_1))) {
            return true;
          }
        } catch (NoSuchFileException _) {
          // The store has deleted it.
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(ValueFile.SUFFIX)).toList();
    }
  }
}
