package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs each request to its end: admission, attempts, backoff and failover between sites. */
final class Dispatcher implements EventLoop.Handler {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A large request takes one more permit for each such size, which bounds memory too. */
  private static final int BYTES_PER_PERMIT = 8 << 10;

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
  private volatile int currentSiteIndex;
  private long nextTickNanos = System.nanoTime();

  /** When the current site last served a request, or became the current site. */
  private long servedAtNanos = System.nanoTime();

  Dispatcher(EventLoop loop, ClientOptions options) {
    this.loop = loop;
    this.options = options;
    options.sites().forEach(seeds -> sites.add(new Site(loop, options, seeds)));
    history = new CausalHistory(sites.size());
    callerPermits = new Semaphore(options.maxInFlightRequests());
    callbackPermits = new Semaphore(options.maxInFlightRequests());
  }

  int getCurrentSiteIndex() {
    return currentSiteIndex;
  }

  /**
   * Starts {@code request}; callable from any thread. {@code callback} runs exactly once.
   *
   * @param isBoundToFirstSite whether failover must not move the request
   */
  void submit(
      Request request, long timeoutNanos, boolean isBoundToFirstSite, Consumer<Response> callback) {
    var execution =
        new Execution(request, System.nanoTime() + timeoutNanos, isBoundToFirstSite, callback);
    if (execution.acquirePermits(loop.isCurrentThread() ? 0 : timeoutNanos)) {
      loop.execute(execution);
    } else {
      callback.accept(
          new Response.Failure(
              ErrorCode.OVERLOADED,
              "client has maxInFlightRequests=" + options.maxInFlightRequests() + " in flight"));
    }
  }

  @Override
  public long runTimers(long nowNanos) {
    if (nowNanos - nextTickNanos >= 0) {
      nextTickNanos = nowNanos + TICK_NANOS;
      sites.forEach(site -> site.checkTimeouts(nowNanos));
      sites.get(currentSiteIndex).refreshTopologyIfDue(nowNanos);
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

  private static boolean isOverloaded(Response response) {
    return hasCode(response, ErrorCode.OVERLOADED);
  }

  private static boolean hasCode(Response response, ErrorCode code) {
    return response instanceof Response.Failure failure && failure.code() == code;
  }

  private void reportFailover(FailoverEvent.Type type) {
    var event = new FailoverEvent(type, currentSiteIndex);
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
    private long firstFailureNanos;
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
      if (siteIndex != currentSiteIndex && !isBoundToFirstSite) {
        if (outcome != null && RetryPolicy.mayBeApplied(request.unwrap(), outcome)) {
          // Another site could apply it again, and more retries would keep the caller from going
          // on.
          complete(outcome);
          return;
        }
        siteIndex = currentSiteIndex;
        node = null;
        failureCount = 0;
      }
      Site site = sites.get(siteIndex);
      awaitedVersions = history.getUnconfirmedVersions(siteIndex);
      Call call;
      try {
        call = awaitedVersions.isEmpty() ? plainCall : createCallAfter(awaitedVersions);
      } catch (CurieException e) {
        complete(outcome != null ? outcome : Response.Failure.of(e));
        return;
      }
      node = site.send(call, node);
      if (node == null) {
        handleResponse(new Response.Failure(ErrorCode.NO_QUORUM, site.getFailureReason()));
      }
    }

    private Call createCallAfter(List<byte[]> versions) {
      List<byte[]> allVersions = new ArrayList<>(versions);
      if (request instanceof Request.After after) {
        allVersions.addAll(after.versions());
      }
      return new Call(
          new Request.After(allVersions, request.unwrap()), deadlineNanos, this::handleResponse);
    }

    private void handleResponse(Response response) {
      long nowNanos = System.nanoTime();
      if (outcome != null && isExpiry(response, nowNanos)) {
        complete(outcome);
        return;
      }
      Response combined = RetryPolicy.combine(outcome, response);
      outcome = combined;
      if (!(response instanceof Response.Failure)) {
        history.recordResponse(siteIndex, awaitedVersions, response);
        retryBudget.recordSuccess();
      }
      if (!RetryPolicy.isRetryable(request.unwrap(), response)
          || !RetryPolicy.isRetryable(request.unwrap(), combined)
          || (isOverloaded(response) && !retryBudget.tryAcquire(nowNanos))) {
        recordService(nowNanos);
        complete(combined);
        return;
      }
      if (failureCount++ == 0) {
        firstFailureNanos = nowNanos;
      }
      if (hasCode(response, ErrorCode.SITE_BEHIND) && isAwaitingOtherSite()) {
        recordService(nowNanos);
        abandonAwaitedVersions();
      } else if (response instanceof Response.Failure && !isOverloaded(response)) {
        sites.get(siteIndex).markTopologyStale();
        failOverIfDue(nowNanos);
      } else {
        recordService(nowNanos);
        if (!(request.unwrap() instanceof Request.Get)) {
          node = null; // Another node would only forward a write to the same leader.
        }
      }
      retryAtNanos = nowNanos + RetryPolicy.computeBackoffNanos(failureCount);
      if (retryAtNanos - deadlineNanos >= 0) {
        complete(combined);
      } else {
        delayedExecutions.add(this);
      }
    }

    /** Returns whether {@code site_behind} is about this request, and no outage of the site. */
    private boolean isAwaitingOtherSite() {
      return !awaitedVersions.isEmpty()
          || request instanceof Request.After
          || (request instanceof Request.UpdateRecord write && write.update().context() != null)
          || (request instanceof Request.DeleteRecord delete && delete.context() != null);
    }

    /** What a failed site has not sent within the failover delay may be missing for days. */
    private void abandonAwaitedVersions() {
      if (siteIndex == currentSiteIndex && history.stopAwaiting(siteIndex, awaitedVersions)) {
        reportFailover(FailoverEvent.Type.CHANGES_MISSING);
      }
    }

    /** An attempt that the deadline ended without effect says less than the previous failure. */
    private boolean isExpiry(Response response, long nowNanos) {
      return plainCall.isExpired(nowNanos)
          && response instanceof Response.Failure failure
          && failure.code() == ErrorCode.NO_QUORUM;
    }

    private void recordService(long nowNanos) {
      if (siteIndex == currentSiteIndex) {
        servedAtNanos = nowNanos;
      }
    }

    /** Moves on once this request has failed, and no other has succeeded, for the whole delay. */
    private void failOverIfDue(long nowNanos) {
      long outageNanos = Math.min(nowNanos - firstFailureNanos, nowNanos - servedAtNanos);
      if (sites.size() > 1
          && siteIndex == currentSiteIndex
          && outageNanos >= options.failoverDelayNanos()) {
        currentSiteIndex = (siteIndex + 1) % sites.size();
        servedAtNanos = nowNanos;
        reportFailover(FailoverEvent.Type.SITE_CHANGED);
      }
    }

    private void complete(Response response) {
      permits.release(permitCount);
      callback.accept(response);
    }
  }
}
