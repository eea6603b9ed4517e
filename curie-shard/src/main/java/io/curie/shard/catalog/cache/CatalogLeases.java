package io.curie.shard.catalog.cache;

import io.curie.shard.rpc.SiteClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that may still be using a copy of the catalog that they have read from this shard. One
 * of them may have been removed without knowing it, and so gets no broadcast of a change.
 */
public final class CatalogLeases {
  private final SiteClient siteClient;
  private final Map<Integer, Long> expiryNanosByNode = new TreeMap<>();

  /** The end of the leases that the shard's previous process has granted. */
  private final long unknownUntilNanos;

  CatalogLeases(SiteClient siteClient, boolean isRestart) {
    this.siteClient = siteClient;
    unknownUntilNanos =
        isRestart ? siteClient.getDeadlineNanos(CatalogCache.MAX_AGE) : Long.MIN_VALUE;
  }

  /** Accompanies a read of the catalog. {@code nodeId} is null if the reader takes no lease. */
  public void recordLease(@Nullable Integer nodeId) {
    if (nodeId != null) {
      expiryNanosByNode.put(nodeId, siteClient.getDeadlineNanos(CatalogCache.MAX_AGE));
    }
  }

  /** Returns null if the nodes are not known. */
  public @Nullable List<Integer> listNodes() {
    expiryNanosByNode.values().removeIf(siteClient::hasPassed);
    return siteClient.hasPassed(unknownUntilNanos) ? List.copyOf(expiryNanosByNode.keySet()) : null;
  }
}
