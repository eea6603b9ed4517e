package io.curie.shard.record;

import io.curie.protocol.Limits;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.rpc.ClientCallback;
import io.curie.shard.rpc.Scatter;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The definitions with which one write request was checked. Its gateway may have missed a heal, but
 * a leader knows the current epoch, and refuses definitions whose window that epoch exceeds.
 */
final class WriteGuard {
  /** Replaces the epoch number once the checks are known to hold for the start of the request. */
  private static final long CONFIRMED = Long.MAX_VALUE;

  private final CatalogCache catalogs;
  private final Consumer<?> callback;
  private Catalog.Table table;
  private long epochNumber;

  /** The request's token is checked again if {@code callback} is a {@link ClientCallback}. */
  WriteGuard(CatalogCache catalogs, Catalog.Table table, Consumer<?> callback) {
    this.catalogs = catalogs;
    this.table = table;
    this.callback = callback;
    // The gateway reads the current epoch before it authorizes a change of the definitions.
    epochNumber =
        table.name().equals(Limits.SYSTEM_TABLE) ? CONFIRMED : catalogs.getCheckedEpochNumber();
  }

  Catalog.Table getTable() {
    return table;
  }

  long getEpochNumber() {
    return epochNumber;
  }

  /** One accepted operation confirms the checks for the rest of its bulk. */
  void recordResult(Response.WriteResult result) {
    if (result instanceof Response.Written) {
      epochNumber = CONFIRMED;
    }
  }

  /** Follows a leader's refusal, whose reply has told this shard the current epoch number. */
  void repeatChecks(Runnable onSuccess, Consumer<Failure> onFailure) {
    Consumer<Boolean> check =
        isCurrent -> {
          if (!isCurrent && !catalogs.isFresh()) {
            onFailure.accept(Scatter.createNoQuorumFailure(CatalogCache.SYSTEM_PARTITION));
          } else if (ClientCallback.hasInvalidToken(callback)) {
            onFailure.accept(ClientCallback.TOKEN_INVALIDATED);
          } else {
            table = Objects.requireNonNullElse(catalogs.get().findTable(table.name()), table);
            epochNumber = CONFIRMED;
            onSuccess.run();
          }
        };
    if (catalogs.isFresh()) {
      check.accept(true);
    } else {
      catalogs.refresh(check);
    }
  }
}
