package io.curie.raft;

import io.curie.raft.RaftMessage.Append;
import io.curie.raft.RaftMessage.AppendReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's knowledge of one other member, and the pipeline of appends to it. */
final class Replicator {
  private static final int MAX_SILENT_TICKS =
      Timeouts.MAX_RESPONSE_BACKOFF * Timeouts.RESPONSE_TICKS;

  private static final int MAX_IN_FLIGHT_BYTES = 1 << 20;
  private static final int MAX_FULL_DISK_LAG_BYTES = 64 << 10;
  private static final int MAX_APPEND_BYTES = 256 << 10;

  final int node;
  final MemberStatus status;

  /** Whether the member and the leader are a majority of the latest membership. */
  boolean isMajorityWithLeader;

  private final LocalReplica local;
  private @Nullable Integer incarnation;
  private long matchIndex;
  private long sentIndex;
  private long sentCommitIndex;

  /** While the member is recovering, the entry that it must catch up to; otherwise 0. */
  private long recoveryIndex;

  /** The commit index at the last heartbeat, which a member that keeps up has reached since. */
  private long heartbeatCommitIndex;

  private int silentTicks;

  /** The recent silences of half a timeout or more that a reply has ended. */
  private int stallCount;

  private long lastStallTick;
  private boolean hasElectedLeader;
  private boolean isKeepingUp;
  private boolean isProbing;
  private boolean isHeartbeatDue = true;
  private boolean hasState = true;
  private boolean hasDiskSpace = true;
  private boolean hasDiskReserve = true;

  Replicator(LocalReplica local, int node) {
    this.local = local;
    this.node = node;
    status = local.host.getMemberStatus(node);
    sentIndex = local.log.getLastIndex();
  }

