package io.curie.cli;

import com.google.common.base.Throwables;
import io.curie.cli.api.ClusterFile;
import io.curie.client.BulkWriter;
import io.curie.client.CurieClient;
import io.curie.client.CurieRecord;
import io.curie.client.Table;
import io.curie.protocol.CurieException;
import io.curie.protocol.Update;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Compares the latency of atomic batches with that of single writes. Each scenario sends both at a
 * fixed rate, and measures from the intended start. The arguments are the directory of a running
 * cluster, and the seconds per scenario.
 */
public final class BatchBenchmark {
  private static final int KEY_COUNT = 100_000;
  private static final int WRITES_PER_SECOND = 400;

  /** Each batch has one key of the first {@code hotKeyCount}, unless that is 0. */
  private record Scenario(String name, int keyCount, int hotKeyCount, int batchesPerSecond) {}

  private static final List<Scenario> SCENARIOS =
      List.of(
          new Scenario("no batches", 0, 0, 0),
          new Scenario("5 keys", 5, 0, 100),
          new Scenario("100 keys", 100, 0, 10),
          new Scenario("5 keys, one of 10 hot", 5, 10, 100),
          new Scenario("5 keys, one in all", 5, 1, 50));

  private final Table table;
  private final Random random = new Random(1);
  private final AtomicLong acknowledgedIncrementCount = new AtomicLong();
  private final AtomicLong unknownIncrementCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();

  private BatchBenchmark(Table table) {
    this.table = table;
  }

  public static void main(String[] arguments) throws Exception {
    ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[1]));
    try (CurieClient client =
        CurieClient.builder(cluster.sites().getFirst().nodes().getFirst().http())
            .token(cluster.token())
            .build()) {
      Table table = client.getTable("batches_" + System.currentTimeMillis());
      table.create();
      var benchmark = new BatchBenchmark(table);
      benchmark.runScenario(new Scenario("warm-up", 5, 0, 300), duration.multipliedBy(4));
      for (int round = 0; round < 3; round++) {
        SCENARIOS.forEach(scenario -> benchmark.runScenario(scenario, duration));
      }
      benchmark.printTotal();
    }
  }

  private void runScenario(Scenario scenario, Duration duration) {
    var writeMicros = new ConcurrentHistogram(3);
    var batchMicros = new ConcurrentHistogram(3);
    int rate = WRITES_PER_SECOND + scenario.batchesPerSecond();
    List<CompletableFuture<?>> results = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (long index = 0; index < rate * duration.toSeconds(); index++) {
      long intendedNanos = startNanos + index * 1_000_000_000 / rate;
      while (System.nanoTime() < intendedNanos) {
        LockSupport.parkNanos(intendedNanos - System.nanoTime());
      }
      boolean isBatch = random.nextInt(rate) < scenario.batchesPerSecond();
      CompletableFuture<byte[]> result =
          isBatch ? sendBatch(scenario) : table.updateAsync(drawKey(), createUpdate());
      results.add(
          result.handle(
              (_, error) -> {
                (isBatch ? batchMicros : writeMicros)
                    .recordValue((System.nanoTime() - intendedNanos) / 1000);
                int incrementCount = isBatch ? scenario.keyCount() : 1;
                if (error == null) {
                  return acknowledgedIncrementCount.addAndGet(incrementCount);
                }
                if (Throwables.getCausalChain(error).stream()
                    .anyMatch(
                        cause ->
                            cause instanceof CurieException failure
                                && failure.getCode().isOutcomeUnknown())) {
                  unknownIncrementCount.addAndGet(incrementCount);
                }
                return failureCount.incrementAndGet();
              }));
    }
    results.forEach(CompletableFuture::join);
    System.out.printf(
        "%-22s write %s; batch %s; failed=%d%n",
        scenario.name(), describe(writeMicros), describe(batchMicros), failureCount.getAndSet(0));
  }

  private CompletableFuture<byte[]> sendBatch(Scenario scenario) {
    Set<String> keys = new HashSet<>();
    if (scenario.hotKeyCount() > 0) {
      // It is not the smallest key, so the batches have different homes.
      keys.add("hot-" + random.nextInt(scenario.hotKeyCount()));
    }
    while (keys.size() < scenario.keyCount()) {
      keys.add(drawKey());
    }
    BulkWriter bulk = table.createBulk();
    keys.forEach(key -> bulk.update(key, createUpdate()));
    return bulk.executeAtomicallyAsync(null);
  }

  private String drawKey() {
    return "case-" + random.nextInt(KEY_COUNT);
  }

  private Update createUpdate() {
    return Update.builder()
        .increment("count", 1)
        .set("note", "n".repeat(100) + random.nextInt())
        .overwrite(true)
        .build();
  }

  private static String describe(Histogram micros) {
    return "p50=%.1f p99=%.1f ms"
        .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
  }

  private void printTotal() {
    long total = 0;
    for (CurieRecord record : table.scan(10_000)) {
      total += record.getField("count").orElseThrow().asLong();
    }
    System.out.printf(
        "increments: %d stored, %s acknowledged, %s with an unknown outcome%n",
        total, acknowledgedIncrementCount, unknownIncrementCount);
  }
}
