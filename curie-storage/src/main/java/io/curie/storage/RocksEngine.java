package io.curie.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An engine with one RocksDB column family per table and no RocksDB write-ahead log. A checkpoint
 * is one write batch followed by an atomic flush. RocksDB switches memtables only between batches,
 * so a flush that it starts by itself also ends at a checkpoint.
 */
final class RocksEngine implements Engine {
  /** Covers the layout of all keys and values that this package writes. */
  private static final String FORMAT_VERSION = "4";

  /** Opening such a store only raises its version; each row is converted by its own version. */
  private static final Set<String> PREVIOUS_FORMAT_VERSIONS = Set.of("1", "2", "3");

  private static final byte[] FORMAT_VERSION_KEY = "format_version".getBytes(US_ASCII);
  private static final Duration OUT_OF_SPACE_RETRY_INTERVAL = Duration.ofMillis(500);

  private static final int READER_THREAD_COUNT = 4;

  /** Fills one huge page. */
  private static final int MIN_FILTER_CAPACITY = 2 << 20;

  /** Bounds the memory of one multi-get. Larger values are read one at a time. */
  private static final int MAX_MULTI_GET_BYTES = 512 << 10;

  private final RocksDB database;

  /** The default family, which holds only the format version, then one family per table. */
  private final List<ColumnFamilyHandle> families;

  /** Every write to {@link StoreTable#RECORDS} must add its keys first. */
  private final KeyFilter recordFilter;

  private final WritePacer pacer;
  private final Statistics statistics;
  private final Executor storeExecutor;
  private final ExecutorService checkpointExecutor = createExecutor("curie-checkpoint");
  private final ExecutorService compactionExecutor = createExecutor("curie-compaction");
  private final ExecutorService readExecutor =
      Executors.newFixedThreadPool(
          READER_THREAD_COUNT, Thread.ofPlatform().name("curie-reader").daemon().factory());

