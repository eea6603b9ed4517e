package io.curie.shard.record;

import com.google.common.hash.Hashing;
import io.curie.crdt.Author;
import io.curie.crdt.Mutation;
import io.curie.crdt.Restriction;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.access.AccessPolicy;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.RequestContext;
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
  private final RequestContext context;
  private Catalog.Table table;
  private long catalogEpoch;

  /** The copy with which the token was last found valid. */
  private Catalog checkedCatalog;

  WriteGuard(CatalogCache catalogs, Catalog.Table table, RequestContext context) {
    this.catalogs = catalogs;
    this.table = table;
    this.context = context;
    checkedCatalog = catalogs.get();
    // The gateway reads the current epoch before it authorizes a change of the definitions.
    catalogEpoch =
        table.name().equals(Limits.SYSTEM_TABLE) ? CONFIRMED : catalogs.getCatalogEpoch();
  }

  Catalog.Table getTable() {
    return table;
  }

  /** Returns {@code mutation} with its token's restriction and its table's history, if any. */
  Mutation restrictMutation(Mutation mutation) {
    return restrictMutation(mutation, context.getRestriction());
  }

  /** Applies only those groups of a user that permit {@code operation}. */
  Mutation restrictMutation(Mutation mutation, Request.RecordWrite operation) {
    return restrictMutation(
        mutation, AccessPolicy.selectMembers(context.getRestriction(), operation));
  }

  private Mutation restrictMutation(Mutation mutation, Restriction restriction) {
    CurieException refusal = context.getRefusal();
    if (refusal != null) {
      return new Mutation.Refuse(refusal);
    }
    if (mutation instanceof Mutation.Refuse) {
      return mutation;
    }
    Mutation restricted =
        restriction.isEmpty()
            ? mutation
            : new Mutation.Restricted(
                restriction,
                mutation,
                /* isVersion4= */ false,
                /* recordsAccess= */ context
                    .getSiteClient()
                    .environment()
                    .isClusterAtLeast(FormatVersion.V6));
    if (mutation instanceof Mutation.Erase
        || mutation instanceof Mutation.Copy
        || mutation instanceof Mutation.CopyHistory) {
      return restricted;
    }
    Author author = context.getAuthor();
    if (table.historyDays() > 0) {
      return new Mutation.Recorded(author, table.historyDays(), restricted);
    }
    // The caller expects that the job can be reverted.
    return author.job() == null ? restricted : new Mutation.Refuse(table.createHistoryError());
  }

  /** Keeps a restricted token from the outcomes of other callers' keys, and them from its own. */
  WriteId restrictId(WriteId id) {
    Restriction restriction = context.getRestriction();
    if (!id.isNamed() || restriction.isEmpty()) {
      return id;
    }
    var encoded = new ByteWriter();
    restriction.encode(encoded);
    return id.withCallerScope(Hashing.sha256().hashBytes(encoded.toByteArray()).asLong());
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

  /** Precedes each write of a long request, so that none starts after its token's revocation. */
  void confirmToken(Runnable onSuccess, Consumer<Failure> onFailure) {
    if (!catalogs.hasExpired() && catalogs.get().equals(checkedCatalog)) {
      onSuccess.run();
    } else {
      checkToken(onSuccess, onFailure);
    }
  }

  /** Follows a leader's refusal, whose reply has told this shard the current catalog epoch. */
  void repeatChecks(Runnable onSuccess, Consumer<Failure> onFailure) {
    checkToken(
        () -> {
          table = Objects.requireNonNullElse(catalogs.get().findTable(table.name()), table);
          catalogEpoch = CONFIRMED;
          onSuccess.run();
        },
        onFailure);
  }

  private void checkToken(Runnable onSuccess, Consumer<Failure> onFailure) {
    catalogs.awaitFreshCopy(
        isFresh -> {
          if (!isFresh) {
            onFailure.accept(Scatter.createNoQuorumFailure(Partitioner.SYSTEM_PARTITION));
          } else if (context.hasInvalidToken()) {
            onFailure.accept(Caller.TOKEN_INVALIDATED);
          } else {
            checkedCatalog = catalogs.get();
            onSuccess.run();
          }
        });
  }
}
