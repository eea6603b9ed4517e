package io.curie.simulator;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to one incarnation of a site, and checks that they fail only for a reason. */
final class SiteClient {
  /** After this time without a local fault, a site must serve whatever other sites do. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(8);

  /** For this long after a node's exit, a gateway may still send it a write without a handshake. */
  private static final Duration STALE_CHANNEL_TIME = Duration.ofMillis(400);

  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final int site;
  private final Incarnation incarnation;
  private @Nullable SimulatedNode gateway;

  SiteClient(SimulatedCluster cluster, FaultInjector faults, int site) {
    this.cluster = cluster;
    this.faults = faults;
    this.site = site;
    incarnation = cluster.getIncarnation(site);
  }

  /**
   * Sends the later requests to {@code node} while that accepts them, instead of to random ones.
   */
  void setGateway(SimulatedNode node) {
    gateway = node;
  }

  int getSite() {
    return site;
  }

  void schedule(Duration delay, Runnable task) {
    cluster.getEvents().schedule(delay, task);
  }

  void submit(Request request, Consumer<Response> callback) {
    submit(request, LocalCaller.NODE, callback);
  }

  /** Calls {@code callback} with the response, unless the site is wiped first. */
  void submit(Request request, Caller caller, Consumer<Response> callback) {
    if (!cluster.getIncarnation(site).equals(incarnation)) {
      return;
    }
    long startNanos = cluster.getEvents().getNowNanos();
    boolean hasForeignVersion = incarnation.hasForeignVersion(request);
    boolean hasForeignContext = incarnation.hasForeignContext(request);
    Consumer<Response> checkingCallback =
        response -> {
          if (response instanceof Response.Failure failure) {
            checkFailure(
                request,
                !caller.restriction().isEmpty(),
                failure,
                startNanos,
                hasForeignVersion,
                hasForeignContext);
          } else {
            incarnation.recordSuccess(response, cluster.getEvents().getNowNanos());
          }
          if (cluster.getIncarnation(site).equals(incarnation)) {
            callback.accept(response);
          }
        };
    if (gateway != null && gateway.acceptsRequests() && !gateway.isDecommissioned()) {
      cluster.submit(gateway, request, caller, checkingCallback);
    } else {
      cluster.submit(site, request, caller, checkingCallback);
    }
  }

  /**
   * Returns whether the site had recovered from all faults by {@code startNanos}, and has had none
   * since.
   */
  private boolean isHealthySince(long startNanos) {
    return faults.isHealthySince(site, Math.max(0, startNanos - RECOVERY_TIME.toNanos()));
  }

  /**
   * Returns whether two replicas of a partition may lack a snapshot from {@code startNanos}. A
   * replica that lags in a fault can skip the snapshot's opening by a refill.
   */
  boolean mayHaveLostSnapshot(long startNanos) {
    long sinceNanos = startNanos - RECOVERY_TIME.toNanos();
    boolean isHealthy = isHealthySince(startNanos);
    long nodeCount =
        cluster.getNodes(site).stream()
            .filter(
                node ->
                    !node.hasRunSince(startNanos)
                        || (!isHealthy && incarnation.hasRefilledSince(node.getId(), sinceNanos)))
            .count();
    return nodeCount >= 2 || incarnation.hasChangedMembershipSince(sinceNanos);
  }

  /** Returns whether each reachable replica of a partition may be refilled since that time. */
  boolean mayHaveRefilledPartition(long startNanos) {
    long sinceNanos = startNanos - RECOVERY_TIME.toNanos();
    long nodeCount =
        cluster.getNodes(site).stream()
            .filter(node -> incarnation.hasRefilledSince(node.getId(), sinceNanos))
            .count();
    return nodeCount >= (isHealthySince(startNanos) ? 3 : 2);
  }

  /** Returns the size of the former terms that each index keeps in each partition. */
  long getTermHistoryBytes() {
    return cluster.getTuning(site).getTermHistoryBytes(cluster.getSettings().partitionCount());
  }

  private void checkFailure(
      Request request,
      boolean isRestricted,
      Response.Failure failure,
      long startNanos,
      boolean hasForeignVersion,
      boolean hasForeignContext) {
    boolean isHealthy = isHealthySince(startNanos);
    boolean isAllowed =
        switch (failure.code()) {
          case NOT_FOUND, ERASED, PRECONDITION_FAILED, CONTEXT_REQUIRED -> true;
          // QueryChecker knows when this query began. The others fix their index's only field.
          case CURSOR_EXPIRED ->
              !(request instanceof Request.Query query)
                  || (query.cursor() != null && query.where().equals(QueryChecker.ANY_STATUS));
          case SITE_BEHIND ->
              hasForeignVersion
                  || hasForeignContext
                  || incarnation.mayAwaitFirstSync(startNanos, isHealthy);
          case SNAPSHOT_EXPIRED -> true; // SnapshotChecker knows when the snapshot was opened.
          case FORBIDDEN -> isRestricted && request.unwrap() instanceof Request.Write;
          case UNKNOWN_TABLE -> false;
          case UNKNOWN_INDEX, INDEX_BUILDING -> request instanceof Request.DropIndex || !isHealthy;
          // An attempt went to a node that exited, and site_behind of the next does not rule it
          // out.
          case OUTCOME_UNKNOWN ->
              !isHealthy
                  || (hasForeignContext
                      && failure.message().contains("context has changes")
                      && incarnation.hasStoppedNodeSince(
                          startNanos - STALE_CHANNEL_TIME.toNanos()));
          case NO_QUORUM, OVERLOADED, DISK_FULL -> !isHealthy;
          default -> false;
        };
    if (!isAllowed) {
      throw new Violation(
          "availability", "site=" + site + " answered " + failure + " to " + request);
    }
  }
}
