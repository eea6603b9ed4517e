package io.curie.shard.admin;

import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.CopyMark;
import io.curie.shard.gateway.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Creates a dropped table again. Its history is hidden, and its old indexes and options are deleted
 * unless a site that is cut off may still be using them. Those deletions have the contexts of reads
 * from while the table was dropped, so they cannot undo what followed another client's recreation.
 *
 * @param isDefault whether {@code table} must not replace a concurrent request's setting
 */
record TableRecreation(
    CatalogService catalogService,
    TableDropService drops,
    Catalog.Table table,
    boolean isDefault,
    List<CatalogChange> optionChanges,
    Consumer<Catalog> restart,
    RequestContext context,
    Consumer<Response> callback) {
  void start(Catalog catalog) {
    List<String> keys = catalog.listDroppedKeys(table.name());
    List<CopyMark> marks = catalog.listPresentCopyMarks(table.name());
    catalogService.readContexts(
        keys,
        callback,
        contexts ->
            drops
                .barrier()
                .awaitExchange(isUnused -> readFormerWrites(keys, contexts, isUnused, marks)));
  }

  /**
   * The table is found dropped and empty after this read, so none of those writes is to its
   * successor, or has left a record.
   */
  private void readFormerWrites(
      List<String> keys, Map<String, byte[]> contexts, boolean isUnused, List<CopyMark> marks) {
    String historyKey = Catalog.getHistoryKey(table.name());
    if (marks.isEmpty()
        && !contexts.containsKey(historyKey)
        && optionChanges.stream().noneMatch(change -> change.key().equals(historyKey))) {
      confirmDrop(keys, contexts, isUnused, List.of());
      return;
    }
    drops.readAppliedWrites(
        context,
        callback,
        definition -> {
          String key = Catalog.getFormerWritesKey(table.name());
          List<CatalogChange> changes = new ArrayList<>();
          changes.add(CatalogChange.put(key, definition).withContext(contexts.get(key)));
          marks.stream()
              .map(CopyMark::getWritesKey)
              .distinct()
              .forEach(writesKey -> changes.add(CatalogChange.put(writesKey, definition)));
          confirmDrop(keys, contexts, isUnused, changes);
        });
  }

  private void confirmDrop(
      List<String> keys,
      Map<String, byte[]> contexts,
      boolean isUnused,
      List<CatalogChange> firstChanges) {
    drops.withResolvedTable(
        table.name(),
        context,
        callback,
        catalog -> {
          if (catalog.getDroppedTables().contains(table.name())
              && keys.containsAll(catalog.listDroppedKeys(table.name()))) {
            // They precede the removal of the history's option, which a repeated request tests.
            List<CatalogChange> changes = new ArrayList<>(firstChanges);
            if (isUnused) {
              // The contexts preserve the mark of a concurrent copy.
              catalog.listPresentCopyMarks(table.name()).stream()
                  .map(CopyMark::getKey)
                  .filter(contexts::containsKey)
                  .map(
                      key ->
                          CatalogChange.put(key, CopyMark.State.FORMER.toDefinition())
                              .withContext(contexts.get(key)))
                  .forEach(changes::add);
            }
            changes.addAll(listChanges(catalog, contexts, isUnused));
            catalogService.applyChanges(changes, callback);
          } else {
            restart.accept(catalog);
          }
        });
  }

  private List<CatalogChange> listChanges(
      Catalog catalog, Map<String, byte[]> contexts, boolean isUnused) {
    List<CatalogChange> changes = new ArrayList<>();
    for (IndexDefinition index : catalog.listIndexes(table.name())) {
      String key = Catalog.getIndexKey(index.table(), index.name());
      if (contexts.containsKey(key)) {
        changes.add(
            isUnused
                ? CatalogChange.delete(key).withContext(contexts.get(key))
                : CatalogChange.putFallback(key, Catalog.toDefinition(index.fields())));
      }
    }
    for (String key : catalog.listOptionKeys(table.name())) {
      if (isUnused && contexts.containsKey(key)) {
        changes.add(CatalogChange.delete(key).withContext(contexts.get(key)));
      }
    }
    changes.addAll(optionChanges);
    String tableKey = Catalog.getTableKey(table.name());
    Value definition = catalog.createDefinition(table);
    if (isDefault && contexts.containsKey(tableKey)) {
      changes.add(
          CatalogChange.putIf(Requirement.UNCHANGED, tableKey, definition)
              .withContext(contexts.get(tableKey)));
    }
    changes.add(
        CatalogChange.putIf(
            isDefault ? Requirement.ABSENT : Requirement.NONE, tableKey, definition));
    changes.add(CatalogChange.put(Catalog.getDropKey(table.name()), Catalog.RECREATED));
    return changes;
  }
}
