package io.curie.storage;

import static io.curie.storage.RocksReader.checkOpen;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.DBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;
import org.rocksdb.WriteBatch;

/**
 * An engine with one RocksDB column family per table and no RocksDB write-ahead log. A checkpoint
 * is one write batch followed by an atomic flush. RocksDB switches memtables only between batches,
 * so a flush that it starts by itself also ends at a checkpoint. Large records are in {@link
 * ValueFiles}, which a checkpoint syncs before its batch.
 */
final class RocksEngine implements Engine {
  /** Covers the layout of all keys and values that this package writes. */
  private static final String FORMAT_VERSION = "6";

  /** Opening such a store only raises its version; each row is converted by its own version. */
  private static final Set<String> PREVIOUS_FORMAT_VERSIONS = Set.of("1", "2", "3", "4", "5");

  private static final byte[] FORMAT_VERSION_KEY = "format_version".getBytes(US_ASCII);
  private static final Duration OUT_OF_SPACE_RETRY_INTERVAL = Duration.ofMillis(500);

  private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration OUT_OF_SPACE_COLLECTION_PAUSE = Duration.ofSeconds(30);
  private static final Duration DELETION_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int READER_THREAD_COUNT = 4;

  /** Fills one huge page. */
  private static final int MIN_FILTER_CAPACITY = 2 << 20;

  private final RocksDB database;

  /**
   * The default family, with the format version and the list of value files, then one family per
   * table.
   */
  private final List<ColumnFamilyHandle> families;

  /** Every write to {@link StoreTable#RECORDS} must add its keys first. */
  private final KeyFilter recordFilter;

  private final ValueFiles valueFiles;
  private final RocksReader reader;
  private final ValueCollector collector;
  private final WritePacer pacer;
  private final Statistics statistics;
  private final Executor storeExecutor;
  private final ExecutorService checkpointExecutor = createPool("curie-checkpoint", 1);
  private final ExecutorService compactionExecutor = createPool("curie-compaction", 1);
  private final ExecutorService collectorExecutor = createPool("curie-collector", 1);
  private final ExecutorService readExecutor = createPool("curie-reader", READER_THREAD_COUNT);
  private final ExecutorService scanExecutor = createPool("curie-scanner", READER_THREAD_COUNT);

