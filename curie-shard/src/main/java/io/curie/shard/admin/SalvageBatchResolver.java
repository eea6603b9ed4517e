package io.curie.shard.admin;

import com.google.common.collect.Comparators;
import io.curie.partition.state.BatchTable;
import io.curie.partition.state.WriteId;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Completes the atomic batches that were running when a site stopped for a salvage. Its partitions
 * have stopped at different steps, so this lists their intents, asks all for the fate of each, and
 * commits those that were decided.
 */
final class SalvageBatchResolver {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);

  private final SiteClient siteClient;
  private final Consumer<Boolean> callback;
  private final Map<Address, List<Integer>> partitionsByShard = new LinkedHashMap<>();

  /**
   * Creates a resolver that calls back with false if a source does not answer.
   *
   * @param sourceNodes by partition, the node whose replica is salvaged, or -1
   */
  SalvageBatchResolver(
      SiteClient siteClient, List<Integer> sourceNodes, Consumer<Boolean> callback) {
    this.siteClient = siteClient;
    this.callback = callback;
    Environment environment = siteClient.environment();
    for (int partition = 0; partition < sourceNodes.size(); partition++) {
      if (sourceNodes.get(partition) >= 0) {
        var shard =
            new Address(
                environment.address().site(),
                sourceNodes.get(partition),
                environment.cluster().getShardIndex(partition));
        partitionsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(partition);
      }
    }
  }

  void start() {
    askSources(
        List.of(),
        List.of(),
        intents ->
            askSources(
                List.copyOf(intents.keySet()),
                List.of(),
                statuses ->
                    askSources(List.of(), selectCommits(statuses), _ -> callback.accept(true))));
  }

  /** An abort outranks a decision, which a deposed leader may have logged in vain. */
  private static List<WriteId> selectCommits(Map<WriteId, BatchTable.Status> statuses) {
    return statuses.entrySet().stream()
        .filter(
            entry ->
                entry.getValue() == BatchTable.Status.COMMITTED
                    || entry.getValue() == BatchTable.Status.DECIDED)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Passes the highest status of each attempt to {@code next}, unless there is none. */
  private void askSources(
      List<WriteId> attempts,
      List<WriteId> commits,
      Consumer<Map<WriteId, BatchTable.Status>> next) {
    if (partitionsByShard.isEmpty()) {
      callback.accept(true);
      return;
    }
    List<ReplicaReply> replies = new ArrayList<>();
    partitionsByShard.forEach(
        (shard, partitions) ->
            siteClient.callAcrossRestart(
                shard,
                new ReplicaRequest.ResolveStoppedBatches(partitions, attempts, commits),
                siteClient.getDeadlineNanos(CALL_TIMEOUT),
                reply -> {
                  replies.add(reply);
                  if (replies.size() == partitionsByShard.size()) {
                    combineReplies(replies, next);
                  }
                }));
  }

  private void combineReplies(
      List<ReplicaReply> replies, Consumer<Map<WriteId, BatchTable.Status>> next) {
    Map<WriteId, BatchTable.Status> statuses = new LinkedHashMap<>();
    for (ReplicaReply reply : replies) {
      if (!(reply instanceof ReplicaReply.BatchStatuses(List<ReplicaReply.BatchStatus> listed))) {
        callback.accept(false);
        return;
      }
      listed.forEach(each -> statuses.merge(each.attempt(), each.status(), Comparators::max));
    }
    if (statuses.isEmpty()) {
      callback.accept(true);
    } else {
      next.accept(statuses);
    }
  }
}
