package io.curie.multiraft;

import io.curie.multiraft.GroupMessage.GroupStatus;
import io.curie.multiraft.GroupMessage.StatusReply;
import io.curie.multiraft.GroupMessage.StatusRequest;
import io.curie.raft.MemberStatus;
import io.curie.raft.Raft;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The read rounds between this shard and one peer, for all of their groups. Each side keeps a
 * versioned table of its {@link GroupStatus}es, and a copy of the other's. One request and one
 * reply bring the copy up to date, and the reply lists only the groups that have changed. Messages
 * may be lost, duplicated or reordered; journal/read-barriers.md has the safety argument.
 */
final class StatusExchange {
  /** One group's row of the local table, and of the copy of the peer's. It outlives replicas. */
  final class Row implements MemberStatus {
    private final int groupId;
    private GroupStatus localStatus;
    private long localStatusVersion;
    private GroupStatus peerStatus;

    /** The last round that the group has requested; 0 unless it is in {@code waitingRows}. */
    private long awaitedRound;

    private Row(int groupId) {
      this.groupId = groupId;
      localStatus = GroupStatus.createEmpty(groupId);
      peerStatus = localStatus;
    }

    int getNode() {
      return node;
    }

    /** Sets what later replies say about the group. */
    void publishStatus(long confirmedTerm, long commitIndex, long readTag) {
      if (confirmedTerm != localStatus.confirmedTerm()) {
        sharedGroups.set(groupId, confirmedTerm != 0);
      } else if (commitIndex == localStatus.commitIndex() && readTag == localStatus.readTag()) {
        return;
      }
      localStatus = new GroupStatus(groupId, confirmedTerm, commitIndex, readTag);
      localStatusVersion = ++localVersion;
      rowsByVersion.addLast(this);
      recordChange();
    }

    private void setPeerStatus(GroupStatus status) {
      peerStatus = status;
      recordChange();
    }

    private void recordChange() {
      unchangedGroups.clear(groupId);
      long term = localStatus.confirmedTerm();
      confirmedGroups.set(groupId, term != 0 && term == peerStatus.confirmedTerm());
    }

    @Override
    public long getRound() {
      return answeredRound;
    }

    @Override
    public long getConfirmedTerm() {
      return peerStatus.confirmedTerm();
    }

    @Override
    public long getCommitIndex() {
      return peerStatus.commitIndex();
    }

    @Override
    public long getReadTag() {
      return peerStatus.readTag() > peerExpiredReadTag ? peerStatus.readTag() : 0;
    }

    @Override
    public void requestRound() {
      if (awaitedRound == 0) {
        waitingRows.add(this);
      }
      awaitedRound = nextRound.getAsLong();
      StatusExchange.this.requestRound();
    }
  }

  /**
   * A longer round trip means a slow network or busy shards. Below it, holding batches saves hardly
   * any CPU time and raises the p99; see journal/frames-per-operation.md.
   */
  private static final long MIN_PACED_ROUND_TRIP_NANOS = 1_500_000;

  private static final int SMOOTHED_ROUND_COUNT = 8;

  // A peer is late once a request has waited for both of these.
  private static final int LATE_ROUND_TRIP_COUNT = 2;
  private static final long MIN_LATE_NANOS = 2_000_000;

  private final int node;
  private final LongSupplier nanoClock;
  private final long localTableId;
  private final long firstRound;
  private final LongSupplier nextRound;
  private final Runnable batchRequester;
  private final Map<Integer, Row> rowsByGroup = new HashMap<>();
  private final SequencedSet<Row> rowsByVersion = new LinkedHashSet<>();
  private final Queue<Row> waitingRows = new ArrayDeque<>();
  private final BitSet sharedGroups = new BitSet();

  /** The groups for which both sides confirm the same term. */
  private final BitSet confirmedGroups = new BitSet();

  /** Those {@link #confirmedGroups} whose statuses are the same as at their last poll. */
  private final BitSet unchangedGroups = new BitSet();

  private long localExpiredReadTag;
  private long localVersion;
  private @Nullable StatusRequest unansweredRequest;

