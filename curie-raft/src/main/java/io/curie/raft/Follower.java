package io.curie.raft;

import io.curie.raft.RaftMessage.Append;
import io.curie.raft.RaftMessage.AppendReply;
import io.curie.raft.RaftMessage.AppendStatus;
import io.curie.raft.RaftMessage.ReadIndexReply;
import io.curie.raft.RaftMessage.ReadIndexRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one leader in one term, or waits for one. */
final class Follower implements Role {
  private final LocalReplica local;
  private final int leaderNode;
  private final @Nullable MemberStatus leaderStatus;
  private final ReadRounds reads;
  private final int timeoutTicks;
  private int elapsedTicks;

  /** The last index at which the log is known to equal the leader's. */
  private long matchIndex;

  private long acknowledgedIndex;
  private long leaderCommitIndex;
  private boolean isAcknowledgmentDue;

  Follower(LocalReplica local, int leaderNode, int timeoutTicks) {
    this.local = local;
    this.leaderNode = leaderNode;
    this.timeoutTicks = timeoutTicks;
    leaderStatus = leaderNode == Raft.NO_NODE ? null : local.host.getMemberStatus(leaderNode);
    reads = new ReadRounds(local);
  }

  int getLeaderNode() {
    return leaderNode;
  }

  int getRemainingTicks() {
    return timeoutTicks * local.host.getElectionBackoff(leaderNode) - elapsedTicks;
  }

  boolean hasLeaderContact() {
    return leaderNode != Raft.NO_NODE && elapsedTicks < Timeouts.LEADER_CONTACT_TICKS;
  }

  void onAppend(Append append) {
    elapsedTicks = 0;
    RaftLog log = local.log;
    if (!local.hasDurableState()) {
      sendReply(AppendStatus.NEEDS_SNAPSHOT, local.state.commitIndex);
    } else if (log.matches(append.previousIndex(), append.previousTerm())) {
      long endIndex = appendEntries(append.previousIndex(), append.entries());
      // New entries are acknowledged when they become durable.
      isAcknowledgmentDue |= append.entries().isEmpty() || endIndex <= acknowledgedIndex;
      matchIndex = Math.max(matchIndex, endIndex);
      local.replicatedIndex = append.replicatedIndex();
      learnCommitIndex(append.commitIndex());
      if (append.isDurable() && isMajorityWithLeader() && log.matches(endIndex, append.term())) {
        local.leaderSyncedIndex = Math.max(local.leaderSyncedIndex, endIndex);
      }
      finishRecovery(append);
    } else {
      // After a conflict, only the committed entries are certain to match.
      boolean isGap = append.previousIndex() > log.getLastIndex();
      long retryIndex = isGap ? log.getLastIndex() : local.state.commitIndex;
      sendReply(AppendStatus.REJECTED, retryIndex);
    }
  }

  void onReadIndexReply(ReadIndexReply reply) {
    if (local.hasDurableState()) {
      learnCommitIndex(reply.commitIndex());
    }
    reads.confirm(reply.round(), reply.commitIndex(), reply.tag());
  }

  @Override
  public boolean tick() {
    reads.tick();
    // A candidate that has this replica's vote is still waiting for it to become durable.
    return local.isHardStateDurable() && ++elapsedTicks >= timeoutTicks && getRemainingTicks() <= 0;
  }

  @Override
  public void flush() {
    long durableMatchIndex = Math.min(matchIndex, local.getDurableIndex());
    if (local.hasDurableState() && (isAcknowledgmentDue || durableMatchIndex > acknowledgedIndex)) {
      acknowledgedIndex = durableMatchIndex;
      sendReply(AppendStatus.ACCEPTED, durableMatchIndex);
    }
    isAcknowledgmentDue = false;
    if (reads.pollSendDue() && leaderStatus != null) {
      if (local.getMembership().isMajority(local.node, leaderNode)) {
        leaderStatus.requestRound();
      } else {
        requestReadIndex();
      }
    }
  }

  @Override
  public ReadRound requestRead() {
    return canRead() ? reads.joinNextRound() : ReadRound.FAILED;
  }

  @Override
  public boolean confirmsTerm(int node) {
    // A recovering replica may have forgotten a later term.
    return node == leaderNode && !local.isRecovering();
  }

  @Override
  public boolean onMemberStatus() {
    if (leaderStatus == null || !reads.awaitsRound(leaderStatus.getRound())) {
      return false;
    }
    reads.confirmRounds(this);
    if (reads.awaitsRound(leaderStatus.getRound())) {
      requestReadIndex();
    }
    return true;
  }

  @Override
  public long findReadIndex(long round) {
    if (leaderStatus == null
        || !canRead()
        || leaderStatus.getRound() < round
        || leaderStatus.getConfirmedTerm() != local.getTerm()) {
      return -1;
    }
    if (local.hasDurableState()) {
      learnCommitIndex(leaderStatus.getCommitIndex());
    }
    return leaderStatus.getCommitIndex();
  }

  @Override
  public long getReadTag() {
    return leaderStatus == null ? 0 : leaderStatus.getReadTag();
  }

  @Override
  public void close() {
    reads.failAll();
  }

  private boolean canRead() {
    return leaderNode != Raft.NO_NODE && local.state.hasState && !local.isRecovering();
  }

  private void requestReadIndex() {
    local.send(leaderNode, new ReadIndexRequest(local.getTerm(), local.host.getNextRound()));
  }

  /** Appends as many of {@code entries} as the disk allows, and returns the last one's index. */
  private long appendEntries(long previousIndex, List<Entry> entries) {
    boolean hasDiskReserve = local.host.hasDiskReserve();
    long index = previousIndex;
    for (Entry entry : entries) {
      if (!local.log.matches(index + 1, entry.term())) {
        // Commands of earlier terms stand before the entry that the leader needs for reads.
        if (!hasDiskReserve
            && entry.type() == Entry.Type.COMMAND
            && entry.term() == local.getTerm()) {
          break;
        }
        if (index < local.log.getLastIndex()) {
          local.truncateLog(index);
        }
        local.log.append(entry);
      }
      index++;
    }
    return index;
  }

  private boolean isMajorityWithLeader() {
    Membership membership = local.getMembership();
    return !local.isRecovering()
        && membership.index() <= local.state.commitIndex
        && membership.isMajority(local.node, leaderNode);
  }

  private void learnCommitIndex(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    local.advanceCommitIndex(Math.min(leaderCommitIndex, matchIndex));
  }

  private void finishRecovery(Append append) {
    int incarnation = local.state.hardState.incarnation();
    Integer recovered = append.recoveredIncarnation();
    if (local.isRecovering() && recovered != null && recovered == incarnation) {
      // The lost state may have held a vote in this term, so no other candidate may get one.
      local.setHardState(new HardState(append.term(), leaderNode, incarnation, Integrity.INTACT));
    }
  }

  private void sendReply(AppendStatus status, long index) {
    HardState state = local.state.hardState;
    boolean hasDiskSpace = local.host.canStoreCommands();
    // Only a leader that was elected after the possible loss cannot precede a forgotten term.
    boolean hasElectedLeader = local.votedTerm == state.term() && state.votedFor() == leaderNode;
    Integrity integrity =
        local.isRecovering() && !hasElectedLeader ? Integrity.RECOVERING : state.integrity();
    local.send(
        leaderNode,
        new AppendReply(
            state.term(),
            status,
            index,
            state.incarnation(),
            integrity,
            hasDiskSpace,
            local.host.hasDiskReserve()));
  }
}
