package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.SiteDirectory;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.Address;
import io.curie.runtime.ClusterConfig;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Reads what a damaged site still holds. It needs no quorum: it stops every replica, and reads each
 * partition from the one with the most recent log.
 */
record SalvageService(SiteClient siteClient, SiteDirectory directory) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);
  private static final Response.Failure SOURCE_LOST =
      new Response.Failure(
          ErrorCode.NO_QUORUM, "a stopped node no longer answers; repeat the salvage");

  /** Answers with the {@link SalvageSources}. */
  void stopSite(Consumer<Response> callback) {
    siteClient.broadcast(
        _ -> new ReplicaRequest.StopReplicas(),
        CALL_TIMEOUT,
        replies -> {
          var sources = new SalvageSources(siteClient.environment().cluster().partitionCount());
          var description = new Response.Admin(Value.from(describeReplicas(replies, sources)));
          resolveBatches(
              sources.listSourceNodes().iterator(),
              isResolved -> callback.accept(isResolved ? description : SOURCE_LOST));
        });
  }

  private void resolveBatches(Iterator<List<Integer>> branches, Consumer<Boolean> callback) {
    new SalvageBatchResolver(
            siteClient,
            branches.next(),
            isResolved -> {
              if (isResolved && branches.hasNext()) {
                resolveBatches(branches, callback);
              } else {
                callback.accept(isResolved);
              }
            })
        .start();
  }

  void readPage(AdminArguments arguments, Consumer<Response> callback) {
    ClusterConfig cluster = siteClient.environment().cluster();
    int partition = (int) arguments.getLong("partition", 0, cluster.partitionCount() - 1);
    int nodeId = (int) arguments.getLong("node", 0, Integer.MAX_VALUE);
    boolean keepsMissingHistory = arguments.getFlag("keeps_missing_history");
    if (directory.getLayout().findNode(nodeId) == null) {
      throw CurieException.invalidRequest("the site has no node " + nodeId);
    }
    siteClient
        .calls()
        .call(
            new Address(
                siteClient.environment().address().site(),
                nodeId,
                cluster.getShardIndex(partition)),
            new ReplicaRequest.ReadSalvagePage(
                partition,
                arguments.contains("detached"),
                arguments.contains("after") ? arguments.decode("after", RecordKey::decode) : null),
            siteClient.getDeadlineNanos(CALL_TIMEOUT),
            reply ->
                callback.accept(
                    reply instanceof ReplicaReply.BackedUp(BackupPage page)
                        ? MaintenanceService.encodePage(page, partition, keepsMissingHistory)
                        : new Response.Failure(
                            ErrorCode.NO_QUORUM,
                            "node %d has no stopped replica of partition %d that it can read; repeat the salvage"
                                .formatted(nodeId, partition))));
  }

  private Map<String, ?> describeReplicas(
      Map<Address, ReplicaReply> replies, SalvageSources sources) {
    ClusterConfig cluster = siteClient.environment().cluster();
    Set<Integer> silentNodeIds = new TreeSet<>();
    VersionVector vector = VersionVector.EMPTY;
    for (Map.Entry<Address, ReplicaReply> reply : replies.entrySet()) {
      if (reply.getValue() instanceof ReplicaReply.Stopped stopped) {
        vector = vector.max(stopped.version());
        stopped.replicas().forEach(replica -> sources.addReplica(reply.getKey().node(), replica));
      } else {
        silentNodeIds.add(reply.getKey().node());
      }
    }
    List<Map<String, ?>> branches = sources.describeBranches();
    Map<String, Object> description = new HashMap<>(branches.getFirst());
    description.putAll(
        Map.of(
            "site",
            cluster.sites().get(siteClient.environment().address().site()).name(),
            "cluster",
            cluster.getFingerprint(),
            "actor",
            directory.getLayout().actor(),
            "vector",
            AdminArguments.encode(vector::encode),
            "other_branches",
            branches.subList(1, branches.size()),
            "detached_nodes",
            sources.listDetachedNodes(),
            "silent_nodes",
            silentNodeIds,
            "silent_endpoints",
            directory.getLayout().nodes().stream()
                .filter(node -> silentNodeIds.contains(node.id()))
                .map(ClusterConfig.Node::clientEndpoint)
                .toList()));
    return description;
  }
}
