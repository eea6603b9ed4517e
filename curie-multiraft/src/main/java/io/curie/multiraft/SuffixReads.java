package io.curie.multiraft;

import io.curie.protocol.FormatVersion;
import io.curie.raft.Entry;
import io.curie.raft.Membership;
import io.curie.raft.Raft;
import io.curie.raft.RaftLog;
import io.curie.raft.RaftMessage.SuffixReply;
import io.curie.raft.RaftMessage.SuffixRequest;
import io.curie.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a follower's reads through the other follower, while the leader is late. The two are a
 * majority, so each committed entry is in one of their logs. A read may therefore use the applied
 * state if no later entry of either log affects it. The leader's barrier keeps running, and the
 * first outcome counts. See journal/suffix-reads.md.
 */
final class SuffixReads implements LatePeers.Watcher {
  private static final int MAX_SUFFIX_BYTES = 256 << 10;

  /** Older waiters are dropped, since their requests or replies were lost or refused. */
  private static final int MAX_WAITER_COUNT = 16;

  private record Waiter(long round, Consumer<LogSuffix> callback) {}

  private final GroupReplica<?> replica;
  private final ReadBarriers barriers;
  private final Environment environment;
  private final Peers peers;
  private final Runnable flushRequester;
  private final Queue<Waiter> waiters = new ArrayDeque<>(0);
  private long requestedRound;
  private boolean isWatching;

  SuffixReads(
      GroupReplica<?> replica,
      ReadBarriers barriers,
      Environment environment,
      Peers peers,
      Runnable flushRequester) {
    this.replica = replica;
    this.barriers = barriers;
    this.environment = environment;
    this.peers = peers;
    this.flushRequester = flushRequester;
  }

  /** Follows each barrier whose listener {@link BarrierListener#acceptsSuffix}. */
  void watchBarriers() {
    if (!replica.isElected() && !isWatching) {
      isWatching = true;
      peers.latePeers.addWatcher(this);
    }
    if (isLeaderLate()) {
      requestSuffix();
    }
  }

  @Override
  public boolean handleLatePeers() {
    long round = barriers.findLastUnconfirmedRound();
    if (round > requestedRound && isLeaderLate()) {
      requestSuffix();
    }
    isWatching = round > 0 && !replica.isElected();
    return isWatching;
  }

  /** See {@link Group#requestSuffix}. */
  void addWaiter(long round, Consumer<LogSuffix> callback) {
    if (isLeaderLate()) {
      if (waiters.size() == MAX_WAITER_COUNT) {
        waiters.remove();
      }
      waiters.add(new Waiter(round, callback));
      requestSuffix();
    }
  }

  void onRequest(int node, SuffixRequest request) {
    List<Entry> entries = listEntries(request.afterIndex());
    if (entries != null) {
      replica.send(node, new SuffixReply(0, request.round(), request.afterIndex(), entries));
    }
  }

  void onReply(int node, SuffixReply reply) {
    long appliedIndex = replica.getAppliedIndex();
    List<Entry> entries = listEntries(appliedIndex);
    // A reply to an earlier process, or to an earlier replica of this group, proves nothing.
    if (entries == null || reply.round() > requestedRound || reply.afterIndex() > appliedIndex) {
      return;
    }
    int appliedCount = (int) Math.min(reply.entries().size(), appliedIndex - reply.afterIndex());
    entries.addAll(reply.entries().subList(appliedCount, reply.entries().size()));
    if (!replica.getMembership().isMajority(environment.address().node(), node)
        || entries.stream().anyMatch(entry -> entry.type() == Entry.Type.MEMBERSHIP)) {
      return;
    }
    var suffix =
        new LogSuffix(
            entries.stream()
                .filter(entry -> entry.type() == Entry.Type.COMMAND)
                .map(Entry::data)
                .toList(),
            Math.max(replica.getLastIndex(), reply.afterIndex() + reply.entries().size()),
            computeStalenessNanos());
    // A write may have committed between the reply and the start of a later read.
    long lastRound = reply.round();
    barriers.completeBySuffix(lastRound, suffix);
    for (int count = waiters.size(); count > 0; count--) {
      Waiter waiter = waiters.remove();
      if (waiter.round() <= lastRound) {
        waiter.callback().accept(suffix);
      } else {
        waiters.add(waiter);
      }
    }
  }

  private boolean isLeaderLate() {
    int leaderNode = replica.raft.getLeaderNode();
    return leaderNode != Raft.NO_NODE
        && !replica.isElected()
        && leaderNode != environment.address().node()
        && peers.getStatusExchange(leaderNode).isLate();
  }

  private void requestSuffix() {
    int ownNode = environment.address().node();
    if (requestedRound == peers.getNextRound()
        || !environment.isSiteAtLeast(FormatVersion.V6)
        || !hasWholeLog()) {
      return;
    }
    requestedRound = peers.getNextRound();
    Membership membership = replica.getMembership();
    for (int node : membership.voters()) {
      if (node != ownNode
          && node != replica.raft.getLeaderNode()
          && membership.isMajority(ownNode, node)) {
        replica.send(node, new SuffixRequest(0, requestedRound, replica.getAppliedIndex()));
        flushRequester.run();
      }
    }
  }

  /** Returns the age of the leader's last confirmation, if its commit index is applied. */
  private long computeStalenessNanos() {
    int leaderNode = replica.raft.getLeaderNode();
    if (leaderNode == Raft.NO_NODE || leaderNode == environment.address().node()) {
      return Long.MAX_VALUE;
    }
    StatusExchange exchange = peers.getStatusExchange(leaderNode);
    long readIndex = replica.findReadIndex(exchange.getAnsweredRound());
    return readIndex >= 0 && readIndex <= replica.getAppliedIndex()
        ? exchange.getAnswerAgeNanos()
        : Long.MAX_VALUE;
  }

  /** Only a voter that has heard all others knows that its disk has not been rolled back. */
  private boolean hasWholeLog() {
    return replica.hasState()
        && !replica.isRecovering()
        && peers.areVotersChecked(replica.getLatestMembership());
  }

  /**
   * Returns all entries after {@code afterIndex}, committed or not, or null if the log may lack one
   * or has too many.
   */
  private @Nullable List<Entry> listEntries(long afterIndex) {
    RaftLog log = replica.raft.getLog();
    long lastIndex = log.getLastIndex();
    if (!hasWholeLog()
        || afterIndex < log.getBaseIndex()
        || log.getSizeBytes(Math.min(afterIndex, lastIndex), lastIndex) > MAX_SUFFIX_BYTES) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      entries.add(log.getEntry(index));
    }
    return entries;
  }
}
