package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.curie.control.layout.Placement;
import io.curie.protocol.SiteAvailability;
import io.curie.runtime.memory.CacheBudget;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.server.api.Gateway;
import io.curie.server.api.RequestMetrics;
import io.curie.server.audit.AuditLog;
import io.curie.server.http.PublicPages;
import io.curie.server.monitoring.LogQueue;
import io.curie.server.monitoring.MetricsScraper;
import io.curie.server.monitoring.ShardMetrics;
import io.curie.server.net.Endpoint;
import io.curie.server.net.ShardLoop;
import io.curie.server.net.Sockets;
import io.curie.server.net.TlsContexts;
import io.curie.server.oidc.IdentityProvider;
import io.curie.server.oidc.ProviderSettings;
import io.curie.server.peer.PeerTransport;
import io.curie.shard.MessageCodec;
import io.curie.storage.RocksStorage;
import io.netty.channel.Channel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.Future;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: it opens the files, threads and sockets, and connects them to the shards. */
public final class Server implements AutoCloseable {
  /** The system property by which {@code curie dev} allows a site of one node on loopback. */
  public static final String DEVELOPMENT_PROPERTY = "curie.development";

  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int FATAL_EXIT_STATUS = 70;

  private final NodeConfig config;
  private final List<String> salvageNames;
  private final DiskConfirmation confirmation;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final ShardMetrics shardMetrics = new ShardMetrics(registry);
  private final List<ShardLoop> loops = new ArrayList<>();
  private final List<ShardHost> hosts = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();

  /** Everything that is open, in closing order. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private Server(NodeConfig config, List<String> salvageNames) {
    this.salvageNames = salvageNames;
    this.config = config;
    confirmation = new DiskConfirmation(config.dataDirectory());
  }

  /**
   * Opens the data directory and both listeners, and returns once they accept connections. {@code
   * /readyz} tells when the node can serve. A fatal error in a shard halts the process. With
   * damaged files, it waits as {@link ShardOpener} describes.
   *
   * @throws ConfigurationException if a setting is unusable, a port is taken, or the data directory
   *     is locked or belongs to another node
   */
  public static Server start(NodeConfig config) throws IOException {
    return start(config, List.of());
  }

  /**
   * Starts a node that serves only a salvage, unless {@code salvageNames} is empty. Those
   * quarantined directories then stand in for the files of their shards.
   */
  static Server start(NodeConfig config, List<String> salvageNames) throws IOException {
    checkSettings(config);
    var server = new Server(config, salvageNames);
    try {
      server.open();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /**
   * Runs a node as the main job of this process, until SIGTERM or SIGINT stops it gracefully, or a
   * damaged shard can be refilled.
   */
  public static void run(NodeConfig config, List<String> salvageNames)
      throws IOException, InterruptedException {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    MemoryCheck.findWarning(config.cacheMebibytes()).ifPresent(LOG::warn);
    LogQueue.installQueues();
    Server server;
    try {
      server = start(config, salvageNames);
    } catch (IOException | RuntimeException e) {
      LogQueue.stopQueues();
      throw e;
    }
    BackgroundThreads.startScanning(server.shardMetrics::getCatchUpNanos);
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> halt(error));
    var stopped = new CountDownLatch(1);
    Runnable stop =
        () -> {
          server.close();
          LOG.info("stopped");
          LogQueue.stopQueues();
          stopped.countDown();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "shutdown"));
    while (!stopped.await(ShardOpener.RETRY_INTERVAL.toSeconds(), SECONDS)) {
      server.pollConfirmation();
      if (server.pollIsRefillDue()) {
        LOG.error("exiting, because the peers can now refill the damaged shards at the next start");
        System.exit(FATAL_EXIT_STATUS);
      }
    }
  }

  /** See {@link DiskConfirmation#pollFile}. */
  synchronized void pollConfirmation() {
    if (!resources.isEmpty()) {
      confirmation.pollFile(hosts);
    }
  }

