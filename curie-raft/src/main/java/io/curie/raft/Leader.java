package io.curie.raft;

import io.curie.raft.RaftMessage.AppendReply;
import io.curie.raft.RaftMessage.ReadIndexReply;
import io.curie.raft.RaftMessage.ReadIndexRequest;
import io.curie.raft.RaftMessage.TimeoutNow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leadership of one term. A leader cannot be removed, so it is a voter, unless a learner had to
 * campaign. Such a leader only replicates its log and hands over.
 */
public final class Leader implements Role {
  private record ForwardedRead(int node, long requestRound, ReadRound round) {}

  private static final int MAX_LEAD_COUNT = 32;

  private final LocalReplica local;
  private final ReadRounds reads;
  private final Queue<ForwardedRead> forwardedReads = new ArrayDeque<>();
  private final List<Replicator> replicators = new ArrayList<>();
  private final List<Replicator> otherVoters = new ArrayList<>();
  private final boolean isVoter;
  private final long term;
  private final long firstIndex;

  /** No other leader has committed a command or membership after this index. */
  private final long inheritedIndex;

  private long[] voterValues = new long[0];
  private long readyIndex;
  private long maxMatchIndex;
  private int fastestFollower = -1;

  /** How much more often {@link #fastestFollower} has been first than the others together. */
  private int fastestLeadCount;

  /** The last {@link CommitBound} of this term, or -1. */
  private long boundIndex = -1;

  private @Nullable Replicator transferTarget;
  private int transferTicks;

  /** The ticks of the transfer in which only a commit was missing, which do not count above. */
  private int transferCommitTicks;

  private boolean isTimeoutNowDue;

  /** {@code electionTicks} is the time that the voters have taken to elect this leader. */
  Leader(LocalReplica local, long electionTicks) {
    this.local = local;
    reads = new ReadRounds(local);
    isVoter = local.getMembership().isVoter(local.node);
    updateReplicators();
    otherVoters.forEach(voter -> voter.recordElection(electionTicks));
    term = local.getTerm();
    inheritedIndex = findInheritedIndex();
    boolean wasBlocked = CommitBound.findLast(local.log, local.node) != null;
    firstIndex = wasBlocked && knowsEveryCommit() ? appendCommitBound() : appendNoOp();
    readyIndex = firstIndex;
  }

  /** Returns whether proposals are welcome once the host has applied {@code appliedIndex}. */
  public boolean isReady(long appliedIndex) {
    return isVoter && transferTarget == null && appliedIndex >= readyIndex;
  }

  /** Appends {@code command} and returns its index. */
  public long propose(byte[] command) {
    local.log.append(new Entry(local.getTerm(), Entry.Type.COMMAND, command));
    return local.log.getLastIndex();
  }

  /** Returns false if full disks, alone or together with unresponsive voters, prevent commits. */
  public boolean hasDiskSpace() {
    return local.host.canStoreCommands()
        && (isMajority(true, voter -> voter.hasDiskSpace() && voter.isResponsive())
            || otherVoters.stream().allMatch(Replicator::hasDiskSpace));
  }

  /** Returns whether a full disk keeps even an entry without a command from being committed. */
  public boolean isBlockedByFullDisk() {
    return hasFullVoter() && !isMajority(true, Replicator::canCatchUp);
  }

  public boolean isCaughtUp(int node) {
    Replicator replicator = findReplicator(node);
    return replicator == null ? node == local.node : replicator.isCaughtUp();
  }

  /**
   * Returns the member that has lately most often been the first to acknowledge an index, or -1.
   */
  public int getFastestFollower() {
    return fastestFollower;
  }

  /** Returns the other voters that can take over the leadership, now or once they have its log. */
  public List<Integer> listSuccessors() {
    return otherVoters.stream().filter(Replicator::followsLog).map(voter -> voter.node).toList();
  }

  /** Returns the most committed bytes that a responsive member lacks, but can get from the log. */
  public long getMaxLagBytes() {
    long maxBytes = 0;
    for (Replicator replicator : replicators) {
      maxBytes = Math.max(maxBytes, replicator.getLagBytes());
    }
    return maxBytes;
  }

