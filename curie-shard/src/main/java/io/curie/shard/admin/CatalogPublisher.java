package io.curie.shard.admin;

import io.curie.control.api.LayoutVersion;
import io.curie.control.api.SiteDirectory;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.runtime.Address;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Brings a committed local change of the system table to every shard of the site. */
public record CatalogPublisher(
    SiteClient siteClient,
    SiteDirectory directory,
    CatalogCache catalogs,
    BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(2);
  private static final Failure UNPUBLISHED =
      new Failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "the definitions are saved, but no majority of the control members has confirmed them");
  private static final Request.Admin GET_LAYOUT_VERSION =
      new Request.Admin(AdminOperation.LAYOUT_GET_VERSION, Value.from(Map.of()));

  /** Responds once no shard serves with a copy that lacks a change from before this call. */
  void publishChanges(Consumer<Response> callback) {
    long layoutVersion = directory.getLayout().version();
    broadcastSync(
        /* awaitsBuild= */ true,
        replies ->
            storeInQuorum(
                isStored -> {
                  if (isStored) {
                    awaitOldCopies(hasReachedAllCopies(replies), layoutVersion, callback);
                  } else {
                    callback.accept(UNPUBLISHED);
                  }
                }));
  }

  /** Returns whether all shards have answered, and no other node has lately read from them. */
  private static boolean hasReachedAllCopies(Map<Address, ReplicaReply> replies) {
    Set<Integer> nodeIds = replies.keySet().stream().map(Address::node).collect(Collectors.toSet());
    return replies.values().stream()
        .allMatch(
            reply ->
                reply instanceof ReplicaReply.CatalogSynced synced
                    && synced.leaseNodes() != null
                    && nodeIds.containsAll(synced.leaseNodes()));
  }

  private void broadcastSync(boolean awaitsBuild, Consumer<Map<Address, ReplicaReply>> callback) {
    siteClient.broadcast(_ -> new ReplicaRequest.SyncCatalog(awaitsBuild), SYNC_TIMEOUT, callback);
  }

  private void storeInQuorum(Consumer<Boolean> callback) {
    catalogs.refresh(
        isCurrent -> {
          if (isCurrent) {
            catalogs.publishCopy(callback);
          } else {
            callback.accept(false);
          }
        });
  }

  /**
   * Waits until all earlier copies have expired. The wait ends early if all shards of {@code
   * layoutVersion} {@code haveAnswered}, and the coordinator confirms that no node has joined
   * since.
   */
  private void awaitOldCopies(
      boolean haveAnswered, long layoutVersion, Consumer<Response> callback) {
    Runnable respondOnce =
        new Runnable() {
          private boolean hasResponded;

          @Override
          public void run() {
            if (!hasResponded) {
              hasResponded = true;
              callback.accept(new Response.Done());
            }
          }
        };
    siteClient.schedule(CatalogCache.MAX_AGE, respondOnce);
    if (haveAnswered) {
      controlHandler.accept(
          GET_LAYOUT_VERSION,
          response -> {
            if (LayoutVersion.parseResponse(response).equals(OptionalLong.of(layoutVersion))) {
              respondOnce.run();
            }
          });
    }
  }

  /**
   * Calls back with the indexes that some shard does not use yet, and whether all have answered.
   */
  void syncAllShards(boolean awaitsBuild, BiConsumer<Set<IndexDefinition>, Boolean> callback) {
    broadcastSync(
        awaitsBuild,
        replies -> {
          Set<IndexDefinition> building = new HashSet<>();
          for (ReplicaReply reply : replies.values()) {
            if (reply instanceof ReplicaReply.CatalogSynced synced) {
              building.addAll(synced.buildingIndexes());
              building.addAll(synced.unusedSuccessors());
            }
          }
          callback.accept(
              building,
              replies.values().stream().allMatch(ReplicaReply.CatalogSynced.class::isInstance));
        });
  }
}
