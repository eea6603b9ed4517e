package io.curie.raft;

import io.curie.raft.RaftMessage.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * The state that outlives a {@link Role}, and the rules for persisting it: no message leaves while
 * the hard state is not durable, and no entry counts as held before it is.
 */
final class LocalReplica {
  private static final int MAX_HELD_MESSAGE_COUNT = 256;

  private record HeldMessage(int node, RaftMessage message) {}

  private static final class PendingWrite {
    final long position;
    long lastIndex;

    PendingWrite(long position, long lastIndex) {
      this.position = position;
      this.lastIndex = lastIndex;
    }
  }

  final int node;
  final ReplicaState state;
  final RaftLog log;
  final RaftHost host;
  final RandomGenerator random;

  /** The last index that every member has, as far as this replica knows. */
  long replicatedIndex;

  /**
   * The last entry that its leader had synced when this replica accepted it, if the two are a
   * majority. It is committed once it is durable here. Only a later leader may act on that, because
   * readers of the old leader would miss the entry.
   */
  long leaderSyncedIndex;

  /** The last term that this replica led while it knew every commit, or -1. */
  long readableTerm = -1;

  /** The last term in which this incarnation has granted a vote since the host started, or -1. */
  long votedTerm = -1;

  /** Ticks since the host started. All of a host's groups share it, so heartbeats coincide. */
  long tickCount;

  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final List<HeldMessage> heldMessages = new ArrayList<>();
  private boolean isHardStateChanged;
  private boolean isSnapshotPending;
  private long hardStatePosition;
  private long durablePosition;
  private long writtenIndex;
  private long durableIndex;

  LocalReplica(int node, ReplicaState state, RaftHost host, RandomGenerator random) {
    this.node = node;
    this.state = state;
    this.host = host;
    this.random = random;
    log = state.log;
    writtenIndex = log.getLastIndex();
    durableIndex = writtenIndex;
    CommitBound bound = CommitBound.findLast(log, node);
    if (bound != null && !isRecovering() && state.detachedLog == null) {
      advanceCommitIndex(bound.commitIndex());
      readableTerm = log.getLastTerm();
    }
  }

  long getTerm() {
    return state.hardState.term();
  }

  Integrity getIntegrity() {
    return state.hardState.integrity();
  }

  boolean isRecovering() {
    return getIntegrity() != Integrity.INTACT;
  }

  /** Returns the vote with which this replica supports a candidate. */
  Vote getGrant() {
    return getIntegrity() == Integrity.UNCONFIRMED ? Vote.UNCONFIRMED : Vote.GRANTED;
  }

  Membership getMembership() {
    return log.getLatestMembership();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  boolean hasPendingWrites() {
    return !pendingWrites.isEmpty();
  }

  boolean isHardStateDurable() {
    return !isHardStateChanged && hardStatePosition <= durablePosition;
  }

  /** Returns whether the log continues a state that a restart would find. */
  boolean hasDurableState() {
    return state.hasState && !isSnapshotPending;
  }

  void setHardState(HardState hardState) {
    isHardStateChanged |= !hardState.equals(state.hardState);
    state.hardState = hardState;
  }

  void advanceCommitIndex(long index) {
    state.commitIndex = Math.max(state.commitIndex, index);
  }

  void forgetCommitEvidence() {
    leaderSyncedIndex = 0;
    readableTerm = -1;
  }

  int drawElectionTicks() {
    return random.nextInt(Timeouts.MIN_ELECTION_TICKS, Timeouts.MAX_ELECTION_TICKS + 1);
  }

  void send(int destination, RaftMessage message) {
    if (isHardStateDurable()) {
      host.send(destination, message);
    } else if (heldMessages.size() < MAX_HELD_MESSAGE_COUNT) {
      heldMessages.add(new HeldMessage(destination, message));
    }
  }

  /** Discards the entries after {@code index}, which conflict with the leader's. */
  void truncateLog(long index) {
    if (index < state.commitIndex) {
      throw new IllegalStateException(
          "truncation at index=%d precedes commitIndex=%d".formatted(index, state.commitIndex));
    }
    log.truncate(index);
    forgetCommitEvidence();
    writtenIndex = Math.min(writtenIndex, index);
    limitDurableIndex(index);
  }

  /** Adopts a snapshot. The host's next checkpoint persists it, together with the whole log. */
  void restoreSnapshot(LogPrefix prefix) {
    limitDurableIndex(state.commitIndex);
    log.restore(prefix);
    forgetCommitEvidence();
    advanceCommitIndex(prefix.index());
    writtenIndex = log.getLastIndex();
    state.hasState = true;
    isSnapshotPending = true;
  }

  void onSnapshotDurable() {
    isSnapshotPending = false;
    durableIndex = log.getLastIndex();
  }

  /** Passes the changes since the last call to the host, as one update. */
  void persistChanges() {
    state.releaseDetachedLog();
    long lastIndex = log.getLastIndex();
    if (!isHardStateChanged && writtenIndex == lastIndex) {
      return;
    }
    long position =
        host.persist(
            new LogUpdate(
                isHardStateChanged ? state.hardState : null,
                writtenIndex + 1,
                log.getEntries(writtenIndex, lastIndex),
                state.commitIndex));
    pendingWrites.add(new PendingWrite(position, lastIndex));
    writtenIndex = lastIndex;
    if (isHardStateChanged) {
      isHardStateChanged = false;
      hardStatePosition = position;
    }
  }

  void onDurable(long position) {
    durablePosition = position;
    while (!pendingWrites.isEmpty() && pendingWrites.element().position <= position) {
      durableIndex = Math.max(durableIndex, pendingWrites.remove().lastIndex);
    }
    if (isHardStateDurable() && !heldMessages.isEmpty()) {
      heldMessages.forEach(held -> host.send(held.node, held.message));
      heldMessages.clear();
    }
  }

  private void limitDurableIndex(long index) {
    durableIndex = Math.min(durableIndex, index);
    for (PendingWrite write : pendingWrites) {
      write.lastIndex = Math.min(write.lastIndex, index);
    }
  }
}
