package io.curie.multiraft;

import io.curie.raft.RaftLog;
import io.curie.raft.ReadRound;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;

/** The waiting read barriers of one replica, in arrival order. A barrier allocates nothing. */
final class ReadBarriers {
  private static final int TIMEOUT_TICKS = 24;

  /** Most stalls of the store end within this time. */
  private static final int OVERDUE_TICKS = 4;

  /** A run of consecutive listeners that share a round. */
  private static final class Batch {
    final ReadRound round;
    int listenerCount;
    int ageTicks;

    /** The applied index of the last {@link #completeIndependent} that has asked the listeners. */
    long examinedIndex = -1;

    Batch(ReadRound round) {
      this.round = round;
    }
  }

  private final Deque<Batch> batches = new ArrayDeque<>();
  private final Queue<BarrierListener> listeners = new ArrayDeque<>();

  void add(ReadRound round, BarrierListener listener) {
    if (batches.isEmpty() || !batches.getLast().round.equals(round)) {
      batches.add(new Batch(round));
    }
    batches.getLast().listenerCount++;
    listeners.add(listener);
  }

  void tick() {
    batches.forEach(batch -> batch.ageTicks++);
  }

  /** Returns whether {@link #complete} would notify a listener. */
  boolean canComplete(long appliedIndex) {
    Batch batch = batches.peek();
    return batch != null
        && (isReady(batch, appliedIndex)
            || batch.round.isFailed()
            || batch.ageTicks > TIMEOUT_TICKS);
  }

  /** Returns whether the oldest barrier is overdue, and waits only for entries to be applied. */
  boolean isOverdue(long appliedIndex) {
    Batch batch = batches.peek();
    return batch != null
        && batch.ageTicks >= OVERDUE_TICKS
        && batch.round.isConfirmed()
        && batch.round.getIndex() > appliedIndex;
  }

  /** Notifies the listeners whose outcome is known, except for those that they add. */
  void complete(long appliedIndex) {
    for (int count = batches.size(); count > 0 && canComplete(appliedIndex); count--) {
      Batch batch = batches.remove();
      notifyListeners(batch, isReady(batch, appliedIndex));
    }
  }

  /** Returns whether {@link #completeIndependent} has a listener to ask. */
  boolean hasUnexaminedBatch(long appliedIndex, long commitIndex) {
    return batches.stream().anyMatch(batch -> needsExamination(batch, appliedIndex, commitIndex));
  }

  /** Notifies the listeners that wait only for committed entries, which they may precede. */
  void completeIndependent(RaftLog log, long appliedIndex, long commitIndex) {
    List<Runnable> notifications = new ArrayList<>();
    for (Batch batch : batches) {
      boolean isExamined = needsExamination(batch, appliedIndex, commitIndex);
      batch.examinedIndex = isExamined ? appliedIndex : batch.examinedIndex;
      for (int count = batch.listenerCount; count > 0; count--) {
        BarrierListener listener = listeners.remove();
        if (isExamined
            && listener.mayPrecede(
                new UnappliedCommands(log, appliedIndex, batch.round.getIndex()))) {
          batch.listenerCount--;
          notifications.add(() -> listener.onReady(batch.round.getTag()));
        } else {
          listeners.add(listener);
        }
      }
    }
    batches.removeIf(batch -> batch.listenerCount == 0);
    notifications.forEach(Runnable::run);
  }

  /** Returns the newest round that its leader has not answered, or 0. */
  long findLastUnconfirmedRound() {
    ReadRound round = batches.isEmpty() ? null : batches.getLast().round;
    return round == null || round.isConfirmed() || round.isFailed() ? 0 : round.getNumber();
  }

  /** Notifies those listeners of the rounds up to {@code lastRound} that {@code suffix} spares. */
  void completeBySuffix(long lastRound, LogSuffix suffix) {
    List<BarrierListener> completed = new ArrayList<>();
    for (Batch batch : batches) {
      boolean isCovered = !batch.round.isFailed() && batch.round.getNumber() <= lastRound;
      for (int count = batch.listenerCount; count > 0; count--) {
        BarrierListener listener = listeners.remove();
        if (isCovered && listener.isIndependentOf(suffix)) {
          batch.listenerCount--;
          completed.add(listener);
        } else {
          listeners.add(listener);
        }
      }
    }
    batches.removeIf(batch -> batch.listenerCount == 0);
    completed.forEach(listener -> listener.onReady(/* readTag= */ 0));
  }

  private static boolean needsExamination(Batch batch, long appliedIndex, long commitIndex) {
    return batch.examinedIndex != appliedIndex && isReady(batch, commitIndex);
  }

  /** Makes the next {@link #complete} fail every barrier that is not ready. */
  void expireAll() {
    batches.forEach(batch -> batch.ageTicks = TIMEOUT_TICKS + 1);
  }

  private void notifyListeners(Batch batch, boolean isReady) {
    for (int index = 0; index < batch.listenerCount; index++) {
      if (isReady) {
        listeners.remove().onReady(batch.round.getTag());
      } else {
        listeners.remove().onFailed();
      }
    }
  }

  private static boolean isReady(Batch batch, long appliedIndex) {
    return batch.round.isConfirmed() && batch.round.getIndex() <= appliedIndex;
  }
}
