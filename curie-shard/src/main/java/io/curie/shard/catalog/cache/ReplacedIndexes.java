package io.curie.shard.catalog.cache;

import com.google.common.collect.Comparators;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.shard.catalog.ServingIndexes;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The former definitions of this shard's indexes. The one that the site's {@link ServingIndexes}
 * name answers the queries that it can until the whole site has built its successor. It then stays
 * a little longer, for open cursors and for the gateways that have yet to notice.
 */
public final class ReplacedIndexes {
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);

  /** The first shard of each node polls all shards, so a larger site polls less often. */
  private static final Duration MAX_POLL_INTERVAL_PER_NODE = Duration.ofMillis(200);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETENTION = Duration.ofSeconds(60);

  private final SiteClient siteClient;
  private final IndexStore indexes;
  private final Runnable onChanged;

  /** The serving predecessors of the definitions that are not in force yet. */
  private Map<IndexDefinition, IndexDefinition> predecessorsBySuccessor = Map.of();

  /**
   * The definitions that have served within {@link #RETENTION}, once for each of their switches.
   */
  private final List<IndexDefinition> retained = new ArrayList<>();

  /** What may serve, while the shard does not know its incarnation. */
  private List<IndexDefinition> undecided = List.of();

  private List<IndexDefinition> definitions = List.of();
  private BiConsumer<IndexDefinition, Runnable> switchWriter = (_, onDone) -> onDone.run();
  private Duration pollInterval = MIN_POLL_INTERVAL;
  private boolean isPolling;
  private boolean hasDefinitions;

  ReplacedIndexes(SiteClient siteClient, IndexStore indexes, Runnable onChanged) {
    this.siteClient = siteClient;
    this.indexes = indexes;
    this.onChanged = onChanged;
  }

  /** {@code writer} tries to put a successor in force, and then runs its second argument. */
  public void setSwitchWriter(BiConsumer<IndexDefinition, Runnable> writer) {
    switchWriter = writer;
  }

  /** Returns the former definition of {@code index} that answers new queries, if any. */
  public @Nullable IndexDefinition findServingPredecessor(IndexDefinition index) {
    return predecessorsBySuccessor.get(index);
  }

  /** Returns the former definitions of {@code index} whose cursors still work. */
  public List<IndexDefinition> listPredecessors(IndexDefinition index) {
    if (predecessorsBySuccessor.isEmpty() && retained.isEmpty() && undecided.isEmpty()) {
      return List.of();
    }
    return listPredecessors().stream().filter(former -> hasSameName(former, index)).toList();
  }

  /** Returns the indexes that have a {@linkplain #findServingPredecessor serving predecessor}. */
  public List<IndexDefinition> listUnusedSuccessors() {
    return List.copyOf(predecessorsBySuccessor.keySet());
  }

  List<IndexDefinition> listPredecessors() {
    return Stream.of(predecessorsBySuccessor.values(), retained, undecided)
        .flatMap(Collection::stream)
        .filter(former -> !definitions.contains(former))
        .distinct()
        .toList();
  }

  private static boolean hasSameName(IndexDefinition first, IndexDefinition second) {
    return first.table().equals(second.table()) && first.name().equals(second.name());
  }

  /**
   * Two sites that create one name concurrently write no record. A shard that has missed no switch
   * then keeps the definition that it has served.
   */
  private @Nullable IndexDefinition findUnrecordedPredecessor(
      IndexDefinition index, boolean isContinuous) {
    return definitions.stream()
        .filter(former -> isContinuous ? hasSameName(former, index) : former.equals(index))
        .map(former -> predecessorsBySuccessor.getOrDefault(former, former))
        .filter(indexes::isReady)
        .findFirst()
        .orElse(null);
  }

  /**
   * Applies a new copy of the catalog.
   *
   * @param actor null until the shard has a layout
   * @param isContinuous whether the previous copy has not expired
   */
  void setDefinitions(
      List<IndexDefinition> latest,
      ServingIndexes serving,
      @Nullable Integer actor,
      boolean isContinuous) {
    Map<IndexDefinition, IndexDefinition> predecessors = new LinkedHashMap<>();
    for (IndexDefinition index : latest) {
      IndexDefinition inForce = actor == null ? null : serving.findServing(index, actor);
      if (inForce == null) {
        inForce = findUnrecordedPredecessor(index, isContinuous);
      }
      if (inForce != null && !inForce.equals(index)) {
        predecessors.put(index, inForce);
      }
    }
    // A shard can also learn of a replacement and of its switch at once.
    // After a restart, the store has what the previous process has served or retained.
    for (IndexDefinition former : hasDefinitions ? definitions : indexes.getDefinitions()) {
      IndexDefinition served = predecessorsBySuccessor.getOrDefault(former, former);
      if (!latest.contains(served)
          && !predecessors.containsValue(served)
          && indexes.isReady(served)) {
        retainDefinition(served);
      }
    }
    retained.removeIf(
        former ->
            serving.selectRecords(former).isEmpty()
                || latest.stream().noneMatch(index -> hasSameName(former, index)));
    undecided =
        actor != null
            ? List.of()
            : latest.stream()
                .flatMap(index -> serving.selectRecords(index).values().stream())
                .filter(indexes.getDefinitions()::contains)
                .toList();
    if (!predecessorsBySuccessor.keySet().containsAll(predecessors.keySet())) {
      pollInterval = MIN_POLL_INTERVAL;
    }
    definitions = latest;
    hasDefinitions = true;
    predecessorsBySuccessor = predecessors;
  }

  private void retainDefinition(IndexDefinition former) {
    retained.add(former);
    siteClient.schedule(
        RETENTION,
        () -> {
          if (retained.remove(former)) {
            onChanged.run();
          }
        });
  }

  /** Asks the site about the successors that this shard has built, until they serve. */
  void pollSite() {
    List<IndexDefinition> built = listUnusedSuccessors().stream().filter(indexes::isReady).toList();
    if (isPolling || built.isEmpty() || siteClient.environment().address().shard() != 0) {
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
          Optional<IndexDefinition> complete =
              built.stream()
                  .filter(_ -> 2 * answers.size() > replies.size())
                  .filter(predecessorsBySuccessor::containsKey)
                  .filter(
                      index ->
                          answers.stream()
                              .noneMatch(answer -> answer.buildingIndexes().contains(index)))
                  .findFirst();
          complete.ifPresentOrElse(
              index -> switchWriter.accept(index, this::schedulePoll), this::schedulePoll);
        });
  }

  private void schedulePoll() {
    siteClient.schedule(
        pollInterval,
        () -> {
          isPolling = false;
          pollSite();
        });
    Duration maxInterval =
        MAX_POLL_INTERVAL_PER_NODE.multipliedBy(siteClient.selector().getNodeCount());
    pollInterval = Comparators.min(pollInterval.multipliedBy(2), maxInterval);
  }
}
