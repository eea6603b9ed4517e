package io.curie.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.curie.control.api.HostStatus;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.Environment;
import io.curie.runtime.SiteClock;
import io.curie.runtime.Tuning;
import io.curie.runtime.memory.CacheBudget;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.api.Backend;
import io.curie.server.api.ConnectionLimits;
import io.curie.server.api.Gateway;
import io.curie.server.api.RequestMetrics;
import io.curie.server.audit.AuditBuffer;
import io.curie.server.audit.AuditLog;
import io.curie.server.monitoring.Release;
import io.curie.server.monitoring.ShardMetrics;
import io.curie.server.net.ShardLoop;
import io.curie.server.oidc.IdentityProvider;
import io.curie.server.peer.ShardNetwork;
import io.curie.shard.Shard;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Credential;
import io.curie.shard.gateway.Caller;
import io.curie.storage.wal.WriteAheadLog;
import java.io.File;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one shard to its loop, files, peers and clients. Created on the shard's loop. */
final class ShardHost implements Backend {
  private static final Logger LOG = LoggerFactory.getLogger(ShardHost.class);
  private static final Duration HAND_OFF_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration HOST_REPORT_PERIOD = Duration.ofSeconds(5);
  private static final Duration CLIENT_TRANSFER_TIMEOUT = Duration.ofSeconds(60);

  private final Shard shard;
  private final SiteClock siteClock;
  private final Gateway gateway;
  private final boolean isDamaged;
  private final BootstrapSetting bootstrapSetting;
  private final boolean isSalvage;
  private final @Nullable IdentityProvider provider;

  ShardHost(
      NodeConfig config,
      ShardLoop loop,
      ShardStorage storage,
      ShardNetwork network,
      @Nullable AuditLog auditLog,
      @Nullable IdentityProvider provider,
      ShardMetrics shardMetrics,
      RequestMetrics metrics,
      BootstrapSetting bootstrapSetting,
      boolean isSalvage) {
    this.bootstrapSetting = bootstrapSetting;
    this.isSalvage = isSalvage;
    this.provider = provider;
    var random = new SplittableRandom(new SecureRandom().nextLong());
    var memory = MemoryBudget.forShard(config.cluster().shardCount());
    var environment =
        new Environment(
            network.getAddress(),
            config.cluster(),
            Tuning.forHeap(
                    memory.heapBytes(),
                    Duration.ofMinutes(config.scrubPeriodMinutes()),
                    Duration.ofHours(config.changeFeedHours()))
                .withBacklogTimeout(Duration.ofSeconds(config.backlogTimeoutSeconds())),
            loop,
            loop.getScheduler(),
            random,
            network,
            loop.getWorker());
    var log = new WriteAheadLog(storage.logDisk(), WriteAheadLog.DEFAULT_LOG_FILE_BYTES, random);
    var caches =
        CacheBudget.forShard(memory, config.getCacheBytes(), config.cluster().shardCount());
    siteClock = environment.siteClock();
    shard = new Shard(environment, log, storage.store(), caches);
    network.setUnreachableListener(shard::onUnreachable);
    network.start(shard::receive);
    isDamaged = storage.isDamaged() && !isSalvage;
    if (isDamaged) {
      LOG.error(
          "{} runs on damaged files, because its peers cannot refill it yet", network.getAddress());
      shard.markDamaged(storage.hasInconsistentIndex());
      shard.suspendReplicas(storage.failedPartitions());
    }
    if (isSalvage) {
      shard.restrictToSalvage();
      if (storage.isDamaged() && storage.hasInconsistentIndex()) {
        shard.resetIndexes(); // An earlier start may have deleted their blocks.
      }
    }
    shard.start(
        config.node().peerEndpoint() + "\n" + storage.fileIdentity(), storage.isCopiedAfter());
    shardMetrics.addShard(
        network.getAddress().shard(),
        loop,
        storage.logDisk(),
        storage.store(),
        shard::getStatistics);
    File dataDirectory = config.dataDirectory().toFile();
    Runnable hostReporter =
        () ->
            shard.reportHost(
                new HostStatus(
                    Release.VERSION,
                    storage.store().getDiskBytes(),
                    dataDirectory.getUsableSpace(),
                    network.listIncompatibleSites()));
    hostReporter.run();
    loop.getScheduler().repeat(HOST_REPORT_PERIOD, hostReporter);
    if (network.getAddress().shard() == 0) {
      shardMetrics.observeTokenExpiry(loop, shard::getNextTokenExpiryMillis);
      if (!isSalvage) {
        shard.startRecordingBootstrapSetting(bootstrapSetting);
      }
    }
    var limits = new ConnectionLimits(loop, memory, CLIENT_TRANSFER_TIMEOUT);
    AuditBuffer audit = auditLog == null ? null : auditLog.createBuffer(loop);
    gateway = new Gateway(loop, this, config.adminTokenSha256(), audit, metrics, limits);
  }

