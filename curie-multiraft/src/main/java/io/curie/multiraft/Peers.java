package io.curie.multiraft;

import com.google.common.collect.Maps;
import io.curie.multiraft.GroupMessage.Batch;
import io.curie.multiraft.GroupMessage.Envelope;
import io.curie.multiraft.GroupMessage.NodeGeneration;
import io.curie.multiraft.GroupMessage.StatusReply;
import io.curie.multiraft.GroupMessage.StatusRequest;
import io.curie.raft.Membership;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Batches the Raft messages for each peer shard, and exchanges {@link LogMark}s with it. No Raft
 * message of a peer is delivered before the mark that the peer observed has been checked.
 */
final class Peers {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** Entries of this size are worth a frame of their own. */
  private static final int MAX_HELD_BYTES = 16 << 10;

  private static final int MAX_QUEUED_MESSAGE_COUNT = 16_384;

  private final class Peer {
    final Address address;
    final StatusExchange statuses;
    final FailureDetector failureDetector = new FailureDetector();
    List<Envelope> outbox = new ArrayList<>();
    long outboxBytes;
    LogMark observedMark;
    long generation;
    long generationDigest;
    boolean isDiskFull;
    boolean isRecovering;
    boolean isDamaged;

    /** Whether this process has checked the mark that the peer observed of this shard. */
    boolean isChecked;

    Peer(Address address, LogMark observedMark) {
      this.address = address;
      this.observedMark = observedMark;
      statuses =
          new StatusExchange(
              address.node(),
              environment.random().nextLong(),
              environment.clock()::getMonotonicNanos,
              () -> nextRound,
              () -> duePeers.add(this));
    }
  }

  final LineageExchange lineageExchange;
  final LatePeers latePeers;

  private final Environment environment;
  private final ShardLog log;
  private final Lineage lineage;
  private final LongSupplier expiredReadTag;
  private final List<StatusExchange> statusExchanges = new ArrayList<>();
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final List<Peer> duePeers = new ArrayList<>();
  private final KnownGenerations generations = new KnownGenerations();
  private List<Integer> unloadedNodes = List.of();
  private boolean isRecovering;
  private boolean isDamaged;
  private long nextRound;

  Peers(Environment environment, ShardLog log, LongSupplier expiredReadTag) {
    this.expiredReadTag = expiredReadTag;
    // No reply to an earlier process of this node may confirm a round of this one.
    nextRound = environment.random().nextLong(1, 1L << 62);
    this.environment = environment;
    this.log = log;
    lineage = log.state.lineage;
    latePeers = new LatePeers(environment, statusExchanges);
    lineageExchange = new LineageExchange(environment, log);
  }

  /** See {@link io.curie.raft.RaftHost#getNextRound}. */
  long getNextRound() {
    return nextRound;
  }

  StatusExchange getStatusExchange(int node) {
    return getPeer(node).statuses;
  }

  List<StatusExchange> getStatusExchanges() {
    return statusExchanges;
  }

  void enqueue(int node, int groupId, RaftMessage message) {
    Peer peer = getPeer(node);
    if (peer.outbox.size() < MAX_QUEUED_MESSAGE_COUNT) {
      peer.outbox.add(new Envelope(groupId, message));
      peer.outboxBytes += message.getSizeBytes();
    }
    if (peer.outboxBytes <= MAX_HELD_BYTES
        && (message instanceof RaftMessage.Append || message instanceof RaftMessage.AppendReply)) {
      peer.statuses.requestBatchAfterReply();
    } else {
      requestBatch(peer);
    }
  }

  /**
   * Tells {@code onSilent} of each node whose silence has just reached the least election timeout.
   */
  void tick(IntPredicate isLeader, IntConsumer onSilent) {
    peers.forEach(
        (node, peer) -> {
          peer.statuses.tick();
          if (peer.failureDetector.tick(() -> isLeader.test(node))) {
            onSilent.accept(node);
          }
        });
  }

  /** See {@link FailureDetector#getBackoff}. */
  int getElectionBackoff(int node) {
    Peer peer = peers.get(node);
    return peer == null ? 1 : peer.failureDetector.getBackoff();
  }

  void setUnloadedNodes(List<Integer> nodes) {
    unloadedNodes = nodes;
  }

  boolean isUnloaded(int node) {
    return unloadedNodes.contains(node);
  }

  /** Returns this node, and the other members that serve requests. */
  List<Integer> listServingMembers(Membership membership) {
    return membership.getMembers().stream()
        .filter(node -> node == environment.address().node() || !unloadedNodes.contains(node))
        .toList();
  }

  /** Makes the next flush exchange marks with every other node of {@code membership}. */
  void exchangeMarks(Membership membership) {
    for (int node : membership.getMembers()) {
      if (node != environment.address().node()) {
        requestBatch(getPeer(node));
        lineageExchange.requestExchange(node, membership.getMembers());
      }
    }
  }

  /** Returns whether the marks that a majority of the voters observed have been checked. */
  boolean isMajorityChecked(Membership membership) {
    int ownNode = environment.address().node();
    return membership.voters().stream()
            .filter(node -> node == ownNode || getPeer(node).isChecked)
            .count()
        >= membership.getQuorumSize();
  }

  /** Like {@link #isMajorityChecked}, for all voters. */
  boolean areVotersChecked(Membership membership) {
    int ownNode = environment.address().node();
    return membership.voters().stream()
        .allMatch(node -> node == ownNode || getPeer(node).isChecked);
  }

