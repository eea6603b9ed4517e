package io.curie.shard.admin;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.records.IndexDefinition;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.ServingIndexes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes the {@link ServingIndexes}. Its writes may be repeated, so {@code catalogService} is that
 * of background tasks, and a request's idempotency key does not cover them.
 */
public final class IndexSwitchService {
  private final CatalogService catalogService;
  private final SiteDirectory directory;
  private final EpochService epochs;
  private boolean isRecording;

  public IndexSwitchService(
      CatalogService catalogService, SiteDirectory directory, EpochService epochs) {
    this.catalogService = catalogService;
    this.directory = directory;
    this.epochs = epochs;
  }

  /**
   * Records the first definition of each index that another site has created. A site can replace it
   * without a fallback, if it creates that name concurrently or does not know this incarnation.
   */
  public void recordNewIndexes(Catalog cached) {
    if (isRecording || !directory.hasLayout() || listMissingRecords(cached).isEmpty()) {
      return;
    }
    isRecording = true;
    Consumer<Response> onDone = _ -> isRecording = false;
    catalogService.withCurrentCatalog(
        onDone, catalog -> catalogService.writeChanges(listMissingRecords(catalog), onDone));
  }

  private List<CatalogChange> listMissingRecords(Catalog catalog) {
    SiteLayout layout = directory.getLayout();
    return catalog.getIndexes().stream()
        .filter(
            index ->
                layout.isOpen()
                    && !layout.isRolledBack()
                    && catalog.findTable(index.table()) != null)
        .filter(index -> catalog.getServingIndexes().findServing(index, layout.actor()) == null)
        .map(
            index ->
                CatalogChange.putIf(
                    Requirement.ABSENT,
                    ServingIndexes.getKey(index, layout.actor()),
                    Catalog.toDefinition(index.fields())))
        .toList();
  }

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

  /** Puts the new {@code index} in force in this site, and no former definition in any other. */
  void prepareCreation(Catalog catalog, IndexDefinition index, Consumer<Response> callback) {
    List<CatalogChange> changes = new ArrayList<>(listDeletions(catalog, index));
    String key = ServingIndexes.getKey(index, directory.getLayout().actor());
    changes.add(CatalogChange.put(key, Catalog.toDefinition(index.fields())));
    catalogService.writeChanges(changes, callback);
  }

  /** Deletes the records of the name of {@code index}, so that no former definition returns. */
  void deleteRecords(Catalog catalog, IndexDefinition index, Consumer<Response> callback) {
    catalogService.writeChanges(listDeletions(catalog, index), callback);
  }

  private static List<CatalogChange> listDeletions(Catalog catalog, IndexDefinition index) {
    return catalog.getServingIndexes().selectRecords(index).keySet().stream()
        .map(CatalogChange::delete)
        .toList();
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
                  if (!contexts.containsKey(key)
                      || !successor.equals(catalog.findIndex(successor.table(), successor.name()))
                      || successor.equals(
                          catalog.getServingIndexes().findServing(successor, actor))) {
                    onDone.run();
                    return;
                  }
                  var change =
                      new CatalogChange(
                          key, Catalog.toDefinition(successor.fields()), Requirement.UNCHANGED);
                  catalogService.applyChanges(
                      List.of(change.withContext(contexts.get(key))), callback);
                }));
  }
}
