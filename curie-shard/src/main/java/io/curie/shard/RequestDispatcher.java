package io.curie.shard;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.Restriction;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.AttributedWrite;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.shard.access.AccessPolicy;
import io.curie.shard.access.FeedAliases;
import io.curie.shard.admin.CatalogPublisher;
import io.curie.shard.admin.CatalogService;
import io.curie.shard.admin.CatalogWriter;
import io.curie.shard.admin.CredentialService;
import io.curie.shard.admin.IndexSwitchService;
import io.curie.shard.admin.MaintenanceService;
import io.curie.shard.admin.SiteBarrier;
import io.curie.shard.admin.SiteVerification;
import io.curie.shard.admin.TableDropService;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.query.ChangeFeedRead;
import io.curie.shard.query.FeedWatcher;
import io.curie.shard.query.IndexSelection;
import io.curie.shard.query.QueryService;
import io.curie.shard.query.SnapshotService;
import io.curie.shard.record.GetService;
import io.curie.shard.record.HistoryService;
import io.curie.shard.record.JobRevert;
import io.curie.shard.record.MultiGet;
import io.curie.shard.record.WriteService;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.replica.Tokens;
import io.curie.shard.routing.TermRouter;
import io.curie.shard.rpc.CallServer;
import io.curie.shard.rpc.ClientCallback;
import io.curie.shard.rpc.ClientRequest;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.SiteClient;
import io.curie.shard.rpc.SnapshotRef;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Resolves an admitted request's names in the catalog, and starts the operation that serves it. */
final class RequestDispatcher {
  private final SiteClient siteClient;
  private final EpochService epochs;
  private final SiteDirectory directory;
  private final Tokens tokens;
  private final CatalogCache catalogs;
  private final GetService gets;
  private final FeedWatcher feedWatcher;
  private final WriteService writes;
  private final QueryService queries;
  private final SnapshotService snapshots;
  private final CatalogPublisher publisher;
  private final CatalogService catalogService;
  private final TableDropService drops;
  private final CredentialService credentials;
  private final IndexSwitchService indexSwitches;
  private final MaintenanceService maintenance;

  RequestDispatcher(
      SiteClient siteClient,
      EpochService epochs,
      SiteDirectory directory,
      RecordRenderer renderer,
      CatalogCache catalogs,
      ReplicaServer localServer,
      SiteBarrier barrier) {
    this.siteClient = siteClient;
    this.epochs = epochs;
    this.directory = directory;
    this.catalogs = catalogs;
    tokens = renderer.tokens();
    gets = new GetService(siteClient, localServer.records());
    feedWatcher = new FeedWatcher(siteClient, epochs);
    writes = new WriteService(siteClient, directory, catalogs, renderer.contextAuthenticator());
    var router = new TermRouter(siteClient, localServer.termDirectory().listRoutedPrefixes());
    queries = new QueryService(siteClient, epochs, tokens, localServer.counter(), router);
    snapshots =
        new SnapshotService(
            siteClient, epochs, directory, tokens, queries, barrier.controlHandler());
    publisher = new CatalogPublisher(siteClient, directory, catalogs, barrier.controlHandler());
    catalogService = new CatalogService(publisher, gets, new CatalogWriter(writes));
    indexSwitches = new IndexSwitchService(catalogService, directory, epochs);
    catalogs.getReplacedIndexes().setSwitchWriter(indexSwitches::switchToSuccessor);
    drops = new TableDropService(siteClient, catalogService, barrier);
    credentials =
        new CredentialService(catalogService, directory, siteClient.environment().siteClock());
    maintenance = new MaintenanceService(siteClient, directory, epochs, catalogs);
  }

  /** Creates the dispatcher of one request, whose changes of the catalog go to {@code writer}. */
  private RequestDispatcher(RequestDispatcher shared, CatalogWriter writer) {
    siteClient = shared.siteClient;
    epochs = shared.epochs;
    indexSwitches = shared.indexSwitches;
    directory = shared.directory;
    catalogs = shared.catalogs;
    tokens = shared.tokens;
    gets = shared.gets;
    feedWatcher = shared.feedWatcher;
    writes = shared.writes;
    queries = shared.queries;
    snapshots = shared.snapshots;
    publisher = shared.publisher;
    drops = shared.drops;
    maintenance = shared.maintenance;
    catalogService = new CatalogService(publisher, gets, writer);
    credentials =
        new CredentialService(catalogService, directory, siteClient.environment().siteClock());
  }

