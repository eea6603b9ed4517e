package io.curie.partition.read;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.RecordKey;
import io.curie.multiraft.BarrierListener;
import io.curie.multiraft.Group;
import io.curie.multiraft.LogSuffix;
import io.curie.multiraft.UnappliedCommands;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.propose.LockWaiters;
import io.curie.partition.state.PartitionView;
import io.curie.partition.state.SuffixKeys;
import io.curie.partition.state.UnappliedKeys;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a read back until its replica shows everything that was visible in the site when it began:
 * first the committed log, then any admission that another partition may already have shown.
 */
public final class ReadGate {
  /** The {@code minEpoch} of a read that needs {@link Freshness#CURRENT}. */
  public static final long CURRENT_EPOCH = Long.MAX_VALUE;

  /** Like {@link #CURRENT_EPOCH}, for a read of records but not of postings or lists. */
  public static final long CURRENT_RECORDS = CURRENT_EPOCH - 1;

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A query may miss the changes of a second, which includes the way to its replica. */
  private static final Duration MAX_SUFFIX_STALENESS = Duration.ofMillis(500);

  private static final Duration MERGE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_MERGE_POLL_COUNT = 100;
  private static final int MAX_REPLAYED_LAG_ENTRY_COUNT = 16;

  private final Environment environment;
  private final EpochService epochs;
  private final Group<?> group;
  private final PartitionView state;
  private final LockWaiters lockWaiters;
  private final UnappliedKeys unappliedKeys = new UnappliedKeys();
  private final SuffixChanges suffixChanges;
  private final Queue<Read> waitingRecordReads = new ArrayDeque<>();
  private final Queue<Read> waitingPostingReads = new ArrayDeque<>();

  /** While an admission is being merged, the epoch before it. */
  private long previousEpochNumber;

  private boolean hasReplayedLog;
  private boolean isClosed;

  public ReadGate(
      Environment environment,
      EpochService epochs,
      Group<?> group,
      PartitionView state,
      SuffixChanges suffixChanges) {
    this.suffixChanges = suffixChanges;
    this.environment = environment;
    this.epochs = epochs;
    this.group = group;
    this.state = state;
    lockWaiters = new LockWaiters(environment.clock(), state.getBatches());
  }

  public LockWaiters getLockWaiters() {
    return lockWaiters;
  }

  /** See {@code Partition.awaitReadable}. */
  public void awaitKey(RecordKey key, Consumer<Freshness> callback) {
    if (!checkReplayEnd()) {
      callback.accept(Freshness.UNREADABLE);
      return;
    }
    var read =
        new Read(
            key,
            CURRENT_EPOCH,
            result -> awaitLargeMerge(key, result, MAX_MERGE_POLL_COUNT, callback));
    group.awaitReadBarrier(read);
    read.prefetchEpoch();
  }

  /** After the last poll the read merges the key itself, so that a busy worker fails no read. */
  private void awaitLargeMerge(
      RecordKey key, Freshness result, int pollCount, Consumer<Freshness> callback) {
    boolean isLost = isClosed || !group.hasState();
    if (isLost
        || result != Freshness.CURRENT
        || pollCount == 0
        || !state.prioritizeLargeMerge(key)) {
      callback.accept(isLost ? Freshness.UNREADABLE : result);
    } else {
      environment
          .scheduler()
          .schedule(
              MERGE_POLL_INTERVAL, () -> awaitLargeMerge(key, result, pollCount - 1, callback));
    }
  }

  /** See {@code Partition.pollEpoch}. */
  public @Nullable Freshness poll(long round, long minEpoch) {
    if (!checkReplayEnd()) {
      return Freshness.UNREADABLE;
    }
    long grantedEpoch = group.pollReadBarrier(round);
    return grantedEpoch < 0 ? null : findFreshness(null, minEpoch, findCurrentEpoch(grantedEpoch));
  }

  /** See {@code Partition.awaitEpoch}. */
  public void awaitAllKeys(long round, long minEpoch, Consumer<Freshness> callback) {
    var read = new Read(null, minEpoch, callback);
    group.awaitReadBarrier(round, read);
    read.prefetchEpoch();
  }

  /** See {@code Partition.awaitRecentState}. */
  public void awaitRecentState(long round, long minEpoch, Runnable callback) {
    group.requestSuffix(
        round,
        suffix -> {
          SuffixKeys keys = suffixChanges.decodeKeys(suffix);
          if (!isClosed
              && checkReplayEnd()
              && suffix.stalenessNanos() < MAX_SUFFIX_STALENESS.toNanos()
              && !keys.namesAllKeys()
              && (!keys.stagesDeltas() || state.getEpochNumber() >= minEpoch)
              && includesEpoch(minEpoch)
              && suffixChanges.tryAddPending(suffix, group.getAppliedIndex())) {
            callback.run();
          }
        });
  }

