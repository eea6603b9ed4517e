package io.curie.client;

import io.curie.protocol.Value;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bulk load from outrunning the other sites, whose dashboards would otherwise fall minutes
 * behind. Call {@link #awaitOtherSites} before each bulk. A site that is cut off or in a catch-up
 * pauses no load, and neither does a failure to read the status. Thread-safe.
 */
public final class LoadPacer {
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** A site that admits nothing for so long has stalled, and a pause would not help it. */
  private static final long PROGRESS_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** A smaller advance may be the error of two measurements. */
  private static final long MIN_PROGRESS_NANOS = Duration.ofSeconds(1).toNanos();

  private final Supplier<CompletableFuture<Value>> statusSource;
  private final LongSupplier nanoClock;
  private boolean isPolling;
  private long pollNanos;

  /** The connected sites have admitted the writes up to this time, which last advanced then. */
  private long admittedNanos;

  private long progressNanos;
  private @Nullable Long pauseStartNanos;

  /** Creates a pacer on another source of the site's status than a {@link CurieClient}. */
  public LoadPacer(Supplier<CompletableFuture<Value>> statusSource, LongSupplier nanoClock) {
    this.statusSource = statusSource;
    this.nanoClock = nanoClock;
    progressNanos = nanoClock.getAsLong();
    pollNanos = progressNanos - POLL_INTERVAL_NANOS;
    admittedNanos = progressNanos;
  }

  /** Returns at once, unless a connected site is over 2 s behind this site's writes. */
  public void awaitOtherSites() throws InterruptedException {
    while (shouldPause()) {
      TimeUnit.NANOSECONDS.sleep(POLL_INTERVAL_NANOS / 5);
    }
  }

  /** Returns whether the load should wait, and call this again soon. It does not block. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed poll counts as no lag.
  public boolean shouldPause() {
    if (tryStartPoll()) {
      statusSource.get().whenComplete((status, error) -> recordStatus(status));
    }
    synchronized (this) {
      return pauseStartNanos != null;
    }
  }

  private synchronized boolean tryStartPoll() {
    if (isPolling || nanoClock.getAsLong() - pollNanos < POLL_INTERVAL_NANOS) {
      return false;
    }
    isPolling = true;
    return true;
  }

  private synchronized void recordStatus(@Nullable Value status) {
    isPolling = false;
    pollNanos = nanoClock.getAsLong();
    long lagNanos =
        status != null && status.asMap().get("outbound_lag_ms") instanceof Value.NumberValue millis
            ? TimeUnit.MILLISECONDS.toNanos(millis.asLong())
            : 0;
    long newAdmittedNanos = pollNanos - lagNanos;
    if (lagNanos <= MAX_LAG_NANOS
        || Math.abs(newAdmittedNanos - admittedNanos) >= MIN_PROGRESS_NANOS) {
      admittedNanos = newAdmittedNanos;
      progressNanos = pollNanos;
    }
    // Once the load's own writes are admitted, the remaining lag has another cause.
    boolean hasAdmittedLoad = pauseStartNanos != null && newAdmittedNanos - pauseStartNanos >= 0;
    if (lagNanos <= MAX_LAG_NANOS
        || hasAdmittedLoad
        || pollNanos - progressNanos >= PROGRESS_TIMEOUT_NANOS) {
      pauseStartNanos = null;
    } else if (pauseStartNanos == null) {
      pauseStartNanos = pollNanos;
    }
  }
}
