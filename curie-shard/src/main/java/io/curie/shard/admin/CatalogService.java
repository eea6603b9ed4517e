package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.CopyMark;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.record.GetService;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads and changes the definitions in the catalog. A request that changes nothing writes nothing,
 * because the write would undo a concurrent change from another site. The exception is an explicit
 * {@code require_context: true}, which must win.
 */
public final class CatalogService {
  private final CatalogPublisher publisher;
  private final SiteClient siteClient;
  private final CatalogCache catalogs;
  private final GetService gets;
  private final CatalogWriter writer;

  public CatalogService(CatalogPublisher publisher, GetService gets, CatalogWriter writer) {
    this.gets = gets;
    this.publisher = publisher;
    siteClient = publisher.siteClient();
    catalogs = publisher.catalogs();
    this.writer = writer;
  }

  /**
   * Runs {@code action} with every definition that the site had before this call. {@code callback}
   * receives the failure if there is no such catalog, or if the action throws one.
   */
  public void withCurrentCatalog(Consumer<Response> callback, Consumer<Catalog> action) {
    catalogs.refresh(isCurrent -> runWithCatalog(isCurrent, callback, action));
  }

  /** Like {@link #withCurrentCatalog}, but any fresh copy suffices. */
  public void withFreshCatalog(Consumer<Response> callback, Consumer<Catalog> action) {
    catalogs.awaitFreshCopy(isFresh -> runWithCatalog(isFresh, callback, action));
  }

  private void runWithCatalog(
      boolean isUsable, Consumer<Response> callback, Consumer<Catalog> action) {
    if (!isUsable) {
      callback.accept(Scatter.createNoQuorumFailure(Partitioner.SYSTEM_PARTITION));
      return;
    }
    try {
      action.accept(catalogs.get());
    } catch (CurieException e) {
      callback.accept(Failure.of(e));
    }
  }

  /** Declares a table, given the current {@code catalog}. */
  public void putTable(
      Catalog catalog,
      Request.PutTable request,
      TableDropService drops,
      RequestContext context,
      Consumer<Response> callback) {
    var table = new Catalog.Table(request.table(), !Boolean.FALSE.equals(request.requireContext()));
    boolean isDefault = request.requireContext() == null;
    Catalog.Table existing = catalog.findTable(table.name());
    List<CatalogChange> optionChanges = CatalogChange.listOptionChanges(request, existing);
    if (existing != null
        && (isDefault || (!existing.requiresContext() && !table.requiresContext()))) {
      applyChanges(optionChanges, callback);
    } else if (catalog.getDroppedTables().contains(table.name())) {
      new TableRecreation(
              this,
              drops,
              table,
              isDefault,
              optionChanges,
              current -> putTable(current, request, drops, context, callback),
              context,
              callback)
          .start(catalog);
    } else {
      List<CatalogChange> changes = new ArrayList<>(optionChanges);
      List<Integer> retiredActors = publisher.directory().getLayout().endedActors().retired();
      if (existing == null && !retiredActors.isEmpty()) {
        String key = Catalog.getFormerActorsKey(table.name());
        changes.add(CatalogChange.putIf(Requirement.ABSENT, key, Value.from(retiredActors)));
      }
      declareTable(catalog, table, isDefault, changes, callback);
    }
  }

  /**
   * A default setting is written only if no other declaration has arrived since the catalog's read.
   */
  private void declareTable(
      Catalog catalog,
      Catalog.Table table,
      boolean isDefault,
      List<CatalogChange> optionChanges,
      Consumer<Response> callback) {
    Requirement require = isDefault ? Requirement.ABSENT : Requirement.NONE;
    String key = Catalog.getTableKey(table.name());
    // The options come first, so that no write finds the table without them.
    List<CatalogChange> changes = new ArrayList<>(optionChanges);
    changes.add(CatalogChange.putIf(require, key, catalog.createDefinition(table)));
    applyChanges(changes, callback);
  }

  /** Reads {@code keys} in order, and calls back with the contexts of those that exist. */
  void readContexts(
      List<String> keys, Consumer<Response> onFailure, Consumer<Map<String, byte[]>> onSuccess) {
    readContexts(keys.iterator(), new HashMap<>(), onFailure, onSuccess);
  }