  /** Returns whether {@link #awaitRecentState} may have passed over a change of {@code key}. */
  public boolean mayHaveSuffixChange(RecordKey key) {
    return suffixChanges.isPending(key, group.getAppliedIndex());
  }

  /** Called before the state starts to apply a {@link Command.Advance}. */
  public void prepareAdvance() {
    if (!state.hasUnfinishedCommand()) {
      previousEpochNumber = state.getEpochNumber();
    }
  }

  /** Completes the reads whose epoch the state has reached, or whose deadline has passed. */
  public void releaseReads() {
    releaseReads(waitingRecordReads);
    releaseReads(waitingPostingReads);
    lockWaiters.releaseWaiters();
  }

  private void releaseReads(Queue<Read> reads) {
    while (!reads.isEmpty()) {
      Read read = reads.element();
      boolean isReadable =
          !isClosed
              && !isBehind(read.key, read.minEpoch, read.currentEpoch, read.requiredEpochNumber);
      if (!isReadable && !isClosed && getNowNanos() < read.deadlineNanos) {
        return;
      }
      reads.remove().callback.accept(isReadable ? Freshness.CURRENT : Freshness.UNREADABLE);
    }
  }

  /** Fails all reads, because the state is being replaced. */
  public void close() {
    isClosed = true;
    lockWaiters.close();
    releaseReads();
  }

  /** Returns the current epoch if the leader's grant names it, or else null. */
  private @Nullable Epoch findCurrentEpoch(long grantedEpoch) {
    Epoch latest = epochs.getLatestEpoch();
    return grantedEpoch != 0 && latest != null && latest.number() >= grantedEpoch ? latest : null;
  }

  /**
   * Returns the result of a read whose barrier has passed, or null if it has to wait. A null {@code
   * key} stands for all keys, and a null {@code currentEpoch} for an unknown one.
   */
  private @Nullable Freshness findFreshness(
      @Nullable RecordKey key, long minEpoch, @Nullable Epoch currentEpoch) {
    if (isClosed) {
      return Freshness.UNREADABLE;
    }
    boolean needsEpoch = needsEpoch(key, currentEpoch);
    if (!needsEpoch
        && !isBehind(key, minEpoch, currentEpoch, getRequiredEpochNumber(currentEpoch))) {
      return Freshness.CURRENT;
    }
    if (!includesEpoch(minEpoch)) {
      return null;
    }
    boolean areRecordsCurrent =
        !needsEpoch && !lacksAdmission(key, currentEpoch) && state.mayMergeInAnyOrder();
    return areRecordsCurrent ? Freshness.MERGING : Freshness.RECENT;
  }

  private boolean needsEpoch(@Nullable RecordKey key, @Nullable Epoch currentEpoch) {
    return !isClosed && currentEpoch == null && state.mayHaveStagedChange(key);
  }

  private long getRequiredEpochNumber(@Nullable Epoch currentEpoch) {
    return currentEpoch == null ? state.getEpochNumber() : currentEpoch.number();
  }

  private static boolean readsPostings(@Nullable RecordKey key, long minEpoch) {
    return key == null && minEpoch != CURRENT_RECORDS;
  }

  private boolean lacksAdmission(@Nullable RecordKey key, @Nullable Epoch currentEpoch) {
    return currentEpoch != null
        && state.mayHaveStagedChange(key)
        && state.isChangedBy(currentEpoch);
  }

  /** A read of records merges their keys itself, if the order of merges is free. */
  private boolean isBehind(
      @Nullable RecordKey key,
      long minEpoch,
      @Nullable Epoch currentEpoch,
      long requiredEpochNumber) {
    return lacksAdmission(key, currentEpoch)
        || (state.hasUnfinishedCommand()
            && (requiredEpochNumber > previousEpochNumber || state.isBetweenEpochs())
            && (readsPostings(key, minEpoch) || !state.mayMergeInAnyOrder()));
  }

