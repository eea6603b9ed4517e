package io.curie.shard.admin;

import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Creates a dropped table again. Its old indexes and options are deleted, and its history hidden,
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
    Consumer<Response> callback) {
  void start(Catalog catalog) {
    List<String> keys = catalog.listDroppedKeys(table.name());
    catalogService.readContexts(
        keys,
        callback,
        contexts ->
            drops.barrier().awaitExchange(isUnused -> confirmDrop(keys, contexts, isUnused)));
  }

  private void confirmDrop(List<String> keys, Map<String, byte[]> contexts, boolean isUnused) {
    drops.withResolvedDrops(
        table.name()::equals,
        callback,
        catalog -> {
          if (catalog.getDroppedTables().contains(table.name())
              && keys.containsAll(catalog.listDroppedKeys(table.name()))) {
            catalogService.applyChanges(listChanges(catalog, contexts, isUnused), callback);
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
    // It precedes the removal of the history's option, so that a repeated request still sees that.
    if (isUnused && contexts.containsKey(Catalog.getHistoryKey(table.name()))) {
      String key = Catalog.getGenerationKey(table.name(), catalog.getGeneration(table.name()) + 1);
      changes.add(CatalogChange.put(key, Value.from(List.of())));
    }
    for (String key : catalog.listOptionKeys(table.name())) {
      if (isUnused && contexts.containsKey(key)) {
        changes.add(CatalogChange.delete(key).withContext(contexts.get(key)));
      }
    }
    changes.addAll(optionChanges);
    String tableKey = Catalog.getTableKey(table.name());
    Value definition = Catalog.toDefinition(table);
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