  private long peerTableId;
  private long peerVersion;
  private long peerExpiredReadTag;
  private long answeredRound;
  private boolean isRequestDue;
  private boolean isBatchDue;
  private boolean isBatchHeld;

  /** The last round that was sent, or 0 once a tick has passed. */
  private long sentRound;

  /** The unanswered round that samples the round trip, or 0. */
  private long timedRound;

  private long timedRoundNanos;
  private long roundTripNanos;
  private long lastRequestRound;
  private long lastRequestNanos;

  /** While a request is unanswered, a time at which one was sent. */
  private long awaitedNanos;

  /** {@link #answeredRound}, unless that is 0, was requested at this time or later. */
  private long answeredNanos = Long.MIN_VALUE;

  private boolean isLate;

  /**
   * Creates the exchange with {@code node}.
   *
   * @param localTableId a random number that distinguishes this process's versions from others'
   * @param batchRequester makes the next flush poll the request and the reply
   */
  StatusExchange(
      int node,
      long localTableId,
      LongSupplier nanoClock,
      LongSupplier nextRound,
      Runnable batchRequester) {
    this.node = node;
    this.nanoClock = nanoClock;
    this.localTableId = localTableId;
    this.nextRound = nextRound;
    firstRound = nextRound.getAsLong();
    this.batchRequester = batchRequester;
  }

  Row getRow(int groupId) {
    Row row = rowsByGroup.get(groupId);
    if (row == null) {
      row = new Row(groupId);
      rowsByGroup.put(groupId, row);
    }
    return row;
  }

  /** Returns the groups whose reads the peer can probably confirm. Callers must not change it. */
  BitSet getSharedGroups() {
    return sharedGroups;
  }

  /**
   * Returns those of {@code groupIds} that the peer's last reply confirms, with the commit index
   * and the read tag that they had at the last call that named them.
   */
  BitSet pollUnchangedGroups(BitSet groupIds, long expiredReadTag) {
    if (expiredReadTag != localExpiredReadTag) {
      localExpiredReadTag = expiredReadTag;
      unchangedGroups.clear();
    }
    var unchanged = (BitSet) groupIds.clone();
    unchanged.and(unchangedGroups);
    unchangedGroups.or(groupIds);
    unchangedGroups.and(confirmedGroups);
    return unchanged;
  }

  long getAnsweredRound() {
    return answeredRound;
  }

  /** Returns an upper bound of the time since {@link #getAnsweredRound} was requested. */
  long getAnswerAgeNanos() {
    return answeredRound == 0 ? Long.MAX_VALUE : nanoClock.getAsLong() - answeredNanos;
  }

  /** Returns whether {@link #updateLateness} has found a request overdue since the last reply. */
  boolean isLate() {
    return isLate;
  }

  void updateLateness(long nowNanos) {
    isLate |= getNanosUntilLate(nowNanos) <= 0;
  }

  /** Assumes that a request leaves now, unless one is unanswered and not late yet. */
  long getNanosUntilLate(long nowNanos) {
    long allowedNanos = Math.max(MIN_LATE_NANOS, LATE_ROUND_TRIP_COUNT * roundTripNanos);
    return lastRequestRound > answeredRound && !isLate
        ? awaitedNanos + allowedNanos - nowNanos
        : allowedNanos;
  }

  void requestBatch() {
    if (!isBatchDue) {
      isBatchDue = true;
      batchRequester.run();
    }
  }

  /**
   * Like {@link #requestBatch}, but while a slow round is in flight, waits for its reply, for a
   * tick, or for a batch that cannot wait.
   */
  void requestBatchAfterReply() {
    if (sentRound > answeredRound && roundTripNanos >= MIN_PACED_ROUND_TRIP_NANOS) {
      isBatchHeld = true;
    } else {
      requestBatch();
    }
  }

  /** Adds a request to the next batch. */
  void requestRound() {
    isRequestDue = true;
    requestBatchAfterReply();
  }

  /** Stops waiting for the round in flight, whose messages may be lost. */
  void tick() {
    sentRound = 0;
    if (isBatchHeld) {
      requestBatch();
    }
  }

