package io.curie.shard;

import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.ReadCache;
import io.curie.multiraft.RoundListener;
import io.curie.partition.Maintenance;
import io.curie.partition.Partitions;
import io.curie.partition.propose.BatchPriorities;
import io.curie.partition.snapshot.ShardSnapshots;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.records.IndexDefinition;
import io.curie.records.RecordStore;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.ClusterSecrets;
import io.curie.runtime.Environment;
import io.curie.runtime.Scheduler;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.runtime.work.WorkScheduler;
import io.curie.shard.admin.ChunkUploads;
import io.curie.shard.admin.MaintenanceExecutor;
import io.curie.shard.admin.ShardVerifier;
import io.curie.shard.admin.SiteBarrier;
import io.curie.shard.batch.BatchCoordinator;
import io.curie.shard.bundle.QueryBundler;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.catalog.cache.FirstBuildReporter;
import io.curie.shard.catalog.cache.IndexBuilder;
import io.curie.shard.gateway.Caller;
import io.curie.shard.overload.LoadShedder;
import io.curie.shard.query.SiteCounter;
import io.curie.shard.replica.BundleExecutor;
import io.curie.shard.replica.CatalogExecutor;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.replica.HistoryExecutor;
import io.curie.shard.replica.QueryExecutor;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.replica.ReadDemands;
import io.curie.shard.replica.ReadQueue;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.replica.RefusalClassifier;
import io.curie.shard.replica.ReplicaMonitor;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.CallServer;
import io.curie.shard.rpc.EpochWatermark;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaSelector;
import io.curie.shard.rpc.ReplyBudget;
import io.curie.shard.rpc.ReplyLimits;
import io.curie.shard.rpc.RequestMessage;
import io.curie.shard.rpc.SiteClient;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Connects one shard's {@link RequestGateway} and {@link ReplicaServer} to each other, to the
 * network and to their copy of the catalog. It does no authorization.
 */
public final class RequestRouter {
  private static final Duration CONFIRMATION_PERIOD = Duration.ofSeconds(1);

  private final Environment environment;
  private final SiteDirectory directory;
  private final EpochService epochs;
  private final CallClient calls;
  private final IndexBuilder indexBuilder;
  private final CatalogCache catalogs;
  private final ReplicaServer replicaServer;
  private final CallServer callServer;
  private final RequestDispatcher dispatcher;
  private final RequestGateway gateway;

  /**
   * Loads the stored catalog and defines its indexes, so it must run before any log is replayed.
   *
   * @param checkpointRequester runs its argument once the writes to {@code store} are durable
   * @param controlHandler serves the administrative operations that are not about requests
   */
  public RequestRouter(
      Environment environment,
      WorkScheduler work,
      Store store,
      Consumer<Runnable> checkpointRequester,
      RecordStore records,
      Partitions partitions,
      BiConsumer<BitSet, RoundListener> roundStarter,
      Maintenance maintenance,
      ShardSnapshots snapshots,
      EpochService epochs,
      SiteDirectory directory,
      BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
    this.environment = environment;
    this.directory = directory;
    this.epochs = epochs;
    ClusterConfig cluster = environment.cluster();
    Scheduler scheduler = environment.scheduler();
    MemoryBudget memory = environment.tuning().getMemory();
    ClusterSecrets secrets = cluster.secrets();
    var tokens = new Tokens(secrets.current(), secrets.getAlternate());

    ReplyLimits limits = ReplyLimits.of(environment);
    var watermark = new EpochWatermark(epochs, partitions);
    calls = new CallClient(environment, watermark, this::execute);
    var siteClient =
        new SiteClient(
            environment,
            calls,
            new ReplicaSelector(environment, directory, partitions, calls),
            new ReplyBudget(limits, memory.getGatewayReadLimit()),
            new LoadShedder(memory.getRequestLimit()));
    indexBuilder = new IndexBuilder(siteClient, work, records.getIndexes());
    catalogs =
        new CatalogCache(
            siteClient, directory, epochs, watermark, store, checkpointRequester, indexBuilder);

    List<String> siteNames = cluster.sites().stream().map(ClusterConfig.Site::name).toList();
    var renderer =
        new RecordRenderer(
            new ReadCache(siteNames),
            new ContextAuthenticator(secrets.current(), secrets.getAlternate()),
            tokens,
            epochs,
            /* access= */ null);
    var monitor = new ReplicaMonitor(scheduler, partitions);
    var readBatcher =
        new ReadBatcher(environment, monitor, roundStarter, siteClient.selector()::isLargeSite);
    partitions.setChangeListener(readBatcher::recordStateChange);
    var recordExecutor =
        new RecordExecutor(environment, partitions, monitor, readBatcher, renderer, limits);
    var queries = new QueryExecutor(environment, work, readBatcher, records, catalogs, limits);
    var bundler = new QueryBundler(siteClient);
    replicaServer =
        new ReplicaServer(
            renderer,
            recordExecutor,
            new BatchCoordinator(
                siteClient, partitions, recordExecutor, new BatchPriorities(environment, epochs)),
            queries,
            queries.createSnapshotExecutor(snapshots, scheduler, recordExecutor),
            new SiteCounter(siteClient, epochs, bundler),
            bundler,
            new BundleExecutor(environment, readBatcher, queries, indexBuilder.getTermFilters()),
            new ChangeExecutor(readBatcher, records, limits, environment),
            new HistoryExecutor(environment, monitor, readBatcher, store, siteNames),
            new CatalogExecutor(readBatcher, store, siteNames, catalogs, indexBuilder),
            new ShardVerifier(environment, work, readBatcher, records.getIndexes(), catalogs),
            new MaintenanceExecutor(
                maintenance, readBatcher, new ChunkUploads(environment, partitions, maintenance)),
            new RefusalClassifier(environment, partitions, epochs),
            new ReadQueue(environment, work, store),
            new ReadDemands(limits));
    callServer = new CallServer(environment, watermark, replicaServer);
    dispatcher =
        new RequestDispatcher(
            siteClient,
            epochs,
            directory,
            renderer,
            catalogs,
            replicaServer,
            new SiteBarrier(siteClient, controlHandler));
    gateway =
        new RequestGateway(
            siteClient, directory, epochs, tokens, catalogs, dispatcher, controlHandler);
  }

