package io.curie.bench.workload;

import io.curie.crdt.RecordKey;
import io.curie.protocol.FieldPath;
import io.curie.records.IndexCheck;
import io.curie.records.IndexDefinition;
import io.curie.records.RecordStore;
import io.curie.records.TagSweep;
import io.curie.records.TermHistory;
import io.curie.runtime.memory.CacheBudget;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The store of one shard, with the registry's indexes. Its buffers are those of a shard with 15
 * million records and 4 GiB of heap, scaled to its record count. Its cache holds a tenth of the
 * records.
 */
final class BenchmarkShard implements AutoCloseable, TagSweep.Pacer {
  static final String TABLE = "cases";
  static final int PARTITION_COUNT = 24;

  private static final double FULL_RECORD_COUNT = 15e6;
  private static final MemoryBudget FULL_MEMORY = new MemoryBudget(4L << 30);
  private static final long CACHED_BYTES_PER_RECORD = 200;

  final Store store;
  final RecordStore records;
  final List<TermHistory> histories = new ArrayList<>();
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final RocksStorage storage = new RocksStorage(256 << 20);
  private final long checkpointBytes;
  private boolean isCheckpointing;

  BenchmarkShard(Path directory, int recordCount) {
    double scale = recordCount / FULL_RECORD_COUNT;
    checkpointBytes = (long) (scale * FULL_MEMORY.getWriteBufferBytes());
    store = storage.openStore(directory, tasks::add);
    records = new RecordStore(store, scaleCache(scale, CACHED_BYTES_PER_RECORD * recordCount));
    records
        .getIndexes()
        .setDefinitions(
            List.of(
                defineIndex("postcode", "status"),
                defineIndex("patient_id"),
                defineIndex("disease", "status", "onset_date")));
    while (!records.getIndexes().buildStep()) {
      // Each step advances the build.
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      var bounds = new TermHistory.Bounds(8 << 20, 256 << 10);
      histories.add(records.getIndexes().openHistory(partition, bounds, () -> 0, () -> false));
    }
    records.getTagSweep().enable(this);
  }

  static RecordKey getKey(int id) {
    return RecordKey.of(TABLE, Registry.getKey(id));
  }

  static int getPartition(RecordKey key) {
    return Math.floorMod((key.hashCode() * 0x9E3779B1) >> 8, PARTITION_COUNT);
  }

  /** The posting buffer has an absolute maximum, so the heap is derived from the scaled buffer. */
  private static CacheBudget scaleCache(double scale, long cachedBytes) {
    long fullBufferBytes = new CacheBudget(FULL_MEMORY.getCacheBytes(), 0).getPostingBufferBytes();
    long heapPerBufferByte = (1 << 20) / new CacheBudget(1 << 20, 0).getPostingBufferBytes();
    var heap = new CacheBudget((long) (scale * fullBufferBytes * heapPerBufferByte), 0);
    return new CacheBudget(heap.heapBytes(), Math.max(0, cachedBytes - heap.getEncodedBytes()));
  }

  private static IndexDefinition defineIndex(String... fields) {
    return new IndexDefinition(
        TABLE, String.join("_", fields), FieldPath.parseAll(List.of(fields)));
  }

  @Override
  public void submitStep(Runnable step) {
    tasks.add(step);
  }

  @Override
  public <T> void runOffThread(Supplier<T> task, Consumer<T> onResult) {
    store.scanInBackground(task, onResult);
  }

  /** Runs the callbacks of finished background work, and a checkpoint if the buffer is full. */
  void runTasks() throws InterruptedException {
    for (int count = tasks.size(); count > 0; count--) {
      tasks.take().run();
    }
    if (isCheckpointing && store.getBufferedBytes() > 2 * checkpointBytes) {
      store.expediteCheckpoint();
    }
    while (isCheckpointing && store.getBufferedBytes() > 3 * checkpointBytes) {
      tasks.take().run();
    }
    if (!isCheckpointing && store.getBufferedBytes() > checkpointBytes) {
      startCheckpoint();
    }
  }

  void runUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      tasks.take().run();
      runTasks();
    }
  }

  void writeCheckpoint() throws InterruptedException {
    runUntil(() -> !isCheckpointing);
    startCheckpoint();
    runUntil(() -> !isCheckpointing);
  }

  /** Throws unless each index equals a scan of {@code partition}. */
  void checkIndexes(int partition) {
    var partitions = new BitSet();
    partitions.set(partition);
    for (IndexDefinition definition : records.getIndexes().getDefinitions()) {
      try (IndexCheck check = records.getIndexes().startCheck(definition, partitions)) {
        while (!check.step()) {
          // Each step advances the check.
        }
        if (!check.isConsistent()) {
          throw new IllegalStateException("index=" + definition.name() + " differs from a scan");
        }
      }
    }
  }

  private void startCheckpoint() {
    isCheckpointing = true;
    histories.forEach(TermHistory::save);
    store.checkpoint(() -> isCheckpointing = false);
  }

  @Override
  public void close() {
    store.close();
    storage.close();
  }
}
