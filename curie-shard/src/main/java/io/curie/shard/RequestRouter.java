package io.curie.shard;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.ReadCache;
import io.curie.multiraft.RoundListener;
import io.curie.partition.Maintenance;
import io.curie.partition.Partitions;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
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
import io.curie.shard.admission.AdmissionControl;
import io.curie.shard.admission.RequestSize;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.catalog.cache.FirstBuildReporter;
import io.curie.shard.catalog.cache.IndexBuilder;
import io.curie.shard.query.SiteCounter;
import io.curie.shard.replica.CatalogExecutor;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.replica.QueryExecutor;
import io.curie.shard.replica.ReadBatcher;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.replica.RefusalClassifier;
import io.curie.shard.replica.ReplicaMonitor;
import io.curie.shard.replica.Tokens;
import io.curie.shard.replica.Version;
import io.curie.shard.routing.TermDirectory;
import io.curie.shard.routing.TermExecutor;
import io.curie.shard.rpc.CallClient;
import io.curie.shard.rpc.CallServer;
import io.curie.shard.rpc.ClientCallback;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One shard's entry point for client requests and for other shards' calls. It does no
 * authorization.
 */
public final class RequestRouter {
  private static final int MAX_WAITING_REQUEST_COUNT = 1024;
  private static final Duration CONFIRMATION_PERIOD = Duration.ofSeconds(1);

