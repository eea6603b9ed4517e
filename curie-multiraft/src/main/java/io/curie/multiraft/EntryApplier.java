package io.curie.multiraft;

import com.google.common.collect.Sets;
import io.curie.multiraft.ShardState.StoredReplica;
import io.curie.raft.Entry;
import io.curie.raft.LogUpdate;
import io.curie.raft.Raft;
import io.curie.raft.RaftLog;
import io.curie.runtime.Clock;
import io.curie.runtime.work.WorkClass;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Applies one replica's committed entries in slices, and gives their proposers the results. */
final class EntryApplier<R> {
  /**
   * The store keeps a few thousand loaded rows for all groups of a shard. The rows of a longer
   * backlog would be evicted before their entries' turn, and then be read on the shard's thread.
   */
  static final int MAX_LOADED_ENTRY_COUNT = 64;

  private record Proposal<R>(long index, long term, ProposalListener<R> listener) {}

  private final GroupReplica<R> replica;
  private final Raft raft;
  private final StoredReplica stored;
  private final Clock clock;
  private final CreditGrantor grantor;
  private final Runnable onApplicable;
  private final Deque<Proposal<R>> proposals = new ArrayDeque<>();
  private final Set<Entry> loadingEntries = Sets.newIdentityHashSet();

  /** The class of the applied entry for which the state machine has work left. */
  private @Nullable WorkClass unfinishedClass;

  private boolean isContinuationWaiting;

  /** The entry whose load is being started, until that has ended. */
  private @Nullable Entry startingEntry;

  // The range of the entries whose loads have yet to start.
  private long nextLoadIndex = 1;
  private long lastLoadIndex;

  /** The last entry that had to wait for {@link StateMachine#prepareCommand}. */
  private long preparingIndex;

  /** {@code onApplicable} runs when the next entry no longer waits for another thread. */
  EntryApplier(
      GroupReplica<R> replica,
      StoredReplica stored,
      Clock clock,
      CreditGrantor grantor,
      Runnable onApplicable) {
    this.replica = replica;
    this.stored = stored;
    this.clock = clock;
    this.grantor = grantor;
    this.onApplicable = onApplicable;
    raft = replica.raft;
  }

  /** Tells {@code listener} the outcome of the entry that this term has put at {@code index}. */
  void addProposal(long index, ProposalListener<R> listener) {
    proposals.add(new Proposal<>(index, raft.getTerm(), listener));
  }

  /** Reads from the disk what the entries of {@code update} need, once their turn is near. */
  void queueLoads(LogUpdate update) {
    if (!update.entries().isEmpty()) {
      nextLoadIndex =
          nextLoadIndex > lastLoadIndex
              ? update.firstIndex()
              : Math.min(nextLoadIndex, update.firstIndex());
      lastLoadIndex = update.getLastIndex();
      startLoads();
    }
  }

  private void startLoads() {
    if (nextLoadIndex > lastLoadIndex) {
      return;
    }
    RaftLog log = raft.getLog();
    long startIndex = Math.max(stored.appliedIndex, log.getBaseIndex());
    lastLoadIndex = Math.min(lastLoadIndex, log.getLastIndex());
    nextLoadIndex = Math.max(nextLoadIndex, startIndex + 1);
    while (nextLoadIndex <= Math.min(lastLoadIndex, startIndex + MAX_LOADED_ENTRY_COUNT)) {
      Entry entry = log.getEntry(nextLoadIndex++);
      if (entry.type() == Entry.Type.COMMAND) {
        // Most loads end during the call, and a first identity hash takes a call into the JVM.
        startingEntry = entry;
        replica.getStateMachine().load(entry.data(), () -> finishLoad(entry));
        if (startingEntry != null) {
          loadingEntries.add(entry);
          startingEntry = null;
        }
      }
    }
  }

  /** Applies one committed entry, or a part of a large one, and continues while {@code hasTime}. */
  void applyEntries(BooleanSupplier hasTime) {
    applyEntries(hasTime, /* mayWait= */ true);
  }

  /** With {@code mayWait}, it returns when the state machine needs another thread's result. */
  void applyEntries(BooleanSupplier hasTime, boolean mayWait) {
    while (canApplyEntry()) {
      long startNanos = clock.getMonotonicNanos();
      WorkClass workClass = unfinishedClass;
      if (workClass == null || mayNextEntryOvertake()) {
        if (mayWait && !prepareNextEntry()) {
          return;
        }
        workClass = applyNextEntry();
        startLoads();
        if (unfinishedClass == null && replica.getStateMachine().hasUnfinishedCommand()) {
          unfinishedClass = workClass;
        }
      } else {
        continueEntry(() -> hasNextEntry() && hasTime.getAsBoolean(), mayWait);
        unfinishedClass = replica.getStateMachine().hasUnfinishedCommand() ? workClass : null;
      }
      grantor.chargeEntry(stored.appliedIndex, workClass, clock.getMonotonicNanos() - startNanos);
      // Work that delays no entry gives way to the other groups after each part.
      if (!hasNextEntry() || !hasTime.getAsBoolean()) {
        break;
      }
    }
  }

