package io.curie.shard;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.overload.RequestSize;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A client's request at its gateway, from its arrival to its response. It is also the request's
 * callback.
 *
 * @param size that of the {@linkplain Request#unwrap unwrapped} request
 * @param responder frees what the request holds, and passes the response to {@code callback}
 */
record ClientRequest(
    RequestContext context,
    RequestSize size,
    long startNanos,
    Consumer<Response> callback,
    BiConsumer<ClientRequest, Response> responder)
    implements Consumer<Response> {
  Request request() {
    return context.getRequest();
  }

  ClientRequest withContext(RequestContext newContext) {
    return new ClientRequest(newContext, size, startNanos, callback, responder);
  }

  ClientRequest withResponder(BiConsumer<ClientRequest, Response> newResponder) {
    return new ClientRequest(context, size, startNanos, callback, newResponder);
  }

  /** Returns this write as one that gets {@code error}, unless an earlier attempt has a result. */
  ClientRequest withRefusal(CurieException error) {
    // The partition does not record this code, so a later retry can still be applied.
    var unrecorded = new CurieException(ErrorCode.SITE_BEHIND, error.getMessage());
    return new ClientRequest(
        context.withRefusal(unrecorded),
        size,
        startNanos,
        callback,
        (_, response) -> accept(isWhollyBehind(response) ? Response.Failure.of(error) : response));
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
