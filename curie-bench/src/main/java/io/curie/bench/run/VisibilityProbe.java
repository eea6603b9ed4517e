package io.curie.bench.run;

import io.curie.bench.driver.Driver;
import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.oracle.Visibility;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures remote visibility. Each site periodically writes the current time to a record of its
 * own, and polls the records of all sites. By causal consistency, a site that shows such a time
 * also holds every write that the origin acknowledged before it.
 */
final class VisibilityProbe {
  private static final long WRITE_INTERVAL_MILLIS = 97;
  private static final long POLL_INTERVAL_MILLIS = 20;

  /** Only the first process measures delays; the others probe this many times less often. */
  private static final int UNMEASURED_INTERVAL_FACTOR = 10;

  private static final int MAX_PENDING_MARKERS = 10_000;
  private static final long RECOVERED_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final String TIME_FIELD = "written_nanos";

  private record Marker(long writtenNanos, long acknowledgedNanos) {}

  /** The markers of one site that another has not shown yet. */
  private static final class Route {
    final Deque<Marker> pendingMarkers = new ArrayDeque<>();
    long shownNanos;

    /**
     * False from a cut until the target has also replayed the writes made during the heal, or until
     * the heal's phase ends. That time is the heal's, not a delay between connected sites.
     */
    boolean isMeasured = true;

    long lastUnreachableNanos;
    boolean isExcluded;
  }

  private final String table;
  private final List<Driver.Connection> connections;
  private final Visibility visibility;
  private final Supplier<Phase> phase;
  private final List<String> keys;
  private final boolean measuresDelays;

  /** Indexed by source site, then by target site. Guarded by this. */
  private final Route[][] routes;

  VisibilityProbe(
      String table,
      ProcessSlot process,
      List<Driver.Connection> connections,
      Visibility visibility,
      Supplier<Phase> phase) {
    this.table = table;
    this.connections = connections;
    this.visibility = visibility;
    this.phase = phase;
    measuresDelays = process.isFirst();
    keys =
        IntStream.range(0, connections.size())
            .mapToObj(site -> "process%d-site%d".formatted(process.index(), site))
            .toList();
    routes = new Route[keys.size()][keys.size()];
    for (Route[] routesOfSource : routes) {
      Arrays.setAll(routesOfSource, _ -> new Route());
    }
  }

  /** Probes until {@code scheduler} shuts down. */
  void start(ScheduledExecutorService scheduler) {
    int factor = measuresDelays ? 1 : UNMEASURED_INTERVAL_FACTOR;
    for (int index = 0; index < keys.size(); index++) {
      int site = index;
      repeat(scheduler, factor * WRITE_INTERVAL_MILLIS, () -> writeMarker(site));
      repeat(scheduler, factor * POLL_INTERVAL_MILLIS, () -> pollMarkers(site));
    }
  }

  /** Records the age of the markers that are still on their way, so that a stall is not missed. */
  synchronized void recordPendingDelays() {
    for (Route[] routesOfSource : routes) {
      for (Route route : routesOfSource) {
        route.pendingMarkers.forEach(marker -> recordDelay(route, marker));
        route.isMeasured |= route.shownNanos > route.lastUnreachableNanos;
      }
    }
  }

  /** Records only the delays to {@code site} from now on. */
  synchronized void restrictTarget(int site) {
    for (Route[] routesOfSource : routes) {
      for (int target = 0; target < routesOfSource.length; target++) {
        routesOfSource[target].isExcluded = target != site;
      }
    }
  }

  /** Returns whether each site has lagged each other one by less than a second since any cut. */
  synchronized boolean hasRecovered() {
    return Arrays.stream(routes).flatMap(Arrays::stream).allMatch(route -> route.isMeasured);
  }

  private static void repeat(
      ScheduledExecutorService scheduler,
      long intervalMillis,
      Supplier<CompletableFuture<?>> action) {
    var lastCall =
        new AtomicReference<CompletableFuture<?>>(CompletableFuture.completedFuture(true));
    Runnable task =
        () -> {
          if (Objects.requireNonNull(lastCall.get()).isDone()) {
            lastCall.set(action.get());
          }
        };
    var _ = scheduler.scheduleWithFixedDelay(task, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<?> writeMarker(int site) {
    long writtenNanos = Clock.getNanos();
    Update update = Update.builder().set(TIME_FIELD, writtenNanos).build();
    return connections
        .get(site)
        .send(new Request.UpdateRecord(table, keys.get(site), update, null))
        .thenAccept(
            response -> {
              if (response instanceof Response.Written) {
                addMarker(site, new Marker(writtenNanos, Clock.getNanos()));
              }
            });
  }

  private CompletableFuture<?> pollMarkers(int target) {
    return connections
        .get(target)
        .send(new Request.MultiGet(table, keys, null))
        .thenAccept(
            response -> {
              if (response instanceof Response.Records records) {
                for (RecordData record : records.records()) {
                  if (record != null
                      && record.decodeBody().fields().get(TIME_FIELD)
                          instanceof Value.NumberValue time) {
                    removeMarkers(keys.indexOf(record.key()), target, time.asLong());
                  }
                }
              }
            });
  }

  private synchronized void addMarker(int source, Marker marker) {
    for (int target = 0; target < keys.size(); target++) {
      Route route = routes[source][target];
      if (!visibility.isReachable(source, target)) {
        route.isMeasured = false;
        route.lastUnreachableNanos = marker.writtenNanos();
      }
      if (target != source
          && route.isMeasured
          && route.pendingMarkers.size() < MAX_PENDING_MARKERS) {
        route.pendingMarkers.add(marker);
      }
    }
  }

  private synchronized void removeMarkers(int source, int target, long shownNanos) {
    Route route = routes[source][target];
    if (shownNanos > route.shownNanos) {
      route.shownNanos = shownNanos;
      visibility.advanceHorizon(source, target, shownNanos);
    }
    while (!route.pendingMarkers.isEmpty()
        && route.pendingMarkers.getFirst().writtenNanos() <= shownNanos) {
      recordDelay(route, route.pendingMarkers.removeFirst());
    }
    route.isMeasured |=
        shownNanos > route.lastUnreachableNanos
            && Clock.getNanos() - shownNanos < RECOVERED_LAG_NANOS;
  }

  private void recordDelay(Route route, Marker marker) {
    if (measuresDelays && route.isMeasured && !route.isExcluded) {
      phase.get().recordVisibilityDelay(Clock.getNanos() - marker.acknowledgedNanos());
    }
  }
}