  /** Returns whether a shard runs on damaged files, and the peers can refill it after a restart. */
  private synchronized boolean pollIsRefillDue() {
    return !resources.isEmpty()
        && hosts.stream().anyMatch(ShardHost::isDamaged)
        && (hosts.stream().filter(ShardHost::pollCanRestart).toList().size() == hosts.size()
            || hosts.stream().anyMatch(ShardHost::canReplaceStore));
  }

  /** Throws if no machine could start with {@code config}. It opens no file and no port. */
  static void checkSettings(NodeConfig config) {
    checkSiteSize(config);
    var _ = config.getListenEndpoint("node.peer_endpoint", config.node().peerEndpoint());
    var _ = config.getListenEndpoint("node.client_endpoint", config.node().clientEndpoint());
  }

  private static void checkSiteSize(NodeConfig config) {
    int founderCount = config.cluster().sites().get(config.site()).nodes().size();
    boolean isDevelopmentSite =
        founderCount == 1
            && Boolean.getBoolean(DEVELOPMENT_PROPERTY)
            && config
                .getListenEndpoint("node.client_endpoint", config.node().clientEndpoint())
                .isLoopback();
    if (founderCount < Placement.REPLICA_COUNT && !isDevelopmentSite) {
      throw new ConfigurationException(
          "cluster.sites[%d].nodes: lists %d, but a site needs at least %d nodes"
              .formatted(config.site(), founderCount, Placement.REPLICA_COUNT));
    }
  }

  private void open() throws IOException {
    Endpoint peerEndpoint =
        config.getListenEndpoint("node.peer_endpoint", config.node().peerEndpoint());
    Endpoint clientEndpoint =
        config.getListenEndpoint("node.client_endpoint", config.node().clientEndpoint());
    DataDirectory directory = register(DataDirectory.open(config));
    confirmation.discardFile();
    for (String name : salvageNames) {
      directory.selectQuarantined(name);
    }
    TlsContexts tls = loadTls();
    for (int index = 0; index < config.cluster().shardCount(); index++) {
      int shard = index;
      loops.add(new ShardLoop(shard, error -> haltShard(directory, shard, error)));
    }
    var transport =
        new PeerTransport(
            config.cluster(),
            config.site(),
            config.node(),
            loops,
            new PeerTransport.Codec(MessageCodec::encode, MessageCodec::decode),
            tls,
            registry);
    config
        .dialOverrides()
        .forEach(
            item ->
                transport.overrideEndpoint(
                    item.site(), item.node(), Endpoint.parse(item.endpoint())));
    ShardStarter starter = startShards(directory, transport);
    listen("node.peer_endpoint", peerEndpoint, (channel, shard) -> transport.accept(channel));
    hosts.addAll(starter.awaitAllShards());
    hosts.forEach(host -> gateways.add(host.getGateway()));

    var scraper =
        new MetricsScraper(
            registry,
            config.dataDirectory(),
            tls,
            loops.getFirst().getGuardedExecutor(),
            hosts.getFirst());
    var pages =
        new PublicPages(
            () -> checkAllGateways(Gateway::isReady),
            () ->
                checkAllGateways(Gateway::isAuditWritable)
                    ? hosts.getFirst().fetchSiteAvailability()
                    : SiteAvailability.UNAVAILABLE,
            scraper::scrape);
    listen(
        "node.client_endpoint",
        clientEndpoint,
        new ClientListener(
                gateways,
                pages,
                config.cluster().sites().get(config.site()).name(),
                tls,
                registry,
                MemoryBudget.forShard(loops.size()),
                loops.getFirst()::getMonotonicNanos)
            ::accept);
    ShardLoop firstLoop = loops.getFirst();
    firstLoop
        .getGuardedExecutor()
        .execute(
            () ->
                EndpointPublisher.publishEndpoints(
                    config.node(), hosts.getFirst(), firstLoop.getScheduler()));
    resources.push(this::drainRequests);
    resources.push(
        () ->
            hosts.stream()
                .map(ShardHost::handOffLeaderships)
                .toList()
                .forEach(CompletableFuture::join));
    LOG.info(
        "node {} of {} serves {}",
        config.node().id(),
        config.cluster().sites().get(config.site()).name(),
        config.getClientUrl());
  }

