package io.curie.shard.gateway;

import io.curie.crdt.Author;
import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;

/** The authenticated sender of one request. Its methods run on the shard's thread. */
public interface Caller {
  /**
   * The response of a request that {@link #hasInvalidToken} has stopped. It is transient, so that
   * it ends the rest of a bulk, whose retry is then refused as a whole.
   */
  Failure TOKEN_INVALIDATED =
      new Failure(ErrorCode.OVERLOADED, "the bearer token became invalid while the request waited");

  /** Returns the name of the credential, and the user if a JWT names one. */
  Author principal();

  /** Returns the records and fields to which the caller's token is limited. */
  Restriction restriction();

  /** Returns whether the client has closed the connection, or its sending half. */
  boolean hasClosed();

  /** Checks the token and its permissions with the shard's latest copy of the catalog. */
  boolean hasInvalidToken();
}
