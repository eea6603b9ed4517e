package io.curie.bench.workload;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.records.IndexDefinition;
import io.curie.records.JoinBatch;
import io.curie.records.JoinPlans;
import io.curie.records.KeyedJoin;
import io.curie.records.RecordJoin;
import io.curie.records.RecordStore;
import io.curie.runtime.memory.CacheBudget;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Times the storage work of one replica under the registry workload. The arguments are a {@link
 * DeltaTrace}, its record count, an empty directory, and the heap in MiB whose shares the caches
 * and the write buffer get. With {@code heal} for the trace, it times three catch-ups instead.
 */
final class ReplicaBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int PARTITION_COUNT = 12;

  /** About the writes of one admission in a saturated cluster. */
  private static final int BATCH_SIZE = 1000;

  private static final int PHASE_COUNT = 3;

  /** An empty {@code delta} is a read. */
  private record Operation(RecordKey key, byte[] delta) {}

  private final BlockingQueue<Runnable> tasks;
  private final Store store;
  private final RecordStore records;
  private final long checkpointBytes;
  private boolean isCheckpointing;

  /** Stands for the write-ahead log, whose size also starts a checkpoint. */
  private long loggedBytes;

  private long writeCount;
  private long shardNanos;
  private long shardAllocatedBytes;
  private long backgroundStartNanos = getBackgroundCpuNanos();
  private long contentDigest;

  private ReplicaBenchmark(Store store, BlockingQueue<Runnable> tasks, long heapBytes) {
    this.store = store;
    this.tasks = tasks;
    checkpointBytes = heapBytes / 16;
    records =
        new RecordStore(store, CacheBudget.forShard(new MemoryBudget(heapBytes), heapBytes / 3, 1));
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
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var tasks = new LinkedBlockingQueue<Runnable>();
    long heapBytes = Long.parseLong(arguments[3]) << 20;
    try (var storage = new RocksStorage(CacheBudget.getEngineBytes(heapBytes / 3));
        Store store = storage.openStore(Path.of(arguments[2]), tasks::add)) {
      var benchmark = new ReplicaBenchmark(store, tasks, heapBytes);
      benchmark.loadCases(Integer.parseInt(arguments[1]));
      if (arguments[0].equals("heal")) {
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
          benchmark.applyCatchUp(benchmark.editOnBothSides(phase, Integer.parseInt(arguments[1])));
        }
      } else {
        benchmark.replayTrace(Path.of(arguments[0]));
      }
    }
  }

  private static IndexDefinition defineIndex(String... fields) {
    return new IndexDefinition(
        DeltaTrace.TABLE, String.join("_", fields), FieldPath.parseAll(List.of(fields)));
  }

  private void loadCases(int recordCount) throws InterruptedException {
    var trace = new DeltaTrace(recordCount, false);
    for (int id = 0; id < recordCount; ) {
      List<Operation> batch = new ArrayList<>();
      for (; id < recordCount && batch.size() < BATCH_SIZE; id++) {
        RecordKey key = DeltaTrace.createKey(Registry.getKey(id));
        batch.add(new Operation(key, trace.createInitialCase(id).toBytes()));
      }
      runBatch(batch);
    }
    printPhase("load");
  }

  private void replayTrace(Path file) throws IOException, InterruptedException {
    long phaseBytes = Files.size(file) / PHASE_COUNT;
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
      for (int phase = PHASE_COUNT - 1; phase >= 0; phase--) {
        while (input.available() > phase * phaseBytes + (2 << 20)) {
          List<Operation> batch = new ArrayList<>();
          while (batch.size() < BATCH_SIZE) {
            RecordKey key = DeltaTrace.createKey(input.readUTF());
            batch.add(new Operation(key, input.readNBytes(input.readInt())));
          }
          runBatch(batch);
        }
        printPhase("mix");
      }
    }
  }

  /** Edits every third case from {@code firstId}, and returns the rows of concurrent edits. */
  private Map<RecordKey, RecordJoin> editOnBothSides(int firstId, int recordCount)
      throws InterruptedException {
    var random = new SplittableRandom(firstId);
    Map<RecordKey, RecordJoin> rows = new TreeMap<>();
    for (int id = firstId; id < recordCount; id += PHASE_COUNT) {
      RecordKey key = DeltaTrace.createKey(Registry.getKey(id));
      CrdtRecord base = records.get(getPartition(key), key);
      VersionVector known = base.getFrontier();
      Delta local = createEdit(base, new Dot(0, recordCount + id + 1L), random);
      CrdtRecord remote = base.apply(createEdit(base, new Dot(1, recordCount + id + 1L), random));
      rows.put(key, new RecordJoin(known, remote.diff(known).toBytes(), remote.getFrontier()));
      runBatch(List.of(new Operation(key, local.toBytes())));
    }
    printPhase("edit");
    return rows;
  }

  private static Delta createEdit(CrdtRecord record, Dot dot, SplittableRandom random) {
    Update update =
        Update.builder()
            .set("status", "status-" + random.nextInt(4))
            .set("text" + dot.actor(), Text.generate(280, random))
            .build();
    return record.evaluate(Mutation.of(update), null, dot, random.nextInt(1000));
  }

  private void applyCatchUp(Map<RecordKey, RecordJoin> rows) throws InterruptedException {
    for (Map.Entry<RecordKey, RecordJoin> row : rows.entrySet()) {
      RecordKey key = row.getKey();
      List<KeyedJoin> joins = List.of(new KeyedJoin(key, row.getValue()));
      try (JoinBatch batch = records.getPrepared().openBatch(getPartition(key), joins)) {
        JoinPlans plans = batch.computePlans();
        runTimed(
            () -> records.getPrepared().join(getPartition(key), 1, joins.getFirst(), plans, 0));
      }
    }
    System.out.printf("join shard %5.2f us/write%n", shardNanos / 1e3 / rows.size());
    for (int index = 0; index < PARTITION_COUNT; index++) {
      int partition = index;
      records.getPrepared().publish(partition);
      while (records.getWriteBack().isPending(partition)) {
        runTimed(() -> records.getWriteBack().writeNext(partition, 24, () -> true));
      }
    }
    writeCount = rows.size();
    printPhase("heal");
  }

  private static int getPartition(RecordKey key) {
    return Math.floorMod(key.hashCode() * 0x9E3779B1 >> 8, PARTITION_COUNT);
  }

  private void runBatch(List<Operation> batch) throws InterruptedException {
    runTimed(
        () -> {
          Map<RecordKey, List<Delta>> deltasByKey = new LinkedHashMap<>();
          batch.forEach(operation -> runOperation(operation, deltasByKey));
          deltasByKey.forEach(this::applyDeltas);
        });
  }

  private void runTimed(Runnable work) throws InterruptedException {
    long startNanos = getThreadCpuNanos();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    checkpointIfDue();
    shardAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    shardNanos += getThreadCpuNanos() - startNanos;
  }

  private void applyDeltas(RecordKey key, List<Delta> deltas) {
    int partition = getPartition(key);
    records.merge(partition, key, records.borrowForUpdate(partition, key), deltas, null);
  }

  private void runOperation(Operation operation, Map<RecordKey, List<Delta>> deltasByKey) {
    RecordKey key = operation.key();
    if (operation.delta().length == 0) {
      List<Delta> deltas = deltasByKey.remove(key);
      if (deltas != null) {
        applyDeltas(key, deltas);
      }
      contentDigest += records.get(getPartition(key), key).getDigest();
      return;
    }
    deltasByKey
        .computeIfAbsent(key, _ -> new ArrayList<>(1))
        .add(Delta.fromBytes(operation.delta()));
    loggedBytes += operation.delta().length + 64;
    writeCount++;
  }

  /** Writes overlap one checkpoint, and wait if it falls behind. */
  private void checkpointIfDue() throws InterruptedException {
    while (!tasks.isEmpty()
        || (isCheckpointing && store.getBufferedBytes() > 3 * checkpointBytes)) {
      tasks.take().run();
    }
    if (!isCheckpointing && Math.max(loggedBytes, store.getBufferedBytes()) > checkpointBytes) {
      isCheckpointing = true;
      loggedBytes = 0;
      store.checkpoint(() -> isCheckpointing = false);
    }
  }

  /** The digest covers all reads so far, so it must not depend on how records are stored. */
  private void printPhase(String name) {
    long backgroundNanos = getBackgroundCpuNanos() - backgroundStartNanos;
    System.out.printf(
        "%-4s shard %5.2f + other threads %5.2f = %5.2f us/write  %d B/write  disk %d MB  digest %x%n",
        name,
        shardNanos / 1e3 / writeCount,
        backgroundNanos / 1e3 / writeCount,
        (shardNanos + backgroundNanos) / 1e3 / writeCount,
        shardAllocatedBytes / writeCount,
        store.getDiskBytes() >> 20,
        contentDigest >>> 40);
    backgroundStartNanos += backgroundNanos;
    shardNanos = 0;
    shardAllocatedBytes = 0;
    writeCount = 0;
  }

  private static long getThreadCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  private static long getBackgroundCpuNanos() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getProcessCpuTime() - getThreadCpuNanos();
  }
}
