package io.curie.shard;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.Restriction;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.AttributedWrite;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.GetQuerySchedule;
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
import io.curie.shard.admin.DroppedHistorySweeper;
import io.curie.shard.admin.IndexSwitchService;
import io.curie.shard.admin.MaintenanceService;
import io.curie.shard.admin.SiteBarrier;
import io.curie.shard.admin.SiteVerification;
import io.curie.shard.admin.TableDropService;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.query.ChangeFeedRead;
import io.curie.shard.query.FeedWatcher;
import io.curie.shard.query.IndexSelection;
import io.curie.shard.query.QueryService;
import io.curie.shard.query.SnapshotService;
import io.curie.shard.record.CopyBatch;
import io.curie.shard.record.CopyWriter;
import io.curie.shard.record.GetService;
import io.curie.shard.record.HistoryService;
import io.curie.shard.record.JobRevert;
import io.curie.shard.record.MultiGet;
import io.curie.shard.record.WriteService;
import io.curie.shard.replica.RecordRenderer;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.CallServer;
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
  private final HistoryService history;
  private final FeedWatcher feedWatcher;
  private final WriteService writes;
  private final QueryService queries;
  private final SnapshotService snapshots;
  private final CatalogPublisher publisher;
  private final CatalogService catalogService;
  private final TableDropService drops;
  private final DroppedHistorySweeper historySweeper;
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
    gets = new GetService(siteClient, localServer.records(), renderer);
    history = new HistoryService(epochs);
    feedWatcher = new FeedWatcher(siteClient, epochs);
    writes =
        new WriteService(siteClient, directory, catalogs, renderer.contextAuthenticator(), tokens);
    queries = new QueryService(siteClient, epochs, localServer.counter(), localServer.bundler());
    snapshots =
        new SnapshotService(
            siteClient, epochs, directory, tokens, queries, barrier.controlHandler());
    publisher = new CatalogPublisher(siteClient, directory, catalogs, barrier.controlHandler());
    catalogService = new CatalogService(publisher, gets, new CatalogWriter(writes));
    indexSwitches = new IndexSwitchService(catalogService, directory, epochs);
    catalogs.getReplacedIndexes().setSwitchWriter(indexSwitches::switchToSuccessor);
    drops = new TableDropService(siteClient, catalogService, barrier);
    historySweeper = new DroppedHistorySweeper(siteClient, directory, catalogService);
    credentials = createCredentialService(catalogService);
    maintenance = new MaintenanceService(siteClient, directory, epochs, catalogs);
  }

  /** Starts {@code request}, which is that of {@code origin} without its versions. */
  void dispatch(Request request, ClientRequest origin) {
    CatalogService definitions =
        Request.Keyed.acceptsRequest(request)
            ? new CatalogService(publisher, gets, createWriter(request, origin))
            : catalogService;
    startOperation(request, origin, definitions);
  }

  private CatalogWriter createWriter(Request request, ClientRequest origin) {
    return new CatalogWriter(writes, request, origin.context()::hasExpired);
  }

  /** Starts {@code request}, whose changes of the catalog go through {@code definitions}. */
  private void startOperation(Request request, ClientRequest origin, CatalogService definitions) {
    RequestContext context = origin.context();
    try {
      checkDeadline(origin);
      switch (request) {
        case Request.PutTable put ->
            drops.withResolvedTable(
                put.table(),
                context,
                origin,
                catalog -> definitions.putTable(catalog, put, drops, context, origin));
        case Request.TableRequest tableRequest -> resolveTable(tableRequest, origin, definitions);
        case Request.ListTables _ ->
            drops.withResolvedTables(
                context, origin, catalog -> origin.accept(describeTables(catalog)));
        case Request.Admin admin -> executeAdmin(admin, origin, definitions);
        case AttributedWrite write -> startOperation(write.request(), origin, definitions);
        case Request.Keyed keyed -> dispatchKeyed(keyed, origin, definitions);
        case SnapshotRequest.Open open -> snapshots.openSnapshot(open, origin);
        case SnapshotRequest.Close close -> snapshots.closeSnapshot(close, origin);
        case SnapshotRequest.Read read ->
            startOperation(
                read.request(),
                origin.withContext(context.withSnapshot(snapshots.useSnapshot(read.snapshot()))),
                definitions);
        case GetQuerySchedule _ -> origin.accept(queries.getSchedule());
        case Request.After _, Request.GetTopology _ ->
            throw new IllegalArgumentException("the router serves " + request.getClass());
      }
    } catch (CurieException e) {
      origin.accept(Response.Failure.of(e));
    }
  }

  private void dispatchKeyed(
      Request.Keyed keyed, ClientRequest origin, CatalogService definitions) {
    if (keyed.request() instanceof Request.Admin admin && !admin.changesCatalog()) {
      executeAdmin(admin, origin, definitions);
      return;
    }
    CatalogWriter writer = createWriter(keyed, origin);
    var attempt = new CatalogService(publisher, gets, writer);
    Response success = findSingleChangeResult(keyed.request());
    startOperation(
        keyed.request(),
        origin.withResponder(
            (_, response) -> {
              if (success != null
                  && response instanceof Response.Failure refusal
                  && !LeaderWrite.isTransient(refusal.code())) {
                attempt.refuseUnlessRepeated(refusal, success, origin);
              } else {
                writer.finishAttempt(response, origin);
              }
            }),
        attempt);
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

  private void executeAdmin(
      Request.Admin request, ClientRequest origin, CatalogService definitions) {
    AdminOperation operation = request.findOperation();
    if (operation == null) {
      throw CurieException.invalidRequest("unknown operation " + request.operation());
    }
    var arguments = new AdminArguments(request.arguments());
    switch (operation.getService()) {
      case MAINTENANCE -> maintenance.execute(operation, arguments, request.payload(), origin);
      case COPIES -> {
        CopyBatch batch = CopyBatch.fromBytes(request.payload());
        drops.withResolvedTable(
            batch.table(),
            origin.context(),
            origin,
            catalog ->
                new CopyWriter(
                        catalogs, catalog.getTable(batch.table()), batch, origin.context(), origin)
                    .startWrites());
      }
      case CREDENTIALS ->
          createCredentialService(definitions).execute(operation, arguments, origin);
      case VERIFICATION ->
          SiteVerification.execute(
              origin.context().createCancellableClient(), operation, arguments, origin);
      case TABLE_DROPS -> {
        if (operation == AdminOperation.TABLE_DROP) {
          drops.dropTable(definitions, arguments, origin.context(), origin);
        } else if (operation == AdminOperation.TABLE_PURGE_HISTORY) {
          historySweeper.purgeHistory(origin);
        } else if (operation == AdminOperation.TABLE_DECLARE_ORIGIN) {
          definitions.declareOrigin(arguments, origin);
        } else {
          definitions.markCopy(arguments, origin);
        }
      }
      case COORDINATOR -> throw new IllegalArgumentException("the router serves " + operation);
    }
  }

  private CredentialService createCredentialService(CatalogService definitions) {
    return new CredentialService(definitions, directory, siteClient.environment().siteClock());
  }

  void confirmSuspendedTokens() {
    credentials.confirmSuspendedTokens(catalogs.get().getCredentials());
  }

  void sweepDroppedHistory() {
    historySweeper.sweepIfDue(catalogs.get());
  }

  void recordBootstrapSetting(BootstrapSetting setting) {
    credentials.recordBootstrapSetting(
        catalogs.get().getCredentials(), siteClient.environment().address().node(), setting);
  }

  private static void checkDeadline(ClientRequest origin) {
    if (origin.context().hasExpired()) {
      throw CallServer.EXPIRED.toException();
    }
  }

  private void resolveTable(
      Request.TableRequest request, ClientRequest origin, CatalogService definitions) {
    if (request.table().equals(Limits.SYSTEM_TABLE)) {
      throw CurieException.invalidRequest("table " + Limits.SYSTEM_TABLE + " is reserved");
    }
    SnapshotRef snapshot = origin.context().getSnapshot();
    if (snapshot == null) {
      resolveInCurrentCatalog(request, origin, definitions);
      return;
    }
    // A read of records needs only its table's name, and so no other partition's majority.
    Catalog cached = catalogs.get();
    if (!(request instanceof Request.Query || request instanceof Request.Count)
        && canUseCached(cached, request)) {
      if (catalogs.isFresh()) {
        execute(cached, request, origin, definitions);
      } else {
        // The fresh copy can have a drop of the table that followed the snapshot.
        catalogService.withFreshCatalog(
            origin,
            fresh -> {
              checkDeadline(origin);
              execute(canUseCached(fresh, request) ? fresh : cached, request, origin, definitions);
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
              execute(frozen, request, origin, definitions);
            } else {
              resolveInCurrentCatalog(request, origin, definitions);
            }
          } catch (CurieException e) {
            origin.accept(Response.Failure.of(e));
          }
        },
        origin);
  }

  private void resolveInCurrentCatalog(
      Request.TableRequest request, ClientRequest origin, CatalogService definitions) {
    if (catalogs.isFresh() && canUseCached(catalogs.get(), request)) {
      execute(catalogs.get(), request, origin, definitions);
      return;
    }
    Consumer<Catalog> action =
        catalog -> {
          checkDeadline(origin);
          execute(catalog, request, origin, definitions);
        };
    catalogService.withFreshCatalog(
        origin,
        cached -> {
          if (canUseCached(cached, request)) {
            action.accept(cached);
          } else {
            drops.withResolvedTable(request.table(), origin.context(), origin, action);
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
      CatalogService definitions) {
    // A wait for the definitions may have brought a restriction of the token.
    RequestContext context = origin.context();
    if (request instanceof Request.Write && context.hasInvalidToken()) {
      origin.accept(Caller.TOKEN_INVALIDATED);
    } else if (context.getRestriction().isEmpty()) {
      startService(catalog, request, origin, definitions);
    } else {
      Restriction remaining =
          AccessPolicy.resolveRestriction(context.getRestriction(), request, catalog);
      startService(
          catalog,
          request,
          origin.withContext(context.withRemainingRestriction(remaining)),
          definitions);
    }
  }

  private void startService(
      Catalog catalog,
      Request.TableRequest request,
      ClientRequest origin,
      CatalogService definitions) {
    if (request instanceof Request.Write write
        && write.idempotencyKey() != null
        && !isErasure(write)
        && catalog.getDroppedTables().contains(write.table())) {
      refuseUnlessRepeated(write, origin.withRefusal(Catalog.createTableError(write.table())));
      return;
    }
    Catalog.Table table = getTable(catalog, request);
    RequestContext context = origin.context();
    switch (request) {
      case Request.Get get -> gets.getRecord(get, context, origin);
      case Request.RecordWrite write -> writes.write(table, write, origin.size(), context, origin);
      case Request.Query query ->
          selectIndex(catalog, table, query.index(), context).query(query, context, origin);
      case Request.Count count ->
          selectIndex(catalog, table, count.index(), context).count(count, context, origin);
      case Request.Bulk bulk -> writes.writeBulk(table, bulk, origin.size(), context, origin);
      case Request.PreviewImports preview -> writes.previewImports(table, preview, context, origin);
      case Request.MultiGet get -> new MultiGet(epochs, get, context, origin).startAttempt();
      case ReadHistory read -> history.readHistory(table, read, context, origin);
      case RevertJob revert ->
          new JobRevert(catalogs, table, revert, context, origin).planNextRecords();
      case Request.Scan scan -> queries.scan(scan, context, origin);
      case Request.ListConflicts list -> queries.listConflicts(list, context, origin);
      case Request.ReadChanges read -> readChanges(read, context, origin);
      case Request.PutTable put -> definitions.putTable(catalog, put, drops, context, origin);
      case Request.GetTable _ -> origin.accept(describeTable(table));
      case Request.PutIndex put -> definitions.putIndex(put, indexSwitches, origin);
      case Request.DropIndex drop ->
          definitions.dropIndex(
              catalog, getIndex(catalog, table, drop.index()), indexSwitches, origin);
      case Request.GetIndex get ->
          catalogService.describeIndexes(
              List.of(getIndex(catalog, table, get.index())),
              indexes -> origin.accept(indexes.getFirst()));
      case Request.ListIndexes _ ->
          catalogService.describeIndexes(
              catalog.listIndexes(table.name()),
              indexes -> origin.accept(new Response.Indexes(indexes)));
    }
  }

  /** The feed of a token that is limited to some records has aliases in place of others' keys. */
  private void readChanges(
      Request.ReadChanges read, RequestContext context, Consumer<Response> callback) {
    int actor = directory.getLayout().actor();
    if (context.getRestriction().limitsRecords()) {
      var aliases = new FeedAliases(context.getCursorTokens(), read);
      new ChangeFeedRead(
              gets,
              feedWatcher,
              tokens,
              actor,
              aliases.getInnerRequest(),
              context,
              response -> callback.accept(aliases.replaceKeys(response)))
          .startRead();
    } else {
      new ChangeFeedRead(
              gets, feedWatcher, context.getCursorTokens(), actor, read, context, callback)
          .startRead();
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
      case Request.RecordWrite single ->
          writes.write(table, single, refused.size(), refused.context(), refused);
      case Request.Bulk bulk ->
          writes.writeBulk(table, bulk, refused.size(), refused.context(), refused);
    }
  }

  private IndexSelection selectIndex(
      Catalog catalog, Catalog.Table table, String name, RequestContext context) {
    IndexDefinition index = getIndex(catalog, table, name);
    SnapshotRef snapshot = context.getSnapshot();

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
