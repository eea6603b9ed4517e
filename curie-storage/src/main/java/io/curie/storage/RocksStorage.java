package io.curie.storage;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HistogramType;
import org.rocksdb.HyperClockCache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Statistics;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.TablePropertiesCollectorFactory;

/**
 * The RocksDB options and memory that all stores of one node share. {@link #openStore} is
 * thread-safe. Close the stores before this object.
 */
public final class RocksStorage implements AutoCloseable {
  private static final long TARGET_FILE_BYTES = 32 << 20;

  /** About the size of a full level 0. A smaller level below it would only add a rewrite. */
  private static final long BASE_LEVEL_BYTES = 1 << 30;

  /**
   * Bounds a file's writes that a sync of the write-ahead log can queue behind. RocksDB also leaves
   * the last 1 MiB of a file to its final sync.
   */
  private static final int WRITE_BURST_BYTES = 256 << 10;

  private static final int BLOOM_BITS_PER_KEY = 10;

  // Each checkpoint adds one level-0 file per table, and their compaction rewrites the whole level
  // below. Merging more of them at once saves that work, but a seek reads all of them, whereas a
  // point lookup skips them by their Bloom filters. journal/sparse-heal.md has the measurements,
  // and the reasons against universal compaction.
  private static final int LEVEL0_FILE_COUNT = 16;
  private static final int SEEK_LEVEL0_FILE_COUNT = 8;

  // A file with this many deletions among that many consecutive keys is compacted at once. A ratio
  // over the whole file would not do: about half of all ordinary posting writes are deletions.
  private static final int DELETION_TRIGGER_COUNT = 1536;
  private static final int DELETION_WINDOW_SIZE = 2048;

  // RocksDB starts a store's second compaction only while the first does not keep up.
  private static final int FLUSH_THREADS_PER_STORE = 1;
  private static final int COMPACTION_THREADS_PER_STORE = 2;

  /** The stores of all open instances, which share the thread pools of the process. */
  private static final AtomicInteger PROCESS_STORE_COUNT = new AtomicInteger();

  static {
    loadNativeLibrary();
    // The disk may be full by the first read of a value file.
    Native.load();
  }

  private final Deque<AbstractNativeReference> nativeResources = new ConcurrentLinkedDeque<>();
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyDescriptor> families = new ArrayList<>();
  private final AtomicInteger storeCount = new AtomicInteger();

