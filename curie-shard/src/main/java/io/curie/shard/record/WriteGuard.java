package io.curie.shard.record;

import io.curie.crdt.Mutation;
import io.curie.crdt.Restriction;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.rpc.ClientCallback;
import io.curie.shard.rpc.Scatter;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The definitions with which one write request was checked. Its gateway may have missed an epoch,
 * but a leader knows the current epoch, and refuses definitions that precede its catalog epoch.
 */
final class WriteGuard {
  /** Replaces the catalog epoch once the checks are known to hold for the start of the request. */
  private static final long CONFIRMED = Long.MAX_VALUE;

  private final CatalogCache catalogs;
  private final Consumer<?> callback;
  private Catalog.Table table;
  private long catalogEpoch;

  /** The request's token is checked again if {@code callback} is a {@link ClientCallback}. */
  WriteGuard(CatalogCache catalogs, Catalog.Table table, Consumer<?> callback) {
    this.catalogs = catalogs;
    this.table = table;
    this.callback = callback;
    // The gateway reads the current epoch before it authorizes a change of the definitions.
    catalogEpoch =
        table.name().equals(Limits.SYSTEM_TABLE) ? CONFIRMED : catalogs.getCatalogEpoch();
  }

  Catalog.Table getTable() {
    return table;
  }

  /** Returns {@code mutation} with the restriction of the request's token, if it has one. */
  Mutation restrictMutation(Mutation mutation) {
    Restriction restriction = ClientCallback.getRestriction(callback);
    return restriction.isEmpty() || mutation instanceof Mutation.Refuse
        ? mutation
        : new Mutation.Restricted(restriction, mutation);
  }

  long getCatalogEpoch() {
    return catalogEpoch;
  }

  /** One accepted operation confirms the checks for the rest of its bulk. */
  void recordResult(Response.WriteResult result) {
    if (result instanceof Response.Written) {
      catalogEpoch = CONFIRMED;
    }
  }

  /** Follows a leader's refusal, whose reply has told this shard the current catalog epoch. */
  void repeatChecks(Runnable onSuccess, Consumer<Failure> onFailure) {
    catalogs.awaitFreshCopy(
        isFresh -> {
          if (!isFresh) {
            onFailure.accept(Scatter.createNoQuorumFailure(Partitioner.SYSTEM_PARTITION));
          } else if (ClientCallback.hasInvalidToken(callback)) {
            onFailure.accept(ClientCallback.TOKEN_INVALIDATED);
          } else {
            table = Objects.requireNonNullElse(catalogs.get().findTable(table.name()), table);
            catalogEpoch = CONFIRMED;
            onSuccess.run();
          }
        });
  }
}
