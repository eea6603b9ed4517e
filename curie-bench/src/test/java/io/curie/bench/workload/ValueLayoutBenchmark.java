package io.curie.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.sun.management.OperatingSystemMXBean;
import io.curie.crdt.CrdtRecord;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Compares layouts of the records table; see journal/value-layout.md. The arguments are a layout,
 * an empty directory, the record count and the write count of each of three phases.
 */
final class ValueLayoutBenchmark {
  private static final int CHECKPOINT_BYTES = 64 << 20;
  private static final int PARTITION_COUNT = 10;
  private static final int MAX_DELTA_COUNT = 4;
  private static final int POINTER_BYTES = 12;

  /** An append-only file of compressed values, each after its length and its record's id. */
  private static final class ValueFile {
    final int number;
    final FileChannel channel;
    long sizeBytes;
    long garbageBytes;

    ValueFile(int number, FileChannel channel) {
      this.number = number;
      this.channel = channel;
    }
  }

  private record Write(int id, byte[] value, boolean isSuffix) {}

  private final RocksDB database;
  private final Path directory;
  private final boolean usesValueFiles;
  private final List<byte[]> sampleValues = new ArrayList<>();
  private final Map<byte[], Write> buffer = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<Integer, ValueFile> valueFiles = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(-1);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final ByteBuffer valueFileBuffer = ByteBuffer.allocateDirect(2 * CHECKPOINT_BYTES);
  private final WriteBatch batch = new WriteBatch();
  private int valueFileCount;
  private long bufferedBytes;
  private long getNanos;
  private long startCpuNanos;
  private long startWrittenBytes;

  private ValueLayoutBenchmark(String layout, Path directory) throws RocksDBException {
    this.directory = directory;
    usesValueFiles = layout.equals("value files");
    database = RocksDB.open(createOptions(layout), directory.toString());
    var trace = new DeltaTrace(20_000, false);
    for (int id = 0; id < 20_000; id++) {
      sampleValues.add(CrdtRecord.EMPTY.apply(trace.createInitialCase(id)).toBytes());
    }
    startCpuNanos = getProcessCpuNanos();
  }

  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    var benchmark = new ValueLayoutBenchmark(arguments[0], Path.of(arguments[1]));
    benchmark.runWrites(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    benchmark.scanPartition("cached", 1);
    String eviction = "sync -f .; for f in *; do dd if=$f iflag=nocache count=0 status=none; done";
    new ProcessBuilder("sh", "-c", eviction)
        .directory(benchmark.directory.toFile())
        .start()
        .waitFor();
    benchmark.scanPartition("evicted", 2);
    benchmark.database.close();
  }