  /**
   * Creates the dispatcher of one request, whose reads have the restriction and snapshot of {@code
   * client}.
   */
  private RequestDispatcher(RequestDispatcher shared, SiteClient client, Tokens encryptingTokens) {
    siteClient = client;
    tokens = encryptingTokens;
    gets = shared.gets.withClient(client);
    feedWatcher = shared.feedWatcher;
    queries = shared.queries.withClient(client, encryptingTokens);
    epochs = shared.epochs;
    indexSwitches = shared.indexSwitches;
    directory = shared.directory;
    catalogs = shared.catalogs;
    writes = shared.writes;
    snapshots = shared.snapshots;
    publisher = shared.publisher;
    drops = shared.drops;
    maintenance = shared.maintenance;
    catalogService = shared.catalogService;
    credentials = shared.credentials;
  }

  /** Starts {@code request}, which is that of {@code origin} without its versions. */
  void dispatch(Request request, ClientRequest origin) {
    RequestDispatcher dispatcher =
        Request.Keyed.acceptsRequest(request)
            ? new RequestDispatcher(this, createWriter(request, origin))
            : this;
    dispatcher.startOperation(request, origin, origin);
  }

  private CatalogWriter createWriter(Request request, ClientRequest origin) {
    return new CatalogWriter(
        writes, request, () -> siteClient.hasPassed(origin.getDeadlineNanos()));
  }

  private void startOperation(Request request, ClientRequest origin, Consumer<Response> callback) {
    try {
      checkDeadline(origin);
      switch (request) {
        case Request.PutTable put ->
            drops.withResolvedTable(
                put.table(),
                callback,
                catalog -> catalogService.putTable(catalog, put, drops, callback));
        case Request.TableRequest tableRequest -> resolveTable(tableRequest, origin, callback);
        case Request.ListTables _ ->
            drops.withResolvedTables(callback, catalog -> callback.accept(describeTables(catalog)));
        case Request.Admin admin -> executeAdmin(admin, callback);
        case AttributedWrite write -> startOperation(write.request(), origin, callback);
        case Request.Keyed keyed -> dispatchKeyed(keyed, origin, callback);
        case SnapshotRequest.Open open -> snapshots.openSnapshot(open, callback);
        case SnapshotRequest.Close close -> snapshots.closeSnapshot(close, callback);
        case SnapshotRequest.Read read ->
            new RequestDispatcher(
                    this, siteClient.withSnapshot(snapshots.useSnapshot(read.snapshot())), tokens)
                .startOperation(read.request(), origin, callback);
        case Request.After _, Request.GetTopology _ ->
            throw new IllegalArgumentException("the router serves " + request.getClass());
      }
    } catch (CurieException e) {
      callback.accept(Response.Failure.of(e));
    }
  }

  private void dispatchKeyed(
      Request.Keyed keyed, ClientRequest origin, Consumer<Response> callback) {
    if (keyed.request() instanceof Request.Admin admin && !admin.changesCatalog()) {
      executeAdmin(admin, callback);
      return;
    }
    CatalogWriter writer = createWriter(keyed, origin);
    var attempt = new RequestDispatcher(this, writer);
    Response success = findSingleChangeResult(keyed.request());
    attempt.startOperation(
        keyed.request(),
        origin,
        response -> {
          if (success != null
              && response instanceof Response.Failure refusal
              && !LeaderWrite.isTransient(refusal.code())) {
            attempt.catalogService.refuseUnlessRepeated(refusal, success, callback);
          } else {
            writer.finishAttempt(response, callback);
          }
        });
  }

  /** Returns the result of {@code request} if one write of the catalog completes it. */
  private static @Nullable Response findSingleChangeResult(Request request) {
    return switch (request) {
      case Request.PutIndex _, Request.DropIndex _ -> new Response.Done();
      case Request.Admin admin when admin.findOperation() == AdminOperation.TABLE_DROP ->
          new Response.Admin(Value.from(Map.of()));
      default -> null;
    };
  }

  private void executeAdmin(Request.Admin request, Consumer<Response> callback) {
    AdminOperation operation = request.findOperation();
    if (operation == null) {
      throw CurieException.invalidRequest("unknown operation " + request.operation());
    }
    var arguments = new AdminArguments(request.arguments());
    switch (operation.getService()) {
      case MAINTENANCE -> maintenance.execute(operation, arguments, request.payload(), callback);
      case CREDENTIALS -> credentials.execute(operation, arguments, callback);
      case VERIFICATION ->
          SiteVerification.execute(siteClient.forClient(callback), operation, arguments, callback);
      case TABLE_DROPS -> {
        if (operation == AdminOperation.TABLE_DROP) {
          drops.dropTable(catalogService, arguments, callback);
        } else if (operation == AdminOperation.TABLE_DECLARE_ORIGIN) {
          catalogService.declareOrigin(arguments, callback);
        } else {
          catalogService.markCopy(arguments, callback);
        }
      }
      case COORDINATOR -> throw new IllegalArgumentException("the router serves " + operation);
    }
  }