  /** Starts the periodic refresh of the catalog, and a {@link FirstBuildReporter}. */
  public void start(LongConsumer indexedEpochListener) {
    catalogs.start();
    replicaServer.batches().start();
    new FirstBuildReporter(
            environment.scheduler(),
            directory,
            epochs,
            catalogs,
            indexBuilder,
            indexedEpochListener)
        .schedulePoll();
    if (environment.address().shard() == 0) {
      environment.scheduler().repeat(CONFIRMATION_PERIOD, dispatcher::confirmSuspendedTokens);
      environment.scheduler().repeat(CONFIRMATION_PERIOD, dispatcher::sweepDroppedHistory);
    }
  }

  QueryBundler.Statistics getBundleStatistics() {
    return replicaServer.bundler().getStatistics();
  }

  /** Returns this shard's latest copy of the catalog. */
  public Catalog getCatalog() {
    return catalogs.get();
  }

  /** Returns whether {@link #getCatalog} is recent enough to authorize a request. */
  public boolean isCatalogFresh() {
    return catalogs.isFresh();
  }

  /** Returns whether this process has ever had the site's current catalog. */
  boolean hasReadCatalog() {
    return catalogs.hasBeenRead();
  }

  void startRecordingBootstrapSetting(BootstrapSetting setting) {
    environment
        .scheduler()
        .repeat(CONFIRMATION_PERIOD, () -> dispatcher.recordBootstrapSetting(setting));
  }

  public boolean hasCatalogExpired() {
    return catalogs.hasExpired();
  }

  /** Brings {@link #getCatalog} up to date, and tells {@code callback} whether that succeeded. */
  public void refreshCatalog(Consumer<Boolean> callback) {
    catalogs.refresh(callback);
  }

  /** See {@link CatalogCache#awaitFreshCopy}. */
  public void awaitFreshCatalog(Consumer<Boolean> callback) {
    catalogs.awaitFreshCopy(callback);
  }

  /**
   * Calls back with true once {@link #isCatalogFresh} reflects every admission before this call, or
   * with false if neither the control members nor the system partition answer.
   */
  public void refreshEpoch(Consumer<Boolean> callback) {
    if (!directory.hasLayout() || environment.cluster().sites().size() == 1) {
      callback.accept(true);
      return;
    }
    epochs.readCurrentEpoch(
        epoch -> {
          if (epoch == null) {
            catalogs.refresh(callback);
          } else {
            callback.accept(true);
          }
        });
  }

  /** See {@link IndexBuilder#suspendBuilds}. */
  public void suspendIndexBuilds() {
    indexBuilder.suspendBuilds();
  }

  /** Builds this shard's copy of {@code index} again. Meanwhile queries use other replicas. */
  public void rebuildIndex(IndexDefinition index) {
    indexBuilder.rebuild(index);
  }

  public void receive(Address source, RequestMessage message) {
    if (source.site() != environment.address().site()) {
      return;
    }
    switch (message) {
      case RequestMessage.Call call -> callServer.onCall(source, call);
      case RequestMessage.Reply reply -> calls.onReply(reply);
      case RequestMessage.Open open -> callServer.onOpen(source, open);
      case RequestMessage.Running running -> calls.onRunning(source, running.callIds());
      case RequestMessage.Cancel cancel ->
          cancel.callIds().forEach(callId -> callServer.onCancel(source, callId));
      case RequestMessage.Congested _ -> calls.onCongested(source);
      case RequestMessage.Opened opened -> calls.onOpened(source, opened);
    }
  }

  /** Moves the calls to {@code shard} to other replicas. */
  public void suspectShard(Address shard) {
    calls.suspectShard(shard);
  }

  /** Serves {@code request}. {@code callback} runs exactly once, possibly during this call. */
  public void submit(Request request, Caller caller, Consumer<Response> callback) {
    gateway.submit(request, caller, callback);
  }

  void execute(
      ReplicaRequest request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    replicaServer.execute(request, isCancelled, callback);
  }
}