  /** Starts to move this shard's leaderships to other nodes. Thread-safe. */
  CompletableFuture<?> handOffLeaderships() {
    var done = new CompletableFuture<Boolean>();
    gateway
        .getLoop()
        .getGuardedExecutor()
        .execute(() -> shard.handOffLeaderships(() -> done.complete(true)));
    return done.completeOnTimeout(false, HAND_OFF_TIMEOUT.toMillis(), MILLISECONDS);
  }

  /** Blocks, so it must not run on the shard's loop. */
  SiteAvailability fetchSiteAvailability() {
    return gateway
        .getLoop()
        .submitGuarded(shard::getSiteAvailability)
        .syncUninterruptibly()
        .getNow();
  }

  /** See {@link Shard#confirmDisk}. It blocks, so it must not run on the shard's loop. */
  boolean confirmDisk() {
    return gateway.getLoop().submitGuarded(shard::confirmDisk).syncUninterruptibly().getNow();
  }

  boolean isDamaged() {
    return isDamaged;
  }

  /** See {@link Shard#pollCanRestart}. It blocks, so it must not run on the shard's loop. */
  boolean pollCanRestart() {
    return gateway.getLoop().submitGuarded(shard::pollCanRestart).syncUninterruptibly().getNow();
  }

  /** See {@link Shard#canReplaceStore}. It blocks, so it must not run on the shard's loop. */
  boolean canReplaceStore() {
    return gateway.getLoop().submitGuarded(shard::canReplaceStore).syncUninterruptibly().getNow();
  }

  Gateway getGateway() {
    return gateway;
  }

  @Override
  public void submit(Request request, Caller caller, Consumer<Response> callback) {
    shard.submit(request, caller, callback);
  }

  @Override
  public @Nullable Credential findCredential(String tokenHash, long nowMillis) {
    return shard.findCredential(tokenHash, nowMillis);
  }

  @Override
  public long correctWallMillis(long nodeMillis) {
    return siteClock.getTokenCheckMillis(nodeMillis);
  }

  @Override
  public long getEarliestMillis(long nodeMillis) {
    return siteClock.getEarliestMillis();
  }

  @Override
  public BootstrapState getBootstrapState() {
    if (bootstrapSetting == BootstrapSetting.REENABLED) {
      return BootstrapState.ENABLED;
    }
    if (shard.isBootstrapDisabled()) {
      return BootstrapState.DISABLED;
    }
    if (shard.hasReadCatalog() || shard.isAwaitingFirstSync() || isSalvage) {
      return BootstrapState.ENABLED;
    }
    return shard.hasLayout() ? BootstrapState.UNCONFIRMED : BootstrapState.UNKNOWN;
  }

  @Override
  public @Nullable IdentityProvider getIdentityProvider() {
    return provider;
  }

  @Override
  public List<Credential> listCredentials(Collection<String> groups, long nowMillis) {
    return shard.listCredentials(groups, nowMillis);
  }

  @Override
  public boolean isCatalogFresh() {
    return shard.isCatalogFresh();
  }

  @Override
  public boolean hasCatalogExpired() {
    return shard.hasCatalogExpired();
  }

  @Override
  public void refreshCatalog(Consumer<Boolean> callback) {
    shard.refreshCatalog(callback);
  }

  @Override
  public void awaitFreshCatalog(Consumer<Boolean> callback) {
    shard.awaitFreshCatalog(callback);
  }

  @Override
  public void refreshEpoch(Consumer<Boolean> callback) {
    shard.refreshEpoch(callback);
  }

  @Override
  public boolean isSlow() {
    return shard.isSlow();
  }

  @Override
  public boolean isAwaitingFirstSync() {
    return shard.isAwaitingFirstSync();
  }

  @Override
  public boolean isReady() {
    return shard.isReady();
  }
}
