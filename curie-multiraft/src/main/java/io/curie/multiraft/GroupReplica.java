package io.curie.multiraft;

import static java.util.Objects.requireNonNull;

import io.curie.multiraft.ShardState.StoredReplica;
import io.curie.raft.Entry;
import io.curie.raft.Leader;
import io.curie.raft.LogPrefix;
import io.curie.raft.LogUpdate;
import io.curie.raft.MemberStatus;
import io.curie.raft.Membership;
import io.curie.raft.Raft;
import io.curie.raft.RaftHost;
import io.curie.raft.RaftLog;
import io.curie.raft.RaftMessage;
import io.curie.raft.ReadRound;
import io.curie.runtime.Environment;
import io.curie.runtime.memory.MemoryLimit;
import io.curie.runtime.work.WorkScheduler;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Connects one {@link Raft} replica to its state machine, proposers and readers. */
final class GroupReplica<R> implements Group<R>, RaftHost {

  final Raft raft;
  final EntryApplier<R> applier;

  /** One bit for each {@link ReplicaQueue} that holds this replica. */
  int queueBits;

  @Nullable SnapshotReceiver snapshotReceiver;
  int followerLagPercent;

  /** The earliest tick for another snapshot, after one has met a bad block. */
  long nextSnapshotTick;

  private final int id;
  private final StoredReplica stored;
  private final Environment environment;
  private final ShardLog log;
  private final Peers peers;
  private final StatusRows statusRows;
  private final MemoryLimit unappliedLimit;
  private final LongSupplier shardUnappliedBytes;
  private final Consumer<GroupReplica<?>> changeListener;
  private final BackgroundCredit<R> credit = new BackgroundCredit<>();
  private final ReadBarriers barriers = new ReadBarriers();

  /** These wait only for entries to be applied, and so must not queue behind a later round. */
  private final ReadBarriers confirmedBarriers = new ReadBarriers();

  private final SuffixReads suffixReads;
  private final ElectionWaiters electionWaiters = new ElectionWaiters();
  private @Nullable StateMachine<R> stateMachine;

  /** The leadership that the state machine was told about. */
  private @Nullable Leader leadership;

  private long lostLeadershipCount;
  private boolean isDestroyed;
  private boolean isSuspended;
  private long maxGrowthBytes;
  private long maxUnappliedBytes;
  private long deferredBytes;
  private boolean hasDetachedUpdates;

  /** Creates a replica. {@code changeListener} is told when a caller has given it work. */
  GroupReplica(
      int id,
      StoredReplica stored,
      Environment environment,
      ShardLog log,
      Peers peers,
      WorkScheduler work,
      LongSupplier shardUnappliedBytes,
      Consumer<GroupReplica<?>> changeListener) {
    this.id = id;
    this.stored = stored;
    this.environment = environment;
    this.log = log;
    this.peers = peers;
    statusRows = new StatusRows(id, peers);
    this.shardUnappliedBytes = shardUnappliedBytes;
    unappliedLimit = environment.tuning().getMemory().getUnappliedLimit();
    this.changeListener = changeListener;
    hasDetachedUpdates =
        stored.raftState.hasDetachedLog() || log.getDetachedUpdates(id).hasUpdates();
    raft = new Raft(environment.address().node(), stored.raftState, this, environment.random());
    suffixReads =
        new SuffixReads(this, barriers, environment, peers, () -> changeListener.accept(this));
    applier =
        new EntryApplier<>(
            this,
            stored,
            environment.clock(),
            new CreditGrantor(work, this::sendGrant),
            () -> changeListener.accept(this));
  }

  @SuppressWarnings("unchecked") // The factory chooses R through Group.withResultType.
  void createStateMachine(StateMachineFactory factory) {
    stateMachine = (StateMachine<R>) factory.create(this);
    applier.resumeAt(getAppliedIndex());
    reportTruncatedCommands();
  }

  private void reportTruncatedCommands() {
    raft.getLog().pollTruncatedCommands().forEach(getStateMachine()::onCommandTruncated);
  }