  /**
   * Returns how far the log may be compacted without making the next commit wait for a snapshot.
   * That is below the commit index only while commits need a lagging voter, so the retained entries
   * do not grow.
   */
  public long getCompactableIndex() {
    long index =
        getQuorumValue(
            local.log.getLastIndex(), voter -> voter.isResponsive() ? voter.getMatchIndex() : 0);
    return index > 0 && index >= local.log.getBaseIndex() ? index : local.log.getLastIndex();
  }

  /** Returns whether {@code node} responds but cannot be served from the log. */
  public boolean needsSnapshot(int node) {
    Replicator replicator = findReplicator(node);
    return replicator != null && replicator.needsSnapshot(needsDiskReserve(node));
  }

  /** Returns the index after which {@code node} needs entries, or -1 if they would not help it. */
  public long getResumeIndex(int node) {
    Replicator replicator = findReplicator(node);
    return replicator == null ? -1 : replicator.getResumeIndex();
  }

  /** Returns whether nothing can commit unless {@code node} puts a snapshot on its full disk. */
  public boolean needsDiskReserve(int node) {
    return isDiskFull(node) && local.getMembership().isVoter(node) && isBlockedByFullDisk();
  }

  public boolean isDiskFull(int node) {
    Replicator replicator = findReplicator(node);
    return replicator != null && !replicator.hasDiskSpace();
  }

  /** Resumes replication to {@code node} after the durable snapshot at {@code index}. */
  public void onSnapshotInstalled(int node, long index) {
    Replicator replicator = findReplicator(node);
    if (replicator != null) {
      replicator.onSnapshotInstalled(index);
    }
  }

  /** Adds {@code node} as a learner, and returns whether the change started. */
  public boolean addLearner(int node) {
    Membership current = local.getMembership();
    return !current.isMember(node)
        && changeMembership(current.voters(), addNode(current.learners(), node));
  }

  /**
   * Makes the caught-up learner {@code node} a voter, and returns whether the change started. The
   * log must hold every entry that it has not acknowledged: if another voter is down, commits need
   * the new one, and would wait for a snapshot after one lost append.
   */
  public boolean promoteLearner(int node) {
    Membership current = local.getMembership();
    Replicator learner = findReplicator(node);
    return !current.isVoter(node)
        && learner != null
        && learner.isCaughtUp()
        && learner.getMatchIndex() >= local.log.getBaseIndex()
        && changeMembership(addNode(current.voters(), node), removeNode(current.learners(), node));
  }

  /** Removes another member, and returns whether the change started. */
  public boolean removeMember(int node) {
    Membership current = local.getMembership();
    return findReplicator(node) != null
        && changeMembership(
            removeNode(current.voters(), node), removeNode(current.learners(), node));
  }

  /** Hands leadership to the caught-up voter {@code node}, and returns whether that started. */
  public boolean transferLeadership(int node) {
    Replicator target = findReplicator(node);
    if (transferTarget != null
        || target == null
        || !otherVoters.contains(target)
        || !target.isCaughtUp()
        || !target.hasDiskSpace()) {
      return false;
    }
    transferTarget = target;
    transferTicks = 0;
    transferCommitTicks = 0;
    isTimeoutNowDue = true;
    return true;
  }

  void onAppendReply(int node, AppendReply reply) {
    Replicator replicator = findReplicator(node);
    if (replicator != null) {
      replicator.onAppendReply(reply);
      if (replicator.getMatchIndex() > maxMatchIndex) {
        maxMatchIndex = replicator.getMatchIndex();
        fastestFollower = fastestLeadCount == 0 ? node : fastestFollower;
        fastestLeadCount =
            Math.min(MAX_LEAD_COUNT, fastestLeadCount + (node == fastestFollower ? 1 : -1));
      }
      advanceCommitIndex();
    }
  }

  void onReadIndexRequest(int node, ReadIndexRequest request) {
    if (local.getMembership().isMember(node)) {
      forwardedReads.add(new ForwardedRead(node, request.round(), reads.joinNextRound()));
    }
  }

  /** Makes the next flush send the commit index to each member that has not been sent it. */
  public void announceCommitIndex() {
    replicators.forEach(Replicator::announceCommitIndex);
  }

  /** Makes the next flush send a heartbeat to each member. */
  public void requestHeartbeats() {
    replicators.forEach(Replicator::requestHeartbeat);
  }