  private static Options createOptions(String layout) {
    var format =
        new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(512 << 20))
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setFilterPolicy(new BloomFilter(10))
            .setBlockSize(layout.contains("16k") ? 16 << 10 : 4 << 10);
    var options =
        new Options()
            .setCreateIfMissing(true)
            .setMaxBackgroundJobs(3)
            .setTableFormatConfig(format)
            .setMergeOperator(new StringAppendOperator(""))
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setLevelCompactionDynamicLevelBytes(true)
            .setMaxBytesForLevelBase(1 << 30)
            .setLevel0FileNumCompactionTrigger(8)
            .setTargetFileSizeBase(32 << 20);
    if (layout.startsWith("blob")) {
      options
          .setEnableBlobFiles(true)
          .setMinBlobSize(1024)
          .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
          .setEnableBlobGarbageCollection(true)
          .setBlobGarbageCollectionAgeCutoff(layout.equals("blob-lazy") ? 0.1 : 0.25);
    } else if (layout.startsWith("universal")) {
      options
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(
              new CompactionOptionsUniversal().setMaxSizeAmplificationPercent(50));
    }
    return options;
  }

  private void runWrites(int initialCount, int phaseWriteCount) throws Exception {
    var deltaCounts = new byte[initialCount + phaseWriteCount];
    int recordCount = 0;
    for (; recordCount < initialCount; recordCount++) {
      putRecord(recordCount);
      deltaCounts[recordCount] = (byte) random.nextInt(MAX_DELTA_COUNT + 1);
    }
    printPhase("load", initialCount);
    for (int phase = 0; phase < 3; phase++) {
      for (int index = 0; index < phaseWriteCount; index++) {
        int percentile = random.nextInt(100);
        int id = random.nextInt(recordCount);
        byte[] row = percentile < 10 ? null : readRow(id);
        if (row == null) {
          putRecord(percentile < 10 ? recordCount++ : id);
        } else if (percentile < 15) {
          countGarbage(row);
          addWrite(new Write(id, null, false));
        } else if (deltaCounts[id]++ == MAX_DELTA_COUNT) {
          deltaCounts[id] = 0;
          countGarbage(row);
          putRecord(id);
        } else {
          var delta = new byte[120];
          random.nextBytes(delta);
          addWrite(new Write(id, delta, true));
        }
      }
      printPhase("mix", phaseWriteCount);
    }
  }

  private byte[] readRow(int id) throws Exception {
    byte[] key = createKey(id);
    boolean isSampled = id % 16 == 0;
    long startNanos = isSampled ? getThreadCpuNanos() : 0;
    byte[] row = database.get(key);
    if (row != null) {
      readValue(row);
    }
    getNanos += isSampled ? 16 * (getThreadCpuNanos() - startNanos) : 0;
    return row;
  }

  private byte[] readValue(byte[] row) throws IOException {
    if (!usesValueFiles) {
      return row;
    }
    ByteBuffer pointer = ByteBuffer.wrap(row);
    ByteBuffer value = ByteBuffer.allocate(pointer.getInt(8));
    valueFiles.get(pointer.getInt(0)).channel.read(value, pointer.getInt(4));
    return decompressor.decompress(value.array(), 4096);
  }

  private void countGarbage(byte[] row) {
    if (usesValueFiles) {
      ByteBuffer pointer = ByteBuffer.wrap(row);
      valueFiles.get(pointer.getInt(0)).garbageBytes += pointer.getInt(8);
    }
  }

  private void putRecord(int id) throws Exception {
    addWrite(new Write(id, sampleValues.get(random.nextInt(sampleValues.size())), false));
  }

  private void addWrite(Write write) throws Exception {
    buffer.merge(createKey(write.id), write, (older, newer) -> newer.isSuffix ? older : newer);
    bufferedBytes += 64 + (write.value == null ? 0 : write.value.length);
    if (bufferedBytes > CHECKPOINT_BYTES) {
      writeCheckpoint();
    }
  }

  private void writeCheckpoint() throws Exception {
    for (var entry : buffer.entrySet()) {
      Write write = entry.getValue();
      if (write.value == null) {
        batch.delete(entry.getKey());
      } else if (write.isSuffix) {
        batch.merge(entry.getKey(), write.value);
      } else if (usesValueFiles) {
        appendValue(write.id, compressor.compress(write.value), new byte[POINTER_BYTES]);
      } else {
        batch.put(entry.getKey(), write.value);
      }
    }
    buffer.clear();
    bufferedBytes = 0;
    flushBatch();
    while (4 * valueFiles.values().stream().mapToLong(valueFile -> valueFile.garbageBytes).sum()
        > valueFiles.values().stream().mapToLong(valueFile -> valueFile.sizeBytes).sum()) {
      collectValueFile();
    }
    // No compaction backlog is left for a later phase.
    while (database.getLongProperty("rocksdb.num-running-compactions") > 0) {
      Thread.sleep(10);
    }
  }

  private void appendValue(int id, byte[] compressed, byte[] row) throws RocksDBException {
    valueFileBuffer.putInt(compressed.length).putInt(id);
    ByteBuffer.wrap(row)
        .putInt(valueFileCount)
        .putInt(valueFileBuffer.position())
        .putInt(compressed.length);
    valueFileBuffer.put(compressed);
    batch.put(createKey(id), row);
  }

  private void flushBatch() throws Exception {
    if (valueFileBuffer.position() > 0) {
      Path path = directory.resolve(valueFileCount + ".valueFile");
      var valueFile =
          new ValueFile(valueFileCount++, FileChannel.open(path, CREATE_NEW, READ, WRITE));
      valueFile.sizeBytes = valueFile.channel.write(valueFileBuffer.flip());
      valueFile.channel.force(false);
      valueFiles.put(valueFile.number, valueFile);
      valueFileBuffer.clear();
    }
    try (var writeOptions = new WriteOptions();
        var flushOptions = new FlushOptions()) {
      database.write(writeOptions.setDisableWAL(true), batch);
      database.flush(flushOptions.setWaitForFlush(true));
    }
    batch.clear();
  }

  private void collectValueFile() throws Exception {
    ValueFile victim =
        Collections.max(
            valueFiles.values(),
            Comparator.comparingDouble(
                valueFile -> (double) valueFile.garbageBytes / valueFile.sizeBytes));
    Path path = directory.resolve(victim.number + ".valueFile");
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    while (content.hasRemaining()) {
      var compressed = new byte[content.getInt()];
      int id = content.getInt();
      long location = (long) victim.number << 32 | content.position();
      content.get(compressed);
      byte[] row = database.get(createKey(id));
      if (row != null && ByteBuffer.wrap(row).getLong() == location) {
        appendValue(id, compressed, row);
      }
    }
    flushBatch();
    valueFiles.remove(victim.number).channel.close();
    Files.delete(path);
  }

  private void scanPartition(String name, int partition) throws IOException {
    long startNanos = System.nanoTime();
    long startThreadNanos = getThreadCpuNanos();
    long startReadBytes = readIoCounter("read_bytes");
    int rowCount = 0;
    try (var options = new ReadOptions();
        RocksIterator iterator = database.newIterator(options.setFillCache(false))) {
      iterator.seek(new byte[] {0, (byte) partition});
      for (; iterator.key()[1] == partition; iterator.next()) {
        readValue(iterator.value());
        rowCount++;
      }
    }
    System.out.printf(
        "scan %s: %.1f us elapsed, %.1f us CPU, %d B read per record%n",
        name,
        (System.nanoTime() - startNanos) / 1e3 / rowCount,
        (getThreadCpuNanos() - startThreadNanos) / 1e3 / rowCount,
        (readIoCounter("read_bytes") - startReadBytes) / rowCount);
  }

  private void printPhase(String name, int writeCount) throws IOException {
    long cpuNanos = getProcessCpuNanos() - startCpuNanos;
    long writtenBytes = readIoCounter("wchar") - startWrittenBytes;
    try (var files = Files.list(directory)) {
      System.out.printf(
          "%s: %.1f us CPU, of which get %.1f; %d B written; disk %d MiB%n",
          name,
          cpuNanos / 1e3 / writeCount,
          getNanos / 1e3 / writeCount,
          writtenBytes / writeCount,
          files.mapToLong(file -> file.toFile().length()).sum() >> 20);
    }
    startCpuNanos += cpuNanos;
    startWrittenBytes += writtenBytes;
    getNanos = 0;
  }

  private static byte[] createKey(int id) {
    long hash = id * 0x9E3779B97F4A7C15L;
    char partition = (char) Math.floorMod(hash >> 20, PARTITION_COUNT);
    return ("\0" + partition + "cases\0case-" + Long.toHexString(hash)).getBytes(UTF_8);
  }

  private static long readIoCounter(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(name + ":"))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
        .sum();
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
