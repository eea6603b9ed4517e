package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs each request to its end: admission, attempts, backoff and failover between sites. */
final class Dispatcher implements EventLoop.Handler {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A large request takes one more permit for each such size, which bounds memory too. */
  private static final int BYTES_PER_PERMIT = 8 << 10;

  /** A node waits this long for a version before it answers {@code site_behind}. */
  private static final long VERSION_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final String CLOSED_REASON = "client is closed";

  private final EventLoop loop;
  private final ClientOptions options;
  private final List<Site> sites = new ArrayList<>();
  private final CausalHistory history;
  private final RetryBudget retryBudget = new RetryBudget(System.nanoTime());
  private final Semaphore callerPermits;

  /** Callbacks cannot wait for a permit, so they do not compete with threads that can. */
  private final Semaphore callbackPermits;

  private final Queue<Execution> delayedExecutions =
      new PriorityQueue<>((left, right) -> Long.signum(left.retryAtNanos - right.retryAtNanos));
  private final SiteSelector selector;
  private final CursorSites cursorSites = new CursorSites();
  private long nextTickNanos = System.nanoTime();

  /** For each site, the attempts that timed out while they awaited the client's own versions. */
  private final List<OutageTimer> versionWaits = new ArrayList<>();

  private final List<VersionProbe> versionProbes = new ArrayList<>();

  Dispatcher(EventLoop loop, ClientOptions options) {
    this.loop = loop;
    this.options = options;
    options.sites().forEach(seeds -> sites.add(new Site(loop, options, seeds)));
    sites.forEach(site -> versionWaits.add(new OutageTimer(System.nanoTime())));
    sites.forEach(site -> versionProbes.add(new VersionProbe(site)));
    history = new CausalHistory(sites.size());
    selector =
        new SiteSelector(
            sites,
            options,
            history,
            this::handleMove,
            index -> reportFailover(FailoverEvent.Type.CHANGES_MISSING, index));
    callerPermits = new Semaphore(options.maxInFlightRequests());
    callbackPermits = new Semaphore(options.maxInFlightRequests());
  }

  int getCurrentSiteIndex() {
    return selector.getCurrentIndex();
  }

  /** See {@link Site#getLeaderNodeIds}. */
  int[] getLeaderNodeIds(boolean isBoundToFirstSite) {
    return sites.get(isBoundToFirstSite ? 0 : selector.getCurrentIndex()).getLeaderNodeIds();
  }