  /** It reuses the thread that ran last, whose caches are warm. {@link RowLoader} bounds it. */
  private final ExecutorService loadExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("curie-loader").daemon().factory());

  private final ReadOptions liveOptions = new ReadOptions();

  /** Reused, because the page faults of a new batch cost more than filling it. */
  private final WriteBatch checkpointBatch = new WriteBatch();

  private final Set<RocksCursor> openCursors = ConcurrentHashMap.newKeySet();
  private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private volatile boolean isOutOfSpace;
  private volatile boolean isClosed;

  private RocksEngine(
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
      var engine = new RocksEngine(database, families, pacer, statistics, storeExecutor);
      try {
        engine.checkFormatVersion(directory);
      } catch (RocksDBException | StoreException e) {
        engine.close();
        throw e;
      }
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
    byte[] value = getWithOptions(liveOptions, table, key);
    if (value == null && table == StoreTable.RECORDS && recordFilter.recordMiss()) {
      runInBackground(readExecutor, "scan the record keys", this::scanRecordKeys, () -> {});
    }
    return value;
  }

  /** {@inheritDoc} That is known only of absent records. */
  @Override
  public boolean isInMemory(StoreTable table, byte[] key) {
    return table == StoreTable.RECORDS && !recordFilter.mayContain(key);
  }

  @Override
  public List<byte @Nullable []> multiGet(List<RowKey> keys) {
    // RocksDB's own multi-get costs more for unrelated keys; see journal/reads-from-disk.md.
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    long byteCount = 0;
    for (RowKey key : keys) {
      byte[] value = get(key.table(), key.key());
      byteCount += value == null ? 0 : value.length;
      if (byteCount <= MAX_MULTI_GET_BYTES) {
        values.add(value);
      }
    }
    return values;
  }

  @Override
  public StoreCursor openCursor(
      StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
    return openCursorWithOptions(liveOptions, table, new KeyRange(from, toExclusive), reverse);
  }

  @Override
  public <T> void readInBackground(Supplier<T> read, Consumer<T> onRead) {
    readOn(readExecutor, read, onRead);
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
    var snapshot = new RocksSnapshot();
    openSnapshots.add(snapshot);
    return snapshot;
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
      throw RocksErrors.translate("write a checkpoint", e);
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
            pacer.setCompactingManually(true);
            retryWhileOutOfSpace(
                () -> database.compactRange(getFamily(table), from, toExclusive, options),
                () -> {});
            pacer.setCompactingManually(false);
          }
        };
    runInBackground(compactionExecutor, "compact table=" + table, compaction, onCompacted);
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
  public boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  @Override
  public long getDiskBytes() {
    checkOpen(liveOptions);
    try {
      return database.getAggregatedLongProperty("rocksdb.total-sst-files-size");
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read the size of the store", e);
    }
  }

  @Override
  public StoreStatistics.Files getStatistics() {
    checkOpen(liveOptions);
    try {
      long level0FileCount = 0;
      for (ColumnFamilyHandle family : families) {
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
    for (ExecutorService executor :
        List.of(checkpointExecutor, compactionExecutor, readExecutor, loadExecutor)) {
      executor.shutdownNow();
      executor.close();
    }
    openCursors.forEach(RocksCursor::close);
    openSnapshots.forEach(RocksSnapshot::close);
    liveOptions.close();
    checkpointBatch.close();
    families.forEach(ColumnFamilyHandle::close);
    database.close();
  }

  private void checkFormatVersion(Path directory) throws RocksDBException {
    byte[] expectedVersion = FORMAT_VERSION.getBytes(US_ASCII);
    byte[] version = database.get(FORMAT_VERSION_KEY);
    if (version == null || PREVIOUS_FORMAT_VERSIONS.contains(new String(version, US_ASCII))) {
      try (var batch = new WriteBatch()) {
        batch.put(FORMAT_VERSION_KEY, expectedVersion);
        writeDurably(batch);
      }
    } else if (!Arrays.equals(version, expectedVersion)) {
      throw new StoreException(
          "directory=%s has format version %s, but this release reads only versions up to %s"
              .formatted(directory, new String(version, US_ASCII), FORMAT_VERSION),
          null);
    }
  }

  private byte @Nullable [] getWithOptions(ReadOptions options, StoreTable table, byte[] key) {
    checkOpen(options);
    try {
      return database.get(getFamily(table), options, key);
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read table=" + table, e);
    }
  }

  private StoreCursor openCursorWithOptions(
      ReadOptions options, StoreTable table, KeyRange range, boolean reverse) {
    checkOpen(options);
    var cursor =
        new RocksCursor(database, getFamily(table), options, range, reverse, openCursors::remove);
    openCursors.add(cursor);
    return cursor;
  }

  /** A call on a released native handle would crash the process. */
  private static void checkOpen(ReadOptions options) {
    if (!options.isOwningHandle()) {
      throw new IllegalStateException("the store or snapshot is closed");
    }
  }

  @SuppressWarnings("EnumOrdinal") // RocksStorage lists the families in the order of the tables.
  private ColumnFamilyHandle getFamily(StoreTable table) {
    return families.get(1 + table.ordinal());
  }

  private void scanRecordKeys() {
    try (var options = new ReadOptions()) {
      options.setFillCache(false);
      recordFilter.runStep(
          from ->
              openCursorWithOptions(options, StoreTable.RECORDS, new KeyRange(from, null), false));
    }
  }

  private long estimateRecordCount() throws RocksDBException {
    return database.getLongProperty(getFamily(StoreTable.RECORDS), "rocksdb.estimate-num-keys");
  }

  private void writeBuffers(List<WriteBuffer> buffers)
      throws RocksDBException, InterruptedException {
    checkpointBatch.clear();
    LongStream.Builder recordHashes = LongStream.builder();
    for (StoreTable table : StoreTable.values()) {
      for (int index = 0; index < buffers.size(); index++) {
        var olderData = new OverlayReader(buffers.subList(0, index), this);
        appendTable(
            checkpointBatch, table, buffers.get(index).getTable(table), olderData, recordHashes);
      }
    }
    recordFilter.addKeys(recordHashes.build().toArray(), estimateRecordCount());
    pacer.recordCheckpoint(System.nanoTime(), checkpointBatch.getDataSize());
    // Applying the batch twice only repeats suffixes, so it does not matter which step failed.
    retryWhileOutOfSpace(() -> writeDurably(checkpointBatch), () -> isOutOfSpace = true);
    isOutOfSpace = false;
    pacer.recordBacklog(readCompactionBacklogBytes());
  }

  private long readCompactionBacklogBytes() throws RocksDBException {
    return database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes");
  }

  private void appendTable(
      WriteBatch batch,
      StoreTable table,
      TableBuffer buffer,
      StoreReader olderData,
      LongConsumer recordHashes)
      throws RocksDBException {
    ColumnFamilyHandle family = getFamily(table);
    for (KeyRange range : buffer.getDeletedRanges().getRanges()) {
      byte[] end = range.toExclusive();
      if (end == null) {
        try (StoreCursor last = olderData.openCursor(table, range.from(), null, true)) {
          end = StoreKeys.getSuccessor(last.next() ? last.getKey() : range.from());
        }
      }
      batch.deleteRange(family, range.from(), end);
    }
    buffer.forEach(
        (key, value, isSuffix) -> {
          if (value != null && table == StoreTable.RECORDS) {
            recordHashes.accept(KeyHash.compute(key));
          }
          if (value == null) {
            batch.delete(family, key);
          } else if (isSuffix) {
            batch.merge(family, key, value);
          } else {
            batch.put(family, key, value);
          }
        });
  }

  private void writeDurably(WriteBatch batch) throws RocksDBException {
    try (var writeOptions = new WriteOptions();
        var flushOptions = new FlushOptions()) {
      database.write(writeOptions.setDisableWAL(true), batch);
      database.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true), families);
    }
  }

  /** RocksDB refuses writes after ENOSPC, and resumes by itself once it finds free space. */
  private static void retryWhileOutOfSpace(RocksTask task, Runnable onOutOfSpace)
      throws RocksDBException, InterruptedException {
    while (true) {
      try {
        task.run();
        return;
      } catch (RocksDBException e) {
        if (!RocksErrors.isOutOfSpace(e)) {
          throw e;
        }
        onOutOfSpace.run();
        Thread.sleep(OUT_OF_SPACE_RETRY_INTERVAL);
      }
    }
  }

  private void runInBackground(
      Executor executor, String operation, RocksTask task, Runnable onSuccess) {
    executor.execute(
        () -> {
          try {
            task.run();
            deliver(onSuccess);
          } catch (RocksDBException e) {
            deliverFailure(RocksErrors.translate(operation, e));
          } catch (StoreException e) {
            deliverFailure(e);
          } catch (InterruptedException | RuntimeException | Error e) {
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

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }

  private interface RocksTask {
    void run() throws RocksDBException, InterruptedException;
  }

  private final class RocksSnapshot implements StoreSnapshot {
    private final Snapshot snapshot = database.getSnapshot();

    /** Scans must not evict the blocks of live traffic. */
    private final ReadOptions options = new ReadOptions();

    /** Without the cache, each point read would load and decompress its file's index again. */
    private final ReadOptions pointOptions = new ReadOptions();

    RocksSnapshot() {
      options.setSnapshot(snapshot).setFillCache(false).setValueSizeSoftLimit(MAX_MULTI_GET_BYTES);
      pointOptions.setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(StoreTable table, byte[] key) {
      return getWithOptions(pointOptions, table, key);
    }

    @Override
    public IntFunction<byte @Nullable []> getAll(StoreTable table, List<byte[]> keys) {
      if (keys.size() <= 1) {
        return StoreSnapshot.super.getAll(table, keys);
      }
      // The point read caches the file indexes. Caching the data blocks too would double the cost.
      byte[] firstValue = get(table, keys.getFirst());
      List<byte[]> otherKeys = keys.subList(1, keys.size());
      try {
        List<byte[]> otherValues =
            database.multiGetAsList(
                options, Collections.nCopies(otherKeys.size(), getFamily(table)), otherKeys);
        return index -> {
          byte[] value = index == 0 ? firstValue : otherValues.get(index - 1);
          // The binding also returns null for a damaged block, and beyond the size limit.
          return value == null ? get(table, keys.get(index)) : value;
        };
      } catch (RocksDBException e) {
        throw RocksErrors.translate("read table=" + table, e);
      }
    }

    @Override
    public StoreCursor openCursor(
        StoreTable table, byte[] from, byte @Nullable [] toExclusive, boolean reverse) {
      return openCursorWithOptions(options, table, new KeyRange(from, toExclusive), reverse);
    }

    @Override
    public void close() {
      if (openSnapshots.remove(this)) {
        options.close();
        pointOptions.close();
        database.releaseSnapshot(snapshot);
      }
    }
  }
}
