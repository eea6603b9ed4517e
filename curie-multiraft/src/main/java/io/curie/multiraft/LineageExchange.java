package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.Batch;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads {@link NodeLineage}s among the members of each group. Two shards that know forked
 * lineages of one node have diverged: an old or cloned disk took part in a majority, so their logs
 * may hold different committed entries. They then exchange no Raft message, which keeps both for a
 * salvage.
 */
final class LineageExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(LineageExchange.class);

  /** A peer that was silent for this long may have worked with another majority. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A diverged peer that was removed is reported for this long. */
  private static final long REPORT_NANOS = Duration.ofMinutes(1).toNanos();

  private static final class Peer {
    /** The members of the groups that this shard shares with the peer. */
    final Set<Integer> sharedNodes = new TreeSet<>();

    long receiveNanos;

    /** The time until which the peer's last lineages count as current. */
    long comparedUntilNanos = Long.MIN_VALUE;

    boolean isExchangeDue;
  }

  private final Environment environment;
  private final ShardLog log;
  private final Map<Integer, NodeLineage> lineages;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Set<Integer> divergedNodes;

  LineageExchange(Environment environment, ShardLog log) {
    this.environment = environment;
    this.log = log;
    lineages = log.state.nodeLineages;
    divergedNodes = log.state.divergedNodes;
  }

  /** Makes the next batch for {@code node} carry the lineages of {@code members}. */
  void requestExchange(int node, List<Integer> members) {
    Peer peer = getPeer(node);
    peer.sharedNodes.addAll(members);
    peer.isExchangeDue = true;
  }

  /** Returns the lineages for a batch to {@code node}, or null if it needs none. */
  @Nullable List<NodeLineage> pollLineages(int node, boolean hasNewGenerations) {
    Peer peer = getPeer(node);
    if (!hasNewGenerations
        && !peer.isExchangeDue
        && !hasDiverged(node)
        && getSilentNanos(peer) < SILENCE_NANOS) {
      return null;
    }
    peer.isExchangeDue = false;
    return log.state.listLineages(peer.sharedNodes);
  }

  /**
   * Adopts the lineages of {@code batch}, or returns false if its sender {@code node} has diverged.
   */
  boolean acceptBatch(int node, Batch batch) {
    getPeer(node).receiveNanos = environment.clock().getMonotonicNanos();
    List<NodeLineage> received = batch.lineages();
    if (received != null) {
      getPeer(node).comparedUntilNanos = environment.clock().getMonotonicNanos() + SILENCE_NANOS;
      Set<Integer> previous = Set.copyOf(divergedNodes);
      NodeLineage forked = received.stream().filter(this::hasForked).findFirst().orElse(null);
      if (forked == null) {
        divergedNodes.remove(node);
      } else if (divergedNodes.add(node)) {
        LOGGER.error(
            "{} has diverged from node={}, because node={} ran on an old or cloned disk; salvage the site",
            environment.address(),
            node,
            forked.node());
      }
      divergedNodes.removeIf(this::isRemoved);
      if (!divergedNodes.equals(previous)) {
        log.requestCheckpoint(() -> {});
      }
      if (divergedNodes.isEmpty()) {
        received.stream()
            .filter(lineage -> lineage.node() != environment.address().node())
            .forEach(this::adoptLineage);
        log.state.formerLineages.removeIf(former -> isComparedWithAllMembers(former.node()));
      }
    }
    log.state.recordMark(node, batch.senderMark());
    return !hasDiverged(node);
  }

  /** Records that an intact replica of this shard replicates entries. */
  void recordReplication() {
    int node = environment.address().node();
    NodeLineage known = lineages.get(node);
    if (known == null || known.tip().generation() != log.state.lineage.getGeneration()) {
      adoptLineage(log.state.lineage.toNodeLineage(node));
      peers.values().forEach(peer -> peer.isExchangeDue = true);
    }
  }

  boolean hasDiverged(int node) {
    return divergedNodes.contains(node);
  }

  List<Integer> listDivergedNodes() {
    return divergedNodes.stream().filter(node -> !isRemoved(node)).toList();
  }

  private boolean isRemoved(int node) {
    return getSilentNanos(getPeer(node)) >= REPORT_NANOS
        && streamGroupMembers(node).findAny().isEmpty();
  }

  private boolean isComparedWithAllMembers(int node) {
    long nowNanos = environment.clock().getMonotonicNanos();
    return streamGroupMembers(node)
        .allMatch(
            member ->
                member == environment.address().node()
                    || getPeer(member).comparedUntilNanos >= nowNanos);
  }

  /** Returns the members of the groups that this shard shares with {@code node}, with repeats. */
  private Stream<Integer> streamGroupMembers(int node) {
    return log.state.replicas.values().stream()
        .map(replica -> replica.raftState.getLatestMembership())
        .filter(membership -> membership.isMember(node))
        .flatMap(membership -> membership.getMembers().stream());
  }

  private boolean hasForked(NodeLineage lineage) {
    return log.state.listLineages(List.of(lineage.node())).stream()
        .anyMatch(lineage::hasForkedFrom);
  }

  private void adoptLineage(NodeLineage lineage) {
    NodeLineage known = lineages.get(lineage.node());
    if (known != null && known.tip().generation() >= lineage.tip().generation()) {
      log.state.recordMark(lineage.node(), lineage.tip());
    } else if (log.hasSpace()) {
      log.append(new ShardRecord.LineageUpdate(lineage));
    } else {
      log.state.putLineage(lineage);
    }
  }

  private long getSilentNanos(Peer peer) {
    return environment.clock().getMonotonicNanos() - peer.receiveNanos;
  }

  private Peer getPeer(int node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