  void advanceCommitIndex() {
    long index =
        getQuorumValue(
            local.getDurableIndex(), voter -> voter.countsForQuorum() ? voter.getMatchIndex() : 0);
    if (local.getDurableIndex() <= boundIndex) {
      if (index >= firstIndex && index > local.state.commitIndex && endsWithCommitBound()) {
        appendNoOp();
      }
    } else if (index >= firstIndex) {
      local.advanceCommitIndex(index);
    } else if (local.leaderSyncedIndex <= local.getDurableIndex()) {
      local.advanceCommitIndex(local.leaderSyncedIndex);
    }
    long replicatedIndex = local.state.commitIndex;
    for (Replicator replicator : replicators) {
      replicatedIndex = Math.min(replicatedIndex, replicator.getMatchIndex());
    }
    local.replicatedIndex = replicatedIndex;
    reads.confirmRounds(this);
  }

  @Override
  public boolean tick() {
    if (!local.isHardStateDurable()) {
      return false;
    }
    reads.tick();
    replicators.forEach(Replicator::tick);
    if (isBlockedByFullDisk() && knowsEveryCommit() && !endsWithCommitBound()) {
      appendCommitBound();
    }
    if (transferTarget != null) {
      isTimeoutNowDue = true;
      if (awaitsOnlyCommit(transferTarget) && transferCommitTicks < Timeouts.MAX_SLOW_SYNC_TICKS) {
        transferCommitTicks++;
      } else if (++transferTicks >= Timeouts.RESPONSE_TICKS) {
        transferTarget = null;
        readyIndex = appendNoOp();
      }
    } else if (!isVoter
        || (!local.host.canStoreCommands() && isMajority(false, Replicator::hasDiskSpace))) {
      otherVoters.forEach(voter -> transferLeadership(voter.node));
    }
    return !isMajority(true, voter -> voter.mayBeAlive() && voter.countsForQuorum());
  }

  @Override
  public void flush() {
    // A successor knows that an entry is committed if it was synced here before it was sent.
    long sendableIndex = hasFullVoter() ? local.getDurableIndex() : local.log.getLastIndex();
    boolean needsFullVoter =
        hasFullVoter() && !isMajority(true, voter -> voter.hasDiskSpace() && voter.isResponsive());
    for (Replicator replicator : replicators) {
      replicator.flush(sendableIndex, needsFullVoter);
    }
    if (reads.pollSendDue()) {
      for (Replicator voter : otherVoters) {
        voter.status.requestRound();
      }
      reads.confirmRounds(this);
    }
    answerForwardedReads();
    // Waiting for the commit lets every proposal of this term end with a definite result.
    if (isTimeoutNowDue
        && transferTarget != null
        && Math.min(transferTarget.getMatchIndex(), local.state.commitIndex)
            == local.log.getLastIndex()) {
      isTimeoutNowDue = false;
      local.send(transferTarget.node, new TimeoutNow(local.getTerm()));
    }
  }

  @Override
  public ReadRound requestRead() {
    return reads.joinNextRound();
  }

  @Override
  public boolean confirmsTerm(int node) {
    // The follower accepts the status only while it is in this term. The two are a majority.
    return isMajorityWith(node) && mayConfirmReads();
  }

  @Override
  public boolean onMemberStatus() {
    boolean hasWaitingReads = !reads.isEmpty();
    reads.confirmRounds(this);
    return hasWaitingReads;
  }

  @Override
  public long findReadIndex(long round) {
    int voterCount = isVoter ? 1 : 0;
    for (int index = 0; index < otherVoters.size(); index++) {
      voterCount += otherVoters.get(index).getConfirmedRound() >= round ? 1 : 0;
    }
    boolean isConfirmed = voterCount >= local.getMembership().getQuorumSize() && mayConfirmReads();
    return isConfirmed ? local.state.commitIndex : -1;
  }

  @Override
  public long getReadTag() {
    return local.host.getReadTag();
  }

  @Override
  public void close() {
    reads.failAll();
    if (knowsEveryCommit()) {
      local.readableTerm = term;
    }
  }

  /**
   * Returns whether {@code target} has the whole log, and the other voters' disks are slow. Giving
   * up the transfer would append an entry, whose commit the next attempt would await in vain too.
   */
  private boolean awaitsOnlyCommit(Replicator target) {
    long lastIndex = local.log.getLastIndex();
    return target.isResponsive()
        && target.getMatchIndex() == lastIndex
        && local.state.commitIndex < lastIndex
        && !hasFullVoter();
  }