  StateMachine<R> getStateMachine() {
    return requireNonNull(stateMachine);
  }

  boolean isDestroyed() {
    return isDestroyed;
  }

  /** See {@link ReplicaSuspension}. The log may still grow by {@code maxBytes}. */
  void suspend(long maxBytes) {
    isSuspended = true;
    maxUnappliedBytes = Long.MIN_VALUE;
    maxGrowthBytes = maxBytes;
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /** Returns whether this replica is suspended, and must take no further entries. */
  boolean isLogFull() {
    if (isSuspended && maxUnappliedBytes == Long.MIN_VALUE) {
      // The replay of the log restores the entries' sizes only after the suspension.
      maxUnappliedBytes = getUnappliedBytes() + maxGrowthBytes;
    }
    return isSuspended && getUnappliedBytes() > maxUnappliedBytes;
  }

  /** Adds the entries that this replica can give to a peer to {@code runs}. */
  void addLogRuns(LogRuns runs) {
    LogPrefix end = raft.getLog().getPrefix(getLastIndex());
    runs.addPrefix(id, end);
    if (raft.hasDetachedLog()) {
      log.getDetachedUpdates(id).addRuns(end, runs);
    }
  }

  void tick(long tickCount, BackgroundCredit.Windows windows) {
    raft.tick(tickCount);
    if (!raft.hasDetachedLog()) {
      deleteDetachedUpdates();
    }
    barriers.tick();
    confirmedBarriers.tick();
    electionWaiters.tick();
    updateLeadership();
    if (credit.tick(windows)) {
      peers.listServingMembers(getLatestMembership()).forEach(this::requestGrant);
    }
    appendBackgroundCommands();
  }

  boolean hasDetachedUpdates() {
    return hasDetachedUpdates;
  }

  private void deleteDetachedUpdates() {
    if (hasDetachedUpdates) {
      hasDetachedUpdates = false;
      log.getDetachedUpdates(id).deleteUpdates();
    }
  }

  /** Returns whether this leader has background entries that wait for credit. */
  boolean hasBackgroundEntries() {
    return credit.isActive();
  }

  void recordGrant(int node, long index) {
    credit.recordGrant(node, Math.min(index, getLastIndex()));
    appendBackgroundCommands();
  }

  /** Returns how often this replica has stopped leading since the last call. */
  long pollLostLeadershipCount() {
    long count = lostLeadershipCount;
    lostLeadershipCount = 0;
    return count;
  }

  /** Writes the state as of {@link #getAppliedIndex} to the store. */
  void saveState() {
    getStateMachine().saveState();
  }

  void receive(int node, RaftMessage message) {
    switch (message) {
      case RaftMessage.SuffixRequest request -> suffixReads.onRequest(node, request);
      case RaftMessage.SuffixReply reply -> suffixReads.onReply(node, reply);
      default -> raft.receive(node, message);
    }
    updateLeadership();
  }

  void publishStatus() {
    statusRows.publishStatus(raft, getReadTag());
  }

  void completeBarriers() {
    electionWaiters.complete(getLeaderNode() != Raft.NO_NODE);
    barriers.complete(getReadableIndex());
    confirmedBarriers.complete(getReadableIndex());
    if (mayHaveIndependentBarriers()) {
      barriers.completeIndependent(raft.getLog(), getAppliedIndex(), raft.getCommitIndex());
    }
  }

  boolean canCompleteBarriers() {
    return barriers.canComplete(getReadableIndex()) || mayHaveIndependentBarriers();
  }

  private boolean mayHaveIndependentBarriers() {
    return (applier.isAwaitingComputation() || log.isStoreCongested())
        && !isDestroyed
        && getReadableIndex() >= 0
        && barriers.hasUnexaminedBatch(getAppliedIndex(), raft.getCommitIndex());
  }

  /** Tells the state machine and the proposers what the last event did to the leadership. */
  void updateLeadership() {
    Leader leader = isDestroyed ? null : raft.getLeader();
    if (leadership != null
        && !(leadership.equals(leader) && leadership.isReady(getAppliedIndex()))) {
      leadership = null;
      lostLeadershipCount++;
      getStateMachine().onLeadershipChanged(false);
      credit.abandon();
    }
    if (leader == null) {
      // Proposals up to the commit index get their result when they are applied.
      applier.abandonProposalsAfter(hasState() ? raft.getCommitIndex() : 0);
    } else if (leadership == null && leader.isReady(getAppliedIndex())) {
      leadership = leader;
      getStateMachine().onLeadershipChanged(true);
    }
  }

  SnapshotSource openSnapshot() {
    saveState();
    return getStateMachine().openSnapshot();
  }

  void restoreSnapshot(LogPrefix prefix) {
    raft.restoreSnapshot(prefix);
    getStateMachine().finishInstall();
    applier.resumeAt(prefix.index());
  }

  /** Returns the index after which the log holds {@code maxBytes} of the applied entries. */
  long findRetainedStart(long maxBytes) {
    return raft.getLog().findSuffixStart(getAppliedIndex(), maxBytes);
  }

  /**
   * Stops the replica, and applies its whole log. Any entry may have been acknowledged, because a
   * follower learns of a commit late, and a leader's successor commits its entries.
   *
   * @return null if the replica has no state
   */
  @Nullable StoppedReplica stop() {
    boolean hadState = hasState();
    deactivate();
    updateLeadership();
    if (!hadState) {
      return null;
    }
    applier.finishEntry();
    applier.applyThrough(raft.getCommitIndex());
    long committedSequence = getStateMachine().getSequence();
    applier.applyThrough(getLastIndex());
    long term = raft.getLog().getPrefix(getAppliedIndex()).term();
    LogPrefix end = raft.getVotingEnd();
    if (raft.hasDetachedLog()) {
      log.bufferDeferredUpdates();
      log.getDetachedUpdates(id)
          .forEachEntry(
              getAppliedIndex(),
              term,
              (entry, lostCount) -> {
                if (lostCount > 0) {
                  getStateMachine().onEntriesLost(lostCount);
                }
                if (entry.type() == Entry.Type.COMMAND) {
                  getStateMachine().onCommandDetached(entry.data());
                }
              });
    }
    return new StoppedReplica(
        id,
        term,
        getAppliedIndex(),
        end.term(),
        end.index(),
        committedSequence,
        raft.hasLostState(),
        peers.lineageExchange.listDivergedNodes(),
        log.state.listLineages(getLatestMembership().getMembers()),
        /* hasBadBlock= */ false);
  }

  /** Stops the replica for good. Only its state machine's clearing remains. */
  void destroy() {
    deleteDetachedUpdates();
    deactivate();
  }

  private void deactivate() {
    isDestroyed = true;
    snapshotReceiver = null;
    statusRows.withdrawStatus();
    barriers.expireAll();
    confirmedBarriers.expireAll();
    electionWaiters.expire();
  }

  @Override
  public int getId() {
    return id;
  }

  @Override
  public boolean isLeader() {
    return leadership != null;
  }

  @Override
  public boolean isElected() {
    return !isDestroyed && raft.getLeader() != null;
  }

  @Override
  public int getLeaderNode() {
    return isDestroyed || (raft.getLeader() != null && !isLeader())
        ? Raft.NO_NODE
        : raft.getLeaderNode();
  }

  @Override
  public long getTerm() {
    return raft.getTerm();
  }

  @Override
  public long getLastIndex() {
    return raft.getLog().getLastIndex();
  }

  @Override
  public long getCommitIndex() {
    return raft.getCommitIndex();
  }

  @Override
  public long getAppliedIndex() {
    return stored.appliedIndex;
  }

  @Override
  public boolean hasLogCapacity(long entryBytes) {
    if (log.isLogCongested()) {
      return false;
    }
    long unappliedBytes = getUnappliedBytes();
    // The first test spares most writes the sum over all groups.
    return unappliedBytes + entryBytes <= unappliedLimit.guaranteedBytes()
        || unappliedLimit.admits(unappliedBytes, shardUnappliedBytes.getAsLong(), entryBytes);
  }

  @Override
  public long getStoreStallNanos() {
    return log.getStoreStallNanos();
  }

  /**
   * Returns whether a read is overdue, or a new leader serves none before it has applied its log.
   */
  boolean isApplyUrgent() {
    return barriers.isOverdue(getAppliedIndex())
        || confirmedBarriers.isOverdue(getAppliedIndex())
        || (isElected() && !isLeader());
  }

  long getUnappliedBytes() {
    RaftLog raftLog = raft.getLog();
    return raftLog.getSizeBytes(getAppliedIndex(), raftLog.getLastIndex()) + deferredBytes;
  }

  @Override
  public void setDeferredBytes(long byteCount) {
    deferredBytes = byteCount;
  }

  @Override
  public boolean hasState() {
    return !isDestroyed && !isSuspended && raft.hasState();
  }

  @Override
  public boolean isRecovering() {
    return raft.isRecovering();
  }

  @Override
  public boolean hasDiskSpace() {
    return leadership == null ? log.hasSpace() : leadership.hasDiskSpace();
  }

  @Override
  public boolean isDamaged() {
    return peers.isDamaged(environment.address().node());
  }

  @Override
  public boolean isBlockedByFullDisk() {
    Leader leader = raft.getLeader();
    return leader != null && leader.isBlockedByFullDisk();
  }

  @Override
  public void propose(byte[] command, @Nullable ProposalListener<R> listener) {
    if (leadership != null && getStateMachine().getWorkClass(command).isBackground()) {
      credit.add(command, getStateMachine().getWorkClass(command), listener);
      appendBackgroundCommands();
    } else if (leadership != null) {
      appendCommand(leadership, command, listener);
    } else if (listener != null) {
      environment.scheduler().defer(listener::onUnknown);
    }
  }

  @Override
  public void awaitReadBarrier(BarrierListener listener) {
    if (isDestroyed) {
      environment.scheduler().defer(listener::onFailed);
    } else {
      barriers.add(raft.requestRead(), listener);
      if (listener.acceptsSuffix()) {
        suffixReads.watchBarriers();
      }
      changeListener.accept(this);
    }
  }

  @Override
  public void awaitReadBarrier(long round, BarrierListener listener) {
    long readIndex = findReadIndex(round);
    if (readIndex < 0) {
      awaitReadBarrier(listener);
    } else {
      confirmedBarriers.add(ReadRound.createConfirmed(readIndex, raft.getReadTag()), listener);
      changeListener.accept(this);
    }
  }

  @Override
  public long pollReadBarrier(long round) {
    long readIndex = findReadIndex(round);
    return readIndex >= 0 && readIndex <= getReadableIndex() ? raft.getReadTag() : -1;
  }

  @Override
  public void requestSuffix(long round, Consumer<LogSuffix> callback) {
    suffixReads.addWaiter(round, callback);
  }

  long findReadIndex(long round) {
    long commitIndex = raft.getCommitIndex();
    long readIndex = isDestroyed ? -1 : raft.findReadIndex(round);
    if (raft.getCommitIndex() > commitIndex) {
      changeListener.accept(this);
    }
    return readIndex;
  }

  @Override
  public void publishReadTag() {
    changeListener.accept(this);
  }

  @Override
  public void awaitElection(Runnable callback) {
    if (getLeaderNode() != Raft.NO_NODE || !electionWaiters.tryAdd(callback)) {
      callback.run();
    }
  }

  @Override
  public Membership getMembership() {
    return raft.getLog().getMembership(getAppliedIndex());
  }

  @Override
  public Membership getLatestMembership() {
    return raft.getLog().getLatestMembership();
  }

  @Override
  public boolean isCaughtUp(int node) {
    return leadership != null && leadership.isCaughtUp(node);
  }

  @Override
  public int getFastestFollower() {
    return leadership == null ? -1 : leadership.getFastestFollower();
  }

  @Override
  public int getFollowerLagPercent() {
    return followerLagPercent;
  }

  @Override
  public boolean addLearner(int node) {
    return startChange(leader -> leader.addLearner(node));
  }

  @Override
  public boolean promoteLearner(int node) {
    return startChange(leader -> leader.promoteLearner(node));
  }

  @Override
  public boolean removeMember(int node) {
    return startChange(leader -> leader.removeMember(node));
  }

  @Override
  public void requestCheckpoint() {
    log.requestCheckpoint(() -> {});
  }

  @Override
  public void announceCommitIndex() {
    startChange(
        leader -> {
          leader.announceCommitIndex();
          return true;
        });
  }

  @Override
  public boolean transferLeadership(int node) {
    boolean isStarted = startChange(leader -> leader.transferLeadership(node));
    if (isStarted) {
      updateLeadership();
    }
    return isStarted;
  }

  @Override
  public void send(int node, RaftMessage message) {
    peers.enqueue(node, id, message);
  }

  @Override
  public long getNextRound() {
    return peers.getNextRound();
  }

  @Override
  public MemberStatus getMemberStatus(int node) {
    return statusRows.getRow(node);
  }

  @Override
  public long persist(LogUpdate update) {
    if (stateMachine != null) {
      reportTruncatedCommands();
      applier.queueLoads(update);
    }
    return log.appendUpdate(id, update, raft.getLog().getTerm(update.firstIndex() - 1));
  }

  @Override
  public List<RaftMessage.LogOffer> readDetachedUpdates(long lastIndex, long lastTerm) {
    return log.getDetachedUpdates(id).readUpdates(lastIndex, lastTerm);
  }

  @Override
  public boolean canStoreCommands() {
    return log.hasSpace();
  }

  @Override
  public boolean hasDiskReserve() {
    return log.hasReserve();
  }

  @Override
  public int getElectionBackoff(int leaderNode) {
    return peers.getElectionBackoff(leaderNode);
  }

  @Override
  public long getReadTag() {
    return leadership == null ? 0 : getStateMachine().getReadTag();
  }

  private boolean startChange(Predicate<Leader> change) {
    boolean isStarted = leadership != null && change.test(leadership);
    if (isStarted) {
      changeListener.accept(this);
    }
    return isStarted;
  }

  private long getReadableIndex() {
    return hasState() && !isRecovering() ? getAppliedIndex() : -1;
  }

  private void appendCommand(
      Leader leader, byte[] command, @Nullable ProposalListener<R> listener) {
    long index = leader.propose(command);
    if (listener != null) {
      applier.addProposal(index, listener);
    }
    changeListener.accept(this);
  }

  private void appendBackgroundCommands() {
    while (leadership != null && credit.isActive()) {
      BackgroundCredit.WaitingCommand<R> next =
          credit.poll(
              leadership, peers.listServingMembers(getLatestMembership()), getLastIndex() + 1);
      if (next == null) {
        return;
      }
      appendCommand(leadership, next.command(), next.listener());
    }
  }

  void repeatGrant() {
    // A store that stays behind runs no background step, and must not stop the other members.
    if (!applier.hasQueuedGrant() || log.isStoreBehind()) {
      sendGrant(getAppliedIndex());
    }
  }

  private void requestGrant(int node) {
    if (node == environment.address().node()) {
      repeatGrant();
    } else {
      environment
          .network()
          .send(environment.address().withNode(node), new GroupMessage.CreditRequest(id));
    }
  }

  private void sendGrant(long index) {
    int leaderNode = getLeaderNode();
    if (isLeader()) {
      recordGrant(leaderNode, index);
    } else if (leaderNode != Raft.NO_NODE) {
      environment
          .network()
          .send(
              environment.address().withNode(leaderNode), new GroupMessage.CreditGrant(id, index));
    }
  }
}
