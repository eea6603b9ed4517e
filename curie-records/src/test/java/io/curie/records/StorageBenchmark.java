package io.curie.records;

import static io.curie.records.RecordWriter.TABLE;
import static io.curie.records.RecordWriter.defineIndex;

import com.sun.management.OperatingSystemMXBean;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Grouping;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.testing.TaskQueue;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Times one shard's storage. The arguments are the workload ({@code registry}, {@code hot-term} or
 * {@code emptied-term}), an empty directory and a record count.
 */
final class StorageBenchmark {
  private static final long CHECKPOINT_BYTES = 32 << 20;
  private static final int POSTCODE_COUNT = 10_000;
  private static final int DISEASE_COUNT = 50;
  private static final IndexDefinition BY_POSTCODE = defineIndex("postcode", "status");
  private static final IndexDefinition BY_PATIENT = defineIndex("patient");
  private static final IndexDefinition BY_DISEASE = defineIndex("disease", "status", "onset");

  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordWriter writer = new RecordWriter(24);
  private final BitSet partitions = writer.getAllPartitions();
  private final TaskQueue tasks;
  private final Store store;
  private final RecordStore records;
  private int recordCount;
  private boolean isCheckpointing;
  private long writeNanos;

  private StorageBenchmark(Store store, TaskQueue tasks) {
    this.store = store;
    this.tasks = tasks;
    this.records = new RecordStore(store, 256 << 20);
  }

  public static void main(String[] arguments) {
    var tasks = new TaskQueue();
    try (var storage = new RocksStorage(256 << 20);
        Store store = storage.openStore(Path.of(arguments[1]), tasks)) {
      var benchmark = new StorageBenchmark(store, tasks);
      int recordCount = Integer.parseInt(arguments[2]);
      switch (arguments[0]) {
        case "registry" -> benchmark.runRegistry(recordCount);
        case "hot-term" -> benchmark.runHotTerm(recordCount, 100);
        case "emptied-term" -> benchmark.runHotTerm(recordCount, recordCount / 2);
        default -> throw new IllegalArgumentException("unknown workload=" + arguments[0]);
      }
    }
  }

  private void runRegistry(int initialCount) {
    RecordWriter.buildIndexes(records, BY_POSTCODE, BY_PATIENT, BY_DISEASE);
    measure("load", initialCount, _ -> createCase(recordCount++));
    measure("write mix", 1_500_000, _ -> writeMix());
    measure("cached write, not indexed", 1_000_000, index -> editNote(index % 1000));
    measure("write mix", 500_000, _ -> writeMix());
    for (int round = 0; round < 2; round++) {
      measure(
          "postcode page",
          100_000,
          _ -> readPage(BY_POSTCODE, pickPostcodeFilter().andEqual("status", "open")));
      measure(
          "patient lookup",
          200_000,
          _ -> readPage(BY_PATIENT, Where.equal("patient", "p" + random.nextInt(recordCount / 2))));
      measure(
          "patient miss",
          200_000,
          _ -> readPage(BY_PATIENT, Where.equal("patient", "p" + random.nextInt(1 << 30) + "x")));
      measure(
          "postcode count by status", 100_000, _ -> count(BY_POSTCODE, pickPostcodeFilter(), 1));
      measure(
          "disease count by status",
          100_000,
          _ -> count(BY_DISEASE, Where.equal("disease", pickSkewed(DISEASE_COUNT)), 1));
    }
  }

  private void runHotTerm(int keyCount, int survivorInterval) {
    IndexDefinition index = defineIndex("status");
    RecordWriter.buildIndexes(records, index);
    Where open = Where.equal("status", "open");
    Mutation creation = Mutation.of(Update.builder().set("status", "open").build());
    measure("load", keyCount, number -> write(number, creation));
    measure("first page", 20_000, _ -> readPage(index, open));
    measure(
        "first ordered page",
        2000,
        _ -> RecordWriter.readPage(createQuery(index, open), HitOrder.ASCENDING, null, 100));
    measure("count", 20_000, _ -> count(index, open, -1));
    measure(
        "removal",
        keyCount,
        step -> {
          // A prime stride visits the keys in a scattered order.
          int number = (int) (step * 1_000_003L % keyCount);
          if (number % survivorInterval != 0) {
            write(number, Mutation.DELETE);
          }
        });
    measure("first page after removal", 1000, _ -> readPage(index, open));
    measure("count after removal", 1000, _ -> count(index, open, -1));
  }

