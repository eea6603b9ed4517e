package io.curie.shard.rpc;

import io.curie.protocol.Response;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A request's callback that also tells whether its client has closed the connection, or its sending
 * half. A long poll then answers without further waiting.
 */
public record ClientCallback(Consumer<Response> callback, BooleanSupplier isClosed)
    implements Consumer<Response> {
  /** Returns false for any other kind of {@code callback}. */
  public static boolean hasClientClosed(Consumer<Response> callback) {
    return callback instanceof ClientCallback client && client.isClosed.getAsBoolean();
  }

  @Override
  public void accept(Response response) {
    callback.accept(response);
  }
}