  boolean hasQueuedGrant() {
    return grantor.hasQueuedGrant();
  }

  boolean isInsideEntry() {
    return replica.hasState() && unfinishedClass != null;
  }

  /** Returns whether the next entry waits for a computation, which may take seconds. */
  boolean isAwaitingComputation() {
    return (isContinuationWaiting || preparingIndex == stored.appliedIndex + 1) && !canApplyEntry();
  }

  boolean canApplyEntry() {
    return replica.hasState()
        && (unfinishedClass == null
            ? hasNextEntry()
            : !isContinuationWaiting || mayNextEntryOvertake());
  }

  /** Returns the number of entries that are committed, but not completely applied yet. */
  long getApplicableCount() {
    return replica.hasState()
        ? Math.max(0, raft.getCommitIndex() - stored.appliedIndex)
            + (unfinishedClass == null ? 0 : 1)
        : 0;
  }

  /** Returns the size of the entries that are committed, but not applied yet. */
  long getApplicableBytes() {
    return replica.hasState()
        ? raft.getLog().getSizeBytes(stored.appliedIndex, raft.getCommitIndex())
        : 0;
  }

  /** Continues after the checkpoint or snapshot at {@code index}, which the state machine holds. */
  void resumeAt(long index) {
    stored.appliedIndex = index;
    unfinishedClass =
        replica.getStateMachine().hasUnfinishedCommand() ? WorkClass.REMOTE_APPLY : null;
  }

  /** Returns whether the next entry waits for the rest of an earlier one. */
  boolean isNextEntryBlocked() {
    return unfinishedClass != null && !mayNextEntryOvertake();
  }

  void applyThrough(long lastIndex) {
    while (stored.appliedIndex < lastIndex) {
      applyNextEntry();
      finishEntry();
    }
  }

  void finishEntry() {
    if (replica.getStateMachine().hasUnfinishedCommand()) {
      replica.getStateMachine().continueCommand(() -> true);
    }
  }

  void abandonProposalsAfter(long index) {
    while (!proposals.isEmpty() && proposals.getLast().index > index) {
      proposals.removeLast().listener.onUnknown();
    }
  }

  private boolean prepareNextEntry() {
    Entry next = raft.getLog().getEntry(stored.appliedIndex + 1);
    boolean isPrepared =
        next.type() != Entry.Type.COMMAND
            || replica.getStateMachine().prepareCommand(next.data(), () -> finishLoad(next));
    if (!isPrepared) {
      preparingIndex = stored.appliedIndex + 1;
      loadingEntries.add(next);
    }
    return isPrepared;
  }

  private void continueEntry(BooleanSupplier hasTime, boolean mayWait) {
    if (mayWait) {
      isContinuationWaiting = !replica.getStateMachine().continueCommand(hasTime, this::finishWait);
    } else {
      replica.getStateMachine().continueCommand(hasTime);
    }
  }

  private void finishWait() {
    isContinuationWaiting = false;
    onApplicable.run();
  }

  @SuppressWarnings("ReferenceEquality") // Like loadingEntries.
  private void finishLoad(Entry entry) {
    if (entry == startingEntry) {
      startingEntry = null;
      return;
    }
    boolean wasWaiting = !canApplyEntry();
    loadingEntries.remove(entry);
    if (wasWaiting && canApplyEntry()) {
      onApplicable.run();
    }
  }

  /** An entry that waits for the disk does not count, so that other groups do not wait too. */
  boolean hasNextEntry() {
    return stored.appliedIndex < raft.getCommitIndex()
        && (loadingEntries.isEmpty()
            || !loadingEntries.contains(raft.getLog().getEntry(stored.appliedIndex + 1)));
  }

  private boolean mayNextEntryOvertake() {
    if (!hasNextEntry()) {
      return false;
    }
    Entry next = raft.getLog().getEntry(stored.appliedIndex + 1);
    return next.type() == Entry.Type.COMMAND && replica.getStateMachine().mayOvertake(next.data());
  }

  /** Starts to apply the next entry, and returns its class. */
  private WorkClass applyNextEntry() {
    Entry entry = raft.getLog().getEntry(++stored.appliedIndex);
    applyEntry(entry);
    return entry.type() == Entry.Type.COMMAND
        ? replica.getStateMachine().getWorkClass(entry.data())
        : WorkClass.LOG_APPLY;
  }

  private void applyEntry(Entry entry) {
    Proposal<R> next = proposals.peek();
    Proposal<R> proposal =
        next != null && next.index == stored.appliedIndex ? proposals.poll() : null;
    if (proposal != null && proposal.term == entry.term()) {
      proposal.listener.onApplied(replica.getStateMachine().apply(entry.data()));
      return;
    }
    if (proposal != null) {
      proposal.listener.onUnknown();
    }
    if (entry.type() == Entry.Type.COMMAND) {
      replica.getStateMachine().apply(entry.data());
    }
  }
}
