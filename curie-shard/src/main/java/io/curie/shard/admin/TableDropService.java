package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.rpc.ClientCallback;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Drops tables. A drop deletes no record: it hides a table for as long as the table is empty. So a
 * write that the drop did not see, in any site, brings the table back with its indexes.
 */
public record TableDropService(
    SiteClient siteClient, CatalogService catalogService, SiteBarrier barrier) {
  private static final int CONCURRENT_SCAN_COUNT = 64;

  /** Drops a table through {@code requestService}, which has the request's idempotency key. */
  public void dropTable(
      CatalogService requestService, AdminArguments arguments, Consumer<Response> callback) {
    arguments.checkNames("table");
    String table = arguments.getString("table");
    var marker = CatalogChange.put(Catalog.getDropKey(table), Value.from(List.of()));
    var refusal =
        new Failure(
            ErrorCode.PRECONDITION_FAILED, "table " + table + " has records; delete them first");
    withResolvedDrops(
        table::equals,
        callback,
        catalog ->
            checkEmpty(
                catalog.getTable(table).name(),
                callback,
                isEmpty -> {
                  if (isEmpty) {
                    requestService.applyChanges(List.of(marker), Map.of(), callback);
                  } else {
                    callback.accept(refusal);
                  }
                }));
  }

  /**
   * Like {@link CatalogService#withCurrentCatalog}, but first undoes the drop of each of {@code
   * tables} that has a record.
   */
  public void withResolvedDrops(
      Predicate<String> tables, Consumer<Response> callback, Consumer<Catalog> action) {
    catalogService.withCurrentCatalog(
        callback,
        catalog -> {
          List<String> dropped = catalog.getDroppedTables().stream().filter(tables).toList();
          if (dropped.isEmpty()) {
            action.accept(catalog);
          } else {
            Runnable finish = () -> catalogService.withCurrentCatalog(callback, action);
            findCandidates(
                dropped, callback, candidates -> resolveDrops(candidates, callback, finish));
          }
        });
  }

  /** Omits the {@code tables} without a row, at a cost that does not depend on their number. */
  private void findCandidates(
      List<String> tables, Consumer<Response> onFailure, Consumer<List<String>> onSuccess) {
    if (tables.size() == 1) {
      onSuccess.accept(tables);
      return;
    }
    var partitions = new BitSet();
    partitions.set(0, siteClient.environment().cluster().partitionCount());
    Scatter.start(
        siteClient,
        /* reservation= */ null,
        partitions,
        ReplicaReply.Tables.class,
        ReplicaRequest.ListStoredTables::new,
        parts -> {
          Set<String> stored = new HashSet<>();
          parts.forEach(part -> stored.addAll(part.reply().names()));
          onSuccess.accept(tables.stream().filter(stored::contains).toList());
        },
        onFailure);
  }

  private void resolveDrops(List<String> tables, Consumer<Response> onFailure, Runnable onSuccess) {
    if (tables.isEmpty()) {
      onSuccess.run();
      return;
    }
    List<String> batch = tables.subList(0, Math.min(tables.size(), CONCURRENT_SCAN_COUNT));
    List<Response> results = new ArrayList<>();
    Consumer<Response> onResult =
        ClientCallback.wrap(
            onFailure,
            result -> {
              results.add(result);
              if (results.size() < batch.size()) {
                return;
              }
              results.removeIf(Response.Done.class::isInstance);
              if (!results.isEmpty()) {
                onFailure.accept(results.getFirst());

              } else {
                resolveDrops(tables.subList(batch.size(), tables.size()), onFailure, onSuccess);
              }
            });
    batch.forEach(
        table -> resolveDrop(table, onResult, () -> onResult.accept(new Response.Done())));
  }

  private void resolveDrop(String table, Consumer<Response> onFailure, Runnable onSuccess) {
    checkEmpty(
        table,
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

  private void checkEmpty(String table, Consumer<Response> onFailure, Consumer<Boolean> onSuccess) {
    new EmptinessCheck(siteClient.forClient(onFailure), table, onFailure, onSuccess).startScan();
  }
}