  void confirmSuspendedTokens() {
    credentials.confirmSuspendedTokens(catalogs.get().getCredentials());
  }

  void recordBootstrapSetting(BootstrapSetting setting) {
    credentials.recordBootstrapSetting(
        catalogs.get().getCredentials(), siteClient.environment().address().node(), setting);
  }

  private void checkDeadline(ClientRequest origin) {
    if (siteClient.hasPassed(origin.getDeadlineNanos())) {
      throw CallServer.EXPIRED.toException();
    }
  }

  private void resolveTable(
      Request.TableRequest request, ClientRequest origin, Consumer<Response> callback) {
    if (request.table().equals(Limits.SYSTEM_TABLE)) {
      throw CurieException.invalidRequest("table " + Limits.SYSTEM_TABLE + " is reserved");
    }
    SnapshotRef snapshot = siteClient.snapshot();
    if (snapshot == null) {
      resolveInCurrentCatalog(request, origin, callback);
      return;
    }
    // A read of records needs only its table's name, and so no other partition's majority.
    Catalog cached = catalogs.get();
    if (!(request instanceof Request.Query || request instanceof Request.Count)
        && canUseCached(cached, request)) {
      if (catalogs.isFresh()) {
        execute(cached, request, origin, callback);
      } else {
        // The fresh copy can have a drop of the table that followed the snapshot.
        catalogService.withFreshCatalog(
            callback,
            fresh -> {
              checkDeadline(origin);
              execute(canUseCached(fresh, request) ? fresh : cached, request, origin, callback);
            });
      }
      return;
    }
    snapshots.readCatalog(
        snapshot,
        catalogs.get(),
        frozen -> {
          try {
            checkDeadline(origin);
            if (canUseCached(frozen, request)) {
              execute(frozen, request, origin, callback);
            } else {
              resolveInCurrentCatalog(request, origin, callback);
            }
          } catch (CurieException e) {
            callback.accept(Response.Failure.of(e));
          }
        },
        callback);
  }

  private void resolveInCurrentCatalog(
      Request.TableRequest request, ClientRequest origin, Consumer<Response> callback) {
    if (catalogs.isFresh() && canUseCached(catalogs.get(), request)) {
      execute(catalogs.get(), request, origin, callback);
      return;
    }
    Consumer<Catalog> action =
        catalog -> {
          checkDeadline(origin);
          execute(catalog, request, origin, callback);
        };
    catalogService.withFreshCatalog(
        callback,
        cached -> {
          if (canUseCached(cached, request)) {
            action.accept(cached);
          } else {
            drops.withResolvedTable(request.table(), callback, action);
          }
        });
  }

  /** A name that the cached catalog lacks may be new, and reads of definitions are never stale. */
  private static boolean canUseCached(Catalog catalog, Request.TableRequest request) {
    if (catalog.findTable(request.table()) == null) {
      return false;
    }
    return switch (request) {
      case Request.Query query -> catalog.findIndex(query.table(), query.index()) != null;
      case Request.Count count -> catalog.findIndex(count.table(), count.index()) != null;
      case Request.GetTable _, Request.GetIndex _, Request.DropIndex _, Request.ListIndexes _ ->
          false;
      default -> true;
    };
  }

  private void execute(
      Catalog catalog,
      Request.TableRequest request,
      ClientRequest origin,
      Consumer<Response> callback) {
    // A wait for the definitions may have brought a restriction of the token.
    if (request instanceof Request.Write && ClientCallback.hasInvalidToken(callback)) {
      callback.accept(ClientCallback.TOKEN_INVALIDATED);
      return;
    }
    Restriction restriction = ClientCallback.getRestriction(origin);
    if (restriction.isEmpty()) {
      startService(catalog, request, origin, callback);
    } else {
      executeRestricted(catalog, request, origin, restriction);
    }
  }

  /** Writes take their restriction from {@code origin}, and reads from their site client. */
  private void executeRestricted(
      Catalog catalog,
      Request.TableRequest request,
      ClientRequest origin,
      Restriction restriction) {
    SiteClient client =
        siteClient.withRestriction(AccessPolicy.resolveRestriction(restriction, request, catalog));
    Tokens encryptingTokens = tokens.withEncryption(restriction);
    if (request instanceof Request.ReadChanges read && restriction.limitsRecords()) {
      var aliases = new FeedAliases(encryptingTokens, read);
      new RequestDispatcher(this, client, tokens)
          .startService(
              catalog,
              aliases.getInnerRequest(),
              origin,
              origin.withResponder((_, response) -> origin.accept(aliases.replaceKeys(response))));
    } else {
      new RequestDispatcher(this, client, encryptingTokens)
          .startService(catalog, request, origin, origin);
    }
  }

