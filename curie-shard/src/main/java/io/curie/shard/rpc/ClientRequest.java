package io.curie.shard.rpc;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import io.curie.shard.overload.RequestSize;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's request at its gateway, from its arrival to its response. It is also the request's
 * callback.
 *
 * @param size that of the {@linkplain Request#unwrap unwrapped} request
 * @param responder frees what the request holds, and passes the response to {@code callback}
 * @param refusal if not null, the result of each write that no earlier attempt has applied
 */
public record ClientRequest(
    Request request,
    RequestSize size,
    long startNanos,
    Consumer<Response> callback,
    BiConsumer<ClientRequest, Response> responder,
    @Nullable CurieException refusal)
    implements Consumer<Response> {
  /** Returns the time after which the request must not start. */
  public long getDeadlineNanos() {
    return startNanos + CallServer.MAX_WRITE_AGE.toNanos();
  }

  /** Returns whether a query or count may miss the last second's changes. */
  public boolean allowsStaleness() {
    return !(request instanceof Request.After || request instanceof SnapshotRequest);
  }

  public ClientRequest withResponder(BiConsumer<ClientRequest, Response> newResponder) {
    return new ClientRequest(request, size, startNanos, callback, newResponder, refusal);
  }

  /** Returns this write as one that gets {@code error}, unless an earlier attempt has a result. */
  public ClientRequest withRefusal(CurieException error) {
    // The partition does not record this code, so a later retry can still be applied.
    var unrecorded = new CurieException(ErrorCode.SITE_BEHIND, error.getMessage());
    return new ClientRequest(
        request,
        size,
        startNanos,
        callback,
        (_, response) -> accept(isWhollyBehind(response) ? Response.Failure.of(error) : response),
        unrecorded);
  }

  private static boolean isWhollyBehind(Response response) {
    return response instanceof Response.BulkResults bulk
        ? bulk.results().stream().allMatch(ClientRequest::isWhollyBehind)
        : response instanceof Response.Failure failure && failure.code() == ErrorCode.SITE_BEHIND;
  }

  @Override
  public void accept(Response response) {
    responder.accept(this, response);
  }
}
