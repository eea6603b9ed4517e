package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static io.curie.storage.StoreTable.RECORDS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.KeyRange;
import io.curie.storage.ReadableKeys;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreException;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreSnapshot;
import io.curie.storage.StoreStatistics;
import io.curie.storage.StoreTable;
import io.curie.testing.TaskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class RocksStorageTest {
  private static final IndexDefinition STATUS_INDEX = RecordWriter.defineIndex("status");

  private final TaskQueue tasks = new TaskQueue();
  private final RocksStorage storage = new RocksStorage(64 << 20);
  private final RecordWriter writer = new RecordWriter(16);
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
  void deletedRecordStaysAbsentAfterCompactionAndRestart() {
    var records = new RecordStore(store, 1 << 20);
    RecordWriter.buildIndexes(records, STATUS_INDEX);
    RecordKey key = RecordKey.of(TABLE, "k");
    writer.write(records, key, Update.builder().set("status", "open"));
    for (int number = 0; number < 6000; number++) {
      writer.write(records, createKey(number), Update.builder().set("status", "open"));
      if (number % 1000 == 0) {
        tasks.awaitCallback(store::checkpoint);
      }
    }
    writer.write(records, key, Mutation.DELETE);
    tasks.awaitCallback(store::checkpoint);
    records.transform(writer.getPartition(key), key, record -> record.pruneFloors((_, _) -> true));
    tasks.awaitCallback(store::checkpoint);
    for (StoreTable table : StoreTable.values()) {
      tasks.awaitCallback(onCompacted -> store.compactRange(table, new byte[0], null, onCompacted));
    }
    store.close();
    openStore();
    records = new RecordStore(store, 1 << 20);

    int partition = writer.getPartition(key);
    assertThat(records.get(partition, key).isEmpty()).isTrue();
    RecordBatch scanned = RecordStore.scan(records.getStore(), partition, TABLE, null, 10_000);
    assertThat(scanned.isLast()).isTrue();
    assertThat(scanned.records()).extracting(KeyedRecord::key).isNotEmpty().doesNotContain(key);
    assertThat(RecordWriter.readPage(queryOpenCases(records), HitOrder.UNORDERED, null, 10_000))
        .extracting(IndexHit::key)
        .hasSize(6000)
        .doesNotContain(key);
  }

  @Test
  void termOfMillionKeysShrinksToTwo() {
    var records = new RecordStore(store, 1 << 20);
    RecordWriter.buildIndexes(records, STATUS_INDEX);
    var creation = Mutation.of(Update.builder().set("status", "open").build());
    int keyCount = 1_000_000;
    for (int number = 0; number < keyCount; number++) {
      writer.write(records, createKey(number), creation);
      checkpointIfBufferIsFull();
    }
    assertThat(RecordWriter.runCount(queryOpenCases(records), List.of()).getTotal())
        .isEqualTo(keyCount);
    for (int number = 0; number < keyCount; number++) {
      if (number != 500_000 && number != 999_999) {
        writer.write(records, createKey(number), Mutation.DELETE);
        checkpointIfBufferIsFull();
      }
    }

    for (HitOrder order : HitOrder.values()) {
      assertThat(RecordWriter.readPage(queryOpenCases(records), order, null, 100))
          .extracting(IndexHit::key)
          .containsExactlyInAnyOrder(createKey(500_000), createKey(999_999));
    }
    assertThat(RecordWriter.runCount(queryOpenCases(records), List.of()).getTotal()).isEqualTo(2);
  }

  @Test
  @Timeout(120)
  void diskShrinksByItselfAfterMassDeletion() throws InterruptedException {
    writeRandomRows(50_000);
    tasks.awaitCallback(onCompacted -> store.compactRange(RECORDS, new byte[0], null, onCompacted));
    long fullBytes = store.getDiskBytes();
    for (int number = 0; number < 50_000; number++) {
      if (number % 10 != 0) {
        store.delete(RECORDS, encodeNumber(number));
      }
    }
    tasks.awaitCallback(store::checkpoint);

    while (store.getDiskBytes() > fullBytes * 0.13) {
      Thread.sleep(20);
    }
    assertThat(store.get(RECORDS, encodeNumber(10))).isNotNull();
  }

  @Test
  void compactionRemovesReplacedValueFromFiles() throws IOException {
    byte[] secret = new byte[32];
    random.nextBytes(secret);
    byte[] key = encodeNumber(7);
    store.put(RECORDS, key, secret);
    tasks.awaitCallback(store::checkpoint);
    store.put(RECORDS, key, new byte[0]);
    tasks.awaitCallback(store::checkpoint);
    assertThat(isInFiles(secret)).isTrue();

    tasks.awaitCallback(
        onCompacted -> store.compactRange(RECORDS, key, StoreKeys.getSuccessor(key), onCompacted));
    store.close();
    assertThat(isInFiles(secret)).isFalse();
  }

  @Test
  void damagedBlockIsReportedAsCorruption() throws IOException {
    writeRandomRows(1000);
    store.close();
    Path dataFile = findLargestFile();
    byte[] bytes = Files.readAllBytes(dataFile);
    bytes[bytes.length / 2] ^= 1;
    Files.write(dataFile, bytes);
    openStore();

    try (StoreCursor cursor = store.openPrefixCursor(RECORDS, new byte[0])) {
      assertThatThrownBy(
              () -> {
                while (cursor.next()) {
                  assertThat(cursor.getValue()).hasSize(500);
                }
              })
          .isInstanceOf(StoreCorruptedException.class);
    }
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      assertThatThrownBy(
              () ->
                  IntStream.range(0, 100)
                      .forEach(snapshot.getAll(RECORDS, listKeys(450, 550))::apply))
          .isInstanceOf(StoreCorruptedException.class);
    }
    assertThatThrownBy(
            () ->
                tasks.awaitCallback(onLoaded -> store.load(RECORDS, listKeys(450, 550), onLoaded)))
        .isInstanceOf(StoreCorruptedException.class);
  }

  @Test
  void loadRetainsAbsentEmptySmallAndLargeValues() {
    List<byte[]> keys = listKeys(0, 21);
    for (int index = 0; index < 20; index++) {
      store.put(RECORDS, keys.get(index), Arrays.copyOf(keys.get(index), 2000 * index));
    }
    tasks.awaitCallback(store::checkpoint);

    tasks.awaitCallback(onLoaded -> store.load(RECORDS, keys, onLoaded));

    for (int index = 0; index < 20; index++) {
      assertThat(store.get(RECORDS, keys.get(index)))
          .isEqualTo(Arrays.copyOf(keys.get(index), 2000 * index));
    }
    assertThat(store.get(RECORDS, keys.getLast())).isNull();
    var result = new CompletableFuture<StoreStatistics>();
    store.readStatistics(result::complete);
    tasks.awaitCallback(
        onRead -> {
          var _ = result.thenRun(onRead);
        });
    StoreStatistics statistics = result.resultNow();
    assertThat(statistics.loads().blockingRecordReadCount()).isZero();
    assertThat(statistics.files().level0FileCount()).isOne();
    assertThat(statistics.files().blockCacheMissCount()).isPositive();
  }

  @Test
  void multiGetBeyondItsSizeLimitReturnsEveryValue() {
    List<byte[]> keys = listKeys(0, 100);
    keys.forEach(key -> store.put(RECORDS, key, Arrays.copyOf(key, 100_000)));
    tasks.awaitCallback(store::checkpoint);

    try (StoreSnapshot snapshot = store.openSnapshot()) {
      IntFunction<byte[]> values = snapshot.getAll(RECORDS, keys);
      for (int index = 0; index < keys.size(); index++) {
        assertThat(values.apply(index)).isEqualTo(Arrays.copyOf(keys.get(index), 100_000));
      }
    }
  }

  @Test
  void readableKeysContinueAfterEachDamagedBlockOfKeys() throws IOException {
    for (byte[] key : listKeys(0, 10_000)) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      store.put(StoreTable.METADATA, key, value);
    }
    tasks.awaitCallback(store::checkpoint);
    store.close();
    Path dataFile = findLargestFile();
    byte[] bytes = Files.readAllBytes(dataFile);
    bytes[bytes.length / 3] ^= 1;
    bytes[bytes.length / 2] ^= 1;
    Files.write(dataFile, bytes);
    openStore();

    var range = new KeyRange(listKeys(0, 1).getFirst(), listKeys(10_000, 10_001).getFirst());
    List<byte[]> keys = new ReadableKeys(store, StoreTable.METADATA).listKeys(range, 20_000);

    assertThat(dataFile.toString()).endsWith(".sst");
    assertThat(keys).hasSizeBetween(9600, 9999).isSortedAccordingTo(Arrays::compareUnsigned);
    assertThat(keys.getLast()).isEqualTo(listKeys(9999, 10_000).getFirst());
  }

  @Test
  void missingFilesAreReportedAsCorruption() throws IOException {
    writeRandomRows(1000);
    store.close();

    Files.delete(findLargestFile());
    assertThatThrownBy(this::openStore).isInstanceOf(StoreCorruptedException.class);
    Files.delete(directory.resolve("CURRENT"));
    assertThatThrownBy(this::openStore).isInstanceOf(StoreCorruptedException.class);
  }

  @Test
  void otherFormatVersionIsRefused() throws RocksDBException {
    store.close();
    try (var options = new Options();
        var databaseOptions = new DBOptions()) {
      List<ColumnFamilyDescriptor> families =
          RocksDB.listColumnFamilies(options, directory.toString()).stream()
              .map(ColumnFamilyDescriptor::new)
              .toList();
      try (var database =
          RocksDB.open(databaseOptions, directory.toString(), families, new ArrayList<>())) {
        database.put("format_version".getBytes(ISO_8859_1), "99".getBytes(ISO_8859_1));
      }
    }

    assertThatThrownBy(this::openStore)
        .isExactlyInstanceOf(StoreException.class)
        .hasMessageContaining("format version 99");
  }

  @Test
  void directoryInUseIsRefused() {
    assertThatThrownBy(this::openStore).isExactlyInstanceOf(StoreException.class);
  }

  @Test
  void readsAfterCloseThrow() {
    StoreSnapshot snapshot = store.openSnapshot();
    StoreCursor cursor = snapshot.openPrefixCursor(RECORDS, new byte[0]);
    store.close();

    assertThatIllegalStateException().isThrownBy(cursor::next);
    assertThatIllegalStateException().isThrownBy(() -> snapshot.get(RECORDS, new byte[0]));
    assertThatIllegalStateException().isThrownBy(() -> store.get(RECORDS, new byte[0]));
    cursor.close();
    snapshot.close();
  }

  private IndexQuery queryOpenCases(RecordStore records) {
    return records
        .getIndexes()
        .createQuery(STATUS_INDEX, Where.equal("status", "open"), writer.getAllPartitions());
  }

  private void checkpointIfBufferIsFull() {
    if (store.getBufferedBytes() > 32 << 20) {
      tasks.awaitCallback(store::checkpoint);
    }
  }

  private void writeRandomRows(int rowCount) {
    for (int number = 0; number < rowCount; number++) {
      byte[] value = new byte[500];
      random.nextBytes(value);
      store.put(RECORDS, encodeNumber(number), value);
    }
    tasks.awaitCallback(store::checkpoint);
  }

  private Path findLargestFile() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.max(Comparator.comparing(file -> file.toFile().length())).orElseThrow();
    }
  }

  private boolean isInFiles(byte[] bytes) throws IOException {
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (Files.readString(file, ISO_8859_1).contains(new String(bytes, ISO_8859_1))) {
          return true;
        }
      }
    }
    return false;
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of(TABLE, "case-" + number);
  }

  private static List<byte[]> listKeys(int from, int toExclusive) {
    return IntStream.range(from, toExclusive).mapToObj(RocksStorageTest::encodeNumber).toList();
  }

  private static byte[] encodeNumber(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
