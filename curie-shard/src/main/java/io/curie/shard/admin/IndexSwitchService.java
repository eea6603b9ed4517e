package io.curie.shard.admin;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.ServingIndexes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes the {@link ServingIndexes}. Its writes may be repeated, so {@code catalogService} is that
 * of background tasks, and a request's idempotency key does not cover them.
 */
public record IndexSwitchService(
    CatalogService catalogService, SiteDirectory directory, EpochService epochs) {

  /** Keeps {@code existing} in force until each site has built the definition that replaces it. */
  void prepareReplacement(Catalog catalog, IndexDefinition existing, Consumer<Response> callback) {
    catalogService.writeChanges(
        listActors().stream()
            .filter(actor -> catalog.getServingIndexes().findServing(existing, actor) == null)
            .map(
                actor ->
                    CatalogChange.putFallback(
                        Requirement.ABSENT,
                        ServingIndexes.getKey(existing, actor),
                        Catalog.toDefinition(existing.fields())))
            .toList(),
        callback);
  }

  private Set<Integer> listActors() {
    Set<Integer> actors = new TreeSet<>(Set.of(directory.getLayout().actor()));
    Epoch epoch = epochs.getLatestEpoch();
    if (epoch != null) {
      IntStream.range(0, epoch.vector().size())
          .map(epoch.vector()::getActor)
          .filter(actor -> !epoch.closedActors().contains(actor))
          .forEach(actors::add);
    }
    return actors;
  }

  /** Deletes the records of the name of {@code index}, so that no former definition returns. */
  void deleteRecords(Catalog catalog, IndexDefinition index, Consumer<Response> callback) {
    catalogService.writeChanges(
        catalog.getServingIndexes().selectRecords(index).keySet().stream()
            .map(CatalogChange::delete)
            .toList(),
        callback);
  }

  /** Puts {@code successor} in force in this site, unless it was replaced or dropped meanwhile. */
  public void switchToSuccessor(IndexDefinition successor, Runnable onDone) {
    int actor = directory.getLayout().actor();
    String key = ServingIndexes.getKey(successor, actor);
    Consumer<Response> callback = _ -> onDone.run();
    // The context precedes the catalog, so a delayed write cannot undo a later switch.
    catalogService.readContexts(
        List.of(key),
        callback,
        contexts ->
            catalogService.withCurrentCatalog(
                callback,
                catalog -> {
                  if (!successor.equals(catalog.findIndex(successor.table(), successor.name()))
                      || successor.equals(
                          catalog.getServingIndexes().findServing(successor, actor))) {
                    onDone.run();
                    return;
                  }
                  var change =
                      new CatalogChange(
                          key,
                          Catalog.toDefinition(successor.fields()),
                          contexts.containsKey(key) ? Requirement.UNCHANGED : Requirement.ABSENT);
                  catalogService.applyChanges(
                      List.of(change.withContext(contexts.get(key))), callback);
                }));
  }
}
