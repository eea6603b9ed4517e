package io.curie.shard.admin;

import io.curie.crdt.ContextAuthenticator;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the definitions and markers of dropped tables that no write can bring back. One round
 * shows that all sites have a drop, and the next that all their writes left the table empty.
 */
public final class DroppedTableCleaner {
  /** Outlasts every write that a gateway accepted before it saw a drop. */
  private static final Duration ROUND_INTERVAL = Duration.ofMinutes(3);

  private static final int MAX_ROUND_TABLE_COUNT = 4096;

  private final SiteClient siteClient;
  private final TableDropService drops;

  /** By table, the state tags of the markers that all sites had in the last successful round. */
  private Map<String, byte[]> exchangedTags = Map.of();

  private long nextRoundNanos;
  private boolean isRunning;

  public DroppedTableCleaner(SiteClient siteClient, TableDropService drops) {
    this.siteClient = siteClient;
    this.drops = drops;
    finishRound();
  }

  public void startRoundIfDue(Catalog catalog) {
    if (isRunning
        || catalog.getDroppedTables().isEmpty()
        || !siteClient.hasPassed(nextRoundNanos)) {
      return;
    }
    isRunning = true;
    List<String> tables = catalog.getDroppedTables().stream().limit(MAX_ROUND_TABLE_COUNT).toList();
    // An unchanged marker, which is read last, proves that the other reads followed its drop.
    drops
        .catalogService()
        .readContexts(
            tables.stream().flatMap(table -> catalog.listDroppedKeys(table).stream()).toList(),
            _ -> finishRound(),
            contexts ->
                drops
                    .barrier()
                    .awaitExchange(
                        isExchanged -> {
                          if (isExchanged) {
                            deleteUnchanged(tables, contexts);
                          } else {
                            finishRound();
                          }
                        }));
  }

  private void deleteUnchanged(List<String> tables, Map<String, byte[]> contexts) {
    Map<String, byte[]> tags = new HashMap<>();
    Set<String> unchanged = new HashSet<>();
    for (String table : tables) {
      byte[] context = contexts.get(Catalog.getDropKey(table));
      if (context != null) {
        tags.put(table, ContextAuthenticator.getStateTag(context));
        if (Arrays.equals(tags.get(table), exchangedTags.get(table))) {
          unchanged.add(table);
        }
      }
    }
    exchangedTags = tags;
    drops.withResolvedDrops(
        unchanged::contains,
        _ -> finishRound(),
        catalog -> {
          List<CatalogChange> deletions =
              catalog.getDroppedTables().stream()
                  .filter(unchanged::contains)
                  .flatMap(table -> catalog.listDroppedKeys(table).stream())
                  .filter(contexts::containsKey)
                  .map(key -> CatalogChange.delete(key).withContext(contexts.get(key)))
                  .toList();
          drops.catalogService().writeChanges(deletions, _ -> finishRound());
        });
  }

  private void finishRound() {
    isRunning = false;
    nextRoundNanos = siteClient.getDeadlineNanos(ROUND_INTERVAL);
  }
}
