package io.curie.shard.catalog.cache;

import com.google.common.collect.Comparators;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The former definitions of this shard's indexes. Each one answers the queries that it can until
 * the whole site has built its successor. It then stays a little longer, for open cursors and for
 * the gateways that have yet to notice. Nothing of this is stored but the index itself.
 */
public final class ReplacedIndexes {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);

  /** Each shard polls all others, so a larger site polls less often. */
  private static final Duration MAX_POLL_INTERVAL_PER_NODE = Duration.ofMillis(200);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETENTION = Duration.ofSeconds(60);

  private record Replacement(IndexDefinition predecessor, boolean isServing) {}

  private final SiteClient siteClient;
  private final IndexStore indexes;
  private final Runnable onChanged;
  private Map<IndexDefinition, Replacement> replacementsBySuccessor = Map.of();
  private Duration pollInterval = MIN_POLL_INTERVAL;
  private boolean isPolling;

  ReplacedIndexes(SiteClient siteClient, IndexStore indexes, Runnable onChanged) {
    this.siteClient = siteClient;
    this.indexes = indexes;
    this.onChanged = onChanged;
  }

  /** Returns the former definition of {@code index} that this shard still maintains, if any. */
  public @Nullable IndexDefinition findPredecessor(IndexDefinition index) {
    Replacement replacement = replacementsBySuccessor.get(index);
    return replacement == null ? null : replacement.predecessor();
  }

  /** Returns whether new queries of {@code index} still go to its predecessor. */
  public boolean isPredecessorServing(IndexDefinition index) {
    Replacement replacement = replacementsBySuccessor.get(index);
    return replacement != null && replacement.isServing();
  }

  /** Returns the indexes for which {@link #isPredecessorServing} holds. */
  public List<IndexDefinition> listUnusedSuccessors() {
    return replacementsBySuccessor.keySet().stream().filter(this::isPredecessorServing).toList();
  }

  List<IndexDefinition> listPredecessors() {
    return replacementsBySuccessor.values().stream().map(Replacement::predecessor).toList();
  }

  /**
   * Selects at most one of the stored indexes as the predecessor of each of {@code definitions}.
   */
  void setDefinitions(List<IndexDefinition> definitions) {
    List<IndexDefinition> candidates = new ArrayList<>(indexes.getDefinitions());
    // Only the definition that has served last can precede a new one.
    replacementsBySuccessor.forEach(
        (successor, replacement) ->
            candidates.remove(replacement.isServing() ? successor : replacement.predecessor()));
    candidates.removeAll(new HashSet<>(definitions));
    candidates.removeIf(candidate -> !indexes.isReady(candidate));
    Map<IndexDefinition, Replacement> replacements = new LinkedHashMap<>(replacementsBySuccessor);
    replacements.keySet().retainAll(definitions);
    for (IndexDefinition candidate : candidates) {
      for (IndexDefinition index : definitions) {
        if (index.table().equals(candidate.table())
            && index.name().equals(candidate.name())
            && replacements.putIfAbsent(index, new Replacement(candidate, true)) == null) {
          pollInterval = MIN_POLL_INTERVAL;
        }
      }
    }
    replacementsBySuccessor = replacements;
  }

  /** Asks the site about the successors that this shard has built, until they serve. */
  void pollSite() {
    List<IndexDefinition> built = listUnusedSuccessors().stream().filter(indexes::isReady).toList();
    if (isPolling || built.isEmpty()) {
      return;
    }
    isPolling = true;
    siteClient.broadcast(
        _ -> new ReplicaRequest.SyncCatalog(/* awaitsBuild= */ false),
        POLL_TIMEOUT,
        replies -> {
          List<ReplicaReply.CatalogSynced> answers =
              replies.values().stream()
                  .filter(ReplicaReply.CatalogSynced.class::isInstance)
                  .map(ReplicaReply.CatalogSynced.class::cast)
                  .toList();
          // A shard that is cut off must not take the silence of the others for their completion.
          if (2 * answers.size() > replies.size()) {
            built.stream()
                .filter(
                    index ->
                        answers.stream()
                            .noneMatch(answer -> answer.buildingIndexes().contains(index)))
                .forEach(this::switchToSuccessor);
          }
          siteClient.schedule(
              pollInterval,
              () -> {
                isPolling = false;
                pollSite();
              });
          Duration maxInterval =
              MAX_POLL_INTERVAL_PER_NODE.multipliedBy(siteClient.selector().getNodeCount());
          pollInterval = Comparators.min(pollInterval.multipliedBy(2), maxInterval);
        });
  }

  private void switchToSuccessor(IndexDefinition index) {
    Replacement serving = replacementsBySuccessor.get(index);
    if (serving == null || !serving.isServing()) {
      return;
    }
    var retained = new Replacement(serving.predecessor(), false);
    replacementsBySuccessor.put(index, retained);
    onChanged.run();
    siteClient.schedule(
        RETENTION,
        () -> {
          if (replacementsBySuccessor.remove(index, retained)) {
            onChanged.run();
          }
        });
  }
}
