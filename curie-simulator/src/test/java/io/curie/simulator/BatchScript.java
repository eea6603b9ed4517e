package io.curie.simulator;

import static io.curie.simulator.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.Command;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.raft.Entry;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  List<Long> readCounts(int site) {
    return listCounts(sites.call(site, new Request.MultiGet(TABLE, keys, null)));
  }

  /** Runs the cluster until a leader first sends a log entry that matches {@code filter}. */
  void runUntilReplicated(Predicate<BatchCommand> filter) {
    var isSeen = new AtomicBoolean();
    Runnable removeObserver =
        sites
            .cluster
            .getNetwork()
            .addObserver(
                (_, _, message) ->
                    isSeen.compareAndSet(false, listCommands(message).anyMatch(filter)));
    assertThat(sites.cluster.getEvents().runUntil(isSeen::get, Duration.ofSeconds(10))).isTrue();
    removeObserver.run();
  }

  private static Stream<BatchCommand> listCommands(Message message) {
    if (!(message instanceof GroupMessage.Batch batch)) {
      return Stream.empty();
    }
    return batch.envelopes().stream()
        .filter(envelope -> envelope.groupId() != GroupHost.CONTROL_GROUP)
        .flatMap(
            envelope ->
                envelope.message() instanceof RaftMessage.Append append
                    ? append.entries().stream()
                    : Stream.empty())
        .filter(entry -> entry.type() == Entry.Type.COMMAND && entry.data().length > 0)
        .flatMap(
            entry ->
                Command.fromBytes(entry.data()) instanceof Command.Batch step
                    ? Stream.of(step.command())
                    : Stream.empty());
  }
}
