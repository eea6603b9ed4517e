package io.curie.bench.workload;

import com.google.common.math.Quantiles;
import io.curie.bench.driver.Driver;
import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Measures how fast consumers drain the change feed, and their lag under the registry's mix. */
public final class FeedWorkload implements Workload {
  private static final int PAGE_SIZE = 2000;
  private static final int WAIT_MILLIS = 1000;
  private static final int MARKERS_PER_SECOND = 50;
  private static final String MARKER_PREFIX = "feed-marker-";

  private record Variant(String name, int segmentCount, FeedOptions options) {}

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant("warmup", 4, FeedOptions.DEFAULT),
          new Variant("1-segment", 1, FeedOptions.DEFAULT),
          new Variant("4-segments", 4, FeedOptions.DEFAULT),
          new Variant("no-context", 1, FeedOptions.DEFAULT.withoutContext()),
          new Variant(
              "2-fields",
              1,
              FeedOptions.DEFAULT.withoutContext().withFields("status", "postcode")));

  private final WorkloadOptions options;

  public FeedWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    List<SegmentReader> allConsumers = new ArrayList<>();
    try {
      Map<Variant, List<SegmentReader>> consumersByVariant = new LinkedHashMap<>();
      for (Variant variant : VARIANTS) {
        consumersByVariant.put(variant, openConsumers(run, variant, allConsumers));
      }
      Registry registry = Steps.loadRegistry(run, options);
      consumersByVariant.forEach((variant, consumers) -> drainFeed(run, variant.name(), consumers));
      Load.Source mix = registry::createRequest;
      Steps.runWarmup(run, mix, options);
      followFeed(
          run,
          mix,
          openConsumers(run, new Variant("follow", 4, FeedOptions.DEFAULT), allConsumers));
    } finally {
      allConsumers.forEach(consumer -> consumer.connection.close());
    }
    Steps.runVerification(run);
  }

  private static List<SegmentReader> openConsumers(
      Run run, Variant variant, List<SegmentReader> opened) throws IOException {
    for (int index = 0; index < variant.segmentCount(); index++) {
      opened.add(
          new SegmentReader(run, variant.options().withSegment(index, variant.segmentCount())));
      opened.getLast().readKeys(0);
    }
    return List.copyOf(opened.subList(opened.size() - variant.segmentCount(), opened.size()));
  }

  private void drainFeed(Run run, String name, List<SegmentReader> consumers) {
    Phase phase = run.beginPhase("feed-" + name, false);
    Set<String> keys = ConcurrentHashMap.newKeySet();
    startConsumers(consumers, 0, () -> true, keys::add).join();
    phase.addOperations(keys.size());
    if (keys.size() != options.recordCount) {
      run.reportWrongResult(
          "the feed has %d of the %d loaded keys".formatted(keys.size(), options.recordCount));
    }
    run.endPhase();
  }

  /** A marker's lag starts when its write is sent to any site. */
  private void followFeed(Run run, Load.Source mix, List<SegmentReader> consumers)
      throws IOException, InterruptedException {
    Phase phase = run.beginPhase("feed-follow", true);
    Queue<Long> lagsMillis = new ConcurrentLinkedQueue<>();
    var isConverged = new AtomicBoolean();
    CompletableFuture<?> following =
        startConsumers(
            consumers,
            WAIT_MILLIS,
            isConverged::get,
            key -> {
              if (key.startsWith(MARKER_PREFIX)) {
                long sentNanos = Long.parseLong(key.substring(MARKER_PREFIX.length()));
                lagsMillis.add(TimeUnit.NANOSECONDS.toMillis(Clock.getNanos() - sentNanos));
              }
            });
    Update marker = Update.builder().set("marker", true).build();
    Load.Source markers =
        (_, _) ->
            new Request.UpdateRecord(
                run.getTable(), MARKER_PREFIX + Clock.getNanos(), marker, null);
    try (Load _ = run.startLoad(markers, Pacing.createOpenLoop(MARKERS_PER_SECOND))) {
      Steps.applyLoad(run, mix, options.getPacing(), options.durationSeconds);
    }
    run.getConvergence().awaitAllSites();
    isConverged.set(true);
    following.join();
    phase.addFigure("feed_lag_p99_ms", Quantiles.percentiles().index(99).compute(lagsMillis));
    run.endPhase();
  }

  /** Each consumer ends with an empty page that it has requested while {@code mayEnd} held. */
  private static CompletableFuture<?> startConsumers(
      List<SegmentReader> consumers,
      long waitMillis,
      BooleanSupplier mayEnd,
      Consumer<String> onKey) {
    return CompletableFuture.allOf(
        consumers.stream()
            .map(
                consumer ->
                    CompletableFuture.runAsync(
                        () -> {
                          boolean isDrained = false;
                          while (!isDrained) {
                            boolean isLast = mayEnd.getAsBoolean();
                            List<String> keys = consumer.readKeys(waitMillis);
                            keys.forEach(onKey);
                            isDrained = isLast && keys.isEmpty();
                          }
                        },
                        task -> Thread.ofVirtual().start(task)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Reads one segment in the first site, from the time of its first page. */
  private static final class SegmentReader {
    final Driver.Connection connection;
    final String table;
    final FeedOptions options;
    byte[] cursor = Request.ReadChanges.getCurrentPositionCursor();

    SegmentReader(Run run, FeedOptions options) throws IOException {
      connection = run.getTestbed().trafficDriver().connect(0);
      table = run.getTable();
      this.options = options;
    }

    List<String> readKeys(long waitMillis) {
      var page =
          (Response.ChangePage)
              connection.call(
                  new Request.ReadChanges(table, PAGE_SIZE, cursor, waitMillis, options));
      cursor = page.cursor();
      return page.changes().stream().map(Response.Change::key).toList();
    }
  }
}
