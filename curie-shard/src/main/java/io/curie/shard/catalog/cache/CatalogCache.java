package io.curie.shard.catalog.cache;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toCollection;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.migration.CatalogMigration;
import io.curie.shard.rpc.CatalogCopy;
import io.curie.shard.rpc.CatalogCopyCodec;
import io.curie.shard.rpc.EpochWatermark;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copy of the catalog. It is persisted, so a restarted shard maintains its indexes from
 * the first log entry on.
 *
 * <p>Requests may use the copy only while it is fresh, which has two conditions:
 *
 * <ul>
 *   <li>For other sites' changes, it has reached the {@link Epoch#catalogEpoch} of every epoch that
 *       the shard has seen.
 *   <li>For local changes, which must work while epochs stall, it was read within {@link #MAX_AGE}
 *       by a node of the layout.
 * </ul>
 *
 * <p>A shard that cannot read the system table takes the newest copy of the {@link CatalogQuorum},
 * which has every acknowledged local change.
 */
public final class CatalogCache {
  public static final Duration MAX_AGE = Duration.ofSeconds(2);
  private static final byte[] STORE_KEY = {'k'};
  private static final StoredFormat<CatalogCopy> FORMAT =
      new StoredFormat<>(
          "catalog",
          4,
          CatalogCopyCodec::encode,
          CatalogCopyCodec::decode,
          CatalogMigration.CONVERTERS);
  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

  /** The quorum is read once the copy expires within this time. */
  private static final Duration QUORUM_READ_MARGIN = Duration.ofMillis(800);

  private static final Duration QUORUM_READ_PERIOD = Duration.ofMillis(200);
  private static final Duration QUORUM_WAIT = Duration.ofSeconds(4);

  /** Bounds the load that requests for unknown names put on the system partition. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(5);

  private static final int MAX_WAITER_COUNT = 1 << 15;

  /**
   * A request for a copy that has reached {@code catalogEpoch}.
   *
   * @param readNumber the first read of the system table that starts after the request
   * @param deadlineNanos until when it outlasts failed reads, because the quorum may have the copy
   */
  private record Waiter(
      long catalogEpoch, long readNumber, long deadlineNanos, Consumer<Boolean> callback) {}

  private final SiteClient siteClient;
  private final SiteDirectory directory;
  private final EpochService epochs;
  private final Store store;
  private final IndexBuilder indexBuilder;
  private final CatalogQuorum quorum;
  private final CatalogLeases leases;
  private final EpochWatermark watermark;
  private final Consumer<Runnable> checkpointRequester;

  private Catalog catalog;

  /** What the store holds of {@link #catalog}. */
  private CatalogCopy stored;

  private boolean isDurable = true;

  /** The last version at which {@link #catalog} is known to have been current. */
  private long checkedVersion;

  /** The expiry of the last read that started outside the layout. */
  private long unlistedExpiryNanos = Long.MIN_VALUE;

  private long checkedLayoutVersion = -1;
  private boolean isInLayout;

  /** The incarnation whose serving indexes are defined; null before the shard has a layout. */
  private @Nullable Integer indexedActor;

  private boolean isReadingQuorum;
  private long expiryNanos = Long.MIN_VALUE;
  private List<Waiter> waiters = new ArrayList<>();
  private long readCount;
  private boolean isRefreshing;

  /** {@code checkpointRequester} runs its argument once the writes to {@code store} are durable. */
  public CatalogCache(
      SiteClient siteClient,
      SiteDirectory directory,
      EpochService epochs,
      EpochWatermark watermark,
      Store store,
      Consumer<Runnable> checkpointRequester,
      IndexBuilder indexBuilder) {
    quorum = new CatalogQuorum(siteClient, directory, epochs);
    this.watermark = watermark;
    this.checkpointRequester = checkpointRequester;
    this.siteClient = siteClient;
    this.directory = directory;
    this.epochs = epochs;
    this.store = store;
    this.indexBuilder = indexBuilder;
    CatalogMigration.deleteEpochRow(store);
    byte[] bytes = store.get(StoreTable.METADATA, STORE_KEY);
    stored =
        bytes == null
            ? new CatalogCopy(CatalogCopy.NO_VERSION, Value.from(Map.of()), /* catalogEpoch= */ 0)
            : FORMAT.fromBytes(bytes);
    leases = new CatalogLeases(siteClient, /* isRestart= */ bytes != null);
    catalog = new Catalog(stored.definitions());
    checkedVersion = stored.version();
    defineIndexes();
  }

  /** Starts to read the system table periodically, and after each admission that changes it. */
  public void start() {
    siteClient.environment().scheduler().repeat(REFRESH_PERIOD, this::startRefresh);
    siteClient.environment().scheduler().repeat(QUORUM_READ_PERIOD, this::readQuorumIfOverdue);
    epochs.addListener(
        _ -> {
          if (lacksAdmittedChange() || readCount == 0) {
            startRefresh();
          }
        });
  }

  /** Returns whether requests may use {@link #get} at once. */
  public boolean isFresh() {
    return hasLocalChanges() && !lacksAdmittedChange();
  }

  /** A change is acknowledged without waiting for a node that was removed, or never added. */
  private boolean hasLocalChanges() {
    return !hasExpired() && expiryNanos > unlistedExpiryNanos && isNodeInLayout();
  }

  /** Returns the expiry of a copy whose read starts now. */
  private long startLease() {
    if (!Objects.equals(indexedActor, directory.getLayout().actor())) {
      defineIndexes();
    }
    long newExpiryNanos = siteClient.getDeadlineNanos(MAX_AGE);
    if (!isNodeInLayout()) {
      unlistedExpiryNanos = newExpiryNanos;
    }
    return newExpiryNanos;
  }

  private @Nullable Integer getLeaseNode() {
    return isNodeInLayout() ? siteClient.environment().address().node() : null;
  }

  public CatalogLeases getLeases() {
    return leases;
  }

  private boolean isNodeInLayout() {
    SiteLayout layout = directory.getLayout();
    if (layout.version() != checkedLayoutVersion) {
      checkedLayoutVersion = layout.version();
      isInLayout = layout.findNode(siteClient.environment().address().node()) != null;
    }
    return isInLayout;
  }

  private boolean lacksAdmittedChange() {
    return stored.catalogEpoch() < watermark.getNumber();
  }

  /** Returns {@link CatalogCopy#catalogEpoch} of the latest copy. */
  public long getCatalogEpoch() {
    return stored.catalogEpoch();
  }

  /** Returns whether any refresh has succeeded since the shard's start. */
  public boolean hasBeenRead() {
    return expiryNanos != Long.MIN_VALUE;
  }

  /** Returns whether no refresh has succeeded for {@link #MAX_AGE}. */
  public boolean hasExpired() {
    return siteClient.hasPassed(expiryNanos);
  }

  private void readQuorumIfOverdue() {
    boolean expiresSoon = siteClient.getDeadlineNanos(QUORUM_READ_MARGIN) >= expiryNanos;
    if (isReadingQuorum || !directory.hasLayout() || !(expiresSoon || lacksAdmittedChange())) {
      return;
    }
    isReadingQuorum = true;
    long newExpiryNanos = startLease();
    quorum.readCopies(
        new ReplicaRequest.ReadCatalogCopy(checkedVersion, getLeaseNode()),
        copies -> {
          isReadingQuorum = false;
          if (copies.isEmpty()) {
            return;
          }
          if (copies.stream().allMatch(copy -> copy.catalogEpoch() < stored.catalogEpoch())) {
            // This may be the only shard that read the change before its partition failed.
            publishCopy(_ -> {});
          }
          copies.forEach(this::adoptCopy);
          expiryNanos = Math.max(expiryNanos, newExpiryNanos);
          completeWaiters(this::isSatisfied, true);
        });
  }

  private void adoptCopy(ReplicaReply.Definitions reply) {
    // Definitions are omitted only if their version is not newer than checkedVersion.
    Value definitions = Objects.requireNonNullElse(reply.definitions(), stored.definitions());
    mergeCopy(new CatalogCopy(reply.version(), definitions, reply.catalogEpoch()));
  }

  /** Tells {@code callback} whether the quorum has stored this copy, or a newer one. */
  public void publishCopy(Consumer<Boolean> callback) {
    quorum.writeCopy(stored, callback);
  }

  /** Answers as a member of the quorum. */
  public ReplicaReply readCopy(ReplicaRequest.ReadCatalogCopy request) {
    leases.recordLease(request.leaseNode());
    return new ReplicaReply.Definitions(
        checkedVersion,
        checkedVersion > request.knownVersion() ? stored.definitions() : null,
        stored.catalogEpoch());
  }

  /** Runs {@code onDurable} once {@code copy}, or a newer one, would survive a restart. */
  public void storeCopy(CatalogCopy copy, Runnable onDurable) {
    mergeCopy(copy);
    if (stored.version() < copy.version()) {
      install(new CatalogCopy(checkedVersion, stored.definitions(), stored.catalogEpoch()));
    }
    awaitDurable(onDurable);
  }

  private void awaitDurable(Runnable onDurable) {
    if (isDurable) {
      onDurable.run();
      return;
    }
    CatalogCopy written = stored;
    checkpointRequester.accept(
        () -> {
          isDurable |= written.equals(stored);
          onDurable.run();
        });
  }

  /** Returns the latest copy, whether or not it is fresh. */
  public Catalog get() {
    return catalog;
  }

  public ReplacedIndexes getReplacedIndexes() {
    return indexBuilder.getReplacedIndexes();
  }

  /**
   * Calls back with true once the copy has every definition that the site had before this call, or
   * with false if the system table is unavailable. Concurrent calls share one read.
   */
  public void refresh(Consumer<Boolean> callback) {
    addWaiter(Long.MAX_VALUE, Duration.ZERO, callback);
  }

  /**
   * Calls back with true, possibly during this call, once the copy is at least as new as a fresh
   * one is now, whatever its source. Calls back with false if no such copy is available.
   */
  public void awaitFreshCopy(Consumer<Boolean> callback) {
    if (isFresh()) {
      callback.accept(true);
    } else {
      addWaiter(watermark.getNumber(), QUORUM_WAIT, callback);
    }
  }

  private void addWaiter(long catalogEpoch, Duration quorumWait, Consumer<Boolean> callback) {
    if (waiters.size() == MAX_WAITER_COUNT || !directory.hasLayout()) {
      callback.accept(false);
    } else {
      waiters.add(
          new Waiter(
              catalogEpoch, readCount + 1, siteClient.getDeadlineNanos(quorumWait), callback));
      startRefresh();
    }
  }

  private boolean isSatisfied(Waiter waiter) {
    return waiter.catalogEpoch() <= stored.catalogEpoch() && hasLocalChanges();
  }

  private void completeWaiters(Predicate<Waiter> condition, boolean result) {
    Map<Boolean, List<Waiter>> groups =
        waiters.stream().collect(partitioningBy(condition, toCollection(ArrayList::new)));
    waiters = Objects.requireNonNull(groups.get(false));
    Objects.requireNonNull(groups.get(true)).forEach(waiter -> waiter.callback().accept(result));
  }

  private void startRefresh() {
    if (isRefreshing || !directory.hasLayout()) {
      return;
    }
    isRefreshing = true;
    readCount++;

    long newExpiryNanos = startLease();
    long catalogEpoch = watermark.getNumber();
    CatalogCopy known = stored;
    Scatter.start(
        siteClient,
        Partitioner.SYSTEM_PARTITION,
        ReplicaReply.Definitions.class,
        new ReplicaRequest.ReadCatalog(catalog.getDigest(), getLeaseNode()),
        reply -> {
          Value definitions = Objects.requireNonNullElse(reply.definitions(), known.definitions());
          if (known.equals(stored)) {
            // After a rollback of the site, the stored version and epoch may be from a lost branch.
            long retainedEpoch = Math.min(known.catalogEpoch(), watermark.getNumber());
            updateCopy(
                new CatalogCopy(
                    reply.version(), definitions, Math.max(catalogEpoch, retainedEpoch)));
          } else {
            // The quorum has supplied a copy during the read, which may be newer.
            mergeCopy(new CatalogCopy(reply.version(), definitions, catalogEpoch));
          }
          expiryNanos = Math.max(expiryNanos, newExpiryNanos);
          finishRefresh(true);
        },
        _ -> finishRefresh(false));
  }

  /** The definitions with the higher version include all admissions that the others include. */
  private void mergeCopy(CatalogCopy copy) {
    updateCopy(
        new CatalogCopy(
            Math.max(copy.version(), checkedVersion),
            copy.version() > checkedVersion ? copy.definitions() : stored.definitions(),
            Math.max(copy.catalogEpoch(), stored.catalogEpoch())));
  }

  /** The version rises with each write to the partition, which alone is no reason to store it. */
  private void updateCopy(CatalogCopy copy) {
    checkedVersion = copy.version();
    if (stored.version() == CatalogCopy.NO_VERSION
        || stored.version() > copy.version()
        || stored.catalogEpoch() != copy.catalogEpoch()
        || !stored.definitions().equals(copy.definitions())) {
      install(copy);
    }
  }

  private void install(CatalogCopy copy) {
    stored = copy;
    isDurable = false;
    catalog = new Catalog(copy.definitions());
    store.put(StoreTable.METADATA, STORE_KEY, FORMAT.toBytes(copy));
    defineIndexes();
    if (quorum.isLocalShardMember()) {
      awaitDurable(() -> {}); // No shard publishes the changes of other sites.
    }
  }

  private void defineIndexes() {
    indexedActor = directory.hasLayout() ? directory.getLayout().actor() : null;
    indexBuilder.setDefinitions(catalog, indexedActor, hasBeenRead() && !hasExpired());
  }

  private void finishRefresh(boolean isCurrent) {
    siteClient.schedule(
        isCurrent ? MIN_REFRESH_INTERVAL : SiteClient.RETRY_DELAY,
        () -> {
          isRefreshing = false;
          if (!waiters.isEmpty() || (isCurrent && lacksAdmittedChange())) {
            startRefresh();
          }
        });
    completeWaiters(this::isSatisfied, true);
    boolean isFinal = isCurrent || directory.lacksControlMajority();
    completeWaiters(
        waiter ->
            waiter.readNumber() <= readCount
                && (isFinal || siteClient.hasPassed(waiter.deadlineNanos())),
        isCurrent);
  }
}
