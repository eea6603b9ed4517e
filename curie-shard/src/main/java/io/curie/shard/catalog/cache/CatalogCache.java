package io.curie.shard.catalog.cache;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.rpc.CatalogCopy;
import io.curie.shard.rpc.CatalogEpoch;
import io.curie.shard.rpc.CatalogEpochCodec;
import io.curie.shard.rpc.EpochWatermark;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copy of the catalog. It is persisted, so a restarted shard maintains its indexes from
 * the first log entry on.
 *
 * <p>Requests may use the copy only while it is fresh. A read of the system table makes it fresh
 * for {@link #MAX_AGE}, within a {@link RemoteWriteWindow}. A shard that cannot read that table
 * takes the newest copy of the {@link CatalogQuorum} instead, which has every acknowledged change.
 */
public final class CatalogCache {
  public static final int SYSTEM_PARTITION = 0;

  public static final Duration MAX_AGE = Duration.ofSeconds(2);
  private static final byte[] STORE_KEY = {'k'};

  /** A control member's {@link CatalogEpoch}, since format version 3. */
  private static final byte[] EPOCH_KEY = {'k', 'e'};

  private static final int FORMAT = 3;
  private static final int FIRST_VERSIONED_FORMAT = 3;
  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

  /** Without a heal, a site admits far less than a heal's span in this time after a read. */
  private static final Duration RECENT_READ_AGE = Duration.ofSeconds(4);

  /** The quorum is read once the copy expires within this time. */
  private static final Duration QUORUM_READ_MARGIN = Duration.ofMillis(800);

  private static final Duration QUORUM_READ_PERIOD = Duration.ofMillis(200);

  /** Bounds the load that requests for unknown names put on the system partition. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(5);

  private static final int MAX_WAITER_COUNT = 1 << 15;
  private static final Failure DEFINITIONS_TIMEOUT =
      new Failure(
          ErrorCode.OVERLOADED, "the definitions that the version saw were not read in time");

  private final SiteClient siteClient;
  private final SiteDirectory directory;
  private final EpochService epochs;
  private final Store store;
  private final IndexBuilder indexBuilder;
  private final CatalogQuorum quorum;
  private final RemoteWriteWindow remoteWindow;
  private final Consumer<Runnable> checkpointRequester;

  private Catalog catalog;

  /** What the store holds of {@link #catalog}. */
  private CatalogCopy stored;

  private @Nullable CatalogEpoch storedEpoch;
  private boolean isDurable = true;

  /** The last version at which {@link #catalog} is known to have been current. */
  private long checkedVersion;

  private boolean isReadingQuorum;
  private long changeExpiryNanos;

  /** The last epoch whose definitions were unreadable because their partition had no majority. */
  private @Nullable Epoch unreadableEpoch;

  /** The time from which the site's epochs count as stopped, unless another one arrives. */
  private long epochDeadlineNanos;

  /** The tasks of {@link #awaitDefinitions}, with the epochs that they require. */
  private final Map<Runnable, VersionVector> requiredEpochsByTask = new LinkedHashMap<>();

  private long expiryNanos = Long.MIN_VALUE;
  private long recentReadExpiryNanos = Long.MIN_VALUE;
  private List<Consumer<Boolean>> waiters = new ArrayList<>();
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
    remoteWindow = new RemoteWriteWindow(epochs, watermark);
    this.checkpointRequester = checkpointRequester;
    this.siteClient = siteClient;
    this.directory = directory;
    this.epochs = epochs;
    this.store = store;
    this.indexBuilder = indexBuilder;
    byte[] bytes = store.get(StoreTable.METADATA, STORE_KEY);
    stored =
        bytes == null
            ? new CatalogCopy(CatalogCopy.NO_VERSION, Value.from(Map.of()))
            : decode(new ByteReader(bytes));
    catalog = new Catalog(stored.definitions());
    byte[] epochBytes = store.get(StoreTable.METADATA, EPOCH_KEY);
    storedEpoch = epochBytes == null ? null : CatalogEpochCodec.decode(new ByteReader(epochBytes));
    remoteWindow.recordRead(storedEpoch);
    checkedVersion = stored.version();
    changeExpiryNanos = siteClient.getDeadlineNanos(MAX_AGE);
    indexBuilder.setDefinitions(catalog);
  }

  private static CatalogCopy decode(ByteReader reader) {
    int format = reader.readByte();
    if (format < 1 || format > FORMAT) {
      throw new MalformedDataException(
          "stored catalog has format=" + format + ", not 1 to " + FORMAT);
    }
    long version = format < FIRST_VERSIONED_FORMAT ? CatalogCopy.NO_VERSION : reader.readVarLong();
    return new CatalogCopy(version, Value.decode(reader));
  }

  /** Starts the periodic refresh, which also notices definitions from other sites. */
  public void start() {
    siteClient.environment().scheduler().repeat(REFRESH_PERIOD, this::startRefresh);
    siteClient.environment().scheduler().repeat(QUORUM_READ_PERIOD, this::extendIfOverdue);
    epochs.addListener(
        epoch -> {
          remoteWindow.recordEpoch(epoch, !siteClient.hasPassed(recentReadExpiryNanos));
          epochDeadlineNanos = siteClient.getDeadlineNanos(MAX_AGE);
          if (remoteWindow.isExceeded()) {
            refresh(_ -> {});
          }
        });
  }

  /** Returns whether requests may use {@link #get} without a {@link #refresh}. */
  public boolean isFresh() {
    return !hasExpired() && !remoteWindow.isExceeded();
  }

  /** Returns the number of the epoch at which the copy's window starts, or 0. */
  public long getCheckedEpochNumber() {
    return remoteWindow.getCheckedEpochNumber();
  }

  /**
   * Returns whether any shard's copy with {@code checkedEpochNumber} is usable in {@code epoch}.
   */
  public boolean isWithinWindow(long checkedEpochNumber, Epoch epoch) {
    return remoteWindow.isWithinWindow(checkedEpochNumber, epoch);
  }

  /** Returns whether no refresh has succeeded for {@link #MAX_AGE}. */
  public boolean hasExpired() {
    return siteClient.hasPassed(expiryNanos);
  }

  /** Returns whether the copy may have a change that is younger than {@link #MAX_AGE}. */
  public boolean hasRecentChange() {
    return !siteClient.hasPassed(changeExpiryNanos);
  }

  private void extendIfOverdue() {
    if (isReadingQuorum
        || !directory.hasLayout()
        || siteClient.getDeadlineNanos(QUORUM_READ_MARGIN) < expiryNanos) {
      return;
    }
    isReadingQuorum = true;
    long newExpiryNanos = siteClient.getDeadlineNanos(MAX_AGE);
    Runnable advanceWindow = remoteWindow.prepareExtension();
    quorum.readCopies(
        checkedVersion,
        copies -> {
          isReadingQuorum = false;
          if (!copies.isEmpty()) {
            copies.forEach(this::adoptCopy);
            advanceWindow.run();
            expiryNanos = Math.max(expiryNanos, newExpiryNanos);
            storeReadEpoch(remoteWindow.followsUnreadHeal(epochs.getLatestEpoch()));
            runUnblockedTasks();
          }
        });
  }

  /** Only a heal, read or unread, takes a checkpoint of its own. */
  private void storeReadEpoch(boolean hasUnreadHeal) {
    CatalogEpoch read = remoteWindow.getReadEpoch();
    if (read == null || !quorum.isLocalShardMember()) {
      return;
    }
    boolean hadUnreadHeal = storedEpoch != null && !storedEpoch.mayLag();
    boolean hasReadHeal =
        storedEpoch != null
            && RemoteWriteWindow.spansHeal(
                storedEpoch.epoch(), read.epoch(), /* mayStartLag= */ false);
    boolean needsCheckpoint = hasReadHeal || hasUnreadHeal != hadUnreadHeal;
    if (needsCheckpoint
        || storedEpoch == null
        || !RemoteWriteWindow.coversRemoteEpochs(storedEpoch.epoch(), read.epoch().vector())) {
      storedEpoch = new CatalogEpoch(read.epoch(), /* mayLag= */ !hasUnreadHeal, hasUnreadHeal);
      var encoded = new ByteWriter();
      CatalogEpochCodec.encode(storedEpoch, encoded);
      store.put(StoreTable.METADATA, EPOCH_KEY, encoded.toByteArray());
    }
    if (hasUnreadHeal) {
      remoteWindow.recordRead(storedEpoch);
    }
    if (needsCheckpoint) {
      checkpointRequester.accept(() -> {});
    }
  }

  private void adoptCopy(ReplicaReply.Definitions copy) {
    if (copy.definitions() != null) {
      installIfNewer(new CatalogCopy(copy.version(), copy.definitions()));
    }
    remoteWindow.recordRead(copy.checkedEpoch());
  }

  /** Tells {@code callback} whether the quorum has stored this copy, or a newer one. */
  public void publishCopy(Consumer<Boolean> callback) {
    quorum.writeCopy(stored, callback);
  }

  /** Answers as a member of the quorum. */
  public ReplicaReply readCopy(ReplicaRequest.ReadCatalogCopy request) {
    return new ReplicaReply.Definitions(
        checkedVersion,
        checkedVersion > request.knownVersion() ? stored.definitions() : null,
        remoteWindow.getReadEpoch());
  }

  /** Runs {@code onDurable} once {@code copy}, or a newer one, would survive a restart. */
  public void storeCopy(CatalogCopy copy, Runnable onDurable) {
    installIfNewer(copy);
    if (stored.version() < copy.version()) {
      install(new CatalogCopy(checkedVersion, stored.definitions()));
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

  /**
   * Runs {@code task} once the copy has the definitions of the admitted epochs {@code required}, or
   * their partition has no majority, in which case the other partitions must serve. If the read
   * fails for another reason, {@code onFailure} runs instead. Each call needs a distinct {@code
   * task}.
   */
  public void awaitDefinitions(
      VersionVector required, Runnable task, Consumer<? super Failure> onFailure) {
    if (!needsRead(required)) {
      task.run();
      return;
    }
    requiredEpochsByTask.put(task, required);
    refresh(
        isCurrent -> {
          if (requiredEpochsByTask.remove(task) == null) {
            return;
          }
          if (isCurrent) {
            task.run();
          } else {
            onFailure.accept(DEFINITIONS_TIMEOUT);
          }
        });
  }

  private boolean needsRead(VersionVector required) {
    return !remoteWindow.covers(required)
        && !RemoteWriteWindow.coversRemoteEpochs(unreadableEpoch, required);
  }

  private void runUnblockedTasks() {
    for (Runnable task : List.copyOf(requiredEpochsByTask.keySet())) {
      VersionVector required = requiredEpochsByTask.get(task);
      if (required != null && !needsRead(required)) {
        requiredEpochsByTask.remove(task);
        task.run();
      }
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
    long newReadExpiryNanos = siteClient.getDeadlineNanos(RECENT_READ_AGE);
    Runnable advanceWindow = remoteWindow.prepareAdvance();
    CatalogCopy known = stored;
    Epoch startEpoch = epochs.getLatestEpoch();
    Scatter.start(
        siteClient,
        SYSTEM_PARTITION,
        ReplicaReply.Definitions.class,
        new ReplicaRequest.ReadCatalog(catalog.getDigest()),
        reply -> {
          // The quorum may have supplied a newer copy during the read.
          if (reply.version() >= checkedVersion || known.equals(stored)) {
            Value definitions =
                Objects.requireNonNullElse(reply.definitions(), known.definitions());
            updateCopy(new CatalogCopy(reply.version(), definitions));
          }
          expiryNanos = Math.max(expiryNanos, newExpiryNanos);
          recentReadExpiryNanos = newReadExpiryNanos;
          advanceWindow.run();
          storeReadEpoch(/* hasUnreadHeal= */ false);
          finishRefresh(batch, true);
        },
        failure -> {
          if (failure.code() == ErrorCode.NO_QUORUM) {
            // A recent epoch shows that the partition had a majority after the start of the read.
            unreadableEpoch =
                siteClient.hasPassed(epochDeadlineNanos) ? epochs.getLatestEpoch() : startEpoch;
          }
          finishRefresh(batch, false);
        });
  }

  private void installIfNewer(CatalogCopy copy) {
    if (copy.version() > checkedVersion) {
      updateCopy(copy);
    }
  }

  /** The version rises with each write to the partition, which alone is no reason to store it. */
  private void updateCopy(CatalogCopy copy) {
    checkedVersion = copy.version();
    if (stored.version() == CatalogCopy.NO_VERSION
        || stored.version() > copy.version()
        || !stored.definitions().equals(copy.definitions())) {
      install(copy);
    }
  }

  private void install(CatalogCopy copy) {
    stored = copy;
    isDurable = false;
    changeExpiryNanos = siteClient.getDeadlineNanos(MAX_AGE);
    catalog = new Catalog(copy.definitions());
    var encoded = new ByteWriter().writeByte(FORMAT).writeVarLong(copy.version());
    copy.definitions().encode(encoded);
    store.put(StoreTable.METADATA, STORE_KEY, encoded.toByteArray());
    indexBuilder.setDefinitions(catalog);
    if (quorum.isLocalShardMember()) {
      awaitDurable(() -> {}); // No shard publishes the changes of other sites.
    }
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
    runUnblockedTasks();
    batch.forEach(waiter -> waiter.accept(isCurrent));
  }
}
