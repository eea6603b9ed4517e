package io.curie.client;

import io.curie.protocol.ReadOnlyOperations;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides which attempts may be repeated, and what a series of attempts proves. */
final class RetryPolicy {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  private RetryPolicy() {}

  static boolean hasSideEffects(Request request) {
    return request instanceof Request.Write
        || (request instanceof RevertJob revert && !revert.isDryRun())
        || request instanceof Request.PutTable
        || request instanceof Request.PutIndex
        || request instanceof Request.DropIndex
        || (request instanceof Request.Admin admin
            && !ReadOnlyOperations.containsName(admin.operation()));
  }

  /** Returns whether to repeat {@code request} in the same site after {@code response}. */
  static boolean isRetryable(Request request, Response response) {
    if (response instanceof Response.BulkResults bulk) {
      return bulk.results().stream().anyMatch(RetryPolicy::isTransient);
    }
    // Administrative operations have no idempotency key.
    return isTransient(response)
        && !(request instanceof Request.Admin && mayBeApplied(request, response));
  }

  /** Returns whether any part of {@code request} may have taken effect, given {@code outcome}. */
  static boolean mayBeApplied(Request request, @Nullable Response outcome) {
    if (outcome instanceof Response.BulkResults bulk) {
      return bulk.results().stream().anyMatch(result -> mayBeApplied(request, result));
    }
    return outcome != null
        && hasSideEffects(request)
        && (!(outcome instanceof Response.Failure) || isUnknown(outcome));
  }

  /**
   * Combines the outcome of earlier attempts with the {@code next} attempt's response. "Not
   * applied" describes one attempt only, so it never replaces an unknown outcome.
   */
  static Response combine(@Nullable Response previous, Response next) {
    if (previous == null) {
      return next;
    }
    if (previous instanceof Response.BulkResults || next instanceof Response.BulkResults) {
      return combineBulkResults(previous, next);
    }
    if (isDecided(previous)) {
      return previous;
    }
    if (isDecided(next)) {
      return next;
    }
    if (isUnknown(previous)) {
      return previous;
    }
    // The retry of a bulk also repeats the operations whose failure was not transient.
    return isTransient(previous) || isUnknown(next) ? next : previous;
  }

  /** Returns an exponential delay with jitter, which keeps clients from retrying in step. */
  static long computeBackoffNanos(int failureCount) {
    long maxNanos = MIN_BACKOFF_NANOS << Math.min(failureCount - 1, MAX_BACKOFF_DOUBLINGS);
    return ThreadLocalRandom.current().nextLong(maxNanos / 2, maxNanos);
  }

  /** A failure of a whole attempt counts as the result of each operation. */
  private static Response combineBulkResults(Response previous, Response next) {
    var bulk = (Response.BulkResults) (next instanceof Response.BulkResults ? next : previous);
    List<Response.WriteResult> results = new ArrayList<>();
    for (int index = 0; index < bulk.results().size(); index++) {
      results.add(
          (Response.WriteResult) combine(getResult(previous, index), getResult(next, index)));
    }
    return new Response.BulkResults(results);
  }

  static Response getResult(Response response, int index) {
    return response instanceof Response.BulkResults bulk ? bulk.results().get(index) : response;
  }

  /** Returns whether every later attempt has the same outcome as {@code response}. */
  static boolean isDecided(Response response) {
    return !(response instanceof Response.Failure failure)
        || failure.code().isReplicatedRejection();
  }

  static boolean isTransient(Response response) {
    return response instanceof Response.Failure failure && failure.code().isTransient();
  }

  private static boolean isUnknown(Response response) {
    return response instanceof Response.Failure failure && failure.code().isOutcomeUnknown();
  }
}