  /**
   * Processes the header of a batch whose observed mark the lineage covers, and returns whether its
   * messages may be delivered.
   */
  boolean acceptBatch(int node, Batch batch) {
    Peer peer = getPeer(node);
    peer.failureDetector.recordMessage();
    LogMark mark = batch.senderMark();
    boolean isCurrent = batch.receiverGeneration() == lineage.getGeneration();
    boolean isSenderChecked = mark.position() > 0;
    boolean isObserved = batch.observedMark().generation() == lineage.getGeneration();
    if (!isCurrent || !isObserved || !isSenderChecked || !peer.isChecked) {
      requestBatch(peer);
    }
    peer.generation = mark.generation();
    peer.isChecked |= isCurrent;
    peer.generationDigest = batch.generationDigest();
    peer.isDiskFull = batch.isDiskFull();
    peer.isRecovering = batch.isRecovering();
    peer.isDamaged = batch.isDamaged();
    batch.generations().forEach(known -> generations.add(known.node(), known.generation()));
    if (isSenderChecked) {
      generations.add(node, mark.generation());
    }
    if (isSenderChecked && mark.isAfter(peer.observedMark)) {
      peer.observedMark = mark;
    }
    return isCurrent
        && isSenderChecked
        && mark.generation() == peer.observedMark.generation()
        && isLatestProcess(peer);
  }

  /** Returns the highest generation of this node in {@code batch} that is no ancestor, or 0. */
  long findForeignGeneration(Batch batch) {
    long generation = 0;
    for (NodeGeneration known : batch.generations()) {
      if (known.node() == environment.address().node()
          && !lineage.covers(new LogMark(known.generation(), 1))) {
        generation = Math.max(generation, known.generation());
      }
    }
    for (NodeLineage known : Objects.requireNonNullElse(batch.lineages(), List.<NodeLineage>of())) {
      if (known.node() == environment.address().node() && !lineage.covers(known.tip())) {
        generation = Math.max(generation, known.tip().generation());
      }
    }
    return generation;
  }

  /** Returns the nodes, this one included, whose disk is known to be full. */
  Set<Integer> listFullNodes() {
    return listNodes(peer -> peer.isDiskFull, !log.hasSpace());
  }

  /** Returns the nodes, this one included, that are known to have a recovering replica. */
  Set<Integer> listRecoveringNodes() {
    return listNodes(peer -> peer.isRecovering, isRecovering);
  }

  void setRecovering(boolean hasRecoveringReplica) {
    isRecovering = hasRecoveringReplica;
  }

  void markDamaged() {
    isDamaged = true;
  }

  /** See {@link GroupHost#markDamaged}. {@code node} may be this one. */
  boolean isDamaged(int node) {
    return node == environment.address().node() ? isDamaged : getPeer(node).isDamaged;
  }

  private Set<Integer> listNodes(Predicate<Peer> condition, boolean includesLocalNode) {
    Set<Integer> nodes = new TreeSet<>(Maps.filterValues(peers, condition::test).keySet());
    if (includesLocalNode) {
      nodes.add(environment.address().node());
    }
    return nodes;
  }

  /** Logs the observed marks that have changed. */
  void persistMarks() {
    peers.forEach(
        (node, peer) -> {
          if (!peer.observedMark.equals(getPersistedMark(node))) {
            log.append(new ShardRecord.PeerMark(node, peer.observedMark));
          }
        });
  }

  /** Drops the queued messages, which a shard that has found a rollback must not send. */
  void discardMessages() {
    peers.values().forEach(peer -> peer.outbox.clear());
  }

  void flush() {
    if (!log.isStructureDurable()) {
      return;
    }
    for (Peer peer : duePeers) {
      List<Envelope> envelopes = peer.outbox;
      peer.outbox = new ArrayList<>();
      peer.outboxBytes = 0;
      StatusRequest request = peer.statuses.pollRequest();
      StatusReply reply = peer.statuses.pollReply(expiredReadTag.getAsLong());
      if (peer.isChecked && isLatestProcess(peer)) {
        sendBatches(peer, envelopes, request, reply);
      } else {
        sendBatches(peer, List.of(), null, null);
      }
    }
    duePeers.clear();
    nextRound++;
  }

  private void sendBatches(
      Peer peer,
      List<Envelope> envelopes,
      @Nullable StatusRequest request,
      @Nullable StatusReply reply) {
    var mark = new LogMark(lineage.getGeneration(), peer.isChecked ? log.getDurablePosition() : 0);
    List<NodeLineage> lineages =
        lineageExchange.pollLineages(
            peer.address.node(),
            !peer.isChecked || generations.getDigest() != peer.generationDigest);
    long digest = generations.getDigest();
    List<NodeGeneration> known = digest == peer.generationDigest ? List.of() : generations.toList();
    int start = 0;
    do {
      int end = start;
      for (long bytes = 0; end < envelopes.size() && bytes < MAX_BATCH_BYTES; end++) {
        bytes += envelopes.get(end).message().getSizeBytes();
      }
      var batch =
          new Batch(
              mark,
              peer.generation,
              peer.observedMark,
              digest,
              known,
              lineages,
              !log.hasSpace(),
              isRecovering,
              isDamaged,
              envelopes.subList(start, end),
              end == envelopes.size() ? request : null,
              end == envelopes.size() ? reply : null);
      environment.network().send(peer.address, batch);
      start = end;
    } while (start < envelopes.size());
  }

  private boolean isLatestProcess(Peer peer) {
    return generations.isLatest(peer.address.node(), peer.generation);
  }

  private void requestBatch(Peer peer) {
    peer.statuses.requestBatch();
  }

  private Peer getPeer(int node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      peer = new Peer(environment.address().withNode(node), getPersistedMark(node));
      peers.put(node, peer);
      statusExchanges.add(peer.statuses);
    }
    return peer;
  }

  private LogMark getPersistedMark(int node) {
    return log.state.peerMarks.getOrDefault(node, LogMark.NONE);
  }
}
