package io.curie.shard.catalog.cache;

import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A shard's copy of the catalog. It is persisted, so a restarted shard maintains its indexes from
 * the first log entry on.
 *
 * <p>Requests may use the copy only while it is fresh. A read of the system table makes it fresh
 * for {@link #MAX_AGE}. While that table is unavailable nobody can change it, so unbroken contact
 * with the control group keeps a fresh copy fresh. After a start, a pause or a cut, only a read
 * does.
 */
public final class CatalogCache {
  public static final int SYSTEM_PARTITION = 0;

  private static final Duration MAX_AGE = Duration.ofSeconds(2);
  private static final byte[] STORE_KEY = {'k'};
  private static final int FORMAT = 2;
  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

  /** Bounds the load that requests for unknown names put on the system partition. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(5);

  private static final int MAX_WAITER_COUNT = 1 << 15;

  private final SiteClient siteClient;
  private final SiteDirectory directory;
  private final Store store;
  private final IndexBuilder indexBuilder;
  private final EpochService epochs;
  private Catalog catalog;
  private long expiryNanos = Long.MIN_VALUE;
  private List<Consumer<Boolean>> waiters = new ArrayList<>();
  private boolean isRefreshing;

  public CatalogCache(
      SiteClient siteClient,
      SiteDirectory directory,
      EpochService epochs,
      Store store,
      IndexBuilder indexBuilder) {
    this.epochs = epochs;
    this.siteClient = siteClient;
    this.directory = directory;
    this.store = store;
    this.indexBuilder = indexBuilder;
    byte[] stored = store.get(StoreTable.METADATA, STORE_KEY);
    catalog = stored == null ? Catalog.EMPTY : decode(new ByteReader(stored));
    indexBuilder.setDefinitions(catalog.getIndexes());
  }

  private static Catalog decode(ByteReader reader) {
    int format = reader.readByte();
    if (format < 1 || format > FORMAT) {
      throw new MalformedDataException(
          "stored catalog has format=" + format + ", not 1 to " + FORMAT);
    }
    return new Catalog(Value.decode(reader));
  }

  /** Starts the periodic refresh, which also notices definitions from other sites. */
  public void start() {
    siteClient.environment().scheduler().repeat(REFRESH_PERIOD, this::startRefresh);
    siteClient.environment().scheduler().repeat(REFRESH_PERIOD.dividedBy(2), this::extendIfOverdue);
  }

  /** Returns whether requests may use {@link #get} without a {@link #refresh}. */
  public boolean isFresh() {
    return !siteClient.hasPassed(expiryNanos);
  }

  /** Reports that other shards can use the system table although this one cannot. */
  public void expire() {
    expiryNanos = Long.MIN_VALUE;
  }

  private void extendIfOverdue() {
    if (isFresh() && siteClient.hasPassed(expiryNanos - MAX_AGE.toNanos() / 3)) {
      long newExpiryNanos = siteClient.getDeadlineNanos(MAX_AGE);
      epochs.readCurrentEpoch(
          epoch -> {
            if (epoch != null && isFresh()) {
              expiryNanos = Math.max(expiryNanos, newExpiryNanos);
            }
          });
    }
  }

  /** Returns the latest copy, whether or not it is fresh. */
  public Catalog get() {
    return catalog;
  }

  /**
   * Calls back with true once the copy has every definition that the site had before this call, or
   * with false if the system table is unavailable. Concurrent calls share one read.
   */
  public void refresh(Consumer<Boolean> callback) {
    if (waiters.size() == MAX_WAITER_COUNT || !directory.hasLayout()) {
      callback.accept(false);
    } else {
      waiters.add(callback);
      startRefresh();
    }
  }

  private void startRefresh() {
    if (isRefreshing || !directory.hasLayout()) {
      return;
    }
    isRefreshing = true;

    List<Consumer<Boolean>> batch = waiters;
    waiters = new ArrayList<>();
    long newExpiryNanos = siteClient.getDeadlineNanos(MAX_AGE);
    Scatter.start(
        siteClient,
        SYSTEM_PARTITION,
        ReplicaReply.Definitions.class,
        new ReplicaRequest.ReadCatalog(catalog.getDigest()),
        reply -> {
          if (reply.definitions() != null) {
            install(reply.definitions());
          }
          expiryNanos = Math.max(expiryNanos, newExpiryNanos);
          finishRefresh(batch, true);
        },
        _ -> finishRefresh(batch, false));
  }

  private void install(Value definitions) {
    catalog = new Catalog(definitions);
    var encoded = new ByteWriter().writeByte(FORMAT);
    definitions.encode(encoded);
    store.put(StoreTable.METADATA, STORE_KEY, encoded.toByteArray());
    indexBuilder.setDefinitions(catalog.getIndexes());
  }

  private void finishRefresh(List<Consumer<Boolean>> batch, boolean isCurrent) {
    siteClient.schedule(
        MIN_REFRESH_INTERVAL,
        () -> {
          isRefreshing = false;
          if (!waiters.isEmpty()) {
            startRefresh();
          }
        });
    batch.forEach(waiter -> waiter.accept(isCurrent));
  }
}
