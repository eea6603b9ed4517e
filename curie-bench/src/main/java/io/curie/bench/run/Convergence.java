package io.curie.bench.run;

import io.curie.bench.driver.Driver;
import io.curie.bench.measure.Clock;
import io.curie.bench.oracle.Visibility;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.support.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * Waits for the replication and indexing of a {@link Run}'s table. A timeout is an {@link
 * IOException}.
 */
public final class Convergence {
  private static final long POLL_INTERVAL_MILLIS = 25;

  private final Run.Settings settings;
  private final List<Driver.Connection> connections;
  private final Visibility visibility;
  private final VisibilityProbe probe;
  private final List<String> indexes = new CopyOnWriteArrayList<>();

  /** {@code connections} has one element per site. */
  Convergence(
      Run.Settings settings,
      List<Driver.Connection> connections,
      Visibility visibility,
      VisibilityProbe probe) {
    this.settings = settings;
    this.connections = connections;
    this.visibility = visibility;
    this.probe = probe;
  }

  /** Calls {@link #awaitAllSites(Duration)} with the run's timeout. */
  public double awaitAllSites() throws IOException, InterruptedException {
    return awaitAllSites(settings.timeout());
  }

  /** Waits until all sites hold and index every write acknowledged so far; returns the seconds. */
  public double awaitAllSites(Duration timeout) throws IOException, InterruptedException {
    long startNanos = Clock.getNanos();
    long deadlineNanos = startNanos + timeout.toNanos();
    String fault = "the sites did not converge within " + timeout.toSeconds() + " s";
    waitUntil(() -> visibility.getCommonHorizonNanos() > startNanos, deadlineNanos, fault);
    for (String index : indexes) {
      // An ordered page asks every partition; an unordered one would ask a single shard.
      var query =
          new Request.Query(settings.table(), index, Where.ALL, Order.ASCENDING, 1, null, null);
      Parallel.runForEachIndex(
          connections,
          site ->
              waitUntil(
                  () ->
                      connections.get(site).send(query).join() instanceof Response.QueryPage page
                          && !page.indexing(),
                  deadlineNanos,
                  fault));
    }
    return Clock.getSecondsSince(startNanos);
  }

  /** Waits until each side of a split holds every write that it has acknowledged so far. */
  public void awaitSides() throws IOException, InterruptedException {
    long startNanos = Clock.getNanos();
    waitUntil(
        () -> visibility.hasDeliveredReachable(startNanos),
        startNanos + settings.timeout().toNanos(),
        "the sides did not converge within " + settings.timeout().toSeconds() + " s");
  }

  /** Waits until the sites that were cut off from each other lag by less than a second again. */
  public void awaitLagRecovery() throws IOException, InterruptedException {
    waitUntil(
        probe::hasRecovered,
        Clock.getNanos() + settings.timeout().toNanos(),
        "the replication lag did not recover within " + settings.timeout().toSeconds() + " s");
  }

  /** Waits until no site has a catch-up, so that all admitted rows are written back. */
  public void awaitWriteBack() throws IOException, InterruptedException {
    long deadlineNanos = Clock.getNanos() + settings.timeout().toNanos();
    for (Driver.Connection connection : connections) {
      waitUntil(
          () -> hasNoCatchUp(connection),
          deadlineNanos,
          "the catch-ups did not end within " + settings.timeout().toSeconds() + " s");
    }
  }

  /** Waits until a new index is ready in {@code sites}, and includes it in later waits. */
  void awaitIndex(String index, List<Integer> sites) throws IOException, InterruptedException {
    long deadlineNanos = Clock.getNanos() + settings.timeout().toNanos();
    var request = new Request.GetIndex(settings.table(), index);
    Parallel.runForEachIndex(
        sites,
        position -> {
          int site = sites.get(position);
          waitUntil(
              () ->
                  connections.get(site).send(request).join() instanceof Response.IndexInfo info
                      && info.ready(),
              deadlineNanos,
              "index " + index + " is not ready in site " + site);
        });
    indexes.add(index);
  }

  private static boolean hasNoCatchUp(Driver.Connection connection) {
    var request = new Request.Admin(AdminOperation.STATUS, Value.from(Map.of()));
    return connection.send(request).join() instanceof Response.Admin status
        && status.result().asMap().get("peers") instanceof Value.ArrayValue peers
        && peers.elements().stream()
            .noneMatch(peer -> peer.asMap().get("catch_up") instanceof Value.ObjectValue);
  }

  private static void waitUntil(
      BooleanSupplier condition, long deadlineNanos, String timeoutMessage)
      throws IOException, InterruptedException {
    while (!condition.getAsBoolean()) {
      if (Clock.getNanos() > deadlineNanos) {
        throw new IOException(timeoutMessage);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