  /**
   * Starts {@code requests}, or throws and starts none; callable from any thread. {@code callback}
   * runs exactly once for each of their indexes. Together they have the size limit of one request.
   *
   * @param isBoundToFirstSite whether failover must not move the requests
   */
  void submit(
      List<Request> requests,
      long timeoutNanos,
      boolean isBoundToFirstSite,
      ObjIntConsumer<Response> callback) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    var executions = new Execution[requests.size()];
    long totalBytes = 0;
    for (int index = 0; index < executions.length; index++) {
      int requestIndex = index;
      executions[index] =
          new Execution(
              requests.get(index),
              deadlineNanos,
              isBoundToFirstSite,
              response -> callback.accept(response, requestIndex));
      totalBytes += executions[index].plainCall.getSizeBytes();
    }
    if (executions.length > 1 && totalBytes > Frames.MAX_REQUEST_BYTES) {
      throw CurieException.tooLarge(
          "request has " + totalBytes + " bytes; the limit is " + Frames.MAX_REQUEST_BYTES);
    }
    for (Execution execution : executions) {
      if (execution.acquirePermits(
          loop.isCurrentThread() ? 0 : deadlineNanos - System.nanoTime())) {
        loop.execute(execution);
      } else {
        execution.callback.accept(
            new Response.Failure(
                ErrorCode.OVERLOADED,
                "client has maxInFlightRequests=" + options.maxInFlightRequests() + " in flight"));
      }
    }
  }

  @Override
  public long runTimers(long nowNanos) {
    if (nowNanos - nextTickNanos >= 0) {
      nextTickNanos = nowNanos + TICK_NANOS;
      sites.forEach(site -> site.checkTimeouts(nowNanos));
      selector.tick(nowNanos);
      for (int index = 0; index < sites.size(); index++) {
        versionProbes.get(index).sendIfDue(history.getUnconfirmedVersions(index), nowNanos);
        if (versionProbes.get(index).acquireDeferredReport()) {
          reportFailover(FailoverEvent.Type.CHANGES_MISSING, index);
        }
      }
    }
    while (!delayedExecutions.isEmpty()) {
      long delayNanos = delayedExecutions.element().retryAtNanos - nowNanos;
      if (delayNanos > 0) {
        return Math.min(delayNanos, nextTickNanos - nowNanos);
      }
      delayedExecutions.remove().run();
    }
    return nextTickNanos - nowNanos;
  }

  @Override
  public void close() {
    sites.forEach(site -> site.close(CLOSED_REASON));
    while (!delayedExecutions.isEmpty()) {
      delayedExecutions.remove().run();
    }
  }

  private static boolean hasCode(Response response, ErrorCode code) {
    return response instanceof Response.Failure failure && failure.code() == code;
  }

  /** A bulk in which every operation failed says as much about its site as one of the failures. */
  private static Response summarizeResults(Response response) {
    if (response instanceof Response.BulkResults bulk) {
      return bulk.results().stream()
          .min(Comparator.comparing(RetryPolicy::isTransient))
          .map(Response.class::cast)
          .orElse(response);
    }
    return response;
  }

  /** Returns whether a node may answer {@code request} without a majority or awaited versions. */
  private static boolean isAboutNodes(Request request) {
    return request instanceof Request.Admin || request instanceof Request.GetTopology;
  }

  private static boolean hasContext(Request request) {
    return (request instanceof Request.UpdateRecord write && write.update().context() != null)
        || (request instanceof Request.ImportRecord row && row.context() != null)
        || (request instanceof Request.DeleteRecord delete && delete.context() != null)
        || (request instanceof Request.Bulk bulk
            && bulk.operations().stream().anyMatch(Dispatcher::hasContext));
  }

  private void handleMove(boolean lacksVersions) {
    long nowNanos = System.nanoTime();
    int siteIndex = selector.getCurrentIndex();
    reportFailover(FailoverEvent.Type.SITE_CHANGED, siteIndex);
    if (lacksVersions) {
      reportMissingVersions(siteIndex, history.getUnconfirmedVersions(siteIndex), nowNanos);
    }
    // The backoff was meant for the previous site.
    List<Execution> waiting = List.copyOf(delayedExecutions);
    delayedExecutions.clear();
    waiting.forEach(execution -> execution.retryAtNanos = nowNanos);
    delayedExecutions.addAll(waiting);
  }

  private void reportMissingVersions(int siteIndex, List<byte[]> versions, long nowNanos) {
    if (!versionProbes.get(siteIndex).isSiteBehind()
        && history.stopAwaiting(siteIndex, history.getUnconfirmedVersions(siteIndex))) {
      versionProbes.get(siteIndex).startProbing(versions, nowNanos);
      versionWaits.get(siteIndex).reset(nowNanos);
      reportFailover(FailoverEvent.Type.CHANGES_MISSING, siteIndex);
    }
  }

  private void reportFailover(FailoverEvent.Type type, int siteIndex) {
    var event = new FailoverEvent(type, siteIndex);
    System.Logger logger = System.getLogger(CurieClient.class.getName());
    logger.log(System.Logger.Level.WARNING, event);
    try {
      options.failoverListener().accept(event);
    } catch (RuntimeException e) {
      logger.log(System.Logger.Level.ERROR, "failover listener failed", e);
    }
  }

  /** One request's attempts. After construction it is confined to the event loop. */
  private final class Execution implements Runnable {
    private final Request request;
    private final long startNanos = System.nanoTime();
    private final long deadlineNanos;
    private final boolean isBoundToFirstSite;
    private final Consumer<Response> callback;
    private final Call plainCall;
    private final Semaphore permits = loop.isCurrentThread() ? callbackPermits : callerPermits;
    private final int permitCount;
    private int siteIndex;
    private List<byte[]> awaitedVersions = List.of();
    private @Nullable Node node;
    private @Nullable Response outcome;
    private int failureCount;
    private boolean skipsVersions;

    /** Whether this attempt of a long poll does not wait, so that it shows the site's state. */
    private boolean skipsWait;

    /** When the first attempt started, or the previous one failed. */
    private long waitStartNanos;

    /** The client's own versions, if the previous attempt had them and was refused as invalid. */
    private List<byte[]> suspectedVersions = List.of();

    private long retryAtNanos;

    Execution(
        Request request,
        long deadlineNanos,
        boolean isBoundToFirstSite,
        Consumer<Response> callback) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.isBoundToFirstSite = isBoundToFirstSite;
      this.callback = callback;
      plainCall = new Call(request, deadlineNanos, this::handleResponse);
      permitCount =
          Math.min(1 + plainCall.getSizeBytes() / BYTES_PER_PERMIT, options.maxInFlightRequests());
    }

    boolean acquirePermits(long timeoutNanos) {
      try {
        return permits.tryAcquire(permitCount)
            || permits.tryAcquire(permitCount, timeoutNanos, TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }

    /** Starts an attempt. */
    @Override
    public void run() {
      if (loop.isClosed()) {
        complete(
            RetryPolicy.combine(outcome, new Response.Failure(ErrorCode.NO_QUORUM, CLOSED_REASON)));
        return;
      }
      if (outcome != null && plainCall.isExpired(System.nanoTime())) {
        complete(outcome); // After a pause of this process, the idempotency key may have expired.
        return;
      }
      int nextSiteIndex = selectSite();
      if (siteIndex != nextSiteIndex) {
        if (outcome != null && RetryPolicy.mayBeApplied(request.unwrap(), outcome)) {
          // Another site could apply it again, and more retries would keep the caller from going
          // on.
          complete(outcome);
          return;
        }
        siteIndex = nextSiteIndex;
        node = null;
        failureCount = 0;
        if (outcome instanceof Response.BulkResults) {
          outcome = null; // The new site may accept an operation that the previous one refused.
        }
        suspectedVersions = List.of();
        skipsVersions = false;
        skipsWait = false;
      }
      if (failureCount == 0) {
        waitStartNanos = System.nanoTime();
      }
      Site site = sites.get(siteIndex);
      awaitedVersions =
          isAboutNodes(request.unwrap())
                  || request instanceof SnapshotRequest.Read
                  || skipsVersions
                  || !suspectedVersions.isEmpty()
              ? List.of()
              : history.getUnconfirmedVersions(siteIndex);
      VersionProbe probe = versionProbes.get(siteIndex);
      if (!awaitedVersions.isEmpty() && probe.isSiteBehind()) {
        awaitedVersions = List.of();
        if (probe.acquireReport()) {
          reportFailover(FailoverEvent.Type.CHANGES_MISSING, siteIndex);
        }
      }
      Call call;
      try {
        boolean isRepeatedPoll =
            failureCount > 0 && request.unwrap() instanceof Request.ReadChanges;
        call =
            awaitedVersions.isEmpty() && !isRepeatedPoll
                ? plainCall
                : createCallAfter(awaitedVersions);
      } catch (CurieException e) {
        complete(outcome != null ? outcome : Response.Failure.of(e));
        return;
      }
      node = site.send(call, node);
      if (node == null) {
        handleResponse(new Response.Failure(ErrorCode.NO_QUORUM, site.getFailureReason()));
      }
    }

    /** After a planned move, the previous site finishes its writes and its paged calls. */
    private int selectSite() {
      if (isBoundToFirstSite || sites.size() == 1) {
        return 0;
      }
      if (!selector.hasFailed(siteIndex) && RetryPolicy.mayBeApplied(request.unwrap(), outcome)) {
        return siteIndex;
      }
      int cursorSiteIndex = cursorSites.findSite(request, selector.getCurrentIndex());
      // A paged call can start over elsewhere, but no other site has a snapshot.
      boolean isOverdue =
          outcome != null
              && !(request instanceof SnapshotRequest.Read)
              && System.nanoTime() - startNanos > options.failoverDelayNanos();
      return isOverdue || selector.hasFailed(cursorSiteIndex)
          ? selector.getCurrentIndex()
          : cursorSiteIndex;
    }

    private Call createCallAfter(List<byte[]> versions) {
      List<byte[]> allVersions = new ArrayList<>(versions);
      Request inner = request;
      if (request instanceof Request.After after) {
        inner = after.request();
        allVersions.addAll(after.versions());
      }
      if (inner instanceof Request.ReadChanges read && failureCount > 0) {
        // Waiting the whole time again would exceed the deadline.
        long waitMillis =
            read.waitMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        inner =
            new Request.ReadChanges(
                read.table(),
                read.limit(),
                read.cursor(),
                skipsWait ? 0 : Math.max(0, waitMillis),
                read.options());
      }
      return new Call(
          allVersions.isEmpty() ? inner : new Request.After(allVersions, inner),
          deadlineNanos,
          this::handleResponse);
    }

    private void handleResponse(Response response) {
      long nowNanos = System.nanoTime();
      if (hasCode(response, ErrorCode.INVALID_REQUEST) && !awaitedVersions.isEmpty()) {
        // A rotation of the secret invalidates versions. An attempt without them shows the cause.
        suspectedVersions = awaitedVersions;
        retryAtNanos = nowNanos;
        delayedExecutions.add(this);
        return;
      }
      updateHistory(response, nowNanos);
      boolean isNodeFailure = updateOutage(summarizeResults(response), nowNanos);
      waitStartNanos = nowNanos;
      if (skipsWait && response instanceof Response.ChangePage page && page.changes().isEmpty()) {
        skipsWait = false;
        outcome = null;
        retryAtNanos = nowNanos;
        delayedExecutions.add(this);
        return;
      }
      skipsWait = isLongPoll();
      if (outcome != null && isExpiry(response, nowNanos)) {
        complete(outcome);
        return;
      }
      Response combined = RetryPolicy.combine(outcome, response);
      outcome = combined;
      if (!(response instanceof Response.Failure)) {
        retryBudget.recordSuccess();
      }
      if (!RetryPolicy.isRetryable(request.unwrap(), response)
          || !RetryPolicy.isRetryable(request.unwrap(), combined)
          || (hasCode(response, ErrorCode.OVERLOADED) && !retryBudget.tryAcquire(nowNanos))) {
        complete(combined);
        return;
      }
      failureCount++;
      if (isNodeFailure && response instanceof Response.Failure) {
        sites.get(siteIndex).markTopologyStale();
      } else if (!(request.unwrap() instanceof Request.Get)) {
        node = null; // Another node would only forward a write to the same leader.
      }
      retryAtNanos = nowNanos + RetryPolicy.computeBackoffNanos(failureCount);
      if (retryAtNanos - deadlineNanos >= 0) {
        complete(combined);
      } else {
        delayedExecutions.add(this);
      }
    }

    private boolean isLongPoll() {
      return request.unwrap() instanceof Request.ReadChanges read && read.waitMillis() > 0;
    }

    /** Returns whether {@code site_behind} is about this request, and no outage of the site. */
    private boolean isAwaitingOtherSite() {
      return !awaitedVersions.isEmpty() || request instanceof Request.After || hasContext(request);
    }

    private void updateHistory(Response response, long nowNanos) {
      if (!hasCode(response, ErrorCode.INVALID_REQUEST)) {
        abandonVersions(suspectedVersions, nowNanos);
      }
      suspectedVersions = List.of();
      OutageTimer versionWait = versionWaits.get(siteIndex);
      if (!(response instanceof Response.Failure)) {
        history.recordResponse(siteIndex, awaitedVersions, response);
        // The cursors of a long scan must not displace its snapshot.
        if (sites.size() > 1 && !(request instanceof SnapshotRequest.Read)) {
          cursorSites.recordResponse(siteIndex, response);
        }
        if (!awaitedVersions.isEmpty()) {
          versionWait.reset(nowNanos);
        }
      } else if (hasCode(response, ErrorCode.SITE_BEHIND)) {
        abandonVersions(awaitedVersions, nowNanos);
      } else if (isVersionTimeout(response, nowNanos)) {
        versionWait.recordFailure(waitStartNanos, nowNanos);
        if (versionWait.getOutageNanos() >= VERSION_WAIT_NANOS) {
          abandonVersions(awaitedVersions, nowNanos);
        }
      }
    }

    /** Returns whether the request's timeout may have preceded a {@code site_behind}. */
    private boolean isVersionTimeout(Response response, long nowNanos) {
      return !awaitedVersions.isEmpty()
          && RetryPolicy.isTransient(response)
          && plainCall.isExpired(nowNanos);
    }

    /** What a failed site has not sent within the failover delay may be missing for days. */
    private void abandonVersions(List<byte[]> versions, long nowNanos) {
      if (versions.isEmpty()) {
        return;
      }
      // The versions of a client that also uses another site advance during each attempt.
      skipsVersions = true;
      reportMissingVersions(siteIndex, versions, nowNanos);
    }

    /** An attempt that the deadline ended without effect says less than the previous failure. */
    private boolean isExpiry(Response response, long nowNanos) {
      return plainCall.isExpired(nowNanos)
          && response instanceof Response.Failure failure
          && failure.code() == ErrorCode.NO_QUORUM;
    }

    /**
     * Tells the selector about {@code response}, and returns whether it shows a fault of the site.
     */
    private boolean updateOutage(Response response, long nowNanos) {
      boolean isBehind = hasCode(response, ErrorCode.SITE_BEHIND) && isAwaitingOtherSite();
      boolean isOverloaded = hasCode(response, ErrorCode.OVERLOADED);
      boolean isFault = RetryPolicy.isTransient(response) && !isBehind && !isOverloaded;
      if (sites.size() == 1
          || siteIndex != selector.getCurrentIndex()
          || isAboutNodes(request.unwrap())
          || loop.isClosed()) {
        return isFault;
      }
      // A failover site lacks the definitions that were created during a split.
      boolean isRefused =
          hasCode(response, ErrorCode.DISK_FULL)
              || (siteIndex > 0
                  && (hasCode(response, ErrorCode.UNKNOWN_TABLE)
                      || hasCode(response, ErrorCode.UNKNOWN_INDEX)));
      // The site may have served a long poll until its failure.
      boolean mayHaveWaited = isVersionTimeout(response, nowNanos) || (isLongPoll() && !skipsWait);
      if (provesService(response)) {
        selector.recordSuccess(nowNanos);
      } else if (siteIndex > 0 && hasCode(response, ErrorCode.UNAUTHENTICATED)) {
        // A token that was created during a split is unknown here.
        selector.leaveFailedSite(nowNanos);
      } else if (isFault ? !mayHaveWaited : isRefused || (isOverloaded && selector.isFailing())) {
        // The last node of a site fills up with requests that wait for a majority, so an overload
        // continues an outage. One slow request does not make one.
        long maxNanos = options.failoverDelayNanos() / 2 + 1;
        // A refusal takes no time, so the time since the previous failure counts.
        long failureNanos =
            isRefused && selector.isFailing()
                ? maxNanos
                : Math.min(nowNanos - waitStartNanos, maxNanos);
        selector.recordFailure(nowNanos - failureNanos, nowNanos);
      }
      return isFault;
    }

    /** A node refuses an invalid request, and may list definitions, without a majority. */
    private boolean provesService(Response response) {
      boolean mayBeCached =
          request.unwrap() instanceof Request.ListTables
              || request.unwrap() instanceof Request.GetTable;
      return (RetryPolicy.isDecided(response) || hasCode(response, ErrorCode.NOT_FOUND))
          && (failureCount > 0 || !(mayBeCached || hasCode(response, ErrorCode.TOO_LARGE)));
    }

    private void complete(Response response) {
      permits.release(permitCount);
      if (isBoundToFirstSite
          && selector.getCurrentIndex() != 0
          && request.unwrap() instanceof Request.Write
          && response instanceof Response.Failure failure
          && failure.code().isTransient()) {
        callback.accept(
            new Response.Failure(
                failure.code(),
                failure.message()
                    + "; a write with the caller's idempotency key goes only to the first site, which may have applied it. Omit the key to fail over"));
      } else {
        callback.accept(response);
      }
    }
  }
}