  private long findInheritedIndex() {
    long index =
        local.readableTerm == term - 1 ? local.state.commitIndex : local.log.getLastIndex();
    while (index > local.state.commitIndex
        && local.log.getEntry(index).type() == Entry.Type.NO_OP) {
      index--;
    }
    return index;
  }

  /** A voter that is full and lags may prevent any commit in this term. */
  private boolean mayConfirmReads() {
    return hasCommittedInTerm() || (hasFullVoter() && knowsEveryCommit());
  }

  private boolean knowsEveryCommit() {
    return local.state.commitIndex >= inheritedIndex;
  }

  private boolean hasFullVoter() {
    for (Replicator voter : otherVoters) {
      if (!voter.hasDiskSpace()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasCommittedInTerm() {
    return local.state.commitIndex >= firstIndex;
  }

  private long appendNoOp() {
    local.log.append(Entry.createNoOp(local.getTerm()));
    return local.log.getLastIndex();
  }

  private long appendCommitBound() {
    local.log.append(new CommitBound(local.node, local.state.commitIndex).toEntry(term));
    boundIndex = local.log.getLastIndex();
    return boundIndex;
  }

  private boolean endsWithCommitBound() {
    return local.log.getLastIndex() == boundIndex;
  }

  private void answerForwardedReads() {
    for (ForwardedRead read; (read = forwardedReads.peek()) != null; forwardedReads.remove()) {
      if (read.round.isConfirmed()) {
        local.send(
            read.node,
            new ReadIndexReply(
                term, read.requestRound, read.round.getIndex(), read.round.getTag()));
      } else if (!read.round.isFailed()) {
        return;
      }
    }
  }

  /** Returns the highest value that a majority of the voters has reached. */
  private long getQuorumValue(long ownValue, ToLongFunction<Replicator> valueFunction) {
    for (int index = 0; index < otherVoters.size(); index++) {
      voterValues[index] = valueFunction.applyAsLong(otherVoters.get(index));
    }
    voterValues[otherVoters.size()] = isVoter ? ownValue : 0;
    Arrays.sort(voterValues);
    return voterValues[voterValues.length - local.getMembership().getQuorumSize()];
  }

  private boolean isMajority(boolean includesLeader, Predicate<Replicator> condition) {
    int voterCount = includesLeader && isVoter ? 1 : 0;
    for (Replicator voter : otherVoters) {
      voterCount += condition.test(voter) ? 1 : 0;
    }
    return voterCount >= local.getMembership().getQuorumSize();
  }

  private boolean isMajorityWith(int node) {
    Replicator replicator = findReplicator(node);
    return replicator != null && replicator.isMajorityWithLeader;
  }

  private boolean changeMembership(List<Integer> voters, List<Integer> learners) {
    // Without a commit in this term, a change that an earlier leader started could still win.
    if (transferTarget != null
        || !hasCommittedInTerm()
        || local.getMembership().index() > local.state.commitIndex) {
      return false;
    }
    var membership = new Membership(local.log.getLastIndex() + 1, voters, learners);
    local.log.append(Entry.createMembership(local.getTerm(), membership));
    updateReplicators();
    return true;
  }

  private void updateReplicators() {
    Membership membership = local.getMembership();
    // A removed voter must not receive its removal: it could then neither campaign nor, with the
    // longest log, vote for anyone else.
    replicators.removeIf(replicator -> !membership.isMember(replicator.node));
    for (int node : membership.getMembers()) {
      if (node != local.node && findReplicator(node) == null) {
        replicators.add(new Replicator(local, node));
      }
    }
    for (Replicator replicator : replicators) {
      replicator.isMajorityWithLeader = membership.isMajority(local.node, replicator.node);
    }
    otherVoters.clear();
    replicators.stream()
        .filter(member -> membership.isVoter(member.node))
        .forEach(otherVoters::add);
    voterValues = new long[otherVoters.size() + 1];
  }

  private @Nullable Replicator findReplicator(int node) {
    for (Replicator replicator : replicators) {
      if (replicator.node == node) {
        return replicator;
      }
    }
    return null;
  }

  private static List<Integer> addNode(List<Integer> nodes, int node) {
    List<Integer> result = new ArrayList<>(nodes);
    result.add(node);
    return result;
  }

  private static List<Integer> removeNode(List<Integer> nodes, int node) {
    return nodes.stream().filter(other -> other != node).toList();
  }
}
