package io.curie.client;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Finds out whether a site that the client does not use is ready, and has its versions. */
final class StandbyProbe {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What a site sent before it failed has arrived by the time that a client notices. */
  private static final long LATE_VERSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum Result {
    UNKNOWN,
    CURRENT,
    BEHIND
  }

  private final Site site;
  private final Consumer<byte[]> onInvalidVersion;
  private Result result = Result.UNKNOWN;
  private boolean isRunning;

  /** Versions that were refused together, and are probed one by one. */
  private final Queue<byte[]> suspectedVersions = new ArrayDeque<>();

  private long sentNanos;
  private long dueNanos;
  private long usableSinceNanos;

  /** {@code onInvalidVersion} gets each version that a rotation of the secret made invalid. */
  StandbyProbe(Site site, Consumer<byte[]> onInvalidVersion, long nowNanos) {
    this.site = site;
    this.onInvalidVersion = onInvalidVersion;
    dueNanos = nowNanos;
    usableSinceNanos = nowNanos;
  }

  /** Sends the requests that are due. {@code versions} are those from the site in use. */
  void poll(List<byte[]> versions, long nowNanos) {
    site.refreshTopologyIfDue(nowNanos, /* isStandby= */ true);
    SiteAvailability availability = site.findAvailability(nowNanos);
    if (availability != SiteAvailability.READY || result != Result.CURRENT) {
      usableSinceNanos = nowNanos;
    }
    if (availability == null || !availability.isServing() || isRunning || nowNanos - dueNanos < 0) {
      return;
    }
    if (versions.isEmpty()) {
      result = Result.CURRENT;
      return;
    }
    sentNanos = nowNanos;
    boolean isPartial = !suspectedVersions.isEmpty();
    List<byte[]> sentVersions = isPartial ? List.of(suspectedVersions.remove()) : versions;
    var request = new Request.After(sentVersions, new Request.GetTopology());
    isRunning =
        site.sendProbe(
                new Call(
                    request,
                    nowNanos + TIMEOUT_NANOS,
                    response -> handleResponse(sentVersions, isPartial, response)))
            != null;
    result = isRunning ? result : Result.UNKNOWN;
  }

  boolean hasVersions() {
    return result == Result.CURRENT && !isRunning;
  }

  /** Returns whether versions are missing that a failed site would not send any more. */
  boolean lacksVersions(long nowNanos) {
    return result == Result.BEHIND || (isRunning && nowNanos - sentNanos >= LATE_VERSION_NANOS);
  }

  /** Returns for how long the site has been ready, and has kept up with the client's versions. */
  long getUsableNanos(long nowNanos) {
    return nowNanos - usableSinceNanos;
  }

  private void handleResponse(List<byte[]> versions, boolean isPartial, Response response) {
    isRunning = false;
    dueNanos = System.nanoTime() + INTERVAL_NANOS;
    if (response instanceof Response.Failure failure) {
      result = failure.code() == ErrorCode.SITE_BEHIND ? Result.BEHIND : Result.UNKNOWN;
      if (failure.code() == ErrorCode.INVALID_REQUEST && versions.size() > 1) {
        suspectedVersions.addAll(versions);
      } else if (failure.code() == ErrorCode.INVALID_REQUEST) {
        onInvalidVersion.accept(versions.get(0));
      }
    } else {
      result = isPartial ? Result.UNKNOWN : Result.CURRENT;
    }
  }
}