  private void createCase(int number) {
    Update.Builder update =
        Update.builder()
            .set("postcode", "z" + pickSkewed(POSTCODE_COUNT))
            .set("status", pickStatus())
            .set("disease", pickSkewed(DISEASE_COUNT))
            .set("patient", "p" + number / 2)
            .set("onset", random.nextInt(700))
            .set("history", createText(450) + "no further findings ".repeat(45));
    write(number, Mutation.of(update.build()));
  }

  private void writeMix() {
    int choice = random.nextInt(100);
    int number = random.nextInt(10) == 0 ? random.nextInt(recordCount) : pickSkewed(recordCount);
    if (choice < 10) {
      createCase(recordCount++);
    } else if (choice < 15) {
      write(random.nextInt(recordCount), Mutation.DELETE);
    } else if (choice < 45) {
      write(number, Mutation.of(Update.builder().set("status", pickStatus()).build()));
    } else {
      editNote(number);
    }
  }

  private void editNote(int number) {
    write(number, Mutation.of(Update.builder().set("note", createText(8)).build()));
  }

  /** Only {@code get} and {@code put} count in the percentiles. */
  private void write(int number, Mutation mutation) {
    RecordKey key = RecordKey.of(TABLE, "case-" + number);
    int partition = writer.getPartition(key);
    long start = System.nanoTime();
    CrdtRecord before = records.get(partition, key);
    long evaluationStart = System.nanoTime();
    CrdtRecord after = writer.mutate(before, before, mutation);
    long evaluationNanos = System.nanoTime() - evaluationStart;
    records.put(partition, key, before, after);
    writeNanos = System.nanoTime() - start - evaluationNanos;
  }

  private IndexQuery createQuery(IndexDefinition index, Where where) {
    return records.getIndexes().createQuery(index, where, partitions);
  }

  private void readPage(IndexDefinition index, Where where) {
    RecordWriter.readPage(createQuery(index, where), HitOrder.UNORDERED, null, 100);
  }

  private void count(IndexDefinition index, Where where, int groupFieldIndex) {
    RecordWriter.runCount(
        createQuery(index, where),
        groupFieldIndex < 0
            ? List.of()
            : List.of(new Grouping(index.fields().get(groupFieldIndex), null)));
  }

  private void measure(String name, int operationCount, IntConsumer operation) {
    long backgroundStart = getBackgroundCpuNanos();
    long threadStart = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long[] nanos = new long[operationCount];
    for (int index = 0; index < operationCount; index++) {
      writeNanos = 0;
      long start = System.nanoTime();
      operation.accept(index);
      nanos[index] = writeNanos > 0 ? writeNanos : System.nanoTime() - start;
      checkpointIfNeeded();
    }
    long threadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadStart;
    Arrays.sort(nanos);
    System.out.printf(
        "%-26s CPU %7.2f  p50 %7.2f  p99 %8.1f  other threads %6.2f us/op  disk %d MB%n",
        name,
        threadNanos / 1e3 / operationCount,
        nanos[operationCount / 2] / 1e3,
        nanos[(int) (operationCount * 0.99)] / 1e3,
        (getBackgroundCpuNanos() - backgroundStart) / 1e3 / operationCount,
        store.getDiskBytes() >> 20);
  }

  /** Writes overlap one checkpoint, and wait if it falls behind. */
  private void checkpointIfNeeded() {
    tasks.runNextTask();
    if (store.getBufferedBytes() > 2 * CHECKPOINT_BYTES) {
      tasks.awaitCallback(store::checkpoint);
    } else if (!isCheckpointing && store.getBufferedBytes() > CHECKPOINT_BYTES) {
      isCheckpointing = true;
      store.checkpoint(() -> isCheckpointing = false);
    }
  }

  private static long getBackgroundCpuNanos() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system.getProcessCpuTime()
        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private Where pickPostcodeFilter() {
    return Where.equal("postcode", "z" + pickSkewed(POSTCODE_COUNT));
  }

  private String pickStatus() {
    return random.nextInt(5) == 0 ? "open" : random.nextBoolean() ? "closed" : "archived";
  }

  /** Approximates a Zipf distribution with exponent 1. */
  private int pickSkewed(int bound) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }

  private String createText(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