  /** Returns the last read round in which the member confirmed the leader's term, or 0. */
  long getConfirmedRound() {
    return status.getConfirmedTerm() == local.getTerm() ? status.getRound() : 0;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /** Returns whether the member's acknowledgments count toward a majority. */
  boolean countsForQuorum() {
    return !isRecovering() || hasElectedLeader;
  }

  private boolean isRecovering() {
    return recoveryIndex != 0;
  }

  boolean isResponsive() {
    return silentTicks < Timeouts.RESPONSE_TICKS;
  }

  /**
   * Returns whether the leader may still count on this follower. Stepping down for one that is only
   * slow would add an election to its load. A single stall does not extend the timeout.
   */
  boolean mayBeAlive() {
    return silentTicks < Math.max(1, stallCount) * Timeouts.RESPONSE_TICKS;
  }

  /** Counts each half timeout of the election, which took {@code ticks}, as a stall. */
  void recordElection(long ticks) {
    stallCount = Math.clamp(2 * ticks / Timeouts.RESPONSE_TICKS, 0, Timeouts.MAX_RESPONSE_BACKOFF);
    lastStallTick = local.tickCount;
  }

  boolean hasDiskSpace() {
    return hasDiskSpace;
  }

  boolean canCatchUp() {
    return isResponsive() && (hasDiskSpace || isLagSmall() || (hasDiskReserve && isWithinLog()));
  }

  /** Returns whether the log alone will bring the member up to date. */
  boolean followsLog() {
    return isResponsive() && hasDiskSpace && !isRecovering() && isWithinLog();
  }

  boolean isCaughtUp() {
    return isKeepingUp && !isRecovering() && silentTicks < Timeouts.LEADER_CONTACT_TICKS;
  }

  boolean needsSnapshot(boolean mayUseReserve) {
    return incarnation != null
        && isResponsive()
        && (hasDiskSpace || (mayUseReserve && hasDiskReserve))
        && (!hasState || sentIndex < local.log.getBaseIndex());
  }

  long getResumeIndex() {
    return hasState && hasDiskSpace ? sentIndex : -1;
  }

  void onAppendReply(AppendReply reply) {
    if (silentTicks >= Timeouts.RESPONSE_TICKS / 2 && silentTicks < MAX_SILENT_TICKS) {
      stallCount = Math.min(stallCount + 1, Timeouts.MAX_RESPONSE_BACKOFF);
      lastStallTick = local.tickCount;
    } else if (local.tickCount - lastStallTick > Timeouts.BACKOFF_RESET_TICKS) {
      stallCount = 0;
    }
    silentTicks = 0;
    hasDiskSpace = reply.hasDiskSpace();
    hasDiskReserve = reply.hasDiskReserve();
    trackIncarnation(reply);
    long index = reply.index();
    switch (reply.status()) {
      case ACCEPTED -> {
        hasState = true;
        isProbing = false;
        matchIndex = Math.max(matchIndex, index);
        sentIndex = Math.max(sentIndex, index);
        isKeepingUp |= matchIndex >= local.state.commitIndex;
      }
      case REJECTED -> {
        hasState = true;
        matchIndex = Math.min(matchIndex, index);
        if (index < sentIndex) {
          sentIndex = index;
          isProbing = true;
          isHeartbeatDue = true;
        }
      }
      case NEEDS_SNAPSHOT -> {
        hasState = false;
        isKeepingUp = false;
        // A restarted leader may not know of these commits, nor be able to commit without the
        // member. Its snapshot has to include them.
        local.advanceCommitIndex(Math.min(index, local.log.getLastIndex()));
      }
    }
  }

  void onSnapshotInstalled(long index) {
    hasState = true;
    sentIndex = index;
    isProbing = true;
    isHeartbeatDue = true;
  }

  void tick() {
    silentTicks = Math.min(silentTicks + 1, MAX_SILENT_TICKS);
    // Under load the next append carries the commit index. Otherwise it waits for this tick.
    announceCommitIndex();
    if (local.tickCount % Timeouts.HEARTBEAT_TICKS == 0) {
      isHeartbeatDue = true;
      isKeepingUp = hasState && matchIndex > 0 && matchIndex >= heartbeatCommitIndex;
      heartbeatCommitIndex = local.state.commitIndex;
    }
  }

  void requestHeartbeat() {
    isHeartbeatDue = true;
  }

  void announceCommitIndex() {
    isHeartbeatDue |= sentCommitIndex < local.state.commitIndex;
  }

  /** If {@code isNeededForMajority}, a member with a full disk stores commands in its reserve. */
  void flush(long sendableIndex, boolean isNeededForMajority) {
    boolean acceptsCommands = hasDiskSpace || (isNeededForMajority && hasDiskReserve);
    RaftLog log = local.log;
    // A heartbeat is answered at once, even by a member whose disk is slow.
    if (isHeartbeatDue) {
      isHeartbeatDue = false;
      sendAppend(Math.max(sentIndex, log.getBaseIndex()), List.of());
    }
    if (isProbing || !hasState || !isResponsive() || sentIndex < log.getBaseIndex()) {
      return;
    }
    while (sentIndex < sendableIndex && canSendAfter(sentIndex, acceptsCommands)) {
      long endIndex = sentIndex + 1;
      while (endIndex < sendableIndex
          && canSendAfter(endIndex, acceptsCommands)
          && log.getSizeBytes(sentIndex, endIndex) < MAX_APPEND_BYTES) {
        endIndex++;
      }
      sendAppend(sentIndex, log.getEntries(sentIndex, endIndex));
      sentIndex = endIndex;
    }
  }

  private boolean canSendAfter(long index, boolean acceptsCommands) {
    RaftLog log = local.log;
    return index < log.getLastIndex()
        && log.getSizeBytes(matchIndex, index) < MAX_IN_FLIGHT_BYTES
        && (acceptsCommands
            || log.getEntry(index + 1).type() != Entry.Type.COMMAND
            || mayCatchUpWhileFull());
  }

  /**
   * A new leader may serve no read until an entry of its term commits. That may need a follower
   * whose disk is full, which then has to store the commands before that entry, if they are few.
   */
  private boolean mayCatchUpWhileFull() {
    return !local.log.matches(local.state.commitIndex, local.getTerm()) && isLagSmall();
  }

  /** Returns the size of the committed entries that the member lacks, if it follows the log. */
  long getLagBytes() {
    long commitIndex = local.state.commitIndex;
    boolean followsLog = isResponsive() && isWithinLog() && matchIndex >= local.log.getBaseIndex();
    return followsLog && matchIndex > 0 && matchIndex < commitIndex
        ? local.log.getSizeBytes(matchIndex, commitIndex)
        : 0;
  }

  private boolean isWithinLog() {
    return hasState && sentIndex >= local.log.getBaseIndex();
  }

  private boolean isLagSmall() {
    RaftLog log = local.log;
    return isWithinLog()
        && log.getSizeBytes(matchIndex, log.getLastIndex()) <= MAX_FULL_DISK_LAG_BYTES;
  }

  /**
   * Forgets what an earlier incarnation acknowledged. A recovering one must reach a new entry that
   * the other voters commit without it. That proves that this leader was current after the loss, so
   * its log holds everything that the lost state helped to commit.
   */
  private void trackIncarnation(AppendReply reply) {
    if (incarnation == null || incarnation != reply.incarnation()) {
      incarnation = reply.incarnation();
      matchIndex = 0;
      isKeepingUp = false;
      if (reply.integrity() != Integrity.INTACT) {
        local.log.append(Entry.createNoOp(local.getTerm()));
        recoveryIndex = local.log.getLastIndex();
      }
    }
    hasElectedLeader = reply.integrity() == Integrity.UNCONFIRMED;
    if (reply.integrity() == Integrity.INTACT) {
      recoveryIndex = 0;
    }
  }

  private void sendAppend(long previousIndex, List<Entry> entries) {
    sentCommitIndex = local.state.commitIndex;
    boolean hasRecovered = isRecovering() && Math.min(matchIndex, sentCommitIndex) >= recoveryIndex;
    local.send(
        node,
        new Append(
            local.getTerm(),
            previousIndex,
            local.log.getTerm(previousIndex),
            entries,
            sentCommitIndex,
            local.replicatedIndex,
            hasRecovered ? incarnation : null,
            previousIndex + entries.size() <= local.getDurableIndex()));
  }
}
