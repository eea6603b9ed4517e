package io.curie.records;

import com.sun.management.ThreadMXBean;
import io.curie.crdt.RecordKey;
import io.curie.protocol.CurieException;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Prints what the {@link TermHistory} costs one shard: for each write that changes two indexes, and
 * for a page by the number of such writes since its cursor's savepoint. The arguments are an empty
 * directory, the write count, and the retained MiB, or 0 for no history.
 */
final class TermHistoryBenchmark {
  private static final int PARTITION_COUNT = 12;
  private static final int RECORD_COUNT = 300_000;
  private static final int POSTCODE_COUNT = 1000;
  private static final int DISEASE_COUNT = 20;
  private static final int PAGE_COUNT = 200;
  private static final List<String> STATUSES = List.of("open", "closed", "suspected", "confirmed");
  private static final IndexDefinition BY_POSTCODE = RecordWriter.defineIndex("postcode", "status");
  private static final IndexDefinition BY_DISEASE =
      RecordWriter.defineIndex("disease", "status", "onset_date");
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Store store;
  private final RecordStore records;
  private final RecordWriter writer = new RecordWriter(PARTITION_COUNT);
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] positions = new long[PARTITION_COUNT];
  private final List<TermHistory> histories = new ArrayList<>();
  private final Map<Integer, List<TermSavepoint>> savepointsByAge = new TreeMap<>();

  private TermHistoryBenchmark(Store store, long retainedBytes) {
    this.store = store;
    records = new RecordStore(store, 512 << 20);
    RecordWriter.buildIndexes(records, BY_POSTCODE, BY_DISEASE);
    records.getIndexes().setSortedHistoryLimit(48 << 20);
    var bounds = new TermHistory.Bounds(retainedBytes, (16 << 20) / PARTITION_COUNT);
    for (int id = 0; retainedBytes > 0 && id < PARTITION_COUNT; id++) {
      int partition = id;
      histories.add(
          records.getIndexes().openHistory(id, bounds, () -> positions[partition], () -> false));
    }
  }

  static void main(String[] arguments) {
    try (var storage = new RocksStorage(256 << 20);
        Store store = storage.openStore(Path.of(arguments[0]), Runnable::run)) {
      var benchmark = new TermHistoryBenchmark(store, Long.parseLong(arguments[2]) << 20);
      benchmark.createRecords();
      benchmark.measureWrites(Integer.parseInt(arguments[1]));
      benchmark.measurePages();
    }
  }

  private void createRecords() {
    for (int id = 0; id < RECORD_COUNT; id++) {
      writeRecord(
          id,
          Update.builder()
              .set("postcode", "AB" + random.nextInt(POSTCODE_COUNT))
              .set("disease", "disease-" + random.nextInt(DISEASE_COUNT))
              .set("onset_date", "2026-" + random.nextInt(10, 13) + "-" + random.nextInt(10, 29))
              .set("status", STATUSES.get(id % STATUSES.size())));
    }
  }

  private void measureWrites(int writeCount) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startWriteCount = store.getWriteCount();
    for (int age = writeCount; age > 0; age--) {
      if (!histories.isEmpty()
          && (age == writeCount || age == 300 || age == 3000 || age == 20_000 || age == 200_000)) {
        savepointsByAge.put(
            age, Arrays.stream(positions).mapToObj(each -> new TermSavepoint(each, 0)).toList());
      }
      // A power with a uniform exponent approximates the registry's Zipf distribution.
      int id =
          random.nextInt(10) == 0
              ? random.nextInt(RECORD_COUNT)
              : (int) Math.pow(RECORD_COUNT, random.nextDouble());
      writeRecord(id, Update.builder().set("status", STATUSES.get(random.nextInt(4)) + age % 10));
    }
    System.out.printf(
        "write: %.2f us, %d bytes allocated, %.3f store writes%n",
        (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / writeCount,
        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / writeCount,
        (double) (store.getWriteCount() - startWriteCount) / writeCount);
  }

  private void writeRecord(int id, Update.Builder update) {
    RecordKey key = RecordKey.of(RecordWriter.TABLE, "case-" + (100_000_000 + id));
    writer.write(records, key, update);
    positions[writer.getPartition(key)]++;
    if (store.getBufferedBytes() > 64 << 20) {
      histories.forEach(TermHistory::save);
      store.checkpointAndWait();
    }
  }

  private void measurePages() {
    for (int age : savepointsByAge.keySet()) {
      measurePages(
          age,
          BY_POSTCODE,
          () -> Where.ALL.andEqual("postcode", "AB" + random.nextInt(POSTCODE_COUNT)));
      measurePages(
          age,
          BY_DISEASE,
          () -> Where.ALL.andEqual("disease", "disease-" + random.nextInt(DISEASE_COUNT)));
      measurePages(age, BY_DISEASE, () -> Where.ALL);
    }
  }

  private void measurePages(int age, IndexDefinition index, Supplier<Where> filters) {
    var pageNanos = new long[age < 10_000 ? 10 * PAGE_COUNT : PAGE_COUNT];
    int failedCount = 0;
    for (int pageIndex = 0; pageIndex < pageNanos.length; pageIndex++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      try {
        IndexQuery query =
            records.getIndexes().createQuery(index, filters.get(), writer.getAllPartitions());
        RecordWriter.runTask(
            query.startPage(HitOrder.ASCENDING, null, 100, savepointsByAge.get(age)));
      } catch (CurieException _) {
        failedCount++;
      }
      pageNanos[pageIndex] = THREADS.getCurrentThreadCpuTime() - startNanos;
    }
    long firstNanos = pageNanos[0];
    Arrays.sort(pageNanos);
    System.out.printf(
        "age %7d, %s with %d conditions: first %.1f, median %.2f, maximum %.1f ms; %d failed%n",
        age,
        index.name(),
        filters.get().conditions().size(),
        firstNanos / 1e6,
        pageNanos[pageNanos.length / 2] / 1e6,
        pageNanos[pageNanos.length - 1] / 1e6,
        failedCount);
  }
}
