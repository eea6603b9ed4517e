package io.curie.multiraft;

import io.curie.raft.ReadRound;
import java.util.ArrayDeque;
import java.util.Deque;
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