  /** It reuses the thread that ran last, whose caches are warm. {@link RowLoader} bounds it. */
  private final ExecutorService loadExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("curie-loader").daemon().factory());

  /** A wait for readers can take hours, and must delay no compaction. */
  private final ExecutorService waitExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("curie-purge").daemon().factory());

  private final AtomicLong rewriteNanos = new AtomicLong();
  private final ReadOptions liveOptions = new ReadOptions();

  /** Reused, because the page faults of a new batch cost more than filling it. */
  private final WriteBatch checkpointBatch = new WriteBatch();

  /** The {@link ValueFiles#getVersion} after the last {@link #retireValues}. */
  private volatile long retiredVersion;

  private volatile boolean isOutOfSpace;
  private volatile boolean isClosed;

  private RocksEngine(
      Path directory,
      RocksDB database,
      List<ColumnFamilyHandle> families,
      WritePacer pacer,
      Statistics statistics,
      Executor storeExecutor)
      throws RocksDBException {
    this.database = database;
    this.families = families;
    this.pacer = pacer;
    this.statistics = statistics;
    this.storeExecutor = storeExecutor;
    valueFiles = new ValueFiles(directory);
    reader = new RocksReader(database, this::getFamily, valueFiles);
    collector =
        new ValueCollector(database, families, getFamily(StoreTable.RECORDS), valueFiles, pacer);
    recordFilter = new KeyFilter(MIN_FILTER_CAPACITY, estimateRecordCount());
  }

  static byte[] getFamilyName(StoreTable table) {
    return table.name().toLowerCase(Locale.ROOT).getBytes(US_ASCII);
  }

  static RocksEngine open(
      Path directory,
      DBOptions options,
      WritePacer pacer,
      Statistics statistics,
      List<ColumnFamilyDescriptor> descriptors,
      Executor storeExecutor) {
    try {
      RocksManifest.prepareDirectory(directory);
      List<ColumnFamilyHandle> families = new ArrayList<>();
      RocksDB database = RocksDB.open(options, directory.toString(), descriptors, families);
      var engine = new RocksEngine(directory, database, families, pacer, statistics, storeExecutor);
      try {
        engine.checkFormatVersion(directory);
        engine.valueFiles.openListedFiles(database);
      } catch (RocksDBException | IOException | StoreException e) {
        engine.close();
        throw e;
      }
      engine.runInBackground(
          engine.collectorExecutor, "collect value files", engine::runCollector, () -> {});
      return engine;
    } catch (RocksDBException e) {
      throw RocksErrors.translate("open the store in directory=" + directory, e);
    } catch (IOException e) {
      throw new StoreException("cannot open the store in directory=" + directory, e);
    }
  }

  @Override
  public byte @Nullable [] get(StoreTable table, byte[] key) {
    checkOpen(liveOptions);
    if (isInMemory(table, key)) {
      return null;
    }
    try (var _ = table == StoreTable.RECORDS ? valueFiles.openReader() : null) {
      return reader.decodeRow(table, key, readLiveRow(table, key));
    }
  }

  /** {@inheritDoc} That is known only of absent records. */
  @Override
  public boolean isInMemory(StoreTable table, byte[] key) {
    return table == StoreTable.RECORDS && !recordFilter.mayContain(key);
  }

  @Override
  public List<byte @Nullable []> multiGet(List<RowKey> keys) {
    try (var _ = valueFiles.openReader()) {
      List<byte @Nullable []> rows = readFirstRows(keys);
      List<byte @Nullable []> values = new ArrayList<>(keys.size());
      long byteCount = 0;
      for (int index = 0; index < keys.size(); index++) {
        RowKey key = keys.get(index);
        byte[] value =
            index < rows.size()
                ? reader.decodeRow(key.table(), key.key(), rows.get(index))
                : get(key.table(), key.key());
        byteCount += value == null ? 0 : value.length;
        if (byteCount <= RocksReader.MAX_MULTI_GET_BYTES) {
          values.add(value);
        }
      }
      return values;
    }
  }

  /** Reads a prefix of {@code keys} that has a bounded size, and prefetches its values. */
  private List<byte @Nullable []> readFirstRows(List<RowKey> keys) {
    // RocksDB's own multi-get costs more for unrelated keys; see journal/reads-from-disk.md.
    List<byte @Nullable []> rows = new ArrayList<>(keys.size());
    long byteCount = 0;
    while (rows.size() < keys.size() && byteCount <= RocksReader.MAX_MULTI_GET_BYTES) {
      RowKey key = keys.get(rows.size());
      byte[] row = isInMemory(key.table(), key.key()) ? null : readLiveRow(key.table(), key.key());
      byteCount += row == null ? 0 : row.length;
      rows.add(row);
      if (keys.size() > 1) {
        reader.prefetchValue(key.table(), row);
      }
    }
    return rows;
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return reader.openCursor(liveOptions, table, new KeyRange(from, toExclusive), reverse);
  }

  @Override
  public <T> void readInBackground(Supplier<T> read, Consumer<T> onRead) {
    readOn(readExecutor, read, onRead);
  }

  @Override
  public <T> void scanInBackground(Supplier<T> read, Consumer<T> onRead) {
    readOn(scanExecutor, read, onRead);
  }

  @Override
  public <T> void readForRequest(Supplier<T> read, Consumer<T> onRead) {
    readOn(loadExecutor, read, onRead);
  }

  private <T> void readOn(Executor executor, Supplier<T> read, Consumer<T> onRead) {
    var result = new CompletableFuture<T>();
    runInBackground(
        executor,
        "read in the background",
        () -> result.complete(read.get()),
        () -> onRead.accept(result.resultNow()));
  }

  @Override
  public StoreSnapshot openSnapshot() {
    checkOpen(liveOptions);
    return reader.openSnapshot();
  }

  @Override
  public void write(List<WriteBuffer> buffers, Runnable onDurable) {
    runInBackground(
        checkpointExecutor, "write a checkpoint", () -> writeBuffers(buffers), onDurable);
  }

  @Override
  public void writeAndWait(List<WriteBuffer> buffers) {
    try {
      writeBuffers(buffers);
    } catch (RocksDBException e) {
      throw RocksErrors.translate("write a checkpoint", e, database);
    } catch (IOException e) {
      throw new StoreException("cannot write a checkpoint", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException("cannot write a checkpoint", e);
    }
  }

  @Override
  public void setWriteAwaited(boolean isAwaited) {
    pacer.setCheckpointAwaited(isAwaited);
  }

  @Override
  public void expediteWrite() {
    pacer.recordFullBuffer(System.nanoTime());
  }

  @Override
  public void compact(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, Runnable onCompacted) {
    RocksTask compaction =
        () -> {
          try (var options = new CompactRangeOptions()) {
            // kForceOptimized skips the output of a running compaction, which may serve a closed
            // snapshot.
            options.setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
            rewriteFiles(() -> database.compactRange(getFamily(table), from, toExclusive, options));
          }
        };
    runInBackground(compactionExecutor, "compact table=" + table, compaction, onCompacted);
  }

  @Override
  public void retireValues(
      List<Integer> partitions,
      List<byte[]> otherKeys,
      UnaryOperator<byte[]> ownerKey,
      Runnable onRetired) {
    RocksTask retirement =
        () -> {
          rewriteFiles(() -> collector.purge(partitions, otherKeys, ownerKey));
          retiredVersion = valueFiles.getVersion();
        };
    runInBackground(compactionExecutor, "purge the value files", retirement, onRetired);
  }

  private void rewriteFiles(RocksTask rewrite)
      throws RocksDBException, IOException, InterruptedException {
    pacer.setCompactingManually(true);
    retryWhileOutOfSpace(
        () -> {
          long startNanos = System.nanoTime();
          rewrite.run();
          rewriteNanos.addAndGet(System.nanoTime() - startNanos);
        },
        () -> {});
    pacer.setCompactingManually(false);
  }

  @Override
  public long getRewriteNanos() {
    return rewriteNanos.get();
  }

  @Override
  public long getRetirementVersion() {
    return retiredVersion;
  }

  @Override
  public boolean retainsManyRetiredValues() {
    return valueFiles.retainsManyRetiredFiles();
  }

  @Override
  public void awaitValueFileDeletion(long retirementVersion, Runnable onDeleted) {
    long version = Math.min(retirementVersion, retiredVersion);
    RocksTask wait = () -> valueFiles.awaitDeletion(version, DELETION_POLL_INTERVAL);
    runInBackground(waitExecutor, "delete the retired value files", wait, onDeleted);
  }

  @Override
  public void awaitTableFileDeletion(Runnable onDeleted) {
    RocksTask wait =
        () -> {
          // The output of a running flush or compaction is not live yet either.
          List<Path> files = new ArrayList<>(MoreFiles.listFiles(valueFiles.getDirectory()));
          files.removeIf(file -> !file.toString().endsWith(".sst"));
          while (removeLiveAndDeletedFiles(files)) {
            Thread.sleep(DELETION_POLL_INTERVAL);
          }
        };
    runInBackground(waitExecutor, "delete the obsolete table files", wait, onDeleted);
  }

  /** Returns whether any of {@code tableFiles} remains. */
  private boolean removeLiveAndDeletedFiles(List<Path> tableFiles) throws RocksDBException {
    Set<String> liveNames = Set.copyOf(database.getLiveFiles(/* flushMemtable= */ false).files);
    tableFiles.removeIf(
        file -> liveNames.contains("/" + file.getFileName()) || Files.notExists(file));
    return !tableFiles.isEmpty();
  }

  @Override
  public void rewriteMetadata(Runnable onRewritten) {
    runInBackground(
        compactionExecutor,
        "replace the manifest",
        () ->
            retryWhileOutOfSpace(
                () -> RocksManifest.replace(database, families.getFirst()), () -> {}),
        onRewritten);
  }

  @Override
  public void skipDamagedValueFiles() {
    collector.skipDamagedFiles();
  }

  @Override
  public boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  @Override
  public long getDiskBytes() {
    checkOpen(liveOptions);
    try {
      return database.getAggregatedLongProperty("rocksdb.total-sst-files-size")
          + valueFiles.getTotalBytes();
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read the size of the store", e);
    }
  }

  @Override
  public StoreStatistics.Files getStatistics() {
    checkOpen(liveOptions);
    try {
      long level0FileCount = 0;
      for (ColumnFamilyHandle family : families.subList(1, families.size())) {
        String fileCount = database.getProperty(family, "rocksdb.num-files-at-level0");
        level0FileCount = Math.max(level0FileCount, Long.parseLong(fileCount));
      }
      return new StoreStatistics.Files(
          readCompactionBacklogBytes(),
          level0FileCount,
          statistics.getTickerCount(TickerType.BLOCK_CACHE_HIT),
          statistics.getTickerCount(TickerType.BLOCK_CACHE_MISS));
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read the statistics of the store", e);
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    pacer.setCheckpointAwaited(true);
    database.cancelAllBackgroundWork(false);
    List<ExecutorService> executors =
        List.of(
            checkpointExecutor,
            compactionExecutor,
            collectorExecutor,
            readExecutor,
            scanExecutor,
            loadExecutor,
            waitExecutor);
    executors.forEach(ExecutorService::shutdownNow);
    executors.forEach(ExecutorService::close);
    reader.close();
    liveOptions.close();
    checkpointBatch.close();
    families.forEach(ColumnFamilyHandle::close);
    database.close();
    try {
      valueFiles.close();
    } catch (IOException e) {
      throw new StoreException("cannot close the value files", e);
    }
  }

  private void checkFormatVersion(Path directory) throws RocksDBException {
    byte[] expectedVersion = FORMAT_VERSION.getBytes(US_ASCII);
    byte[] version = database.get(FORMAT_VERSION_KEY);
    if (version == null || PREVIOUS_FORMAT_VERSIONS.contains(new String(version, US_ASCII))) {
      try (var batch = new WriteBatch()) {
        batch.put(FORMAT_VERSION_KEY, expectedVersion);
        collector.writeDurably(batch);
      }
    } else if (!Arrays.equals(version, expectedVersion)) {
      throw new StoreException(
          "directory=%s has format version %s, but this release reads only versions up to %s"
              .formatted(directory, new String(version, US_ASCII), FORMAT_VERSION),
          null);
    }
  }

  private byte @Nullable [] readLiveRow(StoreTable table, byte[] key) {
    byte[] row = reader.readRow(liveOptions, table, key);
    if (row == null && table == StoreTable.RECORDS && recordFilter.recordMiss()) {
      runInBackground(readExecutor, "scan the record keys", this::scanRecordKeys, () -> {});
    }
    return row;
  }

  @SuppressWarnings("EnumOrdinal") // RocksStorage lists the families in the order of the tables.
  private ColumnFamilyHandle getFamily(StoreTable table) {
    return families.get(1 + table.ordinal());
  }

  private void scanRecordKeys() {
    try (var options = new ReadOptions()) {
      options.setFillCache(false);
      recordFilter.runStep(
          from -> reader.openCursor(options, StoreTable.RECORDS, new KeyRange(from, null), false));
    }
  }

  private long estimateRecordCount() throws RocksDBException {
    return database.getLongProperty(getFamily(StoreTable.RECORDS), "rocksdb.estimate-num-keys");
  }

  private void runCollector() throws RocksDBException, IOException, InterruptedException {
    // The owner may call skipDamagedValueFiles right after it has opened the store.
    Thread.sleep(COLLECTION_INTERVAL);
    while (!isClosed) {
      boolean hasSpace = tryWrite(collector::collectIfDue);
      Thread.sleep(hasSpace ? COLLECTION_INTERVAL : OUT_OF_SPACE_COLLECTION_PAUSE);
    }
  }

  private void writeBuffers(List<WriteBuffer> buffers)
      throws RocksDBException, IOException, InterruptedException {
    pacer.recordCheckpoint(
        System.nanoTime(), buffers.stream().mapToLong(WriteBuffer::getSizeBytes).sum());
    List<ValueFile> newFiles = new ArrayList<>();
    var replacedBytes = new AtomicLong();
    retryWhileOutOfSpace(
        () -> replacedBytes.set(encodeBuffers(buffers, newFiles)), () -> isOutOfSpace = true);
    // Applying the batch twice only repeats suffixes, so it does not matter which step failed.
    retryWhileOutOfSpace(() -> collector.writeDurably(checkpointBatch), () -> isOutOfSpace = true);
    valueFiles.markCollectable(newFiles);
    collector.addReplacedBytes(replacedBytes.get());
    isOutOfSpace = false;
    pacer.recordBacklog(readCompactionBacklogBytes());
  }

  private long readCompactionBacklogBytes() throws RocksDBException {
    return database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes");
  }

  /** Fills {@link #checkpointBatch} and {@code newFiles}, and estimates the resulting garbage. */
  private long encodeBuffers(List<WriteBuffer> buffers, List<ValueFile> newFiles)
      throws RocksDBException, IOException, InterruptedException {
    try (var values = new ValueFileWriter(valueFiles, pacer::getBytesPerSecond)) {
      var encoder = new CheckpointEncoder(checkpointBatch, values);
      for (StoreTable table : StoreTable.values()) {
        for (int index = 0; index < buffers.size(); index++) {
          var olderData = new OverlayReader(buffers.subList(0, index), this);
          encoder.appendTable(
              table, getFamily(table), buffers.get(index).getTable(table), olderData);
        }
      }
      newFiles.addAll(values.finish());
      valueFiles.addFiles(newFiles, checkpointBatch);
      long recordCount = estimateRecordCount();
      recordFilter.addKeys(encoder.takeRecordHashes(), recordCount);
      return encoder.estimateReplacedBytes(valueFiles.getTotalBytes(), recordCount);
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  /** RocksDB refuses writes after ENOSPC, and resumes by itself once it finds free space. */
  private void retryWhileOutOfSpace(RocksTask task, Runnable onOutOfSpace)
      throws RocksDBException, IOException, InterruptedException {
    while (!tryWrite(task)) {
      onOutOfSpace.run();
      Thread.sleep(OUT_OF_SPACE_RETRY_INTERVAL);
    }
  }

  /** Returns false if {@code task} has found the disk full. */
  private boolean tryWrite(RocksTask task)
      throws RocksDBException, IOException, InterruptedException {
    try {
      task.run();
      return true;
    } catch (RocksDBException e) {
      if (!RocksErrors.isOutOfSpace(e)) {
        throw e;
      }
    } catch (IOException e) {
      if (!RocksErrors.isOutOfSpace(e, valueFiles.getDirectory())) {
        throw e;
      }
    }
    return false;
  }

  private void runInBackground(
      Executor executor, String operation, RocksTask task, Runnable onSuccess) {
    executor.execute(
        () -> {
          try {
            task.run();
            deliver(onSuccess);
          } catch (RocksDBException e) {
            deliverFailure(RocksErrors.translate(operation, e, database));
          } catch (StoreException e) {
            deliverFailure(e);
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            deliverFailure(new StoreException("cannot " + operation, e));
          }
        });
  }

  private void deliverFailure(StoreException failure) {
    deliver(
        () -> {
          throw failure;
        });
  }

  private void deliver(Runnable callback) {
    if (!isClosed) {
      storeExecutor.execute(
          () -> {
            if (!isClosed) {
              callback.run();
            }
          });
    }
  }

  private static ExecutorService createPool(String threadName, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(threadName).daemon().factory());
  }

  private interface RocksTask {
    void run() throws RocksDBException, IOException, InterruptedException;
  }
}