  private void readContexts(
      Iterator<String> keys,
      Map<String, byte[]> contexts,
      Consumer<Response> onFailure,
      Consumer<Map<String, byte[]>> onSuccess) {
    if (!keys.hasNext()) {
      onSuccess.accept(contexts);
      return;
    }
    String key = keys.next();
    gets.getCatalogRecord(
        key,
        response -> {
          if (response instanceof Response.Found found) {
            contexts.put(key, found.record().context());
          } else if (!(response instanceof Failure failure)
              || failure.code() != ErrorCode.NOT_FOUND) {
            onFailure.accept(response);
            return;
          }
          siteClient
              .environment()
              .scheduler()
              .defer(() -> readContexts(keys, contexts, onFailure, onSuccess));
        });
  }

  /**
   * Answers a request of one change that the present catalog refuses. Its own earlier attempt may
   * be the cause, in which case {@code callback} gets {@code success}.
   */
  public void refuseUnlessRepeated(Failure refusal, Response success, Consumer<Response> callback) {
    runIfRepeated(
        () ->
            publisher.publishChanges(
                response -> callback.accept(response instanceof Failure ? response : success)),
        refusal,
        callback);
  }

  /**
   * Records that a table holds records of another one, so that erasures' statuses name it. With
   * {@code requires_mark}, it changes nothing: it refuses a table that is no copy from that {@code
   * backup}, and otherwise tells whether that copy is running.
   */
  public void markCopy(AdminArguments arguments, Consumer<Response> callback) {
    arguments.checkNames("table", "source", "backup", "is_running", "requires_mark");
    boolean requiresMark = arguments.getFlag("requires_mark");
    String table = arguments.getString("table");
    String source = arguments.getString("source");
    Limits.checkName("source", source);
    var mark =
        new CopyMark(
            table,
            source,
            arguments.contains("backup")
                ? Long.toHexString(Catalog.computeDigest(Value.of(arguments.getString("backup"))))
                : null,
            arguments.getFlag("is_running") ? CopyMark.State.RUNNING : CopyMark.State.FINISHED);
    withCurrentCatalog(
        callback,
        catalog -> {
          catalog.getTable(table);
          List<CopyMark> marks = catalog.listPresentCopyMarks(table);
          if (requiresMark
              && marks.stream().map(CopyMark::getKey).noneMatch(mark.getKey()::equals)) {
            throw new CurieException(
                ErrorCode.PRECONDITION_FAILED,
                "table %s exists, and is not a copy from this backup; choose an unused name"
                    .formatted(table));
          }
          if (requiresMark) {
            boolean isRunning =
                marks.contains(
                    new CopyMark(table, source, mark.backupDigest(), CopyMark.State.RUNNING));
            callback.accept(new Response.Admin(Value.from(Map.of("is_running", isRunning))));
            return;
          }
          // A copy that finishes also ends an interrupted one from another backup.
          Stream<CopyMark> runningMarks =
              marks.stream()
                  .filter(
                      other ->
                          other.source().equals(source) && other.state() == CopyMark.State.RUNNING);
          List<CatalogChange> changes =
              Stream.concat(Stream.of(mark), runningMarks)
                  .map(CopyMark::getKey)
                  .distinct()
                  .map(key -> CatalogChange.put(key, mark.state().toDefinition()))
                  .toList();
          applyChanges(changes, Map.of("origins", catalog.listOrigins(source)), callback);
        });
  }

