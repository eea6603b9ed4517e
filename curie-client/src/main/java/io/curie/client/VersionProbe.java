package io.curie.client;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Waits in the background for the client's versions in a site that has lacked them. A client that
 * uses two sites during a split gets new versions all the time, and its requests cannot each wait.
 */
final class VersionProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Site site;
  private List<byte[]> missingVersions = List.of();
  private boolean isRunning;
  private boolean isReported;
  private boolean isReportDeferred;
  private long dueNanos;

  VersionProbe(Site site) {
    this.site = site;
  }

  boolean isSiteBehind() {
    return !missingVersions.isEmpty();
  }

  /** Call it when the lack of {@code versions} has been reported. */
  void startProbing(List<byte[]> versions, long nowNanos) {
    missingVersions = versions;
    isReported = true;
    dueNanos = nowNanos + INTERVAL_NANOS;
  }

  /** Returns true once for each probe, which limits the rate of events. */
  boolean acquireReport() {
    boolean isDue = !isReported;
    isReported = true;
    isReportDeferred = !isDue;
    return isDue;
  }

  /** Returns true when a report that {@link #acquireReport} refused is due. */
  boolean acquireDeferredReport() {
    isReported &= isSiteBehind();
    return isReportDeferred && acquireReport();
  }

  /** Prefers {@code newerVersions}, because a rollback may have lost the earlier ones for good. */
  void sendIfDue(List<byte[]> newerVersions, long nowNanos) {
    if (isSiteBehind() && !isRunning && nowNanos - dueNanos >= 0) {
      var request =
          new Request.After(
              newerVersions.isEmpty() ? missingVersions : newerVersions, new Request.ListTables());
      dueNanos = nowNanos + INTERVAL_NANOS;
      isReported = false;
      isRunning =
          site.send(new Call(request, nowNanos + TIMEOUT_NANOS, this::handleResponse), null)
              != null;
    }
  }

  private void handleResponse(Response response) {
    isRunning = false;
    if (!RetryPolicy.isTransient(response)) {
      missingVersions = List.of();
    }
  }
}
