package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.INDEX;
import static io.curie.simulator.ScriptedCluster.TABLE;

import com.google.common.math.Quantiles;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Prints the duration of a catch-up under load, and the p99 of the requests, in simulated time. The
 * arguments are the seed, the partition count, the key count, the requests per second and,
 * optionally, the longest disk operation of the loaded site in milliseconds.
 */
final class HealLatencyBenchmark {
  /** The backlog is so small that every split ends with a catch-up. */
  private static final Tuning BOUNDS =
      new Tuning(
          4 << 20, 8 << 20, 64, 1 << 20, 4 << 20, 64 << 10, 2000, 1 << 30, Duration.ofDays(1));

  private static final Duration WINDOW = Duration.ofMillis(250);
  private static final Duration LOAD_INTERVAL = Duration.ofNanos(150_000);
  private static final int WINDOW_COUNT_AFTER_ADMISSION = 8;

  private final ScriptedCluster sites;
  private final EventQueue events;
  private final RandomSource random;
  private final int keyCount;
  private final int requestsPerSecond;
  private final long diskMillis;
  private final List<Long> latencyNanos = new ArrayList<>();
  private int failureCount;
  private long lastChunkNanos;
  private long admissionNanos;

  private HealLatencyBenchmark(String[] arguments) {
    var settings = ClusterSettings.of(2, 3, Integer.parseInt(arguments[1]), 1, BOUNDS);
    sites =
        new ScriptedCluster(
            Long.parseLong(arguments[0]), settings.withCosts(CostModel.of(1)).withCachedData());
    events = sites.cluster.getEvents();
    random = sites.cluster.splitRandom();
    keyCount = Integer.parseInt(arguments[2]);
    requestsPerSecond = Integer.parseInt(arguments[3]);
    diskMillis = arguments.length > 4 ? Long.parseLong(arguments[4]) : 0;
  }

  public static void main(String[] arguments) {
    new HealLatencyBenchmark(arguments).measureHeal();
  }

  private void measureHeal() {
    writeAllKeys(0, "open");
    sites.isolate(1);
    sites.runSeconds(4);
    writeAllKeys(1, "closed");
    if (diskMillis > 0) {
      sites.cluster.getNodes(0).forEach(node -> node.setSyncNanos(diskMillis * 1_000_000));
    }
    sendRequests(Duration.ofSeconds(1));
    double normalMillis = sendRequests(Duration.ofSeconds(2));

    sites.heal();
    sites
        .cluster
        .getNetwork()
        .addObserver(
            (_, to, message) -> {
              if (to.site() == 0
                  && message instanceof RowChunk chunk
                  && chunk.end().rowCount() > 0) {
                lastChunkNanos = events.getNowNanos();
              }
            });
    long startNanos = events.getNowNanos();
    long startWriteCount = countStoreWrites();
    int firstIndex = latencyNanos.size();
    var windows = new StringBuilder();
    for (int count = 0;
        count < WINDOW_COUNT_AFTER_ADMISSION;
        count += admissionNanos == 0 ? 0 : 1) {
      windows.append(" %.1f".formatted(sendRequests(WINDOW)));
    }
    System.out.printf(
        "heal %.1f s, last row sent at %.1f s, p99 %.1f ms against %.1f, %d failures, %d store writes; p99 per window:%s%n",
        (admissionNanos - startNanos) / 1e9,
        (lastChunkNanos - startNanos) / 1e9,
        computeP99Millis(firstIndex),
        normalMillis,
        failureCount,
        countStoreWrites() - startWriteCount,
        windows);
  }

  private void writeAllKeys(int site, String status) {
    for (int id = 0; id < keyCount; id++) {
      sites.cluster.submit(site, createWrite("case-" + id, "status", status), _ -> {});
      events.runFor(LOAD_INTERVAL);
    }
    sites.cluster.awaitResponses();
    sites.runSeconds(3);
  }

  /** Loads site 0 for {@code duration}, and returns the p99 of the responses in that time. */
  private double sendRequests(Duration duration) {
    int firstIndex = latencyNanos.size();
    long endNanos = events.getNowNanos() + duration.toNanos();
    while (events.getNowNanos() < endNanos) {
      long startNanos = events.getNowNanos();
      sites.cluster.submit(0, createRequest(), response -> recordResponse(response, startNanos));
      events.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / requestsPerSecond)));
    }
    return computeP99Millis(firstIndex);
  }

  private void recordResponse(Response response, long startNanos) {
    latencyNanos.add(events.getNowNanos() - startNanos);
    failureCount += response instanceof Response.Failure ? 1 : 0;
    if (admissionNanos == 0
        && response instanceof Response.QueryPage page
        && !page.keys().isEmpty()) {
      admissionNanos = events.getNowNanos();
    }
  }

  private Request createRequest() {
    String key = "case-" + random.nextInt(keyCount);
    Where closed = Where.equal("status", "closed");
    return switch (random.nextInt(10)) {
      case 0 -> new Request.Query(TABLE, INDEX, closed, Order.ANY, 10, null, null);
      case 1, 2 -> createWrite(key, "note", "note-" + random.nextInt(1000));
      default -> new Request.Get(TABLE, key, null);
    };
  }

  private static Request createWrite(String key, String field, String value) {
    return new Request.UpdateRecord(TABLE, key, Update.builder().set(field, value).build(), null);
  }

  private long countStoreWrites() {
    return sites.cluster.getNodes(0).stream()
        .flatMap(node -> node.getStores().stream())
        .mapToLong(Store::getWriteCount)
        .sum();
  }

  private double computeP99Millis(int firstIndex) {
    List<Long> samples = latencyNanos.subList(firstIndex, latencyNanos.size());
    return samples.isEmpty()
        ? Double.NaN
        : Quantiles.percentiles().index(99).compute(samples) / 1e6;
  }
}