  /**
   * Records that earlier releases copied no table other than the {@code sources} into {@code
   * table}, which may be dropped if such a release declared it. It deletes no mark.
   */
  public void declareOrigin(AdminArguments arguments, Consumer<Response> callback) {
    arguments.checkNames("table", "sources");
    String table = arguments.getString("table");
    List<String> sources = arguments.getStrings("sources");
    if (sources.contains(table)) {
      throw CurieException.invalidRequest("table " + table + " cannot be a copy of itself");
    }
    withCurrentCatalog(
        callback,
        catalog -> {
          Stream.concat(Stream.of(table), sources.stream())
              .filter(name -> !catalog.isEarlierReleaseTable(name))
              .forEach(catalog::getTable);
          List<CatalogChange> changes = new ArrayList<>();
          for (String source : sources) {
            var mark = new CopyMark(table, source, null, CopyMark.State.FINISHED);
            changes.add(
                CatalogChange.putIf(
                    Requirement.ABSENT, mark.getKey(), mark.state().toDefinition()));
          }
          // This comes last, so that an interrupted request leaves the table a possible copy.
          changes.add(CatalogChange.put(Catalog.getOriginKey(table), Value.from(List.of())));
          applyChanges(changes, Map.of(), callback);
        });
  }

  public void putIndex(
      Request.PutIndex request, IndexSwitchService switches, Consumer<Response> callback) {
    var index = new IndexDefinition(request.table(), request.index(), request.fields());
    String key = Catalog.getIndexKey(index.table(), index.name());
    var change = CatalogChange.put(key, Catalog.toDefinition(index.fields()));
    withCurrentCatalog(
        callback,
        catalog -> {
          IndexDefinition existing = catalog.findIndex(index.table(), index.name());
          if (existing == null
              && catalog.getIndexes().stream()
                      .filter(other -> other.table().equals(index.table()))
                      .count()
                  >= Limits.MAX_TABLE_INDEX_COUNT) {
            throw CurieException.tooLarge(
                "table "
                    + index.table()
                    + " already has "
                    + Limits.MAX_TABLE_INDEX_COUNT
                    + " indexes, which is the maximum");
          }
          if (existing == null) {
            switches.deleteRecords(catalog, index, applyAfterSuccess(change, callback));
          } else if (index.equals(existing)) {
            applyChanges(List.of(), callback);
          } else {
            switches.prepareReplacement(catalog, existing, applyAfterSuccess(change, callback));
          }
        });
  }

  public void dropIndex(
      Catalog catalog,
      IndexDefinition index,
      IndexSwitchService switches,
      Consumer<Response> callback) {
    var change = CatalogChange.delete(Catalog.getIndexKey(index.table(), index.name()));
    switches.deleteRecords(catalog, index, applyAfterSuccess(change, callback));
  }

  private Consumer<Response> applyAfterSuccess(CatalogChange change, Consumer<Response> callback) {
    return response -> {
      if (response instanceof Failure) {
        callback.accept(response);
      } else {
        applyChanges(List.of(change), callback);
      }
    };
  }

  /** Describes {@code indexes}. One is ready if all shards that answer have built it. */
  public void describeIndexes(
      List<IndexDefinition> indexes, Consumer<List<Response.IndexInfo>> callback) {
    publisher.syncAllShards(
        /* awaitsBuild= */ false,
        (building, _) ->
            callback.accept(
                indexes.stream()
                    .map(
                        index ->
                            new Response.IndexInfo(
                                index.name(), index.fields(), !building.contains(index)))
                    .toList()));
  }

  /**
   * Writes {@code changes} in order up to the first failure, and responds once every reachable
   * shard of the site uses them, and no other serves with a copy without them.
   */
  void applyChanges(List<CatalogChange> changes, Consumer<Response> callback) {
    writer.writeChanges(changes, () -> publisher.publishChanges(callback), callback);
  }

  /** Applies the {@code changes} of an administrative operation that returns {@code result}. */
  void applyChanges(
      List<CatalogChange> changes, Map<String, ?> result, Consumer<Response> callback) {
    applyChanges(
        changes,
        response ->
            callback.accept(
                response instanceof Failure ? response : new Response.Admin(Value.from(result))));
  }

  /** Writes {@code changes}, which the shards notice at their next refresh. */
  void writeChanges(List<CatalogChange> changes, Consumer<Response> callback) {
    writer.writeChanges(changes, () -> callback.accept(new Response.Done()), callback);
  }

  /** See {@link CatalogWriter#runIfRepeated}. */
  void runIfRepeated(Runnable action, Failure refusal, Consumer<Response> callback) {
    writer.runIfRepeated(action, refusal, callback);
  }
}