  /**
   * Returns whether all admissions up to {@code minEpoch} are merged, and no later one can be that
   * of a catch-up.
   */
  private boolean includesEpoch(long minEpoch) {
    if (minEpoch >= CURRENT_RECORDS || state.getRows().getPhase() == StagedRows.Phase.STAGED) {
      return false;
    }
    if (state.hasUnfinishedCommand()) {
      return previousEpochNumber >= minEpoch;
    }
    Epoch latest = epochs.getLatestEpoch();
    return state.getEpochNumber() >= minEpoch
        || (latest != null && latest.number() >= minEpoch && !state.isChangedBy(latest));
  }

  /**
   * Returns false while a new or restarted follower replays its log, so that reads go elsewhere.
   */
  private boolean checkReplayEnd() {
    if (hasReplayedLog) {
      return true;
    }
    // Beside a full disk, a leader's last entries can stay uncommitted.
    long endIndex = group.isElected() ? group.getCommitIndex() : group.getLastIndex();
    hasReplayedLog =
        group.isLeader()
            || (!group.isRecovering()
                && endIndex - group.getAppliedIndex() <= MAX_REPLAYED_LAG_ENTRY_COUNT);
    return hasReplayedLog;
  }

  /** All shards release an epoch at about the same time. */
  private boolean isGrantLikely() {
    Epoch latest = epochs.getLatestEpoch();
    return latest != null && latest.number() > epochs.getReleasedEpoch();
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }

  /**
   * A read that waits for its barrier and, if a change to its key may be staged, for the current
   * epoch. The leader's grant names that epoch; without one, the register does. A barrier that an
   * election interrupts is repeated once.
   */
  private final class Read implements BarrierListener {
    private final @Nullable RecordKey key;
    private final long minEpoch;
    private final Consumer<Freshness> callback;
    private final long term = group.getTerm();
    private boolean hasRetried;
    private boolean isEpochRequested;
    private boolean hasEpochFailed;
    private boolean isAwaitingEpoch;
    private @Nullable Epoch currentEpoch;
    private long requiredEpochNumber;
    private long deadlineNanos;

    Read(@Nullable RecordKey key, long minEpoch, Consumer<Freshness> callback) {
      this.key = key;
      this.minEpoch = minEpoch;
      this.callback = callback;
    }

    /** Reads the register beside the barrier, if the barrier will probably bring no grant. */
    void prefetchEpoch() {
      if (!isClosed
          && minEpoch >= CURRENT_RECORDS
          && state.mayHaveStagedChange(key)
          && !isGrantLikely()) {
        requestEpoch();
      }
    }

    void requestEpoch() {
      if (!isEpochRequested) {
        isEpochRequested = true;
        epochs.readCurrentEpoch(this::onEpoch);
      }
    }

    @Override
    public void onReady(long grantedEpoch) {
      Epoch epoch = findCurrentEpoch(grantedEpoch);
      if (epoch != null) {
        currentEpoch = epoch;
      }
      continueAfterBarrier();
    }

    @Override
    public void onFailed() {
      boolean mayRetry = !isClosed && !hasRetried;
      hasRetried = true;
      if (mayRetry && (group.getTerm() != term || group.getLeaderNode() < 0)) {
        group.awaitElection(() -> group.awaitReadBarrier(this));
      } else {
        callback.accept(Freshness.UNREADABLE);
      }
    }

    @Override
    public boolean mayPrecede(UnappliedCommands commands) {
      return key != null
          && !state.mayHaveStagedChange(key)
          && !unappliedKeys.mayName(commands, key);
    }

    @Override
    public boolean acceptsSuffix() {
      return key != null;
    }

    /** A change that is staged already is checked afterward, against the register's epoch. */
    @Override
    public boolean isIndependentOf(LogSuffix suffix) {
      return key != null && !suffixChanges.decodeKeys(suffix).mayName(key);
    }

    private void onEpoch(@Nullable Epoch result) {
      if (currentEpoch == null) {
        hasEpochFailed = result == null;
        currentEpoch = result;
      }
      if (isAwaitingEpoch) {
        continueAfterBarrier();
      }
    }

    private void continueAfterBarrier() {
      boolean needsEpoch = needsEpoch(key, currentEpoch);
      requiredEpochNumber = getRequiredEpochNumber(currentEpoch);
      Freshness freshness =
          needsEpoch && hasEpochFailed
              ? Freshness.UNREADABLE
              : findFreshness(key, minEpoch, currentEpoch);
      if (freshness != null) {
        callback.accept(freshness);
      } else if (needsEpoch) {
        isAwaitingEpoch = true;
        requestEpoch();
      } else {
        deadlineNanos = getNowNanos() + TIMEOUT_NANOS;
        (readsPostings(key, minEpoch) ? waitingPostingReads : waitingRecordReads).add(this);
      }
    }
  }
}
