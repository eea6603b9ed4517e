package io.curie.multiraft;

import io.curie.raft.Membership;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of one Raft group. Confined to the shard's thread.
 *
 * <p>The membership operations are meant to be repeated until {@link #getMembership} shows their
 * effect. Each returns whether it started a change, which requires leadership and that the previous
 * change is committed.
 *
 * @param <R> the result of a command
 */
public interface Group<R> {
  /** Returns the partition, or {@link GroupHost#CONTROL_GROUP}. */
  int getId();

  /** Returns this group for the state machine whose commands have results of type {@code T}. */
  @SuppressWarnings("unchecked")
  default <T> Group<T> withResultType() {
    return (Group<T>) this;
  }

  /**
   * Returns whether this replica accepts proposals: it leads, has applied an entry of its own term,
   * and is not transferring leadership.
   */
  boolean isLeader();

  /** Returns whether this replica has won its term's election, even if it can commit nothing. */
  boolean isElected();

  /** Returns the leader's node, or -1 if unknown. It is this node only while {@link #isLeader}. */
  int getLeaderNode();

  long getTerm();

  long getLastIndex();

  long getCommitIndex();

  /** Returns the index of the last applied entry; during {@code apply}, of the current one. */
  long getAppliedIndex();

  /** Returns the last time at which this shard's committed entries waited for a checkpoint. */
  long getStoreStallNanos();

  /**
   * Returns whether a client's entry of {@code entryBytes} fits the bounds on unapplied entries, of
   * this replica and of its shard.
   */
  boolean hasLogCapacity(long entryBytes);

  /**
   * Counts {@code byteCount} of entries that are not proposed yet as unapplied ones of the shard.
   */
  void setDeferredBytes(long byteCount);

  /** Returns false until the first snapshot of an empty replica, and during each installation. */
  boolean hasState();

  /** Returns whether this replica may have lost data, and so neither votes nor serves reads. */
  boolean isRecovering();

  /** Returns whether this disk has space and, on a leader, also the disks of a majority. */
  boolean hasDiskSpace();

  /** See {@link GroupHost#markDamaged}. */
  boolean isDamaged();

  /**
   * Returns whether this replica was elected, but a full disk keeps it from committing anything.
   */
  boolean isBlockedByFullDisk();

  /**
   * Appends {@code command} to the log. Unless {@link #isLeader}, the outcome is unknown. A command
   * of a {@linkplain StateMachine#getWorkClass background class} first waits for credit from the
   * members, so later foreground commands may precede it. Each caller bounds its waiting commands.
   */
  void propose(byte[] command, @Nullable ProposalListener<R> listener);

  /**
   * Waits until everything committed before this call is applied here, or fails within about a
   * second; at once if no leader is known. On a leader, success also proves that it still led after
   * this call.
   */
  void awaitReadBarrier(BarrierListener listener);

  /**
   * Like the other overload, for everything committed before the {@link GroupHost#startReadRound}
   * that ended with {@code round}. It sends messages only if that round did not confirm this group.
   */
  void awaitReadBarrier(long round, BarrierListener listener);

  /** Returns the read tag if a barrier for {@code round} has nothing to wait for, or else -1. */
  long pollReadBarrier(long round);

  /**
   * If this replica follows a leader that is late with {@code round}, asks the other follower for
   * its log. {@code callback} runs at most once, and never during this call.
   */
  void requestSuffix(long round, Consumer<LogSuffix> callback);

  /** Reports that {@link StateMachine#getReadTag} has risen. Followers otherwise learn it later. */
  void publishReadTag();

  /**
   * Runs {@code callback} once {@link #getLeaderNode} is known, or has been unknown for 400 ms.
   * That may be during this call.
   */
  void awaitElection(Runnable callback);

  /** Returns the membership as of {@link #getAppliedIndex}. */
  Membership getMembership();

  /** Returns the last membership in the log, which may be uncommitted. */
  Membership getLatestMembership();

  /** Returns whether this replica leads and {@code node} responds, has recovered and keeps up. */
  boolean isCaughtUp(int node);

  /** Returns the member that is mostly the first to acknowledge this leader's entries, or -1. */
  int getFastestFollower();

  /**
   * Returns how far the followers of this shard's leaders lag, from 0 to 100. At 100 they lack more
   * than the log retains, and need snapshots. Silent ones, and those that need one, do not count.
   */
  int getFollowerLagPercent();

  /** Adds {@code node}, which must call {@link GroupHost#createEmptyReplica}, as a learner. */
  boolean addLearner(int node);

  /** Makes the learner {@code node} a voter, if it {@link #isCaughtUp}. */
  boolean promoteLearner(int node);

  /** Removes a voter or learner. The leader cannot be removed: transfer leadership first. */
  boolean removeMember(int node);

  /**
   * On the leader, sends the commit index to the followers now. They otherwise learn it from the
   * next append or tick.
   */
  void announceCommitIndex();

  /** Starts a checkpoint soon, after which no restart replays the entries that are applied now. */
  void requestCheckpoint();

  /**
   * Starts a transfer to the voter {@code node}, if it {@link #isCaughtUp} and has disk space.
   * {@link #isLeader} turns false, but earlier proposals still complete.
   */
  boolean transferLeadership(int node);
}
