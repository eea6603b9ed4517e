package io.curie.shard.admin;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.record.GetService;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Creates a dropped table again, without its indexes. Each write has the context of a read from
 * while the table was dropped, so it cannot undo what followed another client's recreation.
 */
record TableRecreation(
    CatalogService catalogService,
    GetService gets,
    Catalog.Table table,
    Consumer<Catalog> restart,
    Consumer<Response> callback) {
  void start(Catalog catalog) {
    readContexts(listChanges(catalog), 0, new ArrayList<>());
  }

  private List<CatalogChange> listChanges(Catalog catalog) {
    List<CatalogChange> changes = new ArrayList<>();
    catalog.getIndexes().stream()
        .filter(index -> index.table().equals(table.name()))
        .map(index -> CatalogChange.delete(Catalog.getIndexKey(index.table(), index.name())))
        .forEach(changes::add);
    changes.add(CatalogChange.put(Catalog.getTableKey(table.name()), Catalog.toDefinition(table)));
    changes.add(
        new CatalogChange(
            Catalog.getDropKey(table.name()), Catalog.RECREATED, Requirement.UNCHANGED));
    return changes;
  }

  private void readContexts(List<CatalogChange> planned, int index, List<CatalogChange> changes) {
    if (index == planned.size()) {
      catalogService.withCurrentCatalog(
          callback, catalog -> writeIfDropped(catalog, planned, changes));
      return;
    }
    CatalogChange change = planned.get(index);
    gets.getRecord(
        new Request.Get(Limits.SYSTEM_TABLE, change.key(), null),
        response -> {
          if (response instanceof Response.Found found) {
            changes.add(change.withContext(found.record().context()));
          } else if (!hasCode(response, ErrorCode.NOT_FOUND)) {
            callback.accept(response);
            return;
          } else if (change.definition() != null) {
            changes.add(new CatalogChange(change.key(), change.definition(), Requirement.ABSENT));
          }
          readContexts(planned, index + 1, changes);
        });
  }

  private void writeIfDropped(
      Catalog catalog, List<CatalogChange> planned, List<CatalogChange> changes) {
    if (!catalog.getDroppedTables().contains(table.name())
        || !planned.containsAll(listChanges(catalog))) {
      restart.accept(catalog);
    } else {
      catalogService.applyUnlessPreempted(changes, callback);
    }
  }

  private static boolean hasCode(Response response, ErrorCode code) {
    return response instanceof Response.Failure failure && failure.code() == code;
  }
}
