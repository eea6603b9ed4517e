package io.curie.client;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A thread-safe client with one I/O thread, meant to be shared by a whole application.
 *
 * <pre>{@code
 * try (var client = CurieClient.builder("http://127.0.0.1:7100").token(token).build()) {
 *   Table cases = client.getTable("cases");
 *   cases.update("case-17", Update.builder().set("status", "open").build());
 *   cases.get("case-17").orElseThrow().edit().set("status", "closed").save();
 * }
 * }</pre>
 *
 * <p>Failures are {@link CurieException}s. A write that fails was not applied, unless its code
 * {@linkplain ErrorCode#isOutcomeUnknown says otherwise}. Transient failures are retried until the
 * request timeout, and a retried write applies once.
 *
 * <p>Methods whose names end in {@code Async} wait only while the limit of requests in flight is
 * reached. Their futures complete on the I/O thread, so dependent actions must not block. Requests
 * that are in flight together run in any order, and cancelling a future does not stop its request.
 */
public final class CurieClient implements AutoCloseable {
  private final EventLoop loop = new EventLoop();
  private final IdempotencyKeys idempotencyKeys = new IdempotencyKeys();
  private final Dispatcher dispatcher;
  private final long requestTimeoutNanos;

  CurieClient(ClientOptions options) {
    requestTimeoutNanos = options.requestTimeoutNanos();
    dispatcher = new Dispatcher(loop, options);
    loop.start(dispatcher);
  }

  /** Starts with the URLs of one or more nodes of one site; the other nodes are discovered. */
  public static CurieClientBuilder builder(List<String> urls) {
    return new CurieClientBuilder(urls);
  }

  public static CurieClientBuilder builder(String... urls) {
    return builder(List.of(urls));
  }

  /** Returns a handle, without checking that the table exists. */
  public Table getTable(String name) {
    return new Table(this, name, /* omitsContext= */ false, /* snapshot= */ null);
  }

  /** Opens a snapshot of the current site, which outlasts its last read by five minutes. */
  public Snapshot openSnapshot() {
    return openSnapshot(Duration.ofSeconds(SnapshotRequest.DEFAULT_LEASE_SECONDS));
  }

  /** Opens a snapshot that outlasts its last read by {@code lease}, from 10 s to an hour. */
  public Snapshot openSnapshot(Duration lease) {
    return await(() -> openSnapshotAsync(lease));
  }

  public CompletableFuture<Snapshot> openSnapshotAsync(Duration lease) {
    int leaseSeconds = (int) Math.max(0, Math.min(lease.toSeconds(), Integer.MAX_VALUE));
    return submit(
        new SnapshotRequest.Open(leaseSeconds),
        Response.SnapshotInfo.class,
        info -> new Snapshot(this, info));
  }

  public List<Response.TableInfo> listTables() {
    return await(this::listTablesAsync);
  }

  public CompletableFuture<List<Response.TableInfo>> listTablesAsync() {
    return submit(new Request.ListTables(), Response.Tables.class, Response.Tables::tables);
  }

  /** Returns the site's status, as {@code GET /v1/status} does. */
  public Value getStatus() {
    return administer("status", Map.of());
  }

  /** Returns a pacer for one bulk load, which all its threads may share. */
  public LoadPacer createLoadPacer() {
    return new LoadPacer(() -> administerAsync("status", Map.of()), System::nanoTime);
  }

  /** Runs an administrative operation, with {@code arguments} for {@link Value#from}. */
  public Value administer(String operation, Map<String, ?> arguments) {
    return await(() -> administerAsync(operation, arguments));
  }

  public CompletableFuture<Value> administerAsync(String operation, Map<String, ?> arguments) {
    return submit(
        new Request.Admin(operation, Value.from(arguments)),
        Response.Admin.class,
        Response.Admin::result);
  }

  /** Returns 0 for the first site, or the position among the failover sites, starting at 1. */
  public int getCurrentSiteIndex() {
    return dispatcher.getCurrentSiteIndex();
  }

  /** Runs any request, and returns an error as {@link Response.Failure} instead of throwing it. */
  public Response execute(Request request) {
    return await(() -> executeAsync(request));
  }

  /** Like {@link #execute}: an error completes the future normally. */
  public CompletableFuture<Response> executeAsync(Request request) {
    var future = new CompletableFuture<Response>();
    dispatch(request, requestTimeoutNanos, future::complete);
    return future;
  }

  /** Like {@link #executeAsync(Request)}, with {@code timeout} instead of the request timeout. */
  public CompletableFuture<Response> executeAsync(Request request, Duration timeout) {
    if (request.unwrap() instanceof Request.Write) {
      CurieClientBuilder.checkWriteTimeout(timeout);
    }
    var future = new CompletableFuture<Response>();
    dispatch(request, timeout.toNanos(), future::complete);
    return future;
  }

  /**
   * Closes all connections. Unfinished requests fail; writes already sent as {@code
   * outcome_unknown}.
   */
  @Override
  public void close() {
    loop.close();
  }

  <R extends Response, T> CompletableFuture<T> submit(
      Request request, Class<R> responseType, Function<R, T> mapper) {
    return submit(request, response -> mapper.apply(castResponse(response, responseType)));
  }

  /** Completes the future with what {@code mapper} returns or throws. */
  <T> CompletableFuture<T> submit(Request request, Function<Response, T> mapper) {
    return executeAsync(request).thenApply(mapper);
  }

  static <R extends Response> R castResponse(Response response, Class<R> responseType) {
    if (response instanceof Response.Failure failure) {
      throw failure.toException();
    }
    return responseType.cast(response);
  }

  /** Starts {@code operation} and waits for its result. */
  <T> T await(Supplier<CompletableFuture<T>> operation) {
    EventLoop.checkMayBlock();
    try {
      return operation.get().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CurieException(
          ErrorCode.OUTCOME_UNKNOWN, "interrupted while waiting for the response");
    } catch (ExecutionException e) {
      // A new exception has the caller's stack trace instead of the I/O thread's.
      throw e.getCause() instanceof CurieException cause
          ? new CurieException(cause.getCode(), cause.getMessage())
          : new IllegalStateException(e.getCause());
    }
  }

  private void dispatch(Request request, long timeoutNanos, Consumer<Response> callback) {
    if (loop.isClosed()) {
      throw new IllegalStateException("client is closed");
    }
    Request operation = request.unwrap();
    boolean isDefinition =
        Request.Keyed.acceptsRequest(operation) && !(operation instanceof Request.Admin);
    boolean hasCallerKey =
        (request instanceof Request.After after ? after.request() : request)
            instanceof Request.Keyed;
    boolean needsKey =
        (isDefinition && !hasCallerKey)
            || (operation instanceof Request.Write write && write.idempotencyKey() == null);
    long waitNanos =
        operation instanceof Request.ReadChanges changes
            ? TimeUnit.MILLISECONDS.toNanos(changes.waitMillis())
            : 0;
    // A caller's own key may belong to an earlier write, which only the site that got it can
    // detect.
    boolean isBoundToFirstSite =
        !needsKey
            && (hasCallerKey
                || operation instanceof Request.Write
                || operation instanceof Request.Admin);
    UnaryOperator<Request> addKey =
        needsKey ? idempotencyKeys::assignKey : UnaryOperator.identity();
    BulkSplit split = BulkSplit.trySplit(request, dispatcher.getLeaderNodeIds(isBoundToFirstSite));
    if (split == null) {
      dispatcher.submit(
          List.of(addKey.apply(request)),
          timeoutNanos + waitNanos,
          isBoundToFirstSite,
          (response, index) -> callback.accept(response));
    } else {
      dispatcher.submit(
          IntStream.range(0, split.getPartCount()).mapToObj(split::createPart).map(addKey).toList(),
          timeoutNanos,
          isBoundToFirstSite,
          (response, index) -> split.completePart(index, response, callback));
    }
  }
}