  private void startService(
      Catalog catalog,
      Request.TableRequest request,
      ClientRequest origin,
      Consumer<Response> callback) {
    if (request instanceof Request.Write write
        && write.idempotencyKey() != null
        && !isErasure(write)
        && catalog.getDroppedTables().contains(write.table())) {
      refuseUnlessRepeated(write, origin.withRefusal(Catalog.createTableError(write.table())));
      return;
    }
    Catalog.Table table = getTable(catalog, request);
    switch (request) {
      case Request.Get get -> gets.getRecord(get, callback);
      case Request.RecordWrite write -> writes.write(table, write, origin.size(), callback);
      case Request.Query query ->
          selectIndex(catalog, table, query.index())
              .query(query, origin.allowsStaleness(), callback);
      case Request.Count count ->
          selectIndex(catalog, table, count.index())
              .count(count, origin.allowsStaleness(), callback);
      case Request.Bulk bulk -> writes.writeBulk(table, bulk, origin.size(), callback);
      case Request.PreviewImports preview -> writes.previewImports(table, preview, callback);
      case Request.MultiGet get -> new MultiGet(siteClient, epochs, get, callback).startAttempt();
      case ReadHistory read ->
          new HistoryService(siteClient, epochs, tokens).readHistory(table, read, callback);
      case RevertJob revert ->
          new JobRevert(siteClient, catalogs, tokens, table, revert, callback).planNextRecords();
      case Request.Scan scan -> queries.scan(scan, callback);
      case Request.ListConflicts list -> queries.listConflicts(list, callback);
      case Request.ReadChanges read ->
          new ChangeFeedRead(
                  siteClient,
                  gets,
                  feedWatcher,
                  tokens,
                  directory.getLayout().actor(),
                  read,
                  callback)
              .startRead();
      case Request.PutTable put -> catalogService.putTable(catalog, put, drops, callback);
      case Request.GetTable _ -> callback.accept(describeTable(table));
      case Request.PutIndex put -> catalogService.putIndex(put, indexSwitches, callback);
      case Request.DropIndex drop ->
          catalogService.dropIndex(
              catalog, getIndex(catalog, table, drop.index()), indexSwitches, callback);
      case Request.GetIndex get ->
          catalogService.describeIndexes(
              List.of(getIndex(catalog, table, get.index())),
              indexes -> callback.accept(indexes.getFirst()));
      case Request.ListIndexes _ ->
          catalogService.describeIndexes(
              catalog.listIndexes(table.name()),
              indexes -> callback.accept(new Response.Indexes(indexes)));
    }
  }

  /** A dropped table accepts erasures, because files and other sites may still hold its records. */
  private static Catalog.Table getTable(Catalog catalog, Request.TableRequest request) {
    return isErasure(request) && catalog.getDroppedTables().contains(request.table())
        ? new Catalog.Table(request.table(), /* requiresContext= */ true)
        : catalog.getTable(request.table());
  }

  private static boolean isErasure(Request request) {
    return request instanceof Request.EraseRecord
        || (request instanceof Request.Bulk bulk && bulk.isErasure());
  }

  /** An earlier attempt of {@code write} may have been applied before its table's drop. */
  private void refuseUnlessRepeated(Request.Write write, ClientRequest refused) {
    var table = new Catalog.Table(write.table(), /* requiresContext= */ true);
    switch (write) {
      case Request.RecordWrite single -> writes.write(table, single, refused.size(), refused);
      case Request.Bulk bulk -> writes.writeBulk(table, bulk, refused.size(), refused);
    }
  }

  private IndexSelection selectIndex(Catalog catalog, Catalog.Table table, String name) {
    IndexDefinition index = getIndex(catalog, table, name);
    SnapshotRef snapshot = siteClient.snapshot();
    // A snapshot's choice must not follow the current state, or one query could get two answers.
    return snapshot == null
        ? IndexSelection.ofCurrent(queries, index, catalogs.getReplacedIndexes())
        : IndexSelection.ofSnapshot(
            queries, index, catalog.getServingIndexes().findServing(index, snapshot.actor()));
  }

  private static IndexDefinition getIndex(Catalog catalog, Catalog.Table table, String name) {
    IndexDefinition index = catalog.findIndex(table.name(), name);
    if (index == null) {
      throw new CurieException(
          ErrorCode.UNKNOWN_INDEX, "table " + table.name() + " has no index " + name);
    }
    return index;
  }

  private static Response.TableInfo describeTable(Catalog.Table table) {
    return new Response.TableInfo(
        table.name(), table.requiresContext(), table.fieldTypes(), table.historyDays());
  }

  private static Response describeTables(Catalog catalog) {
    return new Response.Tables(
        catalog.getTables().stream().map(RequestDispatcher::describeTable).toList());
  }
}
