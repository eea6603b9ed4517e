package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.BatchIntent;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Atomic bulks for scenarios. Each operation increments {@code count} in its own partition. */
final class BatchScript {
  final ScriptedCluster sites;
  final List<String> keys;

  /** The first of {@link #keys} is the smallest, so its partition is the batch's home. */
  BatchScript(ScriptedCluster sites, int keyCount) {
    this.sites = sites;
    keys = IntStream.range(0, keyCount).mapToObj(sites::findKey).sorted().toList();
  }

  static Request.RecordWrite createUpdate(String key, Update.Builder update) {
    return new Request.UpdateRecord(TABLE, key, update.build(), null);
  }

  static Request.Bulk createBatch(String idempotencyKey, List<Request.RecordWrite> operations) {
    return new Request.Bulk(TABLE, operations, IdempotencyKey.of(idempotencyKey), true);
  }

  static Request.Bulk createIncrements(String idempotencyKey, List<String> keys) {
    return createBatch(
        idempotencyKey,
        keys.stream()
            .map(key -> createUpdate(key, Update.builder().increment("count", 1)))
            .toList());
  }

  Request.Bulk createIncrements(String idempotencyKey) {
    return createIncrements(idempotencyKey, keys);
  }

  int getPartition(String key) {
    return Partitioner.getPartition(TABLE, key, sites.cluster.getConfig().partitionCount());
  }

  SimulatedNode getLeader(int site, String key) {
    return sites.cluster.getNodes(site).get(sites.listLeaders(site).get(getPartition(key)));
  }

  static List<Long> listCounts(Response response) {
    assertThat(response).isInstanceOf(Response.Records.class);
    return ((Response.Records) response)
        .records().stream()
            .map(record -> record == null ? 0 : record.decodeBody().fields().get("count").asLong())
            .toList();
  }

  /** Runs the cluster until all partitions of {@code site} have an intent, but none has voted. */
  void runUntilPrepared(int site) {
    Set<List<RecordKey>> preparedKeys = new HashSet<>();
    runUntilReplicated(
        site,
        command ->
            command instanceof BatchCommand.Prepare(BatchIntent intent)
                && preparedKeys.add(intent.listKeys())
                && preparedKeys.size() == keys.size());
    // The entry reaches the followers.
    long delayNanos = sites.cluster.getSettings().localDelayNanos();
    sites.cluster.getEvents().runFor(Duration.ofNanos(2 * delayNanos));
  }

  /** Runs the cluster until only the partitions that the home's node leads have committed. */
  void runUntilPartlyCommitted(int site, int homeNode) {
    runUntilPrepared(site);
    Runnable heal =
        sites
            .cluster
            .getNetwork()
            .drop(
                Traffic.CALL_REQUESTS,
                (from, to) ->
                    from.site() == site && from.node() == homeNode && to.node() != homeNode);
    runUntilReplicated(site, BatchCommand.Commit.class::isInstance);
    sites.runSeconds(0.02);
    heal.run();
  }

  void runUntilReplicated(int site, Predicate<BatchCommand> filter) {
    assertThat(
            BatchWorkload.runUntilReplicated(sites.cluster, site, filter, Duration.ofSeconds(10)))
        .isTrue();
  }

  List<Long> readCounts(int site) {
    return listCounts(sites.call(site, new Request.MultiGet(TABLE, keys, null)));
  }
}