  /** Starts a batch, and returns the request that is due. */
  @Nullable StatusRequest pollRequest() {
    isBatchDue = false;
    isBatchHeld = false;
    if (!isRequestDue) {
      return null;
    }
    isRequestDue = false;
    sentRound = nextRound.getAsLong();
    lastRequestNanos = nanoClock.getAsLong();
    awaitedNanos = lastRequestRound > answeredRound ? awaitedNanos : lastRequestNanos;
    lastRequestRound = sentRound;
    if (timedRound == 0) {
      timedRound = sentRound;
      timedRoundNanos = lastRequestNanos;
    }
    return new StatusRequest(nextRound.getAsLong(), peerTableId, peerVersion);
  }

  void onRequest(StatusRequest request) {
    if (unansweredRequest == null || request.round() > unansweredRequest.round()) {
      unansweredRequest = request;
    }
    requestBatch();
  }

  /** Returns the reply that is due. All changes before its request must have been published. */
  @Nullable StatusReply pollReply(long expiredReadTag) {
    StatusRequest request = unansweredRequest;
    if (request == null) {
      return null;
    }
    unansweredRequest = null;
    long baseVersion = request.tableId() == localTableId ? request.knownVersion() : 0;
    List<GroupStatus> statuses = baseVersion == localVersion ? List.of() : listChanges(baseVersion);
    return new StatusReply(
        request.round(), localTableId, baseVersion, localVersion, expiredReadTag, statuses);
  }

  /** Updates the copy, and tells {@code groupListener} of each group that awaited the reply. */
  void onReply(StatusReply reply, IntConsumer groupListener) {
    if (reply.round() <= answeredRound || !hasStartedRound(reply.round())) {
      return;
    }
    if (reply.baseVersion() == 0) {
      rowsByGroup.values().forEach(row -> row.setPeerStatus(GroupStatus.createEmpty(row.groupId)));
    } else if (!continuesCopy(reply)) {
      return;
    }
    for (GroupStatus status : reply.statuses()) {
      getRow(status.groupId()).setPeerStatus(status);
    }
    peerTableId = reply.tableId();
    peerVersion = reply.version();
    if (reply.expiredReadTag() != peerExpiredReadTag) {
      unchangedGroups.clear();
    }
    peerExpiredReadTag = reply.expiredReadTag();
    answeredRound = reply.round();
    finishRound();
    for (int count = waitingRows.size(); count > 0; count--) {
      Row row = waitingRows.remove();
      if (row.awaitedRound > answeredRound) {
        waitingRows.add(row);
      } else {
        row.awaitedRound = 0;
      }
      groupListener.accept(row.groupId);
    }
  }

  private void finishRound() {
    isLate = false;
    awaitedNanos = lastRequestNanos;
    answeredNanos = answeredRound >= lastRequestRound ? lastRequestNanos : answeredNanos;
    if (timedRound != 0 && timedRound <= answeredRound) {
      timedRound = 0;
      answeredNanos = Math.max(answeredNanos, timedRoundNanos);
      long sampleNanos = Math.min(nanoClock.getAsLong() - timedRoundNanos, Raft.TICK.toNanos());
      roundTripNanos += (sampleNanos - roundTripNanos) / SMOOTHED_ROUND_COUNT;
    }
    if (isBatchHeld) {
      requestBatchAfterReply();
    }
  }

  /** Returns false for the round of another process of this node. */
  private boolean hasStartedRound(long round) {
    return round >= firstRound && round < nextRound.getAsLong();
  }

  /** Returns whether {@code reply} lists every group in which its table differs from the copy. */
  private boolean continuesCopy(StatusReply reply) {
    return reply.tableId() == peerTableId
        && reply.baseVersion() <= peerVersion
        && reply.version() >= peerVersion;
  }

  private List<GroupStatus> listChanges(long baseVersion) {
    List<GroupStatus> statuses = new ArrayList<>();
    for (Row row : rowsByVersion.reversed()) {
      if (row.localStatusVersion <= baseVersion) {
        break;
      }
      statuses.add(row.localStatus);
    }
    return statuses;
  }
}
