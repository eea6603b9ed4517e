package io.curie.server.api;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.server.oidc.IdentityProvider;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.Caller;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link Gateway} needs from its shard. Calls and callbacks run on the shard's loop. */
public interface Backend {
  /** Whether the site allows the bootstrap token of this node's configuration. */
  enum BootstrapState {
    ENABLED,
    DISABLED,

    /** The shard has not read the catalog since its start, so its disk may predate a disabling. */
    UNCONFIRMED,

    /** The shard has no layout yet, so it cannot even try to read the catalog. */
    UNKNOWN
  }

  /** Runs {@code callback} exactly once, possibly during this call. */
  void submit(Request request, Caller caller, Consumer<Response> callback);

  /** Returns null unless {@code tokenHash} belongs to a valid token. */
  @Nullable Credential findCredential(String tokenHash, long nowMillis);

  /** Returns the site's time, at which tokens expire, given this node's. */
  default long correctWallMillis(long nodeMillis) {
    return nodeMillis;
  }

  /** Returns the earliest time that the site may have while its nodes' clocks disagree. */
  default long getEarliestMillis(long nodeMillis) {
    return correctWallMillis(nodeMillis);
  }

  default BootstrapState getBootstrapState() {
    return BootstrapState.ENABLED;
  }

  /** Returns null if the node accepts no JWTs. */
  default @Nullable IdentityProvider getIdentityProvider() {
    return null;
  }

  /** Returns the valid credentials of {@code groups}. */
  default List<Credential> listCredentials(Collection<String> groups, long nowMillis) {
    return List.of();
  }

  /** Returns whether the catalog is recent enough to authorize a request. */
  boolean isCatalogFresh();

  /**
   * Returns whether the catalog is stale because its refreshes fail, and not just until the next.
   */
  default boolean hasCatalogExpired() {
    return !isCatalogFresh();
  }

  /** Fetches the site's latest catalog, and tells {@code callback} whether that succeeded. */
  void refreshCatalog(Consumer<Boolean> callback);

  /** Like {@link #refreshCatalog}, but any copy that may authorize a request suffices. */
  default void awaitFreshCatalog(Consumer<Boolean> callback) {
    refreshCatalog(callback);
  }

  /** Calls back with whether {@link #isCatalogFresh} reflects every admission before this call. */
  default void refreshEpoch(Consumer<Boolean> callback) {
    callback.accept(true);
  }

  boolean isReady();

  /** Returns whether the site still lacks the other sites' data, and so their tokens. */
  default boolean isAwaitingFirstSync() {
    return false;
  }

  /** Returns whether clients should use other nodes, although this one still serves. */
  boolean isSlow();
}