  private static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "the node has too many requests in flight");
  private static final Failure NO_LAYOUT =
      new Failure(ErrorCode.NO_QUORUM, "the node has not joined its site yet");

  private final Environment environment;
  private final SiteDirectory directory;
  private final EpochService epochs;
  private final BiConsumer<Request.Admin, Consumer<Response>> controlHandler;
  private final AdmissionControl admission;
  private final Tokens tokens;
  private final VersionWaiter versionWaiter;
  private final SiteClient siteClient;
  private final FirstSyncGate firstSyncGate;
  private final IndexBuilder indexBuilder;
  private final CatalogCache catalogs;
  private final ReplicaExecutor executor;
  private final RefusalClassifier refusalClassifier;
  private final CallServer callServer;
  private final RequestDispatcher dispatcher;
  private int waitingRequestCount;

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
      EpochService epochs,
      SiteDirectory directory,
      BiConsumer<Request.Admin, Consumer<Response>> controlHandler) {
    this.environment = environment;
    this.directory = directory;
    this.epochs = epochs;
    this.controlHandler = controlHandler;
    ClusterConfig cluster = environment.cluster();
    Scheduler scheduler = environment.scheduler();
    MemoryBudget memory = environment.tuning().getMemory();
    admission = new AdmissionControl(memory.getRequestLimit());
    ClusterSecrets secrets = cluster.secrets();
    tokens = new Tokens(secrets.current(), secrets.getAlternate());

    ReplyLimits limits = ReplyLimits.of(environment);
    var watermark = new EpochWatermark(epochs, partitions);
    var calls = new CallClient(environment, watermark, this::execute);
    siteClient =
        new SiteClient(
            environment,
            calls,
            new ReplicaSelector(environment, directory, partitions, calls),
            new ReplyBudget(limits, memory.getGatewayReadLimit()),
            admission);
    firstSyncGate = new FirstSyncGate(siteClient, directory, controlHandler);
    indexBuilder = new IndexBuilder(scheduler, work, records.getIndexes());
    catalogs =
        new CatalogCache(
            siteClient, directory, epochs, watermark, store, checkpointRequester, indexBuilder);
    versionWaiter = new VersionWaiter(siteClient, epochs, catalogs);

    List<String> siteNames = cluster.sites().stream().map(ClusterConfig.Site::name).toList();
    var renderer =
        new RecordRenderer(
            new ReadCache(siteNames),
            new ContextAuthenticator(secrets.current(), secrets.getAlternate()),
            tokens,
            epochs);
    var monitor = new ReplicaMonitor(scheduler, partitions);
    var readBatcher = new ReadBatcher(environment, monitor, roundStarter);
    executor =
        new ReplicaExecutor(
            new RecordExecutor(environment, partitions, monitor, readBatcher, renderer, limits),
            new QueryExecutor(scheduler, work, readBatcher, renderer, records, catalogs, limits),
            new SiteCounter(siteClient, epochs),
            new TermDirectory(siteClient, epochs),
            new TermExecutor(environment, epochs, readBatcher, records.getIndexes()),
            new ChangeExecutor(readBatcher, records, renderer, limits, environment.random()),
            new CatalogExecutor(readBatcher, store, siteNames, catalogs, indexBuilder),
            new ShardVerifier(work, readBatcher, store, records.getIndexes()),
            new MaintenanceExecutor(
                maintenance, readBatcher, new ChunkUploads(environment, partitions, maintenance)));
    refusalClassifier = new RefusalClassifier(environment, partitions, epochs);
    callServer = new CallServer(environment, watermark, this::execute);
    dispatcher =
        new RequestDispatcher(
            siteClient,
            epochs,
            directory,
            renderer,
            catalogs,
            executor,
            new SiteBarrier(siteClient, controlHandler));
  }

  /** Starts the periodic refresh of the catalog, and a {@link FirstBuildReporter}. */
  public void start(LongConsumer indexedEpochListener) {
    catalogs.start();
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
    }
  }

  /** Returns this shard's latest copy of the catalog. */
  public Catalog getCatalog() {
    return catalogs.get();
  }

  /** Returns whether {@link #getCatalog} is recent enough to authorize a request. */
  public boolean isCatalogFresh() {
    return catalogs.isFresh();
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
      case RequestMessage.Reply reply -> siteClient.calls().onReply(reply);
      case RequestMessage.Open open -> callServer.onOpen(source, open);
      case RequestMessage.Running running -> siteClient.calls().onRunning(source, running.callId());
      case RequestMessage.Cancel cancel -> callServer.onCancel(source, cancel.callId());
      case RequestMessage.Opened opened -> siteClient.calls().onOpened(source, opened);
    }
  }

  /** Moves the calls to {@code shard} to other replicas. */
  public void suspectShard(Address shard) {
    siteClient.calls().suspectShard(shard);
  }

  /** Serves {@code request}. {@code callback} runs exactly once, possibly during this call. */
  public void submit(Request request, Consumer<Response> callback) {
    Request operation = request.unwrap();
    boolean isControl = isControlRequest(operation);
    boolean hasVersions = request instanceof Request.After;
    if (!directory.hasLayout() && (hasVersions || !isForCoordinator(operation))) {
      callback.accept(NO_LAYOUT);
    } else if (isControl && !hasVersions) {
      dispatch(request, callback);
    } else if (isControl
        || (operation instanceof Request.ReadChanges read && read.waitMillis() > 0)) {
      admitWaitingRequest(request, callback);
    } else {
      admit(request, callback);
    }
  }

  /** These bypass admission control and the first sync: operators need them most at such times. */
  private static boolean isControlRequest(Request operation) {
    return operation instanceof Request.GetTopology || isForCoordinator(operation);
  }

  private static boolean isForCoordinator(Request request) {
    AdminOperation operation =
        request instanceof Request.Admin admin ? admin.findOperation() : null;
    return operation != null && operation.getService() == AdminOperation.Service.COORDINATOR;
  }

  private static Request.Admin addIdempotencyKey(Request.Admin admin, Request request) {
    AdminOperation operation = admin.findOperation();
    if (operation == null
        || !operation.changesNodes()
        || !(request instanceof Request.Keyed keyed)
        || !(admin.arguments() instanceof Value.ObjectValue object)) {
      return admin;
    }
    Map<String, Value> arguments = new HashMap<>(object.members());
    arguments.put(AdminArguments.IDEMPOTENCY_KEY, Value.of(keyed.idempotencyKey()));
    return new Request.Admin(operation, Value.from(arguments));
  }

  private static boolean isRestoreStep(Request operation) {
    return operation instanceof Request.Admin admin
        && (admin.findOperation() == AdminOperation.BACKUP_READ
            || admin.findOperation() == AdminOperation.BACKUP_COMPARE
            || admin.findOperation() == AdminOperation.BACKUP_WRITE
            || admin.findOperation() == AdminOperation.CREDENTIAL_SUSPEND);
  }

  private void admit(Request request, Consumer<Response> callback) {
    var size = RequestSize.of(request.unwrap());
    long sizeBytes = size.getInFlightBytes();
    boolean isWrite = request.unwrap() instanceof Request.Write;
    Failure violation = size.findViolation();
    if (violation != null || !admission.tryAcquire(sizeBytes, isWrite)) {
      callback.accept(violation == null ? OVERLOADED : violation);
      return;
    }
    long startNanos = environment.clock().getMonotonicNanos();
    boolean isSampled =
        request instanceof Request.RecordRequest || request instanceof Request.Query;
    dispatch(
        request,
        ClientCallback.wrapCallback(
            callback,
            response -> {
              admission.release(sizeBytes, isWrite);
              if (isSampled && !(response instanceof Failure)) {
                admission.recordLatency(startNanos, environment.clock().getMonotonicNanos());
              }
              callback.accept(response);
            }));
  }

  /** Requests that mostly wait have their own bound, and take no slot from the others. */
  private void admitWaitingRequest(Request request, Consumer<Response> callback) {
    if (waitingRequestCount == MAX_WAITING_REQUEST_COUNT) {
      callback.accept(OVERLOADED);
      return;
    }
    waitingRequestCount++;
    dispatch(
        request,
        ClientCallback.wrapCallback(
            callback,
            response -> {
              waitingRequestCount--;
              callback.accept(response);
            }));
  }

  private void dispatch(Request request, Consumer<Response> callback) {
    dispatch(request, siteClient.getDeadlineNanos(CallServer.MAX_WRITE_AGE), callback);
  }

  private void dispatch(Request request, long deadlineNanos, Consumer<Response> callback) {
    if (!isControlRequest(request.unwrap())
        && !directory.getLayout().isOpen()
        && !isRestoreStep(request.unwrap())) {
      firstSyncGate.awaitOpening(() -> dispatch(request, deadlineNanos, callback), callback);
      return;
    }
    if (!(request instanceof Request.After(List<byte[]> versions, Request operation))) {
      startOperation(request, /* allowsStaleness= */ true, deadlineNanos, callback);
      return;
    }
    List<Version> required;
    try {
      required = versions.stream().map(tokens::verifyVersion).toList();
    } catch (CurieException e) {
      callback.accept(Failure.of(e));
      return;
    }
    versionWaiter.awaitVersions(
        required,
        () -> {
          var raiser = new VersionRaiser(tokens, epochs, required);
          startOperation(
              operation,
              /* allowsStaleness= */ false,
              deadlineNanos,
              ClientCallback.wrapCallback(
                  callback, response -> callback.accept(raiser.raiseVersions(response))));
        },
        callback);
  }

  /** Starts a request whose waits have ended. Any of them may have brought a revocation. */
  private void startOperation(
      Request request, boolean allowsStaleness, long deadlineNanos, Consumer<Response> callback) {
    Request operation = request.unwrap();
    if (ClientCallback.hasInvalidToken(callback)) {
      callback.accept(ClientCallback.TOKEN_INVALIDATED);
    } else if (operation instanceof Request.Admin admin && isForCoordinator(admin)) {
      controlHandler.accept(addIdempotencyKey(admin, request), callback);
    } else if (operation instanceof Request.GetTopology) {
      callback.accept(siteClient.selector().getTopology());
    } else {
      dispatcher.dispatch(request, allowsStaleness, deadlineNanos, callback);
    }
  }

  private void execute(
      ReplicaRequest request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback) {
    executor.execute(
        request, isCancelled, reply -> callback.accept(refusalClassifier.classify(reply)));
  }
}