  private @Nullable TlsContexts loadTls() {
    NodeConfig.Tls files = config.tls();
    if (files == null) {
      return null;
    }
    Endpoint ownEndpoint = Endpoint.parse(config.node().peerEndpoint());
    return register(new CertificateReloader(files, ownEndpoint)).getContexts();
  }

  private @Nullable IdentityProvider openIdentityProvider() {
    ProviderSettings settings = config.oidc();
    if (settings == null) {
      return null;
    }
    try {
      return register(
          new IdentityProvider(
              settings, config.dataDirectory().resolve("oidc-keys.json"), registry));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException("oidc.ca_certificate: " + e.getMessage(), e);
    }
  }

  private ShardStarter startShards(DataDirectory directory, PeerTransport transport)
      throws IOException {
    AuditLog auditLog =
        config.auditMebibytes() == 0
            ? null
            : register(
                new AuditLog(
                    directory.createAuditDirectory(),
                    directory.getAuditJournalPrefix(),
                    AuditLog.computeRetainedBytes((long) config.auditMebibytes() << 20),
                    registry));
    RocksStorage rocks =
        register(new RocksStorage(CacheBudget.getEngineBytes(config.getCacheBytes())));
    IdentityProvider provider = openIdentityProvider();
    var metrics = new RequestMetrics(registry);
    boolean isSalvage = !salvageNames.isEmpty();
    BiFunction<Integer, ShardStorage, ShardHost> hostFactory =
        (shard, storage) ->
            new ShardHost(
                config,
                loops.get(shard),
                storage,
                transport.getNetwork(shard),
                auditLog,
                provider,
                shardMetrics,
                metrics,
                directory.getBootstrapSetting(),
                isSalvage);
    ShardStarter starter = register(new ShardStarter(config, loops, hostFactory));
    resources.push(this::stopLoops);
    for (int shard = 0; shard < loops.size(); shard++) {
      ShardDirectory files = directory.getShard(shard);
      Executor executor = loops.get(shard).getGuardedExecutor();
      if (isSalvage) {
        ShardStorage storage = ShardStorage.open(files, rocks, executor);
        storage.store().skipDamagedValueFiles();
        starter.startShard(shard, storage);
      } else {
        starter.tryStartShard(
            new ShardOpener(files, shard, rocks, executor), transport.getNetwork(shard));
      }
    }
    starter.awaitStartedShards();
    return starter;
  }

  private void listen(String setting, Endpoint endpoint, BiConsumer<Channel, Integer> initializer) {
    try {
      Sockets.listen(endpoint, loops, initializer);
    } catch (IOException e) {
      throw new ConfigurationException(setting + ": " + e.getMessage(), e);
    }
  }

  /** Evaluates {@code condition} on the loop of every shard, and waits for the results. */
  private boolean checkAllGateways(Predicate<Gateway> condition) {
    List<Future<Boolean>> results =
        gateways.stream()
            .map(gateway -> gateway.getLoop().submitGuarded(() -> condition.test(gateway)))
            .toList();
    return results.stream().allMatch(result -> result.syncUninterruptibly().getNow());
  }

  private void drainRequests() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (!checkAllGateways(Gateway::drain) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
  }

  /** Stopping a loop closes its sockets. The log already holds every acknowledged write. */
  private void stopLoops() {
    loops.forEach(loop -> loop.shutdownGracefully(0, 0, SECONDS));
    loops.forEach(loop -> loop.terminationFuture().syncUninterruptibly());
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void haltShard(DataDirectory directory, int shard, Throwable error) {
    try {
      directory.getShard(shard).recordFailure(error);
    } catch (IOException e) {
      error.addSuppressed(e);
    } finally {
      halt(error);
    }
  }

  /** Skips shutdown hooks: after a violated invariant or a failed fsync, nothing may be written. */
  static void halt(Throwable error) {
    try {
      LOG.error("halting after a fatal error", error);
      LogQueue.stopQueues();
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT_STATUS);
    }
  }

  /** Hands over leaderships, waits briefly for running requests, and releases all resources. */
  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (Exception e) {
        LOG.error("stopping the node failed", e);
      }
    }
  }
}
