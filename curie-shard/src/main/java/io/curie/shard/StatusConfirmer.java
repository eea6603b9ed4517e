package io.curie.shard;

import io.curie.control.api.SiteDirectory;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.catalog.cache.CatalogCache;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps a status from reporting all partitions as available once this shard has lost a majority.
 * The coordinator counts reports of the last 2 s, so it can notice that loss later.
 */
record StatusConfirmer(SiteDirectory directory, CatalogCache catalogs) {
  void confirmStatus(Response response, Consumer<Response> callback) {
    if (!(response instanceof Response.Admin(Value status)) || !hasAllPartitions(status)) {
      callback.accept(response);
    } else if (directory.lacksControlMajority()) {
      callback.accept(markUnconfirmed(status));
    } else if (catalogs.hasBeenRead() && catalogs.hasExpired()) {
      // A pause of this shard expires the catalog too, so only a failed refresh shows a loss.
      catalogs.awaitFreshCopy(
          isFresh -> callback.accept(isFresh ? response : markUnconfirmed(status)));
    } else {
      callback.accept(response);
    }
  }

  private static boolean hasAllPartitions(Value status) {
    Map<String, Value> partitions = status.asMap().getOrDefault("partitions", Value.NULL).asMap();
    return partitions.getOrDefault("count", Value.NULL).equals(partitions.get("available_count"));
  }

  private static Response markUnconfirmed(Value status) {
    Map<String, Value> members = new LinkedHashMap<>(status.asMap());
    Map<String, Value> partitions =
        new LinkedHashMap<>(members.getOrDefault("partitions", Value.NULL).asMap());
    partitions.put("available_count", Value.NULL);
    members.put("partitions", Value.from(partitions));
    members.replace("state", Value.of("healthy"), Value.of("degraded"));
    return new Response.Admin(Value.from(members));
  }
}
