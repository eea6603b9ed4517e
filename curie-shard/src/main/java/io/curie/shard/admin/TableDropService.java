package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.VersionVector;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.FormerWrites;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Drops tables. A drop deletes no record: it hides a table for as long as the table is empty. So a
 * write that the drop did not see, in any site, brings the table back with its indexes. The history
 * of the writes that it did see is removed; see {@link DroppedHistorySweeper}.
 */
public record TableDropService(
    SiteClient siteClient, CatalogService catalogService, SiteBarrier barrier) {
  private static final int CONCURRENT_SCAN_COUNT = 64;

  /** Drops a table through {@code requestService}, which has the request's idempotency key. */
  public void dropTable(
      CatalogService requestService,
      AdminArguments arguments,
      RequestContext context,
      Consumer<Response> callback) {
    arguments.checkNames("table");
    String table = arguments.getString("table");
    var marker = CatalogChange.put(Catalog.getDropKey(table), Value.from(List.of()));
    var refusal =
        new Failure(
            ErrorCode.PRECONDITION_FAILED, "table " + table + " has records; delete them first");
    withResolvedTable(
        table,
        context,
        callback,
        catalog ->
            planHistoryRemoval(
                catalog,
                catalog.getTable(table).name(),
                context,
                callback,
                changes ->
                    checkEmpty(
                        table,
                        context,
                        callback,
                        isEmpty -> {
                          if (isEmpty) {
                            changes.add(marker);
                            requestService.applyChanges(changes, Map.of(), callback);
                          } else {
                            callback.accept(refusal);
                          }
                        })));
  }

  /**
   * Plans the change that ends the history of {@code table}, if it can have one. The table must be
   * found empty afterward, so that none of those writes has left a record.
   */
  private void planHistoryRemoval(
      Catalog catalog,
      String table,
      RequestContext context,
      Consumer<Response> onFailure,
      Consumer<List<CatalogChange>> onSuccess) {
    String historyKey = Catalog.getHistoryKey(table);
    String key = Catalog.getFormerWritesKey(table);
    catalogService.readContexts(
        List.of(historyKey, key),
        onFailure,
        contexts -> {
          List<CatalogChange> changes = new ArrayList<>();
          if (!contexts.containsKey(historyKey) && catalog.listPresentCopyMarks(table).isEmpty()) {
            onSuccess.accept(changes);
            return;
          }
          readAppliedWrites(
              context,
              onFailure,
              definition -> {
                changes.add(CatalogChange.put(key, definition).withContext(contexts.get(key)));
                onSuccess.accept(changes);
              });
        });
  }

  /** Reads what all partitions have applied, as the definition of {@link FormerWrites}. */
  void readAppliedWrites(
      RequestContext context, Consumer<Response> onFailure, Consumer<Value> onSuccess) {
    Scatter.start(
        context.addCancellation(siteClient),
        /* reservation= */ null,
        siteClient.getAllPartitions(),
        ReplicaReply.Sequences.class,
        ReplicaRequest.ReadSequences::new,
        parts -> {
          Map<Integer, VersionVector> sequences = new TreeMap<>();
          parts.forEach(part -> sequences.putAll(part.reply().sequencesByPartition()));
          onSuccess.accept(new FormerWrites(List.copyOf(sequences.values())).toDefinition());
        },
        onFailure);
  }

  /**
   * Like {@link CatalogService#withCurrentCatalog}, but first undoes the drop of {@code table} if
   * that has a record. If it stays dropped, {@code action} gets its definitions and no others.
   */
  public void withResolvedTable(
      String table, RequestContext context, Consumer<Response> callback, Consumer<Catalog> action) {
    withTable(
        table,
        context,
        callback,
        catalog -> {
          if (catalog.getDroppedTables().contains(table)) {
            resolveDrop(
                table, context, callback, () -> withTable(table, context, callback, action));
          } else {
            action.accept(catalog);
          }
        });
  }

  /** Like {@link #withResolvedTable}, for all tables. The catalog omits the dropped ones. */
  public void withResolvedTables(
      RequestContext context, Consumer<Response> callback, Consumer<Catalog> action) {
    catalogService.withCurrentCatalog(
        callback,
        catalog -> {
          if (catalog.omitsDroppedTables()) {
            Runnable finish = () -> catalogService.withCurrentCatalog(callback, action);
            findCandidates(
                catalog,
                callback,
                candidates -> resolveDrops(candidates, context, callback, finish));
          } else {
            action.accept(catalog);
          }
        });
  }

  private void withTable(
      String table, RequestContext context, Consumer<Response> callback, Consumer<Catalog> action) {
    catalogService.withCurrentCatalog(
        callback,
        catalog -> {
          if (catalog.findTable(table) != null || !catalog.omitsDroppedTables()) {
            action.accept(catalog);
            return;
          }
          readTable(
              context.addCancellation(siteClient),
              table,
              callback,
              own -> {
                if (own.findTable(table) != null) {
                  withTable(
                      table, context, callback, action); // It was created after the first read.
                } else {
                  action.accept(own.getDroppedTables().isEmpty() ? catalog : own);
                }
              });
        });
  }

  /** {@code callback} receives the failure of the read, or the one that {@code action} throws. */
  static void readTable(
      SiteClient client, String table, Consumer<Response> callback, Consumer<Catalog> action) {
    Scatter.start(
        client,
        Partitioner.SYSTEM_PARTITION,
        ReplicaReply.Definitions.class,
        new ReplicaRequest.ReadTable(table),
        reply -> {
          try {
            action.accept(new Catalog(Objects.requireNonNull(reply.definitions())));
          } catch (CurieException e) {
            callback.accept(Failure.of(e));
          }
        },
        callback);
  }

  /** Finds the users' tables that have rows, but are not in {@code catalog}. */
  private void findCandidates(
      Catalog catalog, Consumer<Response> onFailure, Consumer<List<String>> onSuccess) {
    var partitions = new BitSet();
    partitions.set(0, siteClient.environment().cluster().partitionCount());
    Scatter.start(
        siteClient,
        /* reservation= */ null,
        partitions,
        ReplicaReply.Tables.class,
        ReplicaRequest.ListStoredTables::new,
        parts -> {
          onSuccess.accept(
              parts.stream()
                  .flatMap(part -> part.reply().names().stream())
                  .filter(table -> !table.startsWith("_") && catalog.findTable(table) == null)
                  .distinct()
                  .sorted()
                  .toList());
        },
        onFailure);
  }

  private void resolveDrops(
      List<String> tables,
      RequestContext context,
      Consumer<Response> onFailure,
      Runnable onSuccess) {
    if (tables.isEmpty()) {
      onSuccess.run();
      return;
    }
    List<String> batch = tables.subList(0, Math.min(tables.size(), CONCURRENT_SCAN_COUNT));
    List<Response> results = new ArrayList<>();
    Consumer<Response> onResult =
        result -> {
          results.add(result);
          if (results.size() < batch.size()) {
            return;
          }
          results.removeIf(Response.Done.class::isInstance);
          if (!results.isEmpty()) {
            onFailure.accept(results.getFirst());

          } else {
            resolveDrops(
                tables.subList(batch.size(), tables.size()), context, onFailure, onSuccess);
          }
        };
    batch.forEach(
        table ->
            resolveCandidate(table, context, onResult, () -> onResult.accept(new Response.Done())));
  }

  /** Only a record that is found after the marker undoes the drop, so it is looked for again. */
  private void resolveCandidate(
      String table, RequestContext context, Consumer<Response> onFailure, Runnable onSuccess) {
    checkEmpty(
        table,
        context,
        onFailure,
        isEmpty -> {
          if (isEmpty) {
            onSuccess.run();
          } else {
            withResolvedTable(table, context, onFailure, _ -> onSuccess.run());
          }
        });
  }

  private void resolveDrop(
      String table, RequestContext context, Consumer<Response> onFailure, Runnable onSuccess) {
    checkEmpty(
        table,
        context,
        onFailure,
        isEmpty -> {
          if (isEmpty) {
            onSuccess.run();
            return;
          }
          catalogService.applyChanges(
              List.of(CatalogChange.delete(Catalog.getDropKey(table))),
              response -> {
                if (response instanceof Failure) {
                  onFailure.accept(response);
                } else {
                  onSuccess.run();
                }
              });
        });
  }

  private void checkEmpty(
      String table,
      RequestContext context,
      Consumer<Response> onFailure,
      Consumer<Boolean> onSuccess) {
    new EmptinessCheck(context.addCancellation(siteClient), table, onFailure, onSuccess)
        .startScan();
  }
}
