package io.curie.shard.rpc;

import io.curie.crdt.Author;
import io.curie.crdt.Restriction;
import io.curie.protocol.AttributedWrite;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A request's callback that also tells whether its client has closed the connection, or its sending
 * half. A long poll then answers without further waiting.
 *
 * @param isTokenInvalid checks the request's token and its permissions with the shard's latest copy
 *     of the catalog
 * @param restriction that of the request's token
 */
public record ClientCallback(
    Consumer<Response> callback,
    BooleanSupplier isClosed,
    BooleanSupplier isTokenInvalid,
    Restriction restriction,
    Author author)
    implements Consumer<Response> {
  /**
   * It is transient, so that it ends the rest of a bulk, whose retry is then refused as a whole.
   */
  public static final Failure TOKEN_INVALIDATED =
      new Failure(ErrorCode.OVERLOADED, "the bearer token became invalid while the request waited");

  private static final Author NO_AUTHOR = new Author("", null, null);

  public ClientCallback(Consumer<Response> callback, BooleanSupplier isClosed) {
    this(callback, isClosed, () -> false);
  }

  public ClientCallback(
      Consumer<Response> callback, BooleanSupplier isClosed, BooleanSupplier isTokenInvalid) {
    this(callback, isClosed, isTokenInvalid, Restriction.NONE);
  }

  public ClientCallback(
      Consumer<Response> callback,
      BooleanSupplier isClosed,
      BooleanSupplier isTokenInvalid,
      Restriction restriction) {
    this(callback, isClosed, isTokenInvalid, restriction, NO_AUTHOR);
  }

  /** Returns who makes the request of {@code callback}. A JWT's user cannot name another one. */
  public static Author getAuthor(Consumer<?> callback) {
    Author verified =
        unwrapCallback(callback) instanceof ClientCallback client ? client.author : NO_AUTHOR;
    Attribution named =
        callback instanceof ClientRequest origin
            ? AttributedWrite.getAttribution(origin.request())
            : Attribution.NONE;
    return new Author(
        verified.token(), verified.user() == null ? named.user() : verified.user(), named.job());
  }

  /** Any other kind of {@code callback} belongs to the node itself, which has no restriction. */
  public static Restriction getRestriction(Consumer<?> callback) {
    return unwrapCallback(callback) instanceof ClientCallback client
        ? client.restriction
        : Restriction.NONE;
  }

  /** Returns false for any other kind of {@code callback}. */
  public static boolean hasInvalidToken(Consumer<?> callback) {
    return unwrapCallback(callback) instanceof ClientCallback client
        && client.isTokenInvalid.getAsBoolean();
  }

  /** Returns false for any other kind of {@code callback}. */
  public static boolean hasClientClosed(Consumer<Response> callback) {
    return unwrapCallback(callback) instanceof ClientCallback client
        && client.isClosed.getAsBoolean();
  }

  /** Returns {@code replacement} with the client of {@code callback}, if that has one. */
  public static Consumer<Response> wrap(
      Consumer<Response> callback, Consumer<Response> replacement) {
    return unwrapCallback(callback) instanceof ClientCallback client
        ? new ClientCallback(
            replacement, client.isClosed, client.isTokenInvalid, client.restriction, client.author)
        : replacement;
  }

  private static Consumer<?> unwrapCallback(Consumer<?> callback) {
    return callback instanceof ClientRequest request ? request.callback() : callback;
  }

  @Override
  public void accept(Response response) {
    callback.accept(response);
  }
}
