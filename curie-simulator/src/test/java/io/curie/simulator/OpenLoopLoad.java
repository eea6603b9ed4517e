package io.curie.simulator;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends a skewed mix to all sites with Poisson arrivals, and records latencies in simulated time.
 */
final class OpenLoopLoad {
  private static final int KEY_COUNT = 5000;
  private static final int TERM_COUNT = 100;
  private static final Duration MARKER_INTERVAL = Duration.ofMillis(23);

  /** What is timed. Visibility lasts from a write's acknowledgment until another site serves it. */
  enum Measure {
    WRITE,
    GET,
    PAGE,
    COUNT,
    MULTI_GET,
    VISIBILITY
  }

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final Map<Measure, List<Long>> latencyNanos = new EnumMap<>(Measure.class);
  private int failureCount;

  OpenLoopLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
    events = cluster.getEvents();
    random = cluster.splitRandom();
  }

  /** Sends requests for {@code duration}, and waits for their responses. */
  OpenLoopLoad sendRequests(int requestsPerSecond, Duration duration) {
    long endNanos = events.getNowNanos() + duration.toNanos();
    long markerNanos = events.getNowNanos();
    while (events.getNowNanos() < endNanos) {
      int site = random.nextInt(cluster.getSiteCount());
      sendRequest(site);
      if (events.getNowNanos() >= markerNanos) {
        markerNanos += MARKER_INTERVAL.toNanos();
        sendMarker(site);
      }
      events.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / requestsPerSecond)));
    }
    cluster.awaitResponses();
    return this;
  }

  int getFailureCount() {
    return failureCount;
  }

  double getQuantileMillis(Measure measure, double quantile) {
    List<Long> sorted = latencyNanos.get(measure).stream().sorted().toList();
    return sorted.get((int) (quantile * (sorted.size() - 1))) / 1e6;
  }

  private void sendRequest(int site) {
    String term = "term-" + random.nextInt(TERM_COUNT);
    Where where = Where.equal("status", term);
    int percentile = random.nextInt(100);
    if (percentile < 20) {
      Update update = Update.builder().set(percentile < 8 ? "status" : "text", term).build();
      submit(site, Measure.WRITE, new Request.UpdateRecord(Schema.TABLE, drawKey(), update, null));
    } else if (percentile < 74) {
      submit(site, Measure.GET, new Request.Get(Schema.TABLE, drawKey(), null));
    } else if (percentile < 94) {
      submit(
          site,
          Measure.PAGE,
          new Request.Query(Schema.TABLE, Schema.INDEX, where, Order.ANY, 100, null, null));
    } else if (percentile < 98) {
      submit(site, Measure.COUNT, new Request.Count(Schema.TABLE, Schema.INDEX, where, null));
    } else {
      List<String> keys = Stream.generate(this::drawKey).limit(10).toList();
      submit(site, Measure.MULTI_GET, new Request.MultiGet(Schema.TABLE, keys, null));
    }
  }

  private void sendMarker(int site) {
    Update update = Update.builder().increment("count", 1).build();
    cluster.submit(
        site,
        new Request.UpdateRecord(Schema.TABLE, "marker", update, null),
        response -> {
          if (response instanceof Response.Written written) {
            var read = new Request.Get(Schema.TABLE, "marker", null);
            submit(
                (site + 1) % cluster.getSiteCount(),
                Measure.VISIBILITY,
                new Request.After(List.of(written.version()), read));
          } else {
            failureCount++;
          }
        });
  }

  /** Follows Zipf's law with exponent 1. */
  private String drawKey() {
    return "case-" + random.nextLogUniform(1, KEY_COUNT);
  }

  private void submit(int site, Measure measure, Request request) {
    long startNanos = events.getNowNanos();
    cluster.submit(
        site,
        request,
        response -> {
          if (response instanceof Response.Failure failure
              && failure.code() != ErrorCode.NOT_FOUND) {
            failureCount++;
          }
          latencyNanos
              .computeIfAbsent(measure, _ -> new ArrayList<>())
              .add(events.getNowNanos() - startNanos);
        });
  }
}
