package io.curie.simulator;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends requests to one incarnation of a site, and checks that they fail only for a reason. */
final class SiteClient {
  /** After this time without a local fault, a site must serve whatever other sites do. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(8);

  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final int site;
  private final int wipeCount;

  SiteClient(SimulatedCluster cluster, FaultInjector faults, int site) {
    this.cluster = cluster;
    this.faults = faults;
    this.site = site;
    wipeCount = cluster.getWipeCount(site);
  }

  int getSite() {
    return site;
  }

  /** Calls {@code callback} with the response, unless the site is wiped first. */
  void submit(Request request, Consumer<Response> callback) {
    if (cluster.getWipeCount(site) != wipeCount) {
      return;
    }
    long startNanos = cluster.getEvents().getNowNanos();
    cluster.submit(
        site,
        request,
        response -> {
          if (response instanceof Response.Failure failure) {
            checkFailure(request, failure, startNanos);
          }
          if (cluster.getWipeCount(site) == wipeCount) {
            callback.accept(response);
          }
        });
  }

  private void checkFailure(Request request, Response.Failure failure, long startNanos) {
    boolean isHealthy =
        faults.isHealthySince(site, Math.max(0, startNanos - RECOVERY_TIME.toNanos()));
    boolean isAllowed =
        switch (failure.code()) {
          case NOT_FOUND, ERASED, PRECONDITION_FAILED, CURSOR_EXPIRED -> true;
          case SITE_BEHIND -> mayHaveRemoteCauses(request) || mayAwaitFirstSync();
          case UNKNOWN_TABLE -> false;
          case UNKNOWN_INDEX, INDEX_BUILDING ->
              request instanceof Request.DropIndex || cluster.getWipeCount(site) > 0 || !isHealthy;
          // A graceful restart may cut one attempt of a write, whose context the next one refuses.
          case OUTCOME_UNKNOWN -> !isHealthy || failure.message().contains("context has changes");
          case NO_QUORUM, OVERLOADED, DISK_FULL -> !isHealthy;
          default -> false;
        };
    if (!isAllowed) {
      throw new Violation(
          "availability", "site=" + site + " answered " + failure + " to " + request);
    }
  }

  private static boolean mayHaveRemoteCauses(Request request) {
    return switch (request) {
      case Request.After _ -> true;
      case Request.UpdateRecord update -> update.update().context() != null;
      case Request.DeleteRecord delete -> delete.context() != null;
      default -> false;
    };
  }

  private boolean mayAwaitFirstSync() {
    return wipeCount > 0 || site >= cluster.getSettings().siteCount();
  }
}