  /**
   * {@code memoryBytes} bounds the blocks, filters and file indexes. A memtable holds one
   * checkpoint.
   */
  public RocksStorage(long memoryBytes) {
    // Its lookups take no lock, so no request waits for a compaction thread of low priority.
    Cache cache =
        register(
            new HyperClockCache(
                memoryBytes,
                /* estimatedEntryCharge= */ 0,
                /* numShardBits= */ -1,
                /* strictCapacityLimit= */ false));
    databaseOptions =
        register(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            .setAvoidFlushDuringShutdown(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxBackgroundJobs(FLUSH_THREADS_PER_STORE + COMPACTION_THREADS_PER_STORE)
            .setBytesPerSync(WRITE_BURST_BYTES)
            .setStrictBytesPerSync(true)
            .setWritableFileMaxBufferSize(WRITE_BURST_BYTES)
            .setAllowFAllocate(false)
            .setMaxManifestFileSize(1 << 20)
            // The INFO level logs the keys of compacted ranges.
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(4)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    families.add(
        new ColumnFamilyDescriptor(
            RocksDB.DEFAULT_COLUMN_FAMILY, register(new ColumnFamilyOptions())));
    for (StoreTable table : StoreTable.values()) {
      families.add(
          new ColumnFamilyDescriptor(
              RocksEngine.getFamilyName(table), createFamilyOptions(table, cache)));
    }
  }

  /**
   * Opens the store in {@code directory}, or creates an empty one.
   *
   * @param executor runs callbacks, and tasks that throw background failures, on the store's thread
   * @throws StoreCorruptedException if files are missing or damaged
   * @throws StoreException on any other failure, such as a directory in use or of another version
   */
  public Store openStore(Path directory, Executor executor) {
    addStoreThreads();
    WritePacer pacer = new WritePacer(System.nanoTime());
    register(pacer.getLimiter());
    DBOptions options = register(new DBOptions(databaseOptions)).setRateLimiter(pacer.getLimiter());
    Statistics statistics = register(new Statistics(EnumSet.allOf(HistogramType.class)));
    options.setStatistics(statistics);
    return new Store(RocksEngine.open(directory, options, pacer, statistics, families, executor));
  }

  /**
   * Returns the {@link StoreTable#METADATA} rows with {@code keyPrefixes} of a store that is not
   * open. It changes no file, and needs no file of another table.
   */
  public List<Map.Entry<byte[], byte[]>> readMetadata(Path directory, List<byte[]> keyPrefixes) {
    byte[] name = RocksEngine.getFamilyName(StoreTable.METADATA);
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>(families.subList(0, 1));
    families.stream()
        .filter(family -> Arrays.equals(family.getName(), name))
        .forEach(descriptors::add);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    try (var options = new DBOptions(databaseOptions).setCreateIfMissing(false);
        var database = RocksDB.openReadOnly(options, directory.toString(), descriptors, handles);
        RocksIterator cursor = database.newIterator(handles.getLast())) {
      for (byte[] prefix : keyPrefixes) {
        byte[] end = StoreKeys.getPrefixEnd(prefix);
        for (cursor.seek(prefix);
            cursor.isValid() && StoreKeys.isBelow(cursor.key(), end);
            cursor.next()) {
          rows.add(Map.entry(cursor.key(), cursor.value()));
        }
        cursor.status();
      }
      return rows;
    } catch (RocksDBException e) {
      throw RocksErrors.translate("read the metadata in directory=" + directory, e);
    }
  }

  /** Deletes all rows of {@code table} in a store that is not open, without reading any. */
  public void clearTable(Path directory, StoreTable table) {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (ColumnFamilyDescriptor family : families) {
      var options = new ColumnFamilyOptions(family.getOptions()).setDisableAutoCompactions(true);
      descriptors.add(new ColumnFamilyDescriptor(family.getName(), options));
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      RocksManifest.prepareDirectory(directory);
      try (var database =
          RocksDB.open(databaseOptions, directory.toString(), descriptors, handles)) {
        byte[] name = RocksEngine.getFamilyName(table);
        for (ColumnFamilyHandle handle : handles) {
          if (Arrays.equals(handle.getName(), name)) {
            database.dropColumnFamily(handle); // The next opening creates it again.
          }
        }
      }
    } catch (RocksDBException e) {
      throw RocksErrors.translate("clear table=" + table + " in directory=" + directory, e);
    } catch (IOException e) {
      throw new StoreException("cannot open the store in directory=" + directory, e);
    } finally {
      descriptors.forEach(descriptor -> descriptor.getOptions().close());
    }
  }

  @Override
  public void close() {
    PROCESS_STORE_COUNT.addAndGet(-storeCount.getAndSet(0));
    while (!nativeResources.isEmpty()) {
      nativeResources.pop().close();
    }
  }

  /** A job keeps its thread while it sleeps in its {@link WritePacer}, so stores share none. */
  private void addStoreThreads() {
    storeCount.incrementAndGet();
    int processStoreCount = PROCESS_STORE_COUNT.incrementAndGet();
    Env.getDefault()
        .incBackgroundThreadsIfNeeded(processStoreCount * FLUSH_THREADS_PER_STORE, Priority.HIGH)
        .incBackgroundThreadsIfNeeded(
            processStoreCount * COMPACTION_THREADS_PER_STORE, Priority.LOW);
  }

  private ColumnFamilyOptions createFamilyOptions(StoreTable table, Cache cache) {
    var format =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    if (table != StoreTable.POSTINGS) {
      format.setFilterPolicy(register(new BloomFilter(BLOOM_BITS_PER_KEY)));
    }
    int level0FileCount =
        switch (table) {
          case RECORDS, POSTING_BLOCKS, CHANGES, IDEMPOTENCY -> LEVEL0_FILE_COUNT;
          case POSTINGS, STREAMS, STAGING, METADATA -> SEEK_LEVEL0_FILE_COUNT;
        };
    // A block of postings already omits the prefixes that its keys share.
    CompressionType compression =
        table == StoreTable.POSTING_BLOCKS
            ? CompressionType.NO_COMPRESSION
            : CompressionType.LZ4_COMPRESSION;
    // The Java binding has the deletion collector only on Options, which is then copied.
    try (var options = new Options()) {
      options.setTablePropertiesCollectorFactory(
          List.of(
              register(
                  TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                      DELETION_WINDOW_SIZE, DELETION_TRIGGER_COUNT, 0))));
      return register(new ColumnFamilyOptions(options))
          .setTableFormatConfig(format)
          .setMergeOperator(register(new StringAppendOperator("")))
          .setCompressionType(compression)
          .setLevelCompactionDynamicLevelBytes(true)
          .setMaxBytesForLevelBase(BASE_LEVEL_BYTES)
          .setLevel0FileNumCompactionTrigger(level0FileCount)
          .setLevel0SlowdownWritesTrigger(level0FileCount + 24)
          .setLevel0StopWritesTrigger(level0FileCount + 44)
          .setTargetFileSizeBase(TARGET_FILE_BYTES);
    }
  }

  private <T extends AbstractNativeReference> T register(T resource) {
    nativeResources.push(resource);
    return resource;
  }

  /** Deletes the extracted library at once; RocksDB would leave one behind per killed process. */
  private static void loadNativeLibrary() {
    try {
      Path directory = Files.createTempDirectory("curie-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      try (var files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    } catch (IOException e) {
      throw new StoreException("cannot extract the RocksDB library to java.io.tmpdir", e);
    }
  }
}
