package io.curie.shard.gateway;

import io.curie.crdt.Author;
import io.curie.crdt.Restriction;
import java.util.function.BooleanSupplier;

/** A {@link Caller} in the node's own process, which has no connection and no bearer token. */
public record LocalCaller(
    Author principal,
    Restriction restriction,
    BooleanSupplier isClosed,
    BooleanSupplier isTokenInvalid)
    implements Caller {
  /** The node itself, which may read and write everything. */
  public static final LocalCaller NODE =
      new LocalCaller(new Author("", null, null), Restriction.NONE, () -> false, () -> false);

  public LocalCaller withPrincipal(Author newPrincipal) {
    return new LocalCaller(newPrincipal, restriction, isClosed, isTokenInvalid);
  }

  public LocalCaller withRestriction(Restriction newRestriction) {
    return new LocalCaller(principal, newRestriction, isClosed, isTokenInvalid);
  }

  public LocalCaller withClosedCheck(BooleanSupplier check) {
    return new LocalCaller(principal, restriction, check, isTokenInvalid);
  }

  public LocalCaller withTokenCheck(BooleanSupplier check) {
    return new LocalCaller(principal, restriction, isClosed, check);
  }

  @Override
  public boolean hasClosed() {
    return isClosed.getAsBoolean();
  }

  @Override
  public boolean hasInvalidToken() {
    return isTokenInvalid.getAsBoolean();
  }
}
