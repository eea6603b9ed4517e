package io.curie.shard.admin;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.curie.partition.recovery.AttemptStatus;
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
 * commits those that may have been committed.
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

  private static List<WriteId> selectCommits(ListMultimap<WriteId, AttemptStatus> statuses) {
    return statuses.keySet().stream().filter(each -> isCommitted(statuses.get(each))).toList();
  }

  /**
   * Returns whether some partition has committed an attempt, or all have prepared it and one could
   * still be the first to commit.
   */
  static boolean isCommitted(List<AttemptStatus> statuses) {
    if (statuses.stream().allMatch(AttemptStatus::isRestarted)) {
      return false;
    }
    long preparedCount =
        statuses.stream().filter(each -> each.status() == BatchTable.Status.PREPARED).count();
    return statuses.stream()
        .anyMatch(
            each ->
                each.status() == BatchTable.Status.COMMITTED
                    || (each.partitionCount() > 0 && each.partitionCount() == preparedCount));
  }

  /** Passes the statuses of each attempt to {@code next}, unless there is none. */
  private void askSources(
      List<WriteId> attempts,
      List<WriteId> commits,
      Consumer<ListMultimap<WriteId, AttemptStatus>> next) {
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
      List<ReplicaReply> replies, Consumer<ListMultimap<WriteId, AttemptStatus>> next) {
    ListMultimap<WriteId, AttemptStatus> statuses = LinkedListMultimap.create();
    for (ReplicaReply reply : replies) {
      if (!(reply instanceof ReplicaReply.BatchStatuses(List<AttemptStatus> listed))) {
        callback.accept(false);
        return;
      }
      listed.forEach(each -> statuses.put(each.attempt(), each));
    }
    if (statuses.isEmpty()) {
      callback.accept(true);
    } else {
      next.accept(statuses);
    }
  }
}
